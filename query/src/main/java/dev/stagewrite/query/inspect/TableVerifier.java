package dev.stagewrite.query.inspect;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.ManifestVerifier.Slice;
import dev.stagewrite.query.inspect.ManifestVerifier.VerificationSummary;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.jspecify.annotations.Nullable;

/**
 * Reads every file of a table version back. Without a rerun, each core needs scratch space for one
 * file.
 */
public final class TableVerifier {
  private final Environment environment;
  private final @Nullable InspectionCluster cluster;

  /** Creates a verifier that reads every file in this process. */
  public TableVerifier(Environment environment) {
    this(environment, null);
  }

  /** Creates a verifier that lets {@code cluster}, if there is one, read a large table. */
  public TableVerifier(Environment environment, @Nullable InspectionCluster cluster) {
    this.environment = environment.openScope();
    this.cluster = cluster;
  }

  /**
   * Verifies a version, or the current one if {@code version} is null. Differences are in the
   * report.
   *
   * @param shouldRerun also runs the unsplit query of the version's job over its pinned inputs, and
   *     compares the result with the rows that this job wrote, or for a refresh with all rows
   */
  public VerificationReport verifyTable(
      Location location, @Nullable Long version, boolean shouldRerun) {
    Table table = Table.at(environment, location);
    Queue<String> problems = new ConcurrentLinkedQueue<>();
    // Before the head, which must then include every job that had committed.
    Map<String, JobState> states = CommitHistory.listStates(table, problems::add);
    TableHead head = CommitHistory.loadHead(table);
    CommitHistory.checkHistory(table, states, head, problems::add);
    Snapshot snapshot = head.getSnapshot(version);
    String jobId = snapshot.summary().get(TableHead.JOB_ID_PROPERTY);
    if (jobId == null) {
      throw StagewriteException.ofInvalidInput(
          "Version %d of %s was not published by a Stagewrite job",
          snapshot.sequenceNumber(), location);
    }
    Schema schema = InspectedVersion.selectSchema(head.metadata(), snapshot, shouldRerun);
    // First, so that a job without a query or with changed inputs fails before the table is read.
    Job rerunJob = shouldRerun ? Job.load(table, jobId) : null;
    QueryRerun.Result rerunResult =
        rerunJob != null
            ? QueryRerun.rerunQuery(
                rerunJob,
                PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, List.of()).columns())
            : null;

    Inspection inspection = Inspection.ofSnapshot(snapshot, shouldRerun ? jobId : null, 0, 0);
    ManifestVerifier verifier =
        new ManifestVerifier(new InspectedVersion(environment, location, inspection));
    List<Slice> slices =
        verifier.listSlices(Runtime.getRuntime().availableProcessors(), problems::add);
    if (problems.isEmpty()) {
      ManifestVerifier.readMetadata(
              () -> new SnapshotChecker(table).findForeignFile(snapshot), problems::add)
          .flatMap(file -> file)
          .ifPresent(
              file ->
                  problems.add(
                      "File "
                          + file
                          + " lies outside the table; a manifest or manifest list was taken from a copy"));
    }
    long sizeBytes = slices.stream().mapToLong(Slice::sizeBytes).sum();
    QueryRequest request = inspection.toRequest(table, "");
    VerificationSummary summary =
        (cluster != null && sizeBytes > cluster.getMinimumSizeBytes()
                ? cluster.runJob(
                    request,
                    () -> VerificationBatch.readSummaries(Job.load(table, request.jobId())))
                : verifyLocally(verifier, slices))
            .stream()
                .reduce(
                    VerificationSummary.ofProblems(List.of()), VerificationSummary::mergeSummary);
    RowChecksum jobRows = summary.resultRows();
    RowChecksum allRows = summary.allRows();
    boolean areFilesIntact = problems.isEmpty() && summary.problemCount() == 0;

    String recordedRowCount = snapshot.summary().get(SnapshotSummary.TOTAL_RECORDS_PROP);
    if (areFilesIntact && !String.valueOf(allRows.rowCount()).equals(recordedRowCount)) {
      problems.add(
          "The files have rowCount="
              + allRows.rowCount()
              + "; the snapshot states "
              + recordedRowCount);
    }
    RowChecksum liveRows = allRows.subtractRows(summary.deletedRows());
    if (rerunJob != null && rerunJob.getPlan().mode() == WriteMode.REFRESH) {
      // The query of a refresh defines the rows that it kept as well.
      jobRows = liveRows;
    }
    VerificationReport.Rerun rerun =
        rerunResult == null ? null : rerunResult.compareRows(jobId, jobRows, areFilesIntact);
    if (areFilesIntact
        && rerun != null
        && rerun.outcome() == VerificationReport.RerunOutcome.MISMATCH) {
      problems.add(describeMismatch(jobRows, rerun));
    }
    summary = summary.mergeSummary(VerificationSummary.ofProblems(problems));
    return new VerificationReport(
        location,
        snapshot.sequenceNumber(),
        slices.stream().mapToLong(slice -> slice.endIndex() - slice.firstIndex()).sum(),
        sizeBytes,
        liveRows.rowCount(),
        liveRows.formatHashSum(),
        rerun,
        summary.problemCount(),
        summary.problems());
  }

  private static String describeMismatch(RowChecksum jobRows, VerificationReport.Rerun rerun) {
    return String.format(
        Locale.ROOT,
        "Job '%s' published rowCount=%d and rowChecksum=%s; its unsplit query gives rowCount=%d and rowChecksum=%s",
        rerun.jobId(),
        jobRows.rowCount(),
        jobRows.formatHashSum(),
        rerun.rowCount(),
        rerun.rowChecksum());
  }

  private List<VerificationSummary> verifyLocally(ManifestVerifier verifier, List<Slice> slices) {
    Path scratchRoot = ScratchDirectory.getDefaultRoot();
    Queue<Engine> idleEngines = new ConcurrentLinkedQueue<>();
    try {
      return environment
          .parallelism()
          .limitTo(Runtime.getRuntime().availableProcessors())
          .map(
              slices,
              slice -> {
                Engine engine =
                    Objects.requireNonNullElseGet(
                        idleEngines.poll(), () -> new Engine(scratchRoot, 1));
                try {
                  return verifier.verifySlice(engine, scratchRoot, slice);
                } finally {
                  idleEngines.add(engine);
                }
              });
    } finally {
      idleEngines.forEach(Engine::close);
    }
  }
}
