package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.sink.ParquetImporter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Stages Parquet files that another program wrote. */
@Command(
    name = "stage",
    description =
        "Stages local Parquet files as one batch, after checking them against the job's schema. The first call for an index wins.",
    footer = {
      "",
      "Example:",
      "  stagewrite job stage --table s3://warehouse/invoices --job-id import-1 --index 0 part-0.parquet"
    })
final class StageCommand implements Runnable {
  @Mixin private JobOption job;
  @Mixin private OutputOption output;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "The batch index, from 0.")
  private int index;

  @Option(names = "--empty", description = "Stages the batch with no rows.")
  private boolean isEmpty;

  @Parameters(paramLabel = "FILE", description = "All files of the batch.")
  private List<Path> files = new ArrayList<>();

  @Override
  public void run() {
    // A shell pattern that matches nothing must not silently drop a batch.
    if (files.isEmpty() != isEmpty) {
      throw StagewriteException.ofInvalidInput("Pass either at least one FILE or --empty");
    }
    output.printResult(job.applyUnlessEnded(this::stageBatch, StagingSummary::ofCommitted));
  }

  private StagingSummary stageBatch(Job openedJob) {
    if (!openedJob.getPlan().options().containsKey(OpenCommand.BATCH_COUNT_OPTION)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was not opened with --batch-count, so its batches cannot be replaced with files",
          openedJob.getId());
    }
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      StagingSummary summary =
          StagingSummary.stageBatches(
              openedJob, index, index, unused -> stageFiles(engine, openedJob));
      long rowCount = ParquetImporter.countRows(files);
      if (rowCount != summary.rowCount()) {
        throw StagewriteException.ofInvalidInput(
            "Batch %d of job '%s' is staged with %d rows, but these files have %d and were not added. Pass all files of a batch in one call; to replace a staged batch, abort the job",
            index, openedJob.getId(), summary.rowCount(), rowCount);
      }
      return summary;
    }
  }

  private Optional<Fragment> stageFiles(Engine engine, Job openedJob) {
    Attempt attempt = openedJob.startAttempt(index);
    ParquetImporter.stageFiles(engine, files, openedJob, attempt);
    return attempt.stageFragment();
  }
}
