package dev.stagewrite.store.body;

import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.chunk.ChunkReceiver;
import dev.stagewrite.store.peer.PeerOperation;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * At the upload limit, closes the stalled uploads of nodes that answer no call. A stall alone is no
 * evidence, because a node forwards a slow client's bytes only in whole chunks. Thread-safe.
 */
final class SenderMonitor {
  private final BodyEnvironment environment;

  /** The latest call to each node, which all its uploads share. */
  private final Map<Integer, Future<Buffer>> probesByNodeIndex = new ConcurrentHashMap<>();

  SenderMonitor(BodyEnvironment environment) {
    this.environment = environment;
  }

  /** Monitors {@code request} from node {@code senderIndex} until {@code upload} completes. */
  Future<Void> monitorUpload(int senderIndex, HttpServerRequest request, Future<Void> upload) {
    Context context = environment.vertx().getOrCreateContext();
    environment
        .uploadLimiter()
        .scheduleStallChecks(
            upload,
            () -> {
              if (isStalled(request)) {
                probeNode(senderIndex)
                    .onFailure(failure -> context.runOnContext(unused -> closeIfStalled(request)));
              }
            });
    return upload;
  }

  private Future<Buffer> probeNode(int nodeIndex) {
    return probesByNodeIndex.compute(
        nodeIndex,
        (unused, probe) ->
            probe == null || probe.isComplete()
                ? environment
                    .client()
                    .callPeer(nodeIndex, PeerOperation.GET_IDENTITY, 0, Buffer.buffer())
                : probe);
  }

  private static boolean isStalled(HttpServerRequest request) {
    return !request.isEnded()
        && ChunkReceiver.getIdleMillis(request) >= RequestLimiter.STALL_TIMEOUT_MILLIS;
  }

  private static void closeIfStalled(HttpServerRequest request) {
    if (isStalled(request)) {
      request.connection().close();
    }
  }
}
