package dev.stagewrite.core.storage;

import java.util.function.LongSupplier;

/**
 * Limits the repeated requests of all threads of a client to one for each success, plus a fixed
 * rate. So a store that fails gets little load, and its first successes restore the rest.
 * Thread-safe.
 */
final class RetryBudget {
  /** Lets all requests that a failed node had move to other nodes at once. */
  static final int CAPACITY = 512;

  static final int RETRIES_PER_SECOND = 20;
  private final LongSupplier nanoClock;
  private volatile double tokenCount = CAPACITY;
  private long refilledAtNanos;

  RetryBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    refilledAtNanos = nanoClock.getAsLong();
  }

  /** Returns whether a request may be repeated now, and then counts it. */
  synchronized boolean acquireRetry() {
    long nowNanos = nanoClock.getAsLong();
    addTokens(RETRIES_PER_SECOND * (nowNanos - refilledAtNanos) / 1e9);
    refilledAtNanos = nowNanos;
    if (tokenCount < 1) {
      return false;
    }
    addTokens(-1);
    return true;
  }

  void recordSuccess() {
    if (tokenCount < CAPACITY) {
      addTokens(1);
    }
  }

  private synchronized void addTokens(double count) {
    tokenCount = Math.min(CAPACITY, tokenCount + count);
  }
}
