package dev.stagewrite.cluster.api;

import dev.stagewrite.query.QueryRequest;

/**
 * A job to run.
 *
 * @param replayFraction the fraction of batches to deliver twice, as an injected fault
 * @param zombieCount the number of extra deliveries that stage after the commit, as an injected
 *     fault
 */
public record JobSubmission(QueryRequest query, double replayFraction, int zombieCount) {
  /** Returns a submission without injected faults. */
  public static JobSubmission of(QueryRequest query) {
    return new JobSubmission(query, 0, 0);
  }
}
