package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
    return retryOn(retryableCode, failure -> false, 0, action);
  }

  /**
   * Like {@link #retryOn(ErrorCode, Supplier)}, but a timeout during which a failure satisfied
   * {@code extendsTimeout} is followed by another, at most {@code maximumExtensionCount} times.
   */
  <T> T retryOn(
      ErrorCode retryableCode,
      Predicate<StagewriteException> extendsTimeout,
      int maximumExtensionCount,
      Supplier<T> action) {
    Long firstFailureNanos = null;
    int extensionCount = 0;
    boolean isExtended = false;
    for (long boundNanos = initialDelay.toNanos();
        ;
        boundNanos = Math.min(2 * boundNanos, maximumDelay.toNanos())) {
      try {
        return action.get();
      } catch (StagewriteException e) {
        if (firstFailureNanos == null) {
          firstFailureNanos = nanoClock.getAsLong();
        }
        if (e.getCode() != retryableCode) {
          throw e;
        }
        isExtended |= !timeout.isZero() && extendsTimeout.test(e);
        if (nanoClock.getAsLong() - firstFailureNanos >= timeout.toNanos()) {
          if (!isExtended || extensionCount++ == maximumExtensionCount) {
            throw e;
          }
          firstFailureNanos = null;
          isExtended = false;
        }
        sleeper.sleep(Duration.ofNanos(random.nextLong(boundNanos / 2, boundNanos + 1)));
      }
    }
  }
}
