package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.planner.source.IcebergSource;
import dev.stagewrite.query.ParquetImporter;
import dev.stagewrite.query.inspect.StagedRowComparer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(StageCommand.class);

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
    output.printResult(job.applyUnlessEnded(this::stageBatch, this::compareWithCommit));
  }

  private StagingSummary stageBatch(Job openedJob) {
    if (!openedJob.getPlan().options().containsKey(OpenCommand.BATCH_COUNT_OPTION)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was not opened with --batch-count, so its batches cannot be replaced with files",
          openedJob.getId());
    }
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      openedJob.checkBatchIndex(index);
      Attempt attempt = openedJob.startAttempt(index);
      Fragment fragment =
          StagingSummary.stageUnlessRecorded(
              openedJob, index, unused -> stageFiles(engine, openedJob, attempt));
      StagingSummary summary =
          new StagingSummary(openedJob.getId(), 1, fragment.sumRowCounts(), null, true, null);
      long rowCount = ParquetImporter.countRows(files);
      if (rowCount != summary.rowCount()) {
        throw StagewriteException.ofInvalidInput(
            "Batch %d of job '%s' is staged with %d rows, but these files have %d and were not added. Pass all files of a batch in one call; to replace a staged batch, abort the job",
            index, openedJob.getId(), summary.rowCount(), rowCount);
      }
      if (fragment.attemptId().equals(attempt.getId())) {
        return summary;
      }
      return summary.withUnusedFiles(
          StagedRowComparer.hasSameRows(
              engine,
              files,
              openedJob.getTable().getEnvironment(),
              openedJob.getSpec().schema(),
              fragment.files().stream()
                  .map(file -> new InputFile(file.location(), file.sizeBytes(), null))
                  .toList()));
    }
  }

  /** The job has succeeded, so deleted local files or an expired version do not fail a replay. */
  private StagingSummary compareWithCommit(CommitResult result) {
    Table table = job.openTable();
    Boolean hasSameRows = null;
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      TableMetadata metadata = table.loadHead().metadata();
      for (Snapshot snapshot : metadata.snapshots()) {
        if (snapshot.sequenceNumber() == result.version()) {
          hasSameRows =
              StagedRowComparer.hasSameRows(
                  engine,
                  files,
                  table.getEnvironment(),
                  IcebergSource.getSchema(metadata, snapshot),
                  listBatchFiles(table, metadata, snapshot));
        }
      }
    } catch (StagewriteException e) {
      LOGGER.warn("Cannot compare the files with batch {}: {}", index, e.getMessage());
    }
    return StagingSummary.ofCommitted(result).withUnusedFiles(hasSameRows);
  }

  /** The name of a job's data file starts with the index of its batch. */
  private List<InputFile> listBatchFiles(Table table, TableMetadata metadata, Snapshot snapshot) {
    Pattern pattern =
        Pattern.compile("[^/]+/" + Pattern.quote(job.getJobId()) + "/[^/]+/0*" + index + "-.*");
    return SnapshotFiles.mapDataFiles(
            table.getEnvironment(),
            metadata,
            snapshot,
            file -> new InputFile(Location.parse(file.location()), file.fileSizeInBytes(), null))
        .stream()
        .filter(
            file -> pattern.matcher(TableLayout.getRelativePath(file.location().uri())).matches())
        .toList();
  }

  private Optional<Fragment> stageFiles(Engine engine, Job openedJob, Attempt attempt) {
    ParquetImporter.stageFiles(engine, files, openedJob, attempt);
    return attempt.stageFragment();
  }
}
