package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.TableHead;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Recognizes the compactions that a cluster starts by itself. */
public final class AutomaticCompactions {
  public static final String JOB_ID_PREFIX = "stagewrite-maintenance-";

  private AutomaticCompactions() {}

  public static boolean isAutomatic(String jobId) {
    return jobId.startsWith(JOB_ID_PREFIX);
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
    if (submission == null || failure.code() != ErrorCode.CONFLICT || !hasOvertaken(job)) {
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

  private static boolean hasOvertaken(Job job) {
    return !isAutomatic(job.getId())
        && job.getTable().findHead().stream()
            .flatMap(head -> head.metadata().snapshots().stream())
            .filter(snapshot -> snapshot.sequenceNumber() > job.getPlan().baseVersion())
            .flatMap(snapshot -> Stream.ofNullable(snapshot.summary()))
            .anyMatch(summary -> isAutomatic(summary.getOrDefault(TableHead.JOB_ID_PROPERTY, "")));
  }
}
