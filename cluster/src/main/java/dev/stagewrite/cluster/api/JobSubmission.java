package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.query.QueryRequest;
import java.util.Objects;

/**
 * A job to run.
 *
 * @param shouldCommit false to stage every batch and leave the job open for a later commit
 * @param shouldRestart whether an open job with this id gets a new plan
 * @param priority a job with a higher number takes slots first, and preempts others
 */
public record JobSubmission(
    QueryRequest query,
    boolean shouldCommit,
    InjectedFaults faults,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean shouldRestart,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int priority,
    JobLimits limits) {
  /** Refuses a request that lacks its query. */
  public JobSubmission {
    Objects.requireNonNull(query, "query is missing");
    faults = Objects.requireNonNullElse(faults, InjectedFaults.NONE);
    limits = Objects.requireNonNullElse(limits, JobLimits.NONE);
  }

  /** Creates a submission with the default priority and limits, which resumes an open job. */
  public JobSubmission(QueryRequest query, boolean shouldCommit, InjectedFaults faults) {
    this(query, shouldCommit, faults, false, 0, JobLimits.NONE);
  }

  /** Creates a submission that commits, with injected replays and zombies. */
  public JobSubmission(QueryRequest query, double replayFraction, int zombieCount) {
    this(query, true, new InjectedFaults(replayFraction, zombieCount, 0, 0));
  }

  /** Returns a submission that commits, without injected faults. */
  public static JobSubmission of(QueryRequest query) {
    return new JobSubmission(query, true, InjectedFaults.NONE);
  }

  /** Returns a copy with another {@code shouldRestart}. */
  public JobSubmission withRestart(boolean value) {
    return new JobSubmission(query, shouldCommit, faults, value, priority, limits);
  }

  /** Returns a copy with another {@code priority}. */
  public JobSubmission withPriority(int value) {
    return new JobSubmission(query, shouldCommit, faults, shouldRestart, value, limits);
  }

  /** Returns a copy with other {@code limits}. */
  public JobSubmission withLimits(JobLimits value) {
    return new JobSubmission(query, shouldCommit, faults, shouldRestart, priority, value);
  }

  /** Returns the key of the job. */
  public JobKey toKey() {
    return new JobKey(query.table(), query.jobId());
  }
}
