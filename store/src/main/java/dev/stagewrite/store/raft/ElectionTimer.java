package dev.stagewrite.store.raft;

import java.util.concurrent.TimeUnit;

/** Measures how long a replica has had neither a leader nor an election in progress. */
final class ElectionTimer {
  private long resetAtNanos = System.nanoTime();
  private int suspensionCount;

  synchronized void resetTimer() {
    resetAtNanos = System.nanoTime();
  }

  /** Makes {@link #getElapsedMillis} return 0 until the matching {@link #resumeTimer}. */
  synchronized void suspendTimer() {
    suspensionCount++;
  }

  synchronized void resumeTimer() {
    suspensionCount--;
  }

  synchronized long getElapsedMillis() {
    return suspensionCount > 0
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - resetAtNanos);
  }
}
