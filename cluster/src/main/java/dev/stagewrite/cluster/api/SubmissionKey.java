package dev.stagewrite.cluster.api;

import dev.stagewrite.core.storage.Location;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects what a progress describes.
 *
 * @param submissionId the id of one submission of the job; null for the job itself
 */
public record SubmissionKey(Location table, String jobId, @Nullable String submissionId) {
  /** Refuses a request that lacks a field. */
  public SubmissionKey {
    Objects.requireNonNull(table, "table is missing");
    Objects.requireNonNull(jobId, "jobId is missing");
  }

  /** Returns the key of the submission {@code submissionId} of {@code job}. */
  public static SubmissionKey of(JobKey job, @Nullable String submissionId) {
    return new SubmissionKey(job.table(), job.jobId(), submissionId);
  }

  /** Returns the key of the job. */
  public JobKey toJobKey() {
    return new JobKey(table, jobId);
  }
}
