package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.cluster.api.CommitModeConflictException;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.UserRights;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a successor needs to continue a job, beside the job's own plan and records.
 *
 * @param optionsHash the digest of the query options, with which a client attaches
 * @param dispatchedCounts the leading batches of each stage that had been assigned, by stage index
 * @param exchangeSizeBytes the exchange data that had been staged
 * @param unfinishedRecoveryCount the consecutive coordinators that stopped while loading the job
 * @param submissionIds the latest submissions whose clients get this job's outcome
 * @param planId the plan that those submissions were running; null if it is not recorded
 * @param stalledTermCount the consecutive coordinators that stopped soon after they continued the
 *     job, with no new record
 * @param user the named user who submitted the job; null for an administrator
 */
record JobEntry(
    JobKey key,
    String optionsHash,
    boolean shouldCommit,
    InjectedFaults faults,
    int priority,
    JobLimits limits,
    long submittedAtMillis,
    Map<Integer, Integer> dispatchedCounts,
    long exchangeSizeBytes,
    int unfinishedRecoveryCount,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> submissionIds,
    @Nullable String planId,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        int stalledTermCount,
    @Nullable String user) {

  JobEntry {
    // A lease of release 0.3.0 can have a negative count.
    unfinishedRecoveryCount = Math.max(0, unfinishedRecoveryCount);
    submissionIds = Objects.requireNonNullElse(submissionIds, List.of());
  }

  static JobEntry of(JobSubmission submission, long nowMillis) {
    return new JobEntry(
        submission.toKey(),
        Digests.computeSha256(Json.encodeValue(new TreeMap<>(submission.query().toOptions()))),
        submission.shouldCommit(),
        submission.faults(),
        submission.priority(),
        submission.limits(),
        nowMillis,
        Map.of(),
        0,
        0,
        List.of(),
        null,
        0,
        UserRights.findName(submission.rights()));
  }

  static void upgradeVersion1(ObjectNode entry) {
    entry
        .put("priority", 0)
        .put("submittedAtMillis", 0)
        .put("exchangeSizeBytes", 0)
        .put("unfinishedRecoveryCount", 0)
        .putObject("limits");
    entry.putObject("dispatchedCounts").set("0", entry.remove("dispatchLimit"));
  }

  JobEntry withProgress(Map<Integer, Integer> counts, long sizeBytes) {
    return withRunState(
        counts, sizeBytes, unfinishedRecoveryCount, submissionIds, planId, stalledTermCount);
  }

  JobEntry withUnfinishedRecoveryCount(int count) {
    return withRunState(
        dispatchedCounts, exchangeSizeBytes, count, submissionIds, planId, stalledTermCount);
  }

  JobEntry withSubmissions(List<String> ids, @Nullable String currentPlanId) {
    return withRunState(
        dispatchedCounts,
        exchangeSizeBytes,
        unfinishedRecoveryCount,
        ids,
        currentPlanId,
        stalledTermCount);
  }

  JobEntry withStalledTermCount(int count) {
    return withRunState(
        dispatchedCounts, exchangeSizeBytes, unfinishedRecoveryCount, submissionIds, planId, count);
  }

  /** Returns a copy with the components that change while the job runs. */
  private JobEntry withRunState(
      Map<Integer, Integer> dispatchedCounts,
      long exchangeSizeBytes,
      int unfinishedRecoveryCount,
      List<String> submissionIds,
      @Nullable String planId,
      int stalledTermCount) {
    return new JobEntry(
        key,
        optionsHash,
        shouldCommit,
        faults,
        priority,
        limits,
        submittedAtMillis,
        dispatchedCounts,
        exchangeSizeBytes,
        unfinishedRecoveryCount,
        submissionIds,
        planId,
        stalledTermCount,
        user);
  }

  /** Returns false if {@code stored} is the state of another job with this id, as after a drop. */
  boolean hasOptionsOf(JobState stored) {
    return stored.optionsHash().equals(optionsHash)
        || stored.optionsHash().equals(StateReconciler.UNKNOWN);
  }

  /** Returns whether {@code stored} has other options, or is open with another plan. */
  boolean isReplacedBy(JobState stored) {
    return !hasOptionsOf(stored)
        || (planId != null && !stored.hasEnded() && !planId.equals(stored.planId()));
  }

  /** Returns the reason for aborting a job that has passed one of its limits. */
  Optional<String> findExceededLimit(long nowMillis, long outputSizeBytes) {
    Long timeoutMillis = limits.timeoutMillis();
    Long maximumSizeBytes = limits.maximumOutputSizeBytes();
    if (timeoutMillis != null && nowMillis - submittedAtMillis > timeoutMillis) {
      return Optional.of(
          "it ran longer than its --timeout of "
              + BigDecimal.valueOf(timeoutMillis, 3).stripTrailingZeros().toPlainString()
              + " s");
    }
    if (maximumSizeBytes != null && outputSizeBytes > maximumSizeBytes) {
      return Optional.of(
          "it wrote "
              + ByteSizes.formatSize(outputSizeBytes)
              + ", including exchange data, which is more than its --max-output-size of "
              + ByteSizes.formatSize(maximumSizeBytes));
    }
    return Optional.empty();
  }

  /** Returns whether {@code other} differs only in that it commits what this submission stages. */
  boolean isCommittedBy(JobEntry other) {
    return other.optionsHash.equals(optionsHash) && other.shouldCommit && !shouldCommit;
  }

  /** Refuses {@code other}, which has the id of a submission of this job, unless it is a resend. */
  void checkResend(JobEntry other, SubmissionKey submission) {
    if (!other.optionsHash.equals(optionsHash) || isCommittedBy(other)) {
      throw StagewriteException.ofInvalidInput(
          "submissionId=%s of job '%s' was used with other options. Use a new id for each submission",
          submission.submissionId(), key.jobId());
    }
  }

  /** Refuses a submission that differs from this one. */
  void checkSameSubmission(JobEntry other) {
    boolean hasSameOptions = other.optionsHash.equals(optionsHash);
    if (!hasSameOptions || other.shouldCommit != shouldCommit) {
      String message =
          "Job '%s' is already running with other options. Use the same options to attach to it, or another job id"
              .formatted(key.jobId());
      throw hasSameOptions
          ? new CommitModeConflictException(key, message)
          : StagewriteException.ofInvalidInput("%s", message);
    }
  }
}
