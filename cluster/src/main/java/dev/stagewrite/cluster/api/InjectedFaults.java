package dev.stagewrite.cluster.api;

import dev.stagewrite.core.StagewriteException;

/**
 * Faults that a coordinator injects into one job, for demonstrations and tests.
 *
 * @param replayFraction the fraction of batches that run twice; both attempts race to stage
 * @param zombieCount the number of extra attempts that upload and stage after the job has ended
 * @param delayFraction the fraction of batches whose first attempt waits before it stages
 * @param delayMillis the length of that wait
 */
public record InjectedFaults(
    double replayFraction, int zombieCount, double delayFraction, long delayMillis) {
  /** No faults. */
  public static final InjectedFaults NONE = new InjectedFaults(0, 0, 0, 0);

  private static final int MAXIMUM_ZOMBIE_COUNT = 1000;

  /** Refuses values that are out of range. */
  public InjectedFaults {
    if (!(replayFraction >= 0 && replayFraction <= 1 && delayFraction >= 0 && delayFraction <= 1)) {
      throw StagewriteException.ofInvalidInput(
          "replayFraction=%s and delayFraction=%s must be between 0 and 1",
          replayFraction, delayFraction);
    }
    if (zombieCount < 0 || zombieCount > MAXIMUM_ZOMBIE_COUNT) {
      throw StagewriteException.ofInvalidInput(
          "zombieCount=%d must be between 0 and %d", zombieCount, MAXIMUM_ZOMBIE_COUNT);
    }
    if (delayMillis < 0) {
      throw StagewriteException.ofInvalidInput("delayMillis=%d must not be negative", delayMillis);
    }
  }

  /** Returns whether a batch runs twice. */
  public boolean replaysBatch(int batchIndex) {
    return selectsIndex(replayFraction, batchIndex);
  }

  /** Returns how long the first attempt of a batch waits before it stages. */
  public long getDelayMillis(int batchIndex) {
    return selectsIndex(delayFraction, batchIndex) ? delayMillis : 0;
  }

  private static boolean selectsIndex(double fraction, int index) {
    return Math.ceil((index + 1) * fraction) > Math.ceil(index * fraction);
  }
}
