package dev.stagewrite.store.raft;

import java.util.concurrent.TimeUnit;

/** Measures how long a replica has had neither a leader nor an election in progress. */
final class ElectionTimer {
  private long resetAtNanos = System.nanoTime();
  private int suspensionCount;
  private volatile long voteSyncMillis;

  void recordVoteSync(long durationNanos) {
    voteSyncMillis = TimeUnit.NANOSECONDS.toMillis(durationNanos);
  }

  /** Returns how long this replica last took to make a vote durable. */
  long getVoteSyncMillis() {
    return voteSyncMillis;
  }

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
