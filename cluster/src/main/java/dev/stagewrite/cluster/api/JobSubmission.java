package dev.stagewrite.cluster.api;

import dev.stagewrite.query.QueryRequest;
import java.util.Objects;

/**
 * A job to run.
 *
 * @param shouldCommit false to stage every batch and leave the job open for a later commit
 */
public record JobSubmission(QueryRequest query, boolean shouldCommit, InjectedFaults faults) {
  /** Refuses a request that lacks a field. */
  public JobSubmission {
    Objects.requireNonNull(query, "query is missing");
    Objects.requireNonNull(faults, "faults is missing");
  }

  /** Creates a submission that commits, with injected replays and zombies. */
  public JobSubmission(QueryRequest query, double replayFraction, int zombieCount) {
    this(query, true, new InjectedFaults(replayFraction, zombieCount, 0, 0));
  }

  /** Returns a submission that commits, without injected faults. */
  public static JobSubmission of(QueryRequest query) {
    return new JobSubmission(query, true, InjectedFaults.NONE);
  }

  /** Returns the key of the job. */
  public JobKey toKey() {
    return new JobKey(query.table(), query.jobId());
  }
}
