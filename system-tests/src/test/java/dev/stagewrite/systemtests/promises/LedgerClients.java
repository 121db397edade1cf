package dev.stagewrite.systemtests.promises;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.systemtests.promises.LedgerStatement.Kind;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The clients of one ledger table and of its {@link LedgerReport}s. Only the cluster's automatic
 * maintenance expires and cleans these tables. Thread-safe.
 */
final class LedgerClients {
  /** The start of the name of every ledger and report. */
  static final String NAME_PREFIX = "ledger_";

  /** Ends the ledger's name in the name of a report. */
  static final String REPORT_SEPARATOR = "_report_";

  /** Changes every column in a way that binds after the steps before it, and can be repeated. */
  private static final List<Kind> COLUMN_CHANGES =
      List.of(
          Kind.ADD_FEE,
          Kind.UPDATE_FEE,
          Kind.RENAME_FEE,
          Kind.ADD_FEE,
          Kind.UPDATE_FEE,
          Kind.WIDEN_FEE,
          Kind.SET_PARTITIONING,
          Kind.DROP_TAX,
          Kind.DROP_FEE,
          Kind.SET_WRITE_MODE);

  /** Only an INSERT makes a rival conflict without changing one of its files, so it is frequent. */
  private static final List<Kind> ROW_CHANGES =
      List.of(
          Kind.INSERT, Kind.UPDATE, Kind.INSERT, Kind.DELETE, Kind.MERGE, Kind.INSERT, Kind.MERGE);

  /** Two visits of automatic maintenance, of which the first may only expire. */
  private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(65);

  /** Makes an exchange of a few rows as large as one that is always merged. */
  private static final long SIZE_SCALE = 1_000_000_000_000L;

  private static final int PLANNED_SLOT_COUNT = 6;
  private static final InjectedFaults FAULTS = new InjectedFaults(0.25, 2, 0.1, 300);
  private final Table table;
  private final LedgerFeed feed;
  private final Location feedLocation;
  private final CoordinatorClient coordinator;
  private final History history;
  private final RecordingReader reader;
  private final Map<LedgerReport, RecordingReader> reportReaders =
      new EnumMap<>(LedgerReport.class);
  private final List<LedgerStatement> statements = new CopyOnWriteArrayList<>();
  private final Set<Mechanism> observedMechanisms = ConcurrentHashMap.newKeySet();
  private final AtomicInteger jobCount = new AtomicInteger();
  private final AtomicInteger reportCount = new AtomicInteger();

  /** What a run must have exercised, although no request can demand it. */
  enum Mechanism {
    MERGED_EXCHANGE,
    INCREMENTAL_REFRESH,
    DELETION_VECTOR,
    AUTOMATIC_COMPACTION,
    AUTOMATIC_EXPIRY
  }

  LedgerClients(
      Table table,
      LedgerFeed feed,
      CoordinatorClient coordinator,
      History history,
      Function<Table, RecordingReader> createReader) {
    this.table = table;
    this.feed = feed;
    this.feedLocation = Location.parse(table.getLocation().uri() + "_feed");
    this.coordinator = coordinator;
    this.history = history;
    this.reader = createReader.apply(table);
    for (LedgerReport report : LedgerReport.values()) {
      reportReaders.put(report, createReader.apply(getReportTable(report)));
    }
  }

  Set<Mechanism> getObservedMechanisms() {
    return observedMechanisms;
  }

  /** Publishes the feed, and version 1 of the ledger. */
  void createTable() {
    coordinator.runJob(
        JobSubmission.of(
            QueryRequest.of("feed", feedLocation, feed.toSql(), Map.of())
                .withPartitionBy(List.of(feed.formatPartitionField(1)))),
        progress -> {});
    completeStatement(Kind.CREATE, 0);
  }

  /** Runs every change of the columns, while a second writer changes rows. */
  void changeColumns(Random random) {
    runWriters(List.of(COLUMN_CHANGES, shuffleKinds(ROW_CHANGES, random)), random, () -> false);
  }

  /** Runs two writers that change rows, of which one also compacts the table. */
  void changeRows(Random random, BooleanSupplier isStopping) {
    List<Kind> kinds = Stream.concat(ROW_CHANGES.stream(), Stream.of(Kind.COMPACT)).toList();
    runWriters(List.of(ROW_CHANGES, shuffleKinds(kinds, random)), random, isStopping);
  }

  private static List<Kind> shuffleKinds(List<Kind> kinds, Random random) {
    List<Kind> shuffled = new ArrayList<>(kinds);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private void runWriters(List<List<Kind>> writers, Random random, BooleanSupplier isStopping) {
    long seed = random.nextLong();
    table
        .getEnvironment()
        .parallelism()
        .forEachIndex(
            writers.size(),
            index -> {
              SplittableRandom factors = new SplittableRandom(seed + index);
              for (Kind kind : writers.get(index)) {
                if (!isStopping.getAsBoolean()) {
                  completeStatement(kind, factors.nextInt(1, 10_000));
                }
              }
            });
  }

  /** Waits for an automatic compaction, which runs only while no job is open, or a timeout. */
  void awaitCompaction(BooleanSupplier isStopping) {
    long startNanos = System.nanoTime();
    while (!isStopping.getAsBoolean()
        && !observeTable()
        && System.nanoTime() - startNanos < COMPACTION_TIMEOUT.toNanos()) {
      Sleeper.SYSTEM.sleep(TableClients.RETRY_DELAY);
    }
  }

  /** Repeats a statement until it commits. A compaction that has lost a race is aborted. */
  private void completeStatement(Kind kind, int factor) {
    LedgerStatement statement = new LedgerStatement(jobCount.incrementAndGet(), kind, factor, feed);
    history.addEvent(new Event.StatementSubmission(getName(), statement));
    Event.Call call = runStatement(statement, false);
    while (kind != Kind.COMPACT && hasFailed(call, ErrorCode.CONFLICT)) {
      call = runStatement(statement, true);
    }
    if (call.failure() != null) {
      abortJob(table, statement.getJobId(getName()));
    }
    statements.add(statement);
    observeTable();
  }

  private Event.Call runStatement(LedgerStatement statement, boolean shouldRestart) {
    String jobId = statement.getJobId(getName());
    return repeatCall(
        table,
        shouldRestart ? Event.Operation.RESTART : Event.Operation.RUN,
        jobId,
        () ->
            statement.kind() == Kind.COMPACT
                ? runJob(QueryRequest.ofCompaction(jobId, table.getLocation()))
                : runScript(statement, shouldRestart));
  }

  private CommitResult runScript(LedgerStatement statement, boolean shouldRestart) {
    SqlRequest script =
        new SqlRequest(
            statement.getScriptId(getName()),
            statement.toSql(getName()),
            statement.readsFeed() ? Map.of("feed", List.of(feedLocation)) : Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            QueryRequest.DEFAULT_TIME_ZONE,
            0);
    JobProgress end =
        coordinator
            .runScript(new SqlSubmission(script, 1, shouldRestart, 0, null), state -> {})
            .job();
    return Objects.requireNonNull(end, "The statement has finished without a job").result();
  }

  /**
   * Computes and reads the reports in turn. A refresh that is refused is followed by a full run.
   */
  void updateNextReport() {
    LedgerReport report =
        LedgerReport.values()[reportCount.getAndIncrement() % LedgerReport.values().length];
    if (hasFailed(runReport(report, IncrementalMode.REQUIRED), ErrorCode.INVALID_INPUT)) {
      runReport(report, IncrementalMode.AUTOMATIC);
    }
    reportReaders.get(report).readTable(null, null);
  }

  private Event.Call runReport(LedgerReport report, IncrementalMode mode) {
    Table output = getReportTable(report);
    String jobId = "report-" + history.getNanos();
    QueryRequest query =
        QueryRequest.of(
                jobId,
                output.getLocation(),
                report.toSql(),
                Map.of("ledger", List.of(table.getLocation())))
            .withProperties(LedgerStatement.TABLE_PROPERTIES);
    history.addEvent(new Event.ReportSubmission(output.getLocation().getName(), jobId, report));
    Event.Call call =
        repeatCall(
            output,
            Event.Operation.RUN,
            jobId,
            () ->
                report == LedgerReport.MERGED_TOTALS
                    ? runMergedJob(query)
                    : runJob(query.withIncremental(mode)));
    // A refused job was never opened.
    if (call.failure() != null && !hasFailed(call, ErrorCode.INVALID_INPUT)) {
      abortJob(output, jobId);
    }
    return call;
  }

  /**
   * Opens the job in this process, as {@code job open --adaptive} does, and lets the cluster resume
   * it. The plan stores the size scale, so the cluster's other jobs keep their direct exchanges.
   */
  private CommitResult runMergedJob(QueryRequest query) {
    QueryRequest request =
        query
            .withBroadcastLimitBytes(0L)
            .withBatchSizeBytes(8L * feed.rowCount() * feed.memoDigestCount());
    synchronized (LedgerClients.class) {
      System.setProperty(SizingSettings.SIZE_SCALE_PROPERTY, String.valueOf(SIZE_SCALE));
      try {
        new QueryPlanner(table.getEnvironment(), PLANNED_SLOT_COUNT).openJob(request);
      } finally {
        System.clearProperty(SizingSettings.SIZE_SCALE_PROPERTY);
      }
    }
    return runJob(request);
  }

  private CommitResult runJob(QueryRequest request) {
    JobProgress end = coordinator.runJob(new JobSubmission(request, true, FAULTS), progress -> {});
    if (end.stages().stream()
        .anyMatch(
            stage ->
                stage.description().startsWith("merge the exchange")
                    && stage.stagedBatchCount() > 0)) {
      observedMechanisms.add(Mechanism.MERGED_EXCHANGE);
    }
    RefreshReport refresh = end.result().refresh();
    if (refresh != null && refresh.method() == RefreshReport.Method.INCREMENTAL) {
      observedMechanisms.add(Mechanism.INCREMENTAL_REFRESH);
    }
    return end.result();
  }

  private void abortJob(Table output, String jobId) {
    repeatCall(
        output,
        Event.Operation.ABORT,
        jobId,
        () -> {
          JobProgress end = coordinator.abortJob(new JobKey(output.getLocation(), jobId));
          return end.result();
        });
  }

  /** Repeats a request while its outcome is unknown. */
  private Event.Call repeatCall(
      Table output, Event.Operation operation, String jobId, Callable<?> request) {
    while (true) {
      Event.Call call = history.recordCall(output, operation, jobId, null, request);
      if (call.failure() == null || !TableChecker.TRANSIENT_CODES.contains(call.failure().code())) {
        return call;
      }
      Sleeper.SYSTEM.sleep(TableClients.RETRY_DELAY);
    }
  }

  private static boolean hasFailed(Event.Call call, ErrorCode code) {
    return call.failure() != null && call.failure().code() == code;
  }

  /**
   * Records the mechanisms that the ledger's metadata shows, and returns whether its current
   * version is an automatic compaction.
   */
  boolean observeTable() {
    Event.Call call =
        history.recordCall(
            table,
            Event.Operation.READ,
            null,
            null,
            () -> {
              TableHead head = table.loadHead();
              List<Snapshot> snapshots = head.metadata().snapshots();
              if (snapshots.stream().anyMatch(LedgerClients::isAutomatic)) {
                observedMechanisms.add(Mechanism.AUTOMATIC_COMPACTION);
              }
              if (snapshots.stream().anyMatch(LedgerClients::addsVectors)) {
                observedMechanisms.add(Mechanism.DELETION_VECTOR);
              }
              if (head.findSnapshot(1).isEmpty()) {
                observedMechanisms.add(Mechanism.AUTOMATIC_EXPIRY);
              }
              return isAutomatic(head.metadata().currentSnapshot());
            });
    return call.report() != null && call.report().asBoolean();
  }

  private static boolean isAutomatic(Snapshot snapshot) {
    return AutomaticCompactions.isAutomatic(snapshot.summary().get(TableHead.JOB_ID_PROPERTY));
  }

  private static boolean addsVectors(Snapshot snapshot) {
    return PropertyUtil.propertyAsLong(
            snapshot.summary(), SnapshotSummary.ADDED_DELETE_FILES_PROP, 0)
        > 0;
  }

  /** Reads the current or a retained version of the ledger, or less often of a report. */
  void readTable(Random random, List<URI> catalogs) {
    RecordingReader chosen =
        random.nextInt(4) > 0
            ? reader
            : reportReaders.get(LedgerReport.values()[random.nextInt(reportReaders.size())]);
    chosen.readTable(
        random.nextBoolean() ? null : catalogs.get(random.nextInt(catalogs.size())),
        random.nextInt(3) == 0 ? random : null);
  }

  /** Repeats every statement, and reads the reports and every retained version of the ledger. */
  void auditTables() {
    table
        .getEnvironment()
        .parallelism()
        .limitTo(8)
        .forEach(List.copyOf(statements), statement -> runStatement(statement, false));
    reader.readRetainedVersions();
    reportReaders.values().forEach(reportReader -> reportReader.readTable(null, null));
  }

  private Table getReportTable(LedgerReport report) {
    return Table.at(
        table.getEnvironment(), Location.parse(report.getTableName(table.getLocation().uri())));
  }

  private String getName() {
    return table.getLocation().getName();
  }
}
