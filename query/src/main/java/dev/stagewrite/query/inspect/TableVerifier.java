package dev.stagewrite.query.inspect;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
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
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.IcebergSource;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.InputSplitter;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.inspect.FileVerifier.RecordedFile;
import dev.stagewrite.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
  private static final long GROUP_SIZE_BYTES = 32 << 20;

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
    RowChecksum expectedRows = shouldRerun ? rerunQuery(Job.load(table, jobId), schema) : null;

    List<RecordedFile> files = readRecordedFiles(head.metadata(), snapshot, problems::add);
    FileVerifier verifier = new FileVerifier(environment, schema, files, problems::add);
    Location jobPrefix = table.getLayout().getDataPrefix().resolve(jobId);
    Map<Boolean, List<RecordedFile>> filesByOrigin =
        files.stream()
            .collect(
                Collectors.partitioningBy(
                    file -> jobPrefix.relativize(file.location()).isPresent()));
    RowChecksum jobRows = verifyFiles(verifier, requireNonNull(filesByOrigin.get(true)));
    RowChecksum allRows =
        jobRows.addRows(verifyFiles(verifier, requireNonNull(filesByOrigin.get(false))));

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
        files.size(),
        files.stream().mapToLong(RecordedFile::sizeBytes).sum(),
        allRows.rowCount(),
        allRows.formatHashSum(),
        expectedRows == null
            ? null
            : new VerificationReport.Rerun(
                jobId, expectedRows.rowCount(), expectedRows.formatHashSum()),
        problems.size(),
        problems.stream().sorted().limit(REPORTED_PROBLEM_COUNT).toList());
  }

  private static RowChecksum rerunQuery(Job job, Schema schema) {
    QueryPlan plan = QueryPlan.of(job);
    InputFetcher fetcher =
        new InputFetcher(
            job.getTable().getEnvironment(), ScratchDirectory.getDefaultRoot(), job::getAttachment);
    List<FetchedInput> inputs = new ArrayList<>();
    try (Engine engine =
        plan.session()
            .openEngine(
                ScratchDirectory.getDefaultRoot(), Runtime.getRuntime().availableProcessors())) {
      for (PinnedInput input : plan.readInputs(job)) {
        // All columns, so that the result does not depend on the planner's analysis of those that
        // are read.
        inputs.add(fetcher.fetchInput(input, input.listColumnNames()));
        inputs.get(inputs.size() - 1).attachView(engine);
      }
      return RowChecksum.compute(
          engine, plan.sql(), PinnedInput.ofIceberg("t", schema, List.of()).columns());
    } finally {
      inputs.forEach(FetchedInput::close);
    }
  }

  private List<RecordedFile> readRecordedFiles(
      TableMetadata metadata, Snapshot snapshot, Consumer<String> problems) {
    List<ManifestDescriptor> manifests =
        readMetadata(() -> SnapshotFiles.readManifestList(environment.store(), snapshot), problems)
            .orElse(List.of());
    return environment
        .parallelism()
        .map(
            manifests,
            manifest ->
                readMetadata(() -> readManifestEntries(metadata, manifest), problems)
                    .orElse(List.of()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<RecordedFile> readManifestEntries(
      TableMetadata metadata, ManifestDescriptor manifest) {
    byte[] content = environment.store().readObject(manifest.location());
    DataFileChecksums checksums =
        DataFileChecksums.read(environment.store(), manifest.location(), content);
    List<RecordedFile> files = new ArrayList<>();
    SnapshotFiles.forEachLiveFile(
        manifest,
        content,
        metadata.spec(manifest.specId()),
        file ->
            files.add(
                new RecordedFile(
                    Location.parse(file.location()),
                    file.fileSizeInBytes(),
                    file.recordCount(),
                    checksums.getCrc32c(file))));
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

  private RowChecksum verifyFiles(FileVerifier verifier, List<RecordedFile> files) {
    Queue<List<InputFile>> groups =
        new ConcurrentLinkedQueue<>(
            InputSplitter.combineFiles(
                files.stream()
                    .map(file -> new InputFile(file.location(), file.sizeBytes(), null))
                    .toList(),
                GROUP_SIZE_BYTES));
    AtomicReference<RowChecksum> total = new AtomicReference<>(RowChecksum.EMPTY);
    environment
        .parallelism()
        .forEachIndex(
            files.isEmpty()
                ? 0
                : Math.min(groups.size(), Runtime.getRuntime().availableProcessors()),
            slot -> {
              try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
                for (List<InputFile> group = groups.poll(); group != null; group = groups.poll()) {
                  total.accumulateAndGet(verifier.verifyFiles(engine, group), RowChecksum::addRows);
                }
              } finally {
                // After a failure, this stops the other threads.
                groups.clear();
              }
            });
    return requireNonNull(total.get());
  }
}
