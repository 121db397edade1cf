package dev.stagewrite.query.inspect;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.statement.TableResolver;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Runs a SELECT over one table version in this process. The table is visible as {@code t} and under
 * its last path segment.
 */
public final class TableQuery implements QueryEvaluator {
  /** The number of rows that a query returns unless another limit is given. */
  public static final int DEFAULT_ROW_LIMIT = 10_000;

  private final Environment environment;
  private final @Nullable SpareEngine spareEngine;

  /** {@code input} has the text of {@code columns}. */
  private record StagedResult(List<Column> columns, PinnedInput input) {}

  public TableQuery(Environment environment) {
    this(environment, null);
  }

  /** With a {@code spareEngine}, a long-lived process answers sooner. */
  public TableQuery(Environment environment, @Nullable SpareEngine spareEngine) {
    this.spareEngine = spareEngine;
    this.environment = environment.openScope();
  }

  /**
   * Returns the first {@link #DEFAULT_ROW_LIMIT} rows. A null {@code version} is the current one.
   */
  public QueryResult runQuery(Location table, @Nullable Long version, String sql) {
    return runQuery(table, version, sql, DEFAULT_ROW_LIMIT);
  }

  /** Returns the first {@code rowLimit} rows. A null {@code version} is the current one. */
  public QueryResult runQuery(Location location, @Nullable Long version, String sql, int rowLimit) {
    Table table = Table.at(environment, location);
    return runQuery(
        resolveNames(Inspection.ofTable(table, version, rowLimit).toRequest(table, sql)), null);
  }

  /** Returns the inspection of a version with an input for each other table that its SQL names. */
  public QueryRequest resolveNames(QueryRequest request) {
    // Without a dot or a warehouse, the SQL can name no other table, and an engine takes time.
    if (environment.warehouse() == null && request.sql().indexOf('.') < 0) {
      return request;
    }
    Session session = new Session(request.timeZone(), environment.clock().millis());
    try (Engine engine = session.openEngine(ScratchDirectory.chooseDefaultRoot(), 1)) {
      TableResolver resolver = new TableResolver(environment, engine, request);
      Predicate<String> mayBeTable =
          name ->
              !name.equalsIgnoreCase(PinnedInput.TABLE_NAME)
                  && !name.equalsIgnoreCase(request.table().getName());
      return resolver.addInputs(
          request.withSql(
              DeepQueries.runTask(
                  request.sql(), () -> resolver.resolveQuery(request.sql(), mayBeTable))));
    }
  }

  /** Returns the inspection of the result of a job that is staged or published. */
  public static Inspection inspectJob(Table table, String jobId, int rowLimit) {
    Optional<JobState> outcome = new JobInspector(table).findOutcome(jobId);
    if (outcome.isEmpty()) {
      return Inspection.ofProposal(
          jobId, new Committer(Job.load(table, jobId)).proposeVersion(), rowLimit);
    }
    long version = Committer.getOutcome(jobId, outcome.get()).version();
    TableHead head = table.loadHead();
    Snapshot snapshot = head.findSnapshotOfJob(jobId).orElseGet(() -> head.getSnapshot(version));
    return Inspection.ofSnapshot(
        snapshot, jobId, findReplacedVersion(table, head, jobId, snapshot), rowLimit);
  }

  /** An overwrite has no parent, so the log of current snapshots shows what it replaced. */
  private static long findReplacedVersion(
      Table table, TableHead head, String jobId, Snapshot snapshot) {
    long version = snapshot.sequenceNumber();
    Optional<Snapshot> replaced =
        Optional.ofNullable(snapshot.parentId())
            .or(
                () ->
                    head.metadata().snapshotLog().stream()
                        .map(HistoryEntry::snapshotId)
                        .takeWhile(id -> id != snapshot.snapshotId())
                        .reduce((earlier, later) -> later)
                        .filter(
                            id ->
                                head.metadata().snapshotLog().stream()
                                    .anyMatch(
                                        entry -> entry.snapshotId() == snapshot.snapshotId())))
            .map(head.metadata()::snapshot);
    return replaced
        .map(Snapshot::sequenceNumber)
        .orElseGet(
            () ->
                Job.load(table, jobId).getPlan().baseVersion() == version - 1
                    ? version - 1
                    : InspectedVersion.UNKNOWN_VERSION);
  }

  @Override
  public Optional<QueryResult> runLocally(QueryRequest request, long sizeLimitBytes) {
    int rowLimit = Objects.requireNonNull(request.inspection()).rowLimit();
    return useQuery(request, engine -> {}, query -> query.runQuery(rowLimit, sizeLimitBytes));
  }

  /** Writes the whole result to {@code sink}, or nothing and returns false if it needs a job. */
  public boolean streamLocally(QueryRequest request, long sizeLimitBytes, RowSink sink) {
    return useQuery(request, sink::registerEngine, query -> query.streamRows(sizeLimitBytes, sink));
  }

  private <T> T useQuery(
      QueryRequest request, Consumer<Engine> engineListener, Function<LocalQuery, T> action) {
    return DeepQueries.runTask(request.sql(), () -> runOnEngine(request, engineListener, action));
  }

  private <T> T runOnEngine(
      QueryRequest request, Consumer<Engine> engineListener, Function<LocalQuery, T> action) {
    InspectedQuery query = new InspectedQuery(environment, request);
    Session session = query.getSession();
    // A planning process is killed at twice its heap, so the engine must spill before that.
    EngineSettings settings =
        AggregateOrderGuard.limitThreads(
                EngineSettings.ofAllCores(ScratchDirectory.chooseDefaultRoot()), request.sql())
            .withMemoryLimitBytes(Runtime.getRuntime().maxMemory());
    Function<Engine, T> task =
        engine -> {
          engineListener.accept(engine);
          Map<String, InputSource> sources = query.openSources(engine, request.sql());
          return action.apply(
              new LocalQuery(
                  environment,
                  engine,
                  request.sql(),
                  sources,
                  () ->
                      QueryPlan.parsePlan(
                          query
                              .defineJob(new QueryPlanner(environment), request.sql(), sources)
                              .producer())));
        };
    if (spareEngine != null) {
      return spareEngine.useEngine(session, settings, task);
    }
    try (Engine engine = session.openEngine(settings)) {
      return task.apply(engine);
    }
  }

  @Override
  public QueryResult readStagedRows(QueryRequest request) {
    StagedResult result = loadStagedResult(request);
    try (Engine engine = new Engine(ScratchDirectory.chooseDefaultRoot(), 1);
        FetchedInput rows = fetchRows(result.input())) {
      return QueryResult.read(
          engine,
          rows.getSelectSql(),
          result.columns(),
          Objects.requireNonNull(request.inspection()).rowLimit());
    }
  }

  /** Writes the rows that the request's job has staged to {@code sink}, one file at a time. */
  public void streamStagedRows(QueryRequest request, RowSink sink) {
    StagedResult result = loadStagedResult(request);
    try (Engine engine = new Engine(ScratchDirectory.chooseDefaultRoot(), 1)) {
      sink.registerEngine(engine);
      for (PinnedInput part : LocalQuery.splitInput(result.input())) {
        try (FetchedInput rows = fetchRows(part)) {
          sink.writeRows(engine, rows.getSelectSql(), result.columns());
        }
      }
    }
  }

  private FetchedInput fetchRows(PinnedInput input) {
    return new InputFetcher(environment, ScratchDirectory.chooseDefaultRoot())
        .fetchInput(input, input.listColumnNames());
  }

  private StagedResult loadStagedResult(QueryRequest request) {
    Job job = Job.load(Table.at(environment, request.table()), request.jobId());
    List<Column> columns =
        List.of(
            Json.decodeValue(
                environment
                    .store()
                    .readObject(job.getAttachment(InspectionPlanner.COLUMNS_ATTACHMENT)),
                Column[].class));
    PinnedInput input =
        PinnedInput.ofIceberg(
            PinnedInput.TABLE_NAME,
            job.getSpec().schema(),
            new Committer(job)
                .listStagedFiles().stream()
                    .map(file -> new InputFile(file.location(), file.sizeBytes(), null))
                    .toList());
    return new StagedResult(columns, input);
  }
}
