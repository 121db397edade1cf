package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A job to run.
 *
 * @param shouldCommit false to stage every batch and leave the job open for a later commit
 * @param shouldRestart whether an open job with this id gets a new plan
 * @param priority a job with a higher number takes slots first, and preempts others
 * @param submissionId a random text that only the resends of this submission share
 * @param isResumeOnly whether the client has seen the job stored. The submission then never plans,
 *     so it neither repeats a restart nor creates a dropped table again
 * @param rights those of the named user; the coordinator replaces what a client sends
 */
public record JobSubmission(
    QueryRequest query,
    boolean shouldCommit,
    InjectedFaults faults,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean shouldRestart,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int priority,
    JobLimits limits,
    String submissionId,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean isResumeOnly,
    @Nullable UserRights rights) {
  private static final int MAXIMUM_ID_LENGTH = 64;

  /** Refuses a request that lacks its query or its id. */
  public JobSubmission {
    Objects.requireNonNull(query, "query is missing");
    faults = Objects.requireNonNullElse(faults, InjectedFaults.NONE);
    limits = Objects.requireNonNullElse(limits, JobLimits.NONE);
    Objects.requireNonNull(
        submissionId, "submissionId is missing; expected a new random string for each submission");
    shouldRestart = shouldRestart && !isResumeOnly;
    if (submissionId.isEmpty() || submissionId.length() > MAXIMUM_ID_LENGTH) {
      throw StagewriteException.ofInvalidInput(
          "submissionId has length=%d; expected 1 to %d", submissionId.length(), MAXIMUM_ID_LENGTH);
    }
  }

  /** Creates a submission with the default priority and limits, which resumes an open job. */
  public JobSubmission(QueryRequest query, boolean shouldCommit, InjectedFaults faults) {
    this(
        query, shouldCommit, faults, false, 0, JobLimits.NONE, generateSubmissionId(), false, null);
  }

  /** Creates a submission that commits, with injected replays and zombies. */
  public JobSubmission(QueryRequest query, double replayFraction, int zombieCount) {
    this(query, true, new InjectedFaults(replayFraction, zombieCount, 0, 0));
  }

  /** Returns a submission that commits, without injected faults. */
  public static JobSubmission of(QueryRequest query) {
    return new JobSubmission(query, true, InjectedFaults.NONE);
  }

  /** Returns a copy with another {@code shouldCommit}. */
  public JobSubmission withCommit(boolean value) {
    return new JobSubmission(
        query, value, faults, shouldRestart, priority, limits, submissionId, isResumeOnly, rights);
  }

  /** Returns a copy with another {@code shouldRestart}. */
  public JobSubmission withRestart(boolean value) {
    return new JobSubmission(
        query, shouldCommit, faults, value, priority, limits, submissionId, isResumeOnly, rights);
  }

  /** Returns a copy with another {@code priority}. */
  public JobSubmission withPriority(int value) {
    return new JobSubmission(
        query,
        shouldCommit,
        faults,
        shouldRestart,
        value,
        limits,
        submissionId,
        isResumeOnly,
        rights);
  }

  /** Returns a copy with other {@code limits}. */
  public JobSubmission withLimits(JobLimits value) {
    return new JobSubmission(
        query,
        shouldCommit,
        faults,
        shouldRestart,
        priority,
        value,
        submissionId,
        isResumeOnly,
        rights);
  }

  /** Returns a copy with another {@code submissionId}. */
  public JobSubmission withSubmissionId(String value) {
    return new JobSubmission(
        query, shouldCommit, faults, shouldRestart, priority, limits, value, isResumeOnly, rights);
  }

  /** Returns a copy with other {@code rights}. */
  public JobSubmission withRights(@Nullable UserRights value) {
    return new JobSubmission(
        query,
        shouldCommit,
        faults,
        shouldRestart,
        priority,
        limits,
        submissionId,
        isResumeOnly,
        value);
  }

  /** Returns a new submission that plans the same job again. */
  public JobSubmission toRestart() {
    return new JobSubmission(
        query, shouldCommit, faults, true, priority, limits, generateSubmissionId(), false, rights);
  }

  /** Returns the resend of a submission whose job has been stored. */
  public JobSubmission toResumeOnly() {
    return new JobSubmission(
        query, shouldCommit, faults, false, priority, limits, submissionId, true, rights);
  }

  /** Not a UUID, whose SecureRandom would add to the start-up time of every command. */
  static String generateSubmissionId() {
    return Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  /** Returns the key with which a client polls this submission. */
  public SubmissionKey toSubmissionKey() {
    return SubmissionKey.of(toKey(), submissionId);
  }

  /** Returns the key of the job. */
  public JobKey toKey() {
    return new JobKey(query.table(), query.jobId());
  }
}
