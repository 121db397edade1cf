package dev.stagewrite.cluster.worker;

import java.util.Optional;

/**
 * Detects an engine process that keeps failing without a job, as on a full disk, and delays its
 * restarts. An attempt starts the process regardless. Times are in the supervisor's ticks.
 */
final class EngineRestartPolicy {
  /** Fewer failures in a row cause no delay and no problem. */
  private static final int FAILURE_LIMIT = 3;

  private static final int DELAY_TICKS = 120;

  /** Longer than a process takes to load its libraries. */
  private static final int STABLE_TICKS = 120;

  private int failureCount;
  private long failureTick;
  private String lastFailure = "";

  /** Records that the process could not start, or exited while it had no attempt. */
  void recordFailure(String description, long currentTick) {
    failureCount = Math.min(FAILURE_LIMIT, failureCount + 1);
    failureTick = currentTick;
    lastFailure = description;
  }

  /** Records that the process has been running for {@code ageTicks}. */
  void recordAge(long ageTicks) {
    if (ageTicks >= STABLE_TICKS) {
      recordSuccess();
    }
  }

  void recordSuccess() {
    failureCount = 0;
  }

  boolean allowsStart(long currentTick) {
    return failureCount < FAILURE_LIMIT || currentTick - failureTick >= DELAY_TICKS;
  }

  Optional<String> findProblem() {
    return failureCount < FAILURE_LIMIT
        ? Optional.empty()
        : Optional.of("The engine process keeps failing, most recently with " + lastFailure);
  }
}
