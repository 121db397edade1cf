package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cluster.api.BatchProfile;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.table.Table;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Explains where a job spent its time. */
@Command(
    name = "profile",
    description = {
      "Shows a job's outcome, its bottleneck, and the time, rows, bytes, spill, retries and slowest batches of each query stage.",
      "A running job needs STAGEWRITE_COORDINATORS."
    },
    footer = {
      "%nExample:",
      "  stagewrite job profile --table s3://warehouse/invoice_lines --job-id nightly-2027-01-07"
    })
public final class ProfileCommand implements Callable<Integer> {
  private static final int PRINTED_BATCH_COUNT = 10;

  @Mixin private JobOption job;
  @Mixin private OutputOption output;

  private record TextProfile(
      String jobId,
      String status,
      @Nullable String error,
      @Nullable RefreshReport refresh,
      String bottleneck,
      double seconds,
      double planningSeconds,
      double commitSeconds,
      List<StageRow> stages,
      List<BatchRow> slowestBatches) {}

  private record StageRow(
      int stage,
      String batches,
      String seconds,
      String input,
      String rows,
      String output,
      String spill,
      String retries,
      String lost,
      String repeated,
      String fetch,
      String queue,
      String compute,
      String upload,
      String reader,
      String description) {
    static StageRow of(StageProfile stage) {
      StageProfile.BatchTimes times = stage.batchTimes();
      long totalMillis =
          Math.max(
              1,
              times.fetchMillis()
                  + times.waitMillis()
                  + times.computeMillis()
                  + times.uploadMillis());
      LongFunction<String> toPercent =
          millis -> Math.round(100.0 * (double) millis / (double) totalMillis) + "%";
      String prefix = stage.measuredBatchCount() < stage.stagedBatchCount() ? ">=" : "";
      return new StageRow(
          stage.stageIndex(),
          stage.stagedBatchCount() + "/" + Objects.toString(stage.batchCount(), "?"),
          prefix + stage.durationMillis() / 1e3,
          prefix + ByteSizes.formatSize(stage.inputSizeBytes()),
          prefix + stage.rowCount(),
          prefix + ByteSizes.formatSize(stage.outputSizeBytes()),
          prefix + ByteSizes.formatSize(stage.spilledBytes()),
          prefix + stage.retryCount(),
          prefix + stage.lostAttemptCount(),
          prefix + stage.repeatedMillis() / 1e3 + " s",
          toPercent.apply(times.fetchMillis()),
          toPercent.apply(times.waitMillis()),
          toPercent.apply(times.computeMillis()),
          toPercent.apply(times.uploadMillis()),
          String.join("+", stage.batchCountsByReader().keySet()).toLowerCase(Locale.ROOT),
          stage.description());
    }
  }

  private record BatchRow(
      int stage,
      int batch,
      double seconds,
      String phase,
      String worker,
      String size,
      String spill,
      String input) {
    static BatchRow of(BatchProfile batch) {
      return new BatchRow(
          batch.stageIndex(),
          batch.batchIndex(),
          batch.durationMillis() / 1e3,
          batch.phase().name().toLowerCase(Locale.ROOT),
          batch.workerName(),
          ByteSizes.formatSize(batch.inputSizeBytes()),
          ByteSizes.formatSize(batch.spilledBytes()),
          Objects.toString(batch.input(), ""));
    }
  }

  @Override
  public Integer call() {
    JobProfile profile =
        job.findClusterIfRefused()
            .map(client -> client.getProfile(job.toKey()))
            .orElseGet(this::readProfile);
    output.printResult(
        output.isJson()
            ? profile
            : new TextProfile(
                profile.key().jobId(),
                profile.phase().name().toLowerCase(Locale.ROOT),
                profile.failure() == null ? null : profile.failure().message(),
                profile.refresh(),
                profile.bottleneck(),
                profile.durationMillis() / 1e3,
                profile.planningMillis() / 1e3,
                profile.commitMillis() / 1e3,
                profile.stages().stream().map(StageRow::of).toList(),
                profile.stages().stream()
                    .flatMap(stage -> stage.slowestBatches().stream())
                    .sorted(Comparator.comparingLong(BatchProfile::durationMillis).reversed())
                    .limit(PRINTED_BATCH_COUNT)
                    .map(BatchRow::of)
                    .toList()));
    return 0;
  }

  /** The profile of an ended job needs no coordinator. */
  private JobProfile readProfile() {
    Table table = job.openTable();
    return CoordinatorClient.fromVariables(System.getenv())
        .filter(
            client ->
                !new JobStateMachine(table, job.getJobId()).readState().state().hasEnded()
                    || table
                        .getStore()
                        .headObject(table.getLayout().getProfile(job.getJobId()))
                        .isEmpty())
        .map(client -> client.getProfile(job.toKey()))
        .orElseGet(() -> JobProfile.readProfile(table, job.getJobId()));
  }
}
