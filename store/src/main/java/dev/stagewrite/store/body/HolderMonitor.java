package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Reports a single copy as lost once its node has answered no read for 5 s. Thread-safe. */
final class HolderMonitor {
  private static final long LOSS_TIMEOUT_MILLIS = 5000;

  /** Lets a reader learn quickly which other copies are lost with the same node. */
  private static final long RETRY_TIMEOUT_MILLIS = 1000;

  private final Map<Integer, Long> answeredAtNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> silentSinceNanos = new ConcurrentHashMap<>();

  /** Returns {@code read}, which has just been sent, with a timeout and a classified failure. */
  Future<Buffer> monitorRead(int nodeIndex, Future<Buffer> read) {
    long startNanos = System.nanoTime();
    return read.andThen(
            result -> {
              if (result.succeeded()
                  || Failures.isLost(result.cause())
                  || Failures.isOverloaded(result.cause())) {
                answeredAtNanos.put(nodeIndex, System.nanoTime());
                silentSinceNanos.remove(nodeIndex);
              }
            })
        .timeout(
            isUnreachable(nodeIndex) ? RETRY_TIMEOUT_MILLIS : LOSS_TIMEOUT_MILLIS,
            TimeUnit.MILLISECONDS)
        .recover(
            failure -> {
              if (answeredAtNanos.getOrDefault(nodeIndex, startNanos) - startNanos <= 0) {
                silentSinceNanos.putIfAbsent(nodeIndex, startNanos);
              }
              return Future.failedFuture(
                  isUnreachable(nodeIndex)
                      ? Failures.createLost(
                          "node " + nodeIndex + " has the only copy, and is unreachable")
                      : failure);
            });
  }

  private boolean isUnreachable(int nodeIndex) {
    Long sinceNanos = silentSinceNanos.get(nodeIndex);
    return sinceNanos != null
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos) >= LOSS_TIMEOUT_MILLIS;
  }
}
