package dev.stagewrite.store.raft;

/**
 * Tells a leader's slow disk from equally slow disks, whose syncs merely end in turn. It follows
 * one log entry at a time, and counts the polls until the followers have made it durable.
 */
final class SyncComparison {
  private static final int SLOWNESS_FACTOR = 4;

  /** A follower that needs longer was absent, and has no slow disk. */
  private static final int MAXIMUM_FOLLOWER_POLL_COUNT = Replica.toPollCount(3000);

  /**
   * The state of a leader's log.
   *
   * @param flushIndex the last entry that is durable on the leader
   * @param followerIndex the last entry that is durable on both followers
   */
  record Progress(long lastIndex, long flushIndex, long followerIndex) {
    /** The state of a replica that leads no followers. */
    static final Progress NONE = new Progress(-1, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private long sampleIndex = -1;
  private int pollCount;
  private int followerPollCount;

  /** Is called at every poll. Returns whether the leader is far behind both followers. */
  boolean isLeaderSlow(Progress progress) {
    if (Math.min(progress.flushIndex(), progress.followerIndex()) >= sampleIndex) {
      sampleIndex = progress.lastIndex();
      pollCount = 0;
      followerPollCount = 0;
    } else {
      pollCount++;
      if (progress.followerIndex() < sampleIndex) {
        pollCount = Math.min(pollCount, MAXIMUM_FOLLOWER_POLL_COUNT);
        followerPollCount = pollCount;
      }
    }
    return progress.followerIndex() > progress.flushIndex()
        && pollCount >= SLOWNESS_FACTOR * followerPollCount;
  }
}
