package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.statement.Warehouse;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.sql.statement.QualifiedName;
import dev.stagewrite.systemtests.promises.LedgerStatement.Kind;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One ledger on an in-process cluster, and the statements that each of its snapshots must contain.
 * Every action compares the table with their replay on a {@link LedgerModel}.
 */
final class LifecycleLedger implements AutoCloseable {
  private static final LedgerFeed FEED = new LedgerFeed(800, 1);
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
  private static final List<Kind> ROW_CHANGES =
      List.of(Kind.INSERT, Kind.UPDATE, Kind.DELETE, Kind.MERGE);

  private final Environment environment;
  private final Path directory;
  private final SplittableRandom random;
  private final String name;
  private final Table table;
  private final InProcessCluster cluster;
  private final History history;
  private final Map<Long, List<LedgerStatement>> statementsBySnapshot = new HashMap<>();

  /** The finished scripts, by their last statement. */
  private final Map<LedgerStatement, SqlRequest> scripts = new LinkedHashMap<>();

  private List<LedgerStatement> statements = List.of();
  private @Nullable Table backup;
  private int jobCount;
  private int dropCount;

  /** Creates the table {@code name}, whose last part starts with the prefix of a ledger. */
  LifecycleLedger(Environment environment, Path directory, String name, SplittableRandom random)
      throws IOException {
    this.environment = environment;
    this.directory = directory;
    this.random = random;
    this.name = name;
    table = getTable(name);
    cluster = startCluster(environment);
    history = new History(directory.resolve("history.jsonl"));
    runJob(
        JobSubmission.of(
            QueryRequest.of("feed", getTable("source").getLocation(), FEED.toSql(), Map.of())));
    runStatement(Kind.CREATE);
  }

  void changeRows() {
    runStatement(chooseItem(ROW_CHANGES));
  }

  /** Adds, fills and changes a column, or drops it. */
  void changeColumns() {
    List<String> columns = replayStatements().getColumns();
    if (columns.contains("fee:long") || columns.contains("tax:int")) {
      runStatement(columns.contains("tax:int") ? Kind.DROP_TAX : Kind.DROP_FEE);
      return;
    }
    if (!columns.contains("fee:int")) {
      runStatement(Kind.ADD_FEE);
    }
    // A multiple of 11 selects rows in every range.
    runStatement(
        new LedgerStatement(++jobCount, Kind.UPDATE_FEE, 11 * random.nextInt(1, 900), FEED));
    runStatement(random.nextBoolean() ? Kind.WIDEN_FEE : Kind.RENAME_FEE);
  }

  /** Drops a column that has values, after adding one if necessary. */
  void dropColumn() {
    do {
      changeColumns();
    } while (replayStatements().getColumns().size() > new LedgerModel().getColumns().size());
  }

  void changeLayout() {
    runStatement(random.nextBoolean() ? Kind.SET_WRITE_MODE : Kind.SET_PARTITIONING);
  }

  /** Stages a row change or a compaction, which must then apply to the head, or be refused. */
  void commitAfterRival(Runnable rivalAction) {
    LedgerStatement statement =
        createStatement(random.nextInt(3) == 0 ? Kind.COMPACT : chooseItem(ROW_CHANGES));
    JobKey key = new JobKey(table.getLocation(), statement.getJobId("job"));
    Runnable commit;
    if (statement.kind() == Kind.COMPACT) {
      JobSubmission job = JobSubmission.of(QueryRequest.ofCompaction(key.jobId(), key.table()));
      runJob(job.withCommit(false));
      commit = () -> runJob(job.toResumeOnly());
    } else {
      SqlRequest script = createScript("", name, List.of(statement));
      cluster.getStatements().runScript(SqlSubmission.of(script).withoutCommit(), state -> {});
      commit =
          () ->
              cluster
                  .getStatements()
                  .runScript(
                      new SqlSubmission(
                          script, 1, false, 0, null, false, false, true, List.of(), null),
                      state -> {});
    }
    int previousDropCount = dropCount;
    rivalAction.run();
    StagewriteException failure = catchThrowableOfType(StagewriteException.class, commit::run);
    if (failure == null) {
      recordVersion(List.of(statement));
    } else if (dropCount == previousDropCount) {
      assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.CONFLICT);
      new JobStateMachine(table, key.jobId()).abortJob("it has a conflict");
    }
    checkTable();
  }

  /** Returns to the parent of the current version, or less often to any retained one. */
  void rollBack() {
    TableMetadata metadata = table.loadHead().metadata();
    Long parentId = metadata.currentSnapshot().parentId();
    Snapshot target =
        parentId == null || metadata.snapshot(parentId) == null || random.nextInt(4) == 0
            ? chooseItem(metadata.snapshots())
            : metadata.snapshot(parentId);
    new VersionManager(table).rollBack(target.sequenceNumber(), /* isDryRun= */ false);
    adoptCurrentSnapshot();
  }

  /** Drops, creates and fills the table by a script, whose first runner stalls and is overtaken. */
  void rebuildTable() {
    List<LedgerStatement> writes =
        List.of(createStatement(Kind.CREATE), createStatement(Kind.INSERT));
    SqlRequest script = createScript("DROP TABLE " + name + ";", name, writes);
    CompletableFuture<Void> stall = new CompletableFuture<>();
    CompletableFuture<Void> successor =
        stall.thenRun(
            () -> {
              runScript(cluster, script);
              dropCount++;
              statements = List.of();
              recordVersion(writes);
              statementsBySnapshot.put(
                  table.loadHead().metadata().currentSnapshot().parentId(), writes.subList(0, 1));
              scripts.put(writes.get(1), script);
              changeRows();
            });
    try (InProcessCluster stalled = startCluster(createStall(() -> stall.complete(null)))) {
      runScript(stalled, script);
    } catch (StagewriteException e) {
      assertThat(stall).as("Only an overtaken runner may fail, but: %s", e).isDone();
    }
    stall.complete(null);
    successor.join();
    checkTable();
  }

  /** Repeats a finished script, which succeeds exactly if the table still has its statements. */
  void repeatScript() {
    LedgerStatement statement = chooseItem(List.copyOf(scripts.keySet()));
    StagewriteException failure =
        catchThrowableOfType(
            StagewriteException.class, () -> runScript(cluster, scripts.get(statement)));
    assertThat(failure == null ? null : failure.getCode())
        .as("The repetition of %s: %s", statement, failure)
        .isEqualTo(statements.contains(statement) ? null : ErrorCode.JOB_UNDONE);
    checkTable();
  }

  /** Replaces the table by its backup, or else creates one. */
  void restoreTable() {
    if (backup == null) {
      backup = getTable("backup_" + ++jobCount);
      TableCopier.copyTable(table, backup);
      return;
    }
    new TableDropper(table).dropTable(/* isDryRun= */ false);
    dropCount++;
    TableCopier.copyTable(backup, table);
    backup = null;
    adoptCurrentSnapshot();
  }

  /** Writes to a copy of the table, and copies that back while a cleanup runs. */
  void failBack() {
    String standbyName = "standby_" + ++jobCount;
    TableCopier.copyTable(table, getTable(standbyName));
    List<LedgerStatement> writes = List.of(createStatement(Kind.INSERT));
    runScript(cluster, createScript("", standbyName, writes));
    TableCopier.copyTable(
        getTable(standbyName), Table.at(createStall(this::collectGarbage), table.getLocation()));
    recordVersion(writes);
  }

  void expireVersions() {
    new VersionManager(table)
        .expireVersions(
            Duration.ZERO, LedgerStatement.RETAINED_VERSION_COUNT, /* isDryRun= */ false);
    collectGarbage();
    checkTable();
  }

  /**
   * Replaces the rows by those of any version, as Spark does whose query overlaps the last commit:
   * its snapshot has no parent, and repeats the current sequence number.
   */
  void replaceRows(BaseTable catalogTable) {
    TableMetadata base = catalogTable.operations().current();
    Snapshot source = chooseItem(base.snapshots());
    long snapshotId = random.nextLong(2, Long.MAX_VALUE);
    Snapshot snapshot =
        SnapshotParser.fromJson(
            """
            {"snapshot-id": %d, "sequence-number": %d, "timestamp-ms": %d, "manifest-list": "%s",
            "schema-id": %d, "first-row-id": %d, "added-rows": 0, "summary": {"operation": "overwrite"}}"""
                .formatted(
                    snapshotId,
                    base.lastSequenceNumber(),
                    System.currentTimeMillis(),
                    source.manifestListLocation(),
                    base.currentSchemaId(),
                    base.nextRowId()));
    catalogTable
        .operations()
        .commit(
            base,
            TableMetadata.buildFrom(base)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
                .build());
    statementsBySnapshot.put(snapshotId, statementsBySnapshot.get(source.snapshotId()));
    adoptCurrentSnapshot();
  }

  /** Refreshes a report, which must have the rows of a full run. */
  void refreshReport() {
    LedgerReport report = random.nextBoolean() ? LedgerReport.BALANCES : LedgerReport.TOTALS;
    Table output = getTable(report.getTableName(LedgerClients.NAME_PREFIX));
    runJob(
        JobSubmission.of(
            QueryRequest.of(
                    "report-" + ++jobCount,
                    output.getLocation(),
                    report.toSql(),
                    Map.of("ledger", List.of(table.getLocation())))
                .withProperties(LedgerStatement.TABLE_PROPERTIES)
                .withIncremental(IncrementalMode.AUTOMATIC)));
    assertThat(digestRows(output)).isEqualTo(report.computeExpectedRows(replayStatements()));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    history.close();
  }

  private void collectGarbage() {
    new GarbageCollector(table).collectTable(/* isDryRun= */ false);
  }

  private void runStatement(Kind kind) {
    runStatement(createStatement(kind));
  }

  private void runStatement(LedgerStatement statement) {
    SqlRequest script = createScript("", name, List.of(statement));
    runScript(cluster, script);
    scripts.put(statement, script);
    recordVersion(List.of(statement));
  }

  private void recordVersion(List<LedgerStatement> writes) {
    statements = Stream.concat(statements.stream(), writes.stream()).toList();
    statementsBySnapshot.put(getSnapshotId(), statements);
    checkTable();
  }

  private void adoptCurrentSnapshot() {
    statements = statementsBySnapshot.get(getSnapshotId());
    checkTable();
  }

  private void checkTable() {
    assertThat(digestRows(table)).isEqualTo(replayStatements().digestEntries());
  }

  private Map<RowGroup, RowDigest> digestRows(Table source) {
    return new RecordingReader(source, history, HTTP_CLIENT, "").digestCurrentRows();
  }

  private LedgerModel replayStatements() {
    LedgerModel model = new LedgerModel();
    statements.forEach(statement -> statement.applyTo(model));
    return model;
  }

  private LedgerStatement createStatement(Kind kind) {
    return new LedgerStatement(++jobCount, kind, random.nextInt(1, 10_000), FEED);
  }

  private SqlRequest createScript(String prefix, String tableName, List<LedgerStatement> writes) {
    return new SqlRequest(
        writes.get(0).getScriptId("job"),
        writes.stream()
            .map(statement -> statement.toSql(tableName))
            .collect(Collectors.joining(";", prefix, "")),
        Map.of("feed", List.of(getTable("source").getLocation())),
        Map.of(),
        Map.of(),
        Map.of(),
        QueryRequest.DEFAULT_TIME_ZONE,
        0);
  }

  /** Early writes decide most outcomes, so every second stall is at one of the first four. */
  private Environment createStall(Runnable rivalAction) {
    int passedWriteCount = random.nextInt(random.nextBoolean() ? 4 : 60);
    return environment.withStore(
        new StallingStore(environment.store(), passedWriteCount, rivalAction));
  }

  private InProcessCluster startCluster(Environment clusterEnvironment) {
    return new InProcessCluster(
        clusterEnvironment, WorkerSettings.of("worker", 2, directory.resolve("scratch")));
  }

  private static void runScript(InProcessCluster runner, SqlRequest script) {
    runner.getStatements().runScript(SqlSubmission.of(script), state -> {});
  }

  private void runJob(JobSubmission submission) {
    cluster.runJob(submission, progress -> {});
  }

  private long getSnapshotId() {
    return table.loadHead().metadata().currentSnapshot().snapshotId();
  }

  private Table getTable(String tableName) {
    return Table.at(
        environment,
        new Warehouse(environment).locateTable(new QualifiedName(List.of(tableName.split("\\.")))));
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
