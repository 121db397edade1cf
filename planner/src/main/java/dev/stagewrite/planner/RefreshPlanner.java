package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Session;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.planner.adaptive.StageGraph;
import dev.stagewrite.planner.correction.BaseVersion;
import dev.stagewrite.planner.correction.RowChangePlanner;
import dev.stagewrite.planner.correction.RowSelector;
import dev.stagewrite.planner.refresh.Clustering;
import dev.stagewrite.planner.refresh.ColumnTypes;
import dev.stagewrite.planner.refresh.FileChanges;
import dev.stagewrite.planner.refresh.FullRunException;
import dev.stagewrite.planner.refresh.KeyChooser;
import dev.stagewrite.planner.refresh.RefreshBase;
import dev.stagewrite.planner.refresh.RefreshInput;
import dev.stagewrite.planner.refresh.RefreshPlan;
import dev.stagewrite.planner.refresh.RefreshRecord;
import dev.stagewrite.planner.refresh.RefreshableQuery;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.Compaction;
import dev.stagewrite.planner.source.IcebergSource;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.UnsupportedPlanException;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the job of {@code run --incremental}. The full run is planned first, and is the job
 * unless the rules prove that a refresh gives the same rows (docs/refresh.md).
 */
final class RefreshPlanner {
  /**
   * The estimate omits the further stages of a refresh, and rows that its bounds fail to exclude.
   */
  private static final double MAXIMUM_COST_FRACTION = 0.5;

  /** Matches every use of the clock. A false match only costs a second binding of the query. */
  private static final Pattern CLOCK_PATTERN =
      Pattern.compile(
          "(?i)now|today|current_(date|time|local)|localtime|transaction_timestamp|\\bage\\b");

  private final Table table;
  private final QueryRequest request;
  private final Session session;

  /** The last pass of the planner over the full run. */
  private @Nullable GraphRequest fullRun;

  private @Nullable Relation relation;
  private boolean breaksTies;

  /** Takes the request with its parameters not yet bound. */
  RefreshPlanner(Table table, QueryRequest request, Session session) {
    this.table = table;
    this.request = request;
    this.session = session;
  }

  /** Plans the stages of the full run, whose ties later refreshes must be able to break alike. */
  PlannedGraph planFullRun(GraphRequest run) {
    fullRun = run;
    PlannedGraph graph =
        new GraphPlanner(run.context(), run.settings(), run.query())
            .planGraph(
                run.layout(),
                original -> {
                  relation = original;
                  breaksTies = needsTieBreaking(run.context(), original);
                  return breaksTies
                      ? RefreshableQuery.breakTies(original, run.context().factory())
                      : original;
                });
    if (graph.stages().get(0).kind() == StageKind.UNDIVIDED) {
      relation = null;
      breaksTies = false;
    }
    return graph;
  }

  private boolean needsTieBreaking(PlanningContext context, Relation original) {
    try {
      return RefreshableQuery.hasChoice(original)
          && analyzeQuery(context, original, false).listKeyIndexes().isEmpty()
          && !analyzeQuery(context, original, true).listKeyIndexes().isEmpty();
    } catch (FullRunException e) {
      return false;
    }
  }

  private RefreshableQuery analyzeQuery(
      PlanningContext context, Relation original, boolean shouldBreakTies) {
    if (context.statement().hasCollation()) {
      throw new FullRunException(
          "The query has a collation, under which different values are equal");
    }
    return new RefreshableQuery(
        shouldBreakTies ? RefreshableQuery.breakTies(original, context.factory()) : original,
        new ColumnTypes(context.engine()),
        isUtc());
  }

  private boolean isUtc() {
    return request.parseTimeZone().normalized().equals(ZoneOffset.UTC);
  }

  /** Returns the refresh of {@code head}, or else {@code full} with the reason. */
  JobDefinition defineJob(JobDefinition full, Optional<TableHead> head) {
    RefreshRecord record = createRecord(full);
    try {
      TableHead base = head.orElseThrow(() -> new FullRunException("The table does not exist yet"));
      return planRefresh(full, base, record);
    } catch (FullRunException e) {
      if (request.incremental() == IncrementalMode.REQUIRED
          && head.filter(found -> found.metadata().currentSnapshot() != null).isPresent()) {
        throw StagewriteException.ofInvalidInput(
            "--incremental=required, but table %s must be recomputed in full. %s. To allow that once, pass --incremental",
            request.table(), e.getReason());
      }
      return addReport(full, record, new RefreshReport(RefreshReport.Method.FULL, e.getReason()));
    }
  }

  private RefreshRecord createRecord(JobDefinition full) {
    QueryPlan plan = QueryPlan.parsePlan(full.producer());
    Map<String, PlanningInput> inputs = requireNonNull(fullRun).context().inputs();
    Map<String, Long> snapshotIds = new TreeMap<>();
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    inputs.forEach(
        (name, input) -> {
          columnsRead.put(name, plan.getColumnsRead(input.allFiles()));
          if (input.source() instanceof IcebergSource source && source.getSnapshotId() != null) {
            snapshotIds.put(name, source.getSnapshotId());
          }
        });
    return new RefreshRecord(
        RefreshRecord.formatRelease(),
        RefreshRecord.selectOptions(request),
        plan.sql(),
        session,
        full.definition().schemaJson(),
        inputs.values().stream().map(PlanningInput::allFiles).toList(),
        snapshotIds,
        columnsRead,
        breaksTies);
  }

  private JobDefinition planRefresh(JobDefinition full, TableHead head, RefreshRecord record) {
    GraphRequest run = requireNonNull(fullRun);
    RefreshRecord previous = RefreshBase.readRecord(table, head);
    RefreshBase.checkContinuation(previous, record, head, full.definition());
    if (full.readsTable()) {
      throw new FullRunException("The query reads its own table");
    }
    if (relation == null) {
      throw new FullRunException("The query cannot be divided into query stages");
    }
    RefreshableQuery.checkRepeatable(relation);
    Map<String, RefreshInput> inputs = new TreeMap<>();
    run.context()
        .inputs()
        .forEach((name, input) -> inputs.put(name, compareInput(run.context(), input, previous)));
    boolean mayHaveOtherConstants =
        !previous.sql().equals(record.sql()) || CLOCK_PATTERN.matcher(record.sql()).find();
    if (!mayHaveOtherConstants
        && inputs.values().stream().allMatch(input -> input.changes().isIdentical())) {
      return defineUnchanged(
          full, head, record.withTieBreaking(previous.breaksTies()), "No input has changed");
    }
    if (previous.breaksTies() != record.breaksTies()) {
      throw new FullRunException("The base version broke the query's ties in another way");
    }
    RefreshableQuery query = analyzeQuery(run.context(), relation, breaksTies);
    PinnedInput base = new BaseVersion(table, head).getSource().pinInput(List.of());
    RefreshPlan plan =
        new KeyChooser(
                table.getEnvironment(),
                run.context().factory(),
                isUtc(),
                query,
                mayHaveOtherConstants ? analyzePreviousQuery(run, previous) : query,
                inputs,
                base)
            .choosePlan()
            .orElse(null);
    if (plan == null) {
      return defineUnchanged(full, head, record, "No input has other rows");
    }
    String changes =
        describeChanges(inputs, mayHaveOtherConstants && !previous.sql().equals(record.sql()));
    String keyColumn = base.columns().get(plan.keyIndex()).name();
    if (plan.costFraction() > MAXIMUM_COST_FRACTION
        && request.incremental() != IncrementalMode.REQUIRED) {
      throw new FullRunException(
          "A full run is cheaper: a refresh by column '%s' would cost about %s%% of it. %s"
              .formatted(keyColumn, Math.round(100 * plan.costFraction()), changes));
    }
    if (!run.settings().isAdaptive()) {
      throw new FullRunException(
          "A refresh decides its batches while it runs, so it needs --adaptive");
    }
    inputs.forEach(
        (name, input) ->
            input.changes().checkReadable(table.getEnvironment(), record.getInput(name)));
    return addReport(
        defineIncremental(full, head, plan, keyColumn),
        record,
        new RefreshReport(
            RefreshReport.Method.INCREMENTAL,
            "The rows with an affected value of column '%s' are recomputed. %s"
                .formatted(keyColumn, changes)));
  }

  private RefreshInput compareInput(
      PlanningContext context, PlanningInput input, RefreshRecord previous) {
    PinnedInput files = input.allFiles();
    Long snapshotId = previous.snapshotIds().get(files.name());
    return new RefreshInput(
        FileChanges.of(
            previous.getInput(files.name()),
            files,
            snapshotId != null && input.source() instanceof IcebergSource source
                ? Compaction.listCompactions(source, snapshotId)
                : List.of()),
        input.estimate(),
        new Clustering(table.getEnvironment(), files),
        conditions ->
            input
                .source()
                .pinInput(
                    PredicateExtractor.extractFilters(
                        context.engine(), conditions, files.columns()))
                .sumSizeBytes());
  }

  /** Binds the query with the parameters and the clock of the base version. */
  private RefreshableQuery analyzePreviousQuery(GraphRequest run, RefreshRecord previous) {
    Engine engine = run.context().engine();
    previous.session().defineClock(engine);
    try {
      BoundQuery query =
          RewritePipeline.bindQuery(
              engine,
              SelectStatement.parse(engine, previous.sql()),
              run.query().getContext().getInputs());
      PlanningContext context =
          new PlanningContext(
              engine,
              query.getStatement(),
              run.context().inputs(),
              new ExpressionFactory(engine),
              run.context().divider());
      return analyzeQuery(
          context, new GraphPlanner(context, run.settings(), query).deriveRelation(), breaksTies);
    } catch (UnsupportedPlanException e) {
      throw new FullRunException("A parameter or the clock changes the query's plan");
    } finally {
      session.defineClock(engine);
    }
  }

  private static String describeChanges(
      Map<String, RefreshInput> inputs, boolean hasOtherParameters) {
    StringJoiner text = new StringJoiner(", ", "Changes: ", "").setEmptyValue("Changes: the clock");
    inputs.forEach(
        (name, input) -> {
          FileChanges changes = input.changes();
          if (changes.hasChangedRows()) {
            text.add(
                "input '%s' has %s added and %s removed files"
                    .formatted(
                        name, changes.added().files().size(), changes.removed().files().size()));
          }
        });
    return (hasOtherParameters ? text.add("the parameters") : text).toString();
  }

  private JobDefinition defineUnchanged(
      JobDefinition full, TableHead head, RefreshRecord record, String reason) {
    QueryPlan plan = QueryPlan.parsePlan(full.producer());
    JobDefinition empty =
        replaceStages(
            full,
            new StageGraph(
                plan.withStages(List.of())
                    .withInputs(
                        plan.inputs(), new InputReport(List.of(), plan.report().warnings())),
                List.of()));
    return addReport(
        RowChangePlanner.defineJob(
            table, Optional.of(head), WriteMode.REFRESH, empty, new RowSelector.None()),
        record,
        new RefreshReport(RefreshReport.Method.UNCHANGED, reason));
  }

  private JobDefinition defineIncremental(
      JobDefinition full, TableHead head, RefreshPlan plan, String keyColumn) {
    GraphRequest run = requireNonNull(fullRun);
    PlanningContext context = run.context();
    RefreshSources sources = new RefreshSources(table.getEnvironment(), plan, context.inputs());
    PlannedGraph graph;
    try {
      graph =
          sources.attachFilters(
              new GraphPlanner(
                      new PlanningContext(
                          context.engine(),
                          context.statement(),
                          sources.getInputs(),
                          context.factory(),
                          context.divider()),
                      new PlannerSettings(
                          run.settings().sizing(),
                          run.settings().singleBatchLimitBytes(),
                          true,
                          null,
                          null),
                      run.query())
                  .planRelation(
                      run.layout(),
                      plan.addedRows(),
                      sources.listSideQueries(),
                      sources::removeSideSources));
    } catch (UnsupportedPlanException e) {
      throw new FullRunException(
          "The refresh cannot be divided into query stages: " + e.getMessage());
    }
    QueryPlan fullPlan = QueryPlan.parsePlan(full.producer());
    StageGraph stages =
        StageGraph.of(
            fullPlan
                .withStages(graph.stages())
                .withInputs(
                    sources.listStoredInputs().stream()
                        .map(input -> input.allFiles().withFiles(List.of()))
                        .toList(),
                    new InputReport(
                        graph.checkInputs(sources.listStoredInputs()).inputs(),
                        fullPlan.report().warnings())),
            graph.batches(),
            /* isAdaptive= */ true);
    // The stage graph has inserted merge stages.
    int[] indexes =
        IntStream.range(0, stages.stages().size())
            .filter(index -> stages.plan().stages().get(index).kind() != StageKind.MERGE)
            .toArray();
    RowSelector selector =
        new RowSelector.StageKeys(
            indexes[sources.getStageIndex(plan.keys())],
            plan.keys().definition().listColumns(),
            List.of(keyColumn),
            Stream.ofNullable(plan.baseFilter())
                .map(
                    filter ->
                        filter.toJoinFilter(indexes[sources.getStageIndex(filter.getRanges())]))
                .toList());
    return RowChangePlanner.defineJob(
        table, Optional.of(head), WriteMode.REFRESH, replaceStages(full, stages), selector);
  }

  private static JobDefinition replaceStages(JobDefinition job, StageGraph graph) {
    return job.withStages(graph.stages(), Json.MAPPER.valueToTree(graph.plan()));
  }

  private static JobDefinition addReport(
      JobDefinition job, RefreshRecord record, RefreshReport report) {
    QueryPlan plan = QueryPlan.parsePlan(job.producer());
    Map<String, Payload> attachments = new HashMap<>(job.attachments());
    attachments.putAll(record.toAttachment());
    return replaceStages(
            job,
            new StageGraph(
                plan.withInputs(
                    plan.inputs(),
                    new InputReport(plan.report().inputs(), plan.report().warnings(), report)),
                job.stages()))
        .withAttachments(attachments);
  }
}
