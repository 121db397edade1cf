package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.TimeSource;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs only as many transfers at once as the node's link and disk serve at a useful rate. More
 * would add no throughput, and would starve each other until they time out. The window grows by one
 * with each fast transfer that filled it, and shrinks by one with each slow transfer. Other
 * transfers wait briefly in order, and are then refused (journal/store-overload.md). Thread-safe.
 */
final class TransferWindow {
  /** Marks a client that reads and writes at full speed, and slows down after a refusal. */
  private static final String PACED_HEADER = "x-stagewrite-paced";

  private static final int MINIMUM_SIZE = 8;

  /** Below the time for which a client waits for {@code 100 Continue}. */
  private static final long QUEUE_TIMEOUT_MILLIS = 1000;

  /**
   * Slow clients can fill the window of an idle node. So this many transfers start beyond it after
   * their wait, and a fast one reopens it.
   */
  private static final int MAXIMUM_TRIAL_COUNT = 2;

  // A transfer is slow if it takes longer than the latency, plus its size at the rate.
  private static final long ALLOWED_LATENCY_MILLIS = 2000;
  private static final long MINIMUM_BYTES_PER_MILLI = 2000;

  private final TimeSource time;
  private final String kind;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private int size = MINIMUM_SIZE;
  private int activeCount;
  private int trialCount;

  /** {@code kind} names the transfers, in the plural. */
  TransferWindow(TimeSource time, String kind) {
    this.time = time;
    this.kind = kind;
  }

  /** Other clients may hold a stream open for minutes, and give up after a few refusals. */
  <T> Future<T> admitRequest(S3Request request, long sizeBytes, Supplier<Future<T>> transfer) {
    if (request.getHeader(PACED_HEADER) == null) {
      return transfer.get();
    }
    Context context = Vertx.currentContext();
    return admitTransfer(
        sizeBytes,
        task -> context.runOnContext(unused -> task.run()),
        () ->
            request.getResponse().closed()
                ? Future.failedFuture(Failures.createUnavailable("the client has disconnected"))
                : transfer.get());
  }

  /** A transfer that has waited starts on {@code executor}, which must run the caller's timers. */
  <T> Future<T> admitTransfer(long sizeBytes, Executor executor, Supplier<Future<T>> transfer) {
    Promise<Boolean> isTrial = Promise.promise();
    Runnable start = () -> executor.execute(() -> isTrial.complete(false));
    if (acquireOrEnqueue(start)) {
      return runTransfer(sizeBytes, false, transfer);
    }
    long timerId = time.setTimer(QUEUE_TIMEOUT_MILLIS, () -> endWait(start, isTrial));
    return isTrial
        .future()
        .compose(
            trial -> {
              time.cancelTimer(timerId);
              return runTransfer(sizeBytes, trial, transfer);
            });
  }

  private synchronized boolean acquireOrEnqueue(Runnable start) {
    if (activeCount < size) {
      activeCount++;
      return true;
    }
    queue.add(start);
    return false;
  }

  private void endWait(Runnable start, Promise<Boolean> isTrial) {
    boolean isAdmitted;
    int limit;
    synchronized (this) {
      if (!queue.remove(start)) {
        return;
      }
      limit = size;
      isAdmitted = trialCount < MAXIMUM_TRIAL_COUNT;
      if (isAdmitted) {
        trialCount++;
        activeCount++;
      }
    }
    if (isAdmitted) {
      isTrial.complete(true);
    } else {
      isTrial.fail(
          Failures.createOverloaded(
              "the node is at its limit of "
                  + limit
                  + " concurrent "
                  + kind
                  + " at their current speed"));
    }
  }

  private <T> Future<T> runTransfer(long sizeBytes, boolean isTrial, Supplier<Future<T>> transfer) {
    long deadlineMillis =
        time.getMillis() + ALLOWED_LATENCY_MILLIS + sizeBytes / MINIMUM_BYTES_PER_MILLI;
    return Future.succeededFuture()
        .compose(unused -> transfer.get())
        .andThen(
            result -> endTransfer(isTrial, time.getMillis() > deadlineMillis, result.succeeded()));
  }

  private synchronized void endTransfer(boolean isTrial, boolean isSlow, boolean hasSucceeded) {
    if (isSlow) {
      size = Math.max(MINIMUM_SIZE, Math.min(size, activeCount) - 1);
    } else if (hasSucceeded) {
      size = Math.max(size, activeCount + 1);
    }
    activeCount--;
    if (isTrial) {
      trialCount--;
    }
    for (; activeCount < size && !queue.isEmpty(); activeCount++) {
      queue.remove().run();
    }
  }
}
