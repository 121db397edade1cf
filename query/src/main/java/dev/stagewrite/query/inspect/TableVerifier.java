package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.input.IcebergSource;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.inspect.FileVerifier.RecordedFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Reads every file of a table version back. Without a rerun, each core needs scratch space for one
 * file.
 */
public final class TableVerifier {
  private static final int REPORTED_PROBLEM_COUNT = 100;

  private final Environment environment;

  public TableVerifier(Environment environment) {
    this.environment = environment;
  }

  /**
   * Verifies a version, or the current one if {@code version} is null. Differences are in the
   * report.
   *
   * @param shouldRerun also runs the unsplit query of the version's job over its pinned inputs, and
   *     compares the result with the rows that this job wrote
   */
  public VerificationReport verifyTable(
      Location location, @Nullable Long version, boolean shouldRerun) {
    Table table = Table.at(environment, location);
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    // Before the head, which must then include every job that had committed.
    Map<String, JobState> states =
        readMetadata(() -> new JobInspector(table).listStates(), problems::add).orElse(Map.of());
    TableHead head = CommitHistory.loadHead(table);
    CommitHistory.checkHistory(table, states, head, problems::add);
    Snapshot snapshot = head.getSnapshot(version);
    String jobId = snapshot.summary().get(TableHead.JOB_ID_PROPERTY);
    if (jobId == null) {
      throw StagewriteException.ofInvalidInput(
          "Version %d of %s was not published by a Stagewrite job",
          snapshot.sequenceNumber(), location);
    }
    Schema schema = IcebergSource.getSchema(head.metadata(), snapshot);
    // First, so that a job without a query or with changed inputs fails before the table is read.
    RowChecksum expectedRows =
        shouldRerun
            ? QueryRerun.computeChecksum(
                Job.load(table, jobId),
                PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, List.of()).columns())
            : null;

    FileVerifier verifier =
        new FileVerifier(environment, schema, head.metadata().schemas(), problems::add);
    Location jobPrefix = table.getLayout().getDataPrefix().resolve(jobId);
    Map<Location, Long> fileSizes = new ConcurrentHashMap<>();
    Map<Boolean, RowChecksum> rowsByOrigin = new ConcurrentHashMap<>();
    forEachFile(
        streamRecordedFiles(head.metadata(), snapshot, problems::add).iterator(),
        (engine, file) -> {
          if (fileSizes.put(file.location(), file.sizeBytes()) != null) {
            problems.add(file.location() + " is listed twice");
          }
          rowsByOrigin.merge(
              jobPrefix.relativize(file.location()).isPresent(),
              verifier.verifyFile(engine, file),
              RowChecksum::addRows);
        });
    RowChecksum jobRows = rowsByOrigin.getOrDefault(true, RowChecksum.EMPTY);
    RowChecksum allRows = jobRows.addRows(rowsByOrigin.getOrDefault(false, RowChecksum.EMPTY));

    String recordedRowCount = snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP);
    if (problems.isEmpty() && !String.valueOf(allRows.rowCount()).equals(recordedRowCount)) {
      problems.add(
          "The files have rowCount="
              + allRows.rowCount()
              + "; the snapshot states "
              + recordedRowCount);
    }
    if (problems.isEmpty() && expectedRows != null && !expectedRows.equals(jobRows)) {
      problems.add(
          String.format(
              Locale.ROOT,
              "Job '%s' published rowCount=%d and rowChecksum=%s; its unsplit query gives rowCount=%d and rowChecksum=%s",
              jobId,
              jobRows.rowCount(),
              jobRows.formatHashSum(),
              expectedRows.rowCount(),
              expectedRows.formatHashSum()));
    }
    return new VerificationReport(
        location,
        snapshot.sequenceNumber(),
        fileSizes.size(),
        fileSizes.values().stream().mapToLong(Long::longValue).sum(),
        allRows.rowCount(),
        allRows.formatHashSum(),
        expectedRows == null
            ? null
            : new VerificationReport.Rerun(
                jobId, expectedRows.rowCount(), expectedRows.formatHashSum()),
        problems.size(),
        problems.stream().sorted().limit(REPORTED_PROBLEM_COUNT).toList());
  }

  /** Holds the entries of one manifest at a time. */
  private Stream<RecordedFile> streamRecordedFiles(
      TableMetadata metadata, Snapshot snapshot, Consumer<String> problems) {
    return readMetadata(
            () -> SnapshotFiles.readManifestList(environment.store(), snapshot), problems)
        .orElse(List.of())
        .stream()
        .flatMap(
            manifest ->
                readMetadata(() -> readManifestEntries(metadata, snapshot, manifest), problems)
                    .orElse(List.of())
                    .stream());
  }

  private List<RecordedFile> readManifestEntries(
      TableMetadata metadata, Snapshot snapshot, ManifestDescriptor manifest) {
    byte[] content = environment.store().readObject(manifest.location());
    DataFileChecksums checksums =
        DataFileChecksums.read(environment.store(), manifest.location(), content);
    PartitionSpec spec =
        metadata
            .spec(manifest.specId())
            .toUnbound()
            .bind(IcebergSource.getSchema(metadata, snapshot), true);
    List<RecordedFile> files = new ArrayList<>();
    SnapshotFiles.forEachLiveFile(
        manifest,
        content,
        spec,
        file ->
            files.add(
                new RecordedFile(
                    Location.parse(file.location()),
                    file.fileSizeInBytes(),
                    checksums.getCrc32c(file),
                    spec,
                    FileMetrics.ofDataFile(file, spec))));
    return files;
  }

  private static <T> Optional<T> readMetadata(Supplier<T> reader, Consumer<String> problems) {
    try {
      return Optional.of(reader.get());
    } catch (RuntimeException e) {
      if (StagewriteException.getCodeOf(e) == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      problems.accept(StagewriteException.describeFailure(e));
      return Optional.empty();
    }
  }

  private void forEachFile(Iterator<RecordedFile> files, BiConsumer<Engine, RecordedFile> action) {
    AtomicBoolean isStopped = new AtomicBoolean();
    Supplier<Optional<RecordedFile>> nextFile =
        () -> {
          synchronized (files) {
            return !isStopped.get() && files.hasNext()
                ? Optional.of(files.next())
                : Optional.empty();
          }
        };
    environment
        .parallelism()
        .forEachIndex(
            Runtime.getRuntime().availableProcessors(),
            slot -> {
              Optional<RecordedFile> file = nextFile.get();
              if (file.isEmpty()) {
                return;
              }
              try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
                for (; file.isPresent(); file = nextFile.get()) {
                  action.accept(engine, file.get());
                }
              } finally {
                isStopped.set(true);
              }
            });
  }
}
