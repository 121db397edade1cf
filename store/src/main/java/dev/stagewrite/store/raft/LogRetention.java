package dev.stagewrite.store.raft;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Postpones the leader's snapshots while one follower receives a snapshot and then the entries
 * after it. A new snapshot would purge those entries, and the transfer would repeat. Confined to
 * the follower's appender thread.
 */
final class LogRetention {
  /** A follower may install a snapshot although the request with its last chunk has timed out. */
  static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final AtomicInteger retentionCount;
  private final LongSupplier nanoClock;
  private boolean isActive;
  private boolean isSnapshotSent;
  private long progressAtNanos;

  /** The follower catches up in rounds, each to the leader's last index at the round's start. */
  private long roundEndIndex;

  private long roundEntryCount;

  /** {@code retentionCount} counts the active retentions of all followers. */
  LogRetention(AtomicInteger retentionCount, LongSupplier nanoClock) {
    this.retentionCount = retentionCount;
    this.nanoClock = nanoClock;
  }

  void retainLog() {
    if (!isActive) {
      isActive = true;
      retentionCount.incrementAndGet();
    }
  }

  /**
   * Is called before the last chunk of the snapshot at {@code snapshotIndex} is sent or skipped.
   * Idempotent.
   */
  void recordLastChunk(long snapshotIndex) {
    if (!isSnapshotSent) {
      isSnapshotSent = true;
      progressAtNanos = nanoClock.getAsLong();
      roundEndIndex = snapshotIndex;
      roundEntryCount = Long.MAX_VALUE;
    }
  }

  /** Releases the log once the follower has caught up, or a round has not reduced its backlog. */
  void recordProgress(long matchIndex, long lastIndex) {
    if (!isSnapshotSent) {
      return;
    }
    progressAtNanos = nanoClock.getAsLong();
    if (matchIndex >= roundEndIndex) {
      long backlogEntryCount = lastIndex - matchIndex;
      if (backlogEntryCount <= 0 || backlogEntryCount >= roundEntryCount) {
        releaseLog();
      }
      roundEndIndex = lastIndex;
      roundEntryCount = backlogEntryCount;
    }
  }

  void recordFailure() {
    if (!isSnapshotSent || nanoClock.getAsLong() - progressAtNanos >= FAILURE_TIMEOUT_NANOS) {
      releaseLog();
    }
  }

  void releaseLog() {
    if (isActive) {
      isActive = false;
      isSnapshotSent = false;
      retentionCount.decrementAndGet();
    }
  }
}
