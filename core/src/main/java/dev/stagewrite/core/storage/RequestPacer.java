package dev.stagewrite.core.storage;

import dev.stagewrite.core.Sleeper;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Spaces the requests of all threads to an endpoint that has refused one for overload. A refusal
 * doubles the interval and an accepted request shortens it by an eighth, so that about one request
 * in six is refused, however many threads wait (journal/store-overload.md). Thread-safe.
 */
final class RequestPacer {
  private static final long INITIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAXIMUM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Pacing ends after this time without a refusal. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long REFUSAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LongSupplier nanoClock;
  private final Sleeper sleeper;
  private final RandomGenerator random;

  private record Waiter(long callStartNanos, CountDownLatch turn) {}

  // Both are guarded by this.
  private final Queue<Waiter> queue =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.callStartNanos() - second.callStartNanos()));
  private boolean isTurnTaken;

  private volatile long intervalNanos;
  private volatile long increasedAtNanos;
  private volatile long startedAtNanos;

  RequestPacer(LongSupplier nanoClock, Sleeper sleeper, RandomGenerator random) {
    this.nanoClock = nanoClock;
    this.sleeper = sleeper;
    this.random = random;
    increasedAtNanos = nanoClock.getAsLong() - EXPIRY_NANOS;
  }

  boolean isActive() {
    return intervalNanos > 0 && nanoClock.getAsLong() - increasedAtNanos < EXPIRY_NANOS;
  }

  /** Returns whether a further refusal is likely, even if the pacing has ended. */
  boolean hasRecentRefusal() {
    return intervalNanos > 0 && nanoClock.getAsLong() - increasedAtNanos < REFUSAL_MEMORY_NANOS;
  }

  /**
   * Returns when the calling thread may send its request. The call that started first is next, so a
   * refused call does not wait for the whole queue again.
   */
  void waitForPermit(long callStartNanos) throws InterruptedException {
    if (!isActive()) {
      return;
    }
    waitForTurn(new Waiter(callStartNanos, new CountDownLatch(1)));
    try {
      if (isActive()) {
        long jitteredNanos = (long) (intervalNanos * random.nextDouble(0.5, 1.5));
        long delayNanos = startedAtNanos + jitteredNanos - nanoClock.getAsLong();
        if (delayNanos > 0) {
          sleeper.sleep(Duration.ofNanos(delayNanos));
        }
        startedAtNanos = nanoClock.getAsLong();
      }
    } finally {
      endTurn();
    }
  }

  private void waitForTurn(Waiter waiter) throws InterruptedException {
    synchronized (this) {
      if (!isTurnTaken) {
        isTurnTaken = true;
        return;
      }
      queue.add(waiter);
    }
    try {
      waiter.turn().await();
    } catch (InterruptedException e) {
      cancelWait(waiter);
      throw e;
    }
  }

  private synchronized void cancelWait(Waiter waiter) {
    if (!queue.remove(waiter)) {
      endTurn();
    }
  }

  private synchronized void endTurn() {
    Waiter next = queue.poll();
    isTurnTaken = next != null;
    if (next != null) {
      next.turn().countDown();
    }
  }

  /**
   * Records the refusal of a request that was sent at {@code sentAtNanos}, and returns whether it
   * starts the pacing. Requests that were sent before the last increase do not cause another.
   */
  synchronized boolean recordRefusal(long sentAtNanos) {
    boolean wasActive = isActive();
    if (!wasActive) {
      startedAtNanos = nanoClock.getAsLong();
    } else if (sentAtNanos - increasedAtNanos < 0) {
      return false;
    }
    intervalNanos =
        wasActive ? Math.min(MAXIMUM_INTERVAL_NANOS, 2 * intervalNanos) : INITIAL_INTERVAL_NANOS;
    increasedAtNanos = nanoClock.getAsLong();
    return !wasActive;
  }

  void recordAcceptance() {
    if (isActive()) {
      synchronized (this) {
        intervalNanos -= intervalNanos / 8;
      }
    }
  }
}
