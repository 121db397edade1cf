package dev.stagewrite.store.replication;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.HedgedCaller;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers repeatable requests to whichever member leads a group, across elections. Confined to one
 * context.
 */
final class LeaderCaller {
  private static final long HEDGE_DELAY_MILLIS = 250;
  private static final long TIMEOUT_MILLIS = 6000;

  /** Applies while the group is known to be unavailable, so that clients fail over quickly. */
  private static final long OUTAGE_TIMEOUT_MILLIS = 1500;

  private final int groupIndex;
  private final int nodeIndex;
  private final PeerClient client;
  private final @Nullable LocalGroup localGroup;
  private final HedgedCaller caller;
  private volatile boolean outage;

  LeaderCaller(
      Vertx vertx,
      Topology topology,
      int groupIndex,
      PeerClient client,
      @Nullable LocalGroup localGroup) {
    this.groupIndex = groupIndex;
    this.client = client;
    this.localGroup = localGroup;
    nodeIndex = topology.nodeIndex();
    caller = new HedgedCaller(vertx, topology.getMembers(groupIndex), HEDGE_DELAY_MILLIS);
  }

  <T> Future<T> callLeader(PeerOperation operation, Object request, Class<T> responseType) {
    Buffer content = Codec.encodeBuffer(request);
    return caller
        .callRepeatedly(
            outage ? OUTAGE_TIMEOUT_MILLIS : TIMEOUT_MILLIS,
            member ->
                member == nodeIndex
                    ? requireNonNull(localGroup).serveCall(operation, content)
                    : client.callPeer(member, operation, groupIndex, content))
        .transform(
            response -> {
              outage = response.failed() && !Failures.isDiskFull(response.cause());
              if (outage) {
                return Future.failedFuture(
                    Failures.createUnavailable(
                        "group "
                            + groupIndex
                            + " has no reachable leader with a majority ("
                            + response.cause().getMessage()
                            + ")"));
              }
              return response.failed()
                  ? Future.failedFuture(response.cause())
                  : Future.succeededFuture(Codec.decodeBuffer(response.result(), responseType));
            });
  }

  /** Returns whether the last call found no leader. May be called on any thread. */
  boolean hasOutage() {
    return outage;
  }
}
