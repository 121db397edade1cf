package dev.stagewrite.spark;

import dev.stagewrite.core.job.JobOpener;
import org.jspecify.annotations.Nullable;

/**
 * Opens the job of one {@code save} call. Only its first opening replaces another driver's plan, so
 * the driver that started last owns the job, however long the shuffle stages take. Thread-safe.
 */
final class JobClaim {
  private final JobRequest request;
  private @Nullable String planId;

  JobClaim(JobRequest request) {
    this.request = request;
  }

  /**
   * Fences the earlier drivers before the partition count is known, with a plan of one batch that
   * is never staged. A generated job id has no other driver.
   */
  synchronized void claimJob(boolean readsTable) {
    if (planId == null && !request.options().isJobIdGenerated()) {
      openPlan(1, readsTable, /* isClaim= */ true);
    }
  }

  /** Gives the job a new plan. Throws {@link JobEndedException} if it has ended. */
  synchronized JobOpener.OpenedJob openJob(int partitionCount, boolean readsTable) {
    return openPlan(partitionCount, readsTable, /* isClaim= */ false);
  }

  private JobOpener.OpenedJob openPlan(int partitionCount, boolean readsTable, boolean isClaim) {
    JobOpener.OpenedJob opened = request.openJob(partitionCount, readsTable, isClaim, planId);
    if (opened.job() == null) {
      throw new JobEndedException(request.options().jobId());
    }
    planId = opened.state().planId();
    return opened;
  }
}
