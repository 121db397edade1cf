package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Exponential backoff with jitter.
 *
 * @param initialDelay the upper bound of the first delay
 * @param maximumDelay the upper bound of any delay
 * @param timeout no attempt starts later than this after the first has failed
 */
public record RetryPolicy(
    Duration initialDelay,
    Duration maximumDelay,
    Duration timeout,
    LongSupplier nanoClock,
    Sleeper sleeper,
    RandomGenerator random) {
  /** Returns a policy in real time with delays from 10 ms to 500 ms. */
  public static RetryPolicy ofTimeout(Duration timeout) {
    return ofTimeout(timeout, Duration.ofMillis(500));
  }

  /** Returns a policy in real time with delays from 10 ms to {@code maximumDelay}. */
  static RetryPolicy ofTimeout(Duration timeout, Duration maximumDelay) {
    return new RetryPolicy(
        Duration.ofMillis(10),
        maximumDelay,
        timeout,
        System::nanoTime,
        Sleeper.SYSTEM,
        new Random());
  }

  /**
   * Calls {@code action} until it returns, throws a code other than {@code retryableCode}, or the
   * timeout passes.
   */
  public <T> T retryOn(ErrorCode retryableCode, Supplier<T> action) {
    Long firstFailureNanos = null;
    for (long boundNanos = initialDelay.toNanos();
        ;
        boundNanos = Math.min(2 * boundNanos, maximumDelay.toNanos())) {
      try {
        return action.get();
      } catch (StagewriteException e) {
        if (firstFailureNanos == null) {
          firstFailureNanos = nanoClock.getAsLong();
        }
        if (e.getCode() != retryableCode
            || nanoClock.getAsLong() - firstFailureNanos >= timeout.toNanos()) {
          throw e;
        }
        sleeper.sleep(Duration.ofNanos(random.nextLong(boundNanos / 2, boundNanos + 1)));
      }
    }
  }
}
