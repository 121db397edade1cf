package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.TableHead;
import java.util.function.BooleanSupplier;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Recognizes the compactions that a cluster starts by itself. */
public final class AutomaticCompactions {
  public static final String JOB_ID_PREFIX = "stagewrite-maintenance-";

  /** No named user can have this name. */
  public static final String USER_NAME = "(maintenance)";

  private AutomaticCompactions() {}

  public static boolean isAutomatic(String jobId) {
    return jobId.startsWith(JOB_ID_PREFIX);
  }

  private static boolean isAutomatic(Snapshot snapshot) {
    // A user can give any job such an id, but only a compaction keeps all rows.
    return DataOperations.REPLACE.equals(snapshot.operation())
        && isAutomatic(snapshot.summary().getOrDefault(TableHead.JOB_ID_PROPERTY, ""));
  }

  /**
   * Plans a job again that has lost to an automatic compaction, and returns whether it did.
   *
   * @param submission null for a job that a predecessor started, which cannot be planned again
   */
  static boolean restartOvertakenJob(
      JobService jobs,
      @Nullable JobSubmission submission,
      Job job,
      Failure failure,
      BooleanSupplier isRunning) {
    if (submission == null
        || failure.code() != ErrorCode.CONFLICT
        || !isOvertakenOnlyByCompactions(job)) {
      return false;
    }
    LoggerFactory.getLogger(AutomaticCompactions.class)
        .info(
            "{} is planned again after an automatic compaction",
            submission.toKey().formatLogFields());
    JobSubmission restart = submission.toRestart();
    // The restart stops the running job, and takes over its clients.
    while (isRunning.getAsBoolean()) {
      jobs.submitJob(restart);
    }
    return true;
  }

  /**
   * Returns whether automatic compactions are the only versions after the job's base. A conflict
   * with any other commit is the user's to resolve, because a new plan could replace its rows.
   */
  private static boolean isOvertakenOnlyByCompactions(Job job) {
    TableHead head = job.getTable().findHead().orElse(null);
    long baseVersion = job.getPlan().baseVersion();
    if (isAutomatic(job.getId()) || head == null || head.getCurrentVersion() <= baseVersion) {
      return false;
    }
    Snapshot snapshot = head.metadata().currentSnapshot();
    while (snapshot != null && snapshot.sequenceNumber() > baseVersion && isAutomatic(snapshot)) {
      Long parentId = snapshot.parentId();
      snapshot = parentId == null ? null : head.metadata().snapshot(parentId);
    }
    return snapshot != null && job.getPlan().isBaseSnapshot(head, snapshot);
  }
}
