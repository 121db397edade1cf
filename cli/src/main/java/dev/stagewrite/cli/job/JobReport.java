package dev.stagewrite.cli.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.RefreshReport;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What {@code run} and {@code job follow} print.
 *
 * @param status committed, rolled_back or staged
 * @param version null unless the job is committed
 * @param isAlreadyCommitted whether the job had been published before it was submitted
 */
record JobReport(
    String jobId,
    String status,
    @Nullable Long version,
    boolean isAlreadyCommitted,
    int batchCount,
    long rowCount,
    @Nullable Long removedRowCount,
    long fileCount,
    long sizeBytes,
    int replayCount,
    @Nullable RefreshReport refresh,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
  /**
   * As {@link #awaitReport}, for a job that continues on a cluster if this process is interrupted.
   */
  static JobReport awaitClusterReport(JobKey key, Function<ProgressBar, JobProgress> wait) {
    AtomicBoolean isWaiting = new AtomicBoolean(true);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (isWaiting.get()) {
                    String options = " --table " + key.table() + " --job-id " + key.jobId();
                    System.err.printf(
                        "%nThe job continues on the cluster.%nTo follow it: stagewrite job follow%s%nTo abort it:  stagewrite job abort%s%n",
                        options, options);
                  }
                }));
    try {
      return awaitReport(wait);
    } finally {
      isWaiting.set(false);
    }
  }

  /**
   * Shows a progress bar while {@code wait} runs, and returns the report of the progress that it
   * returns.
   */
  static JobReport awaitReport(Function<ProgressBar, JobProgress> wait) {
    try (ProgressBar bar = ProgressBar.onStandardError()) {
      return of(wait.apply(bar));
    }
  }

  /** Returns the report of a job that has ended. */
  static JobReport of(JobProgress progress) {
    CommitResult result = progress.result();
    return new JobReport(
        progress.key().jobId(),
        progress.phase().name().toLowerCase(Locale.ROOT),
        result == null ? null : result.version(),
        progress.isAlreadyCommitted(),
        progress.batchCount(),
        progress.rowCount(),
        result == null ? null : result.removedRowCount(),
        progress.fileCount(),
        progress.sizeBytes(),
        progress.replayCount(),
        result == null ? null : result.refresh(),
        progress.warnings());
  }
}
