package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobProgress;

/** The states of a {@link ManagedJob}. */
enum LifecycleState {
  /** A submission is being planned. The job may not exist in the store. */
  OPENING,
  /** The plan and the staged records of an existing job are being read. */
  LOADING,
  /** Batches run, but the registry may not list the job yet. */
  REGISTERING,
  RUNNING,
  /** Every batch is staged; the checks and the commit are running. */
  COMMITTING,

  /** The job is committed or aborted, or it stays open: staged, or stopped by a failure. */
  ENDED,
  /** The submission failed before it opened a job. */
  REFUSED,
  /** The term ended, or a restart replaced the submission. The job stays as it is in the store. */
  STOPPED;

  boolean canBecome(LifecycleState next) {
    boolean isEnd = next == ENDED || next == STOPPED;
    return switch (this) {
      case OPENING -> isEnd || next == LOADING || next == REGISTERING || next == REFUSED;
      case LOADING -> isEnd || next == RUNNING;
      case REGISTERING -> isEnd || next == RUNNING || next == COMMITTING || next == LOADING;
      case RUNNING -> isEnd || next == COMMITTING || next == LOADING;
      case COMMITTING -> isEnd || next == LOADING;

      case ENDED, REFUSED, STOPPED -> false;
    };
  }

  /** Returns whether the coordinator is working toward the job's outcome. */
  boolean isActive() {
    return canBecome(STOPPED);
  }

  /** Returns what clients see of an active or stopped job. */
  JobProgress.Phase toPhase() {
    return switch (this) {
      case RUNNING -> JobProgress.Phase.RUNNING;
      case COMMITTING -> JobProgress.Phase.COMMITTING;
      default -> JobProgress.Phase.PLANNING;
    };
  }
}
