package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.TimeSource;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reports a single copy as lost once its node has sent no byte of any read for 5 s. A busy link can
 * starve one connection for that long, so a silent node also gets a probe. Thread-safe.
 */
final class HolderMonitor {
  private static final long LOSS_TIMEOUT_MILLIS = 5000;

  /** Lets a reader learn quickly which other copies are lost with the same node. */
  private static final long CHECK_INTERVAL_MILLIS = 1000;

  private final TimeSource time;
  private final Map<Integer, Long> answeredAtMillis = new ConcurrentHashMap<>();
  private final Map<Integer, Long> silentSinceMillis = new ConcurrentHashMap<>();
  private final Set<Integer> probedNodes = ConcurrentHashMap.newKeySet();

  HolderMonitor(TimeSource time) {
    this.time = time;
  }

  /**
   * Starts {@code read} with a listener for its progress, and returns it with a classified failure.
   *
   * @param probe reads one byte from the same node
   */
  Future<Buffer> monitorRead(
      int nodeIndex, Function<Runnable, Future<Buffer>> read, Supplier<Future<Buffer>> probe) {
    Read monitored = new Read(nodeIndex, probe);
    monitored.scheduleCheck();
    recordOutcome(nodeIndex, read.apply(() -> recordAnswer(nodeIndex)))
        .onSuccess(monitored.result::tryComplete)
        .onFailure(
            failure -> {
              if (Failures.isOverloaded(failure) || !monitored.failIfUnreachable()) {
                monitored.result.tryFail(failure);
              }
            });
    return monitored.result.future().andThen(unused -> time.cancelTimer(monitored.timerId));
  }

  private Future<Buffer> recordOutcome(int nodeIndex, Future<Buffer> read) {
    return read.andThen(
        result -> {
          if (result.succeeded()
              || Failures.isLost(result.cause())
              || Failures.isOverloaded(result.cause())) {
            recordAnswer(nodeIndex);
          }
        });
  }

  private void recordAnswer(int nodeIndex) {
    answeredAtMillis.put(nodeIndex, time.getMillis());
    silentSinceMillis.remove(nodeIndex);
  }

  private final class Read {
    final Promise<Buffer> result = Promise.promise();
    long timerId;
    private final int nodeIndex;
    private final Supplier<Future<Buffer>> probe;
    private long checkedAtMillis;

    Read(int nodeIndex, Supplier<Future<Buffer>> probe) {
      this.nodeIndex = nodeIndex;
      this.probe = probe;
    }

    void scheduleCheck() {
      checkedAtMillis = time.getMillis();
      timerId = time.setTimer(CHECK_INTERVAL_MILLIS, this::checkHolder);
    }

    private void checkHolder() {
      if (failIfUnreachable()) {
        return;
      }
      scheduleCheck();
      if (silentSinceMillis.containsKey(nodeIndex) && probedNodes.add(nodeIndex)) {
        recordOutcome(nodeIndex, probe.get()).onComplete(unused -> probedNodes.remove(nodeIndex));
      }
    }

    boolean failIfUnreachable() {
      if (answeredAtMillis.getOrDefault(nodeIndex, Long.MIN_VALUE) >= checkedAtMillis) {
        return false;
      }
      long sinceMillis = silentSinceMillis.merge(nodeIndex, checkedAtMillis, Math::min);
      if (time.getMillis() - sinceMillis < LOSS_TIMEOUT_MILLIS) {
        return false;
      }
      result.tryFail(
          Failures.createLost("node " + nodeIndex + " has the only copy, and is unreachable"));
      return true;
    }
  }
}
