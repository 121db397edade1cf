package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.RefreshReport.Method;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Session;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.planner.correction.BaseVersion;
import dev.stagewrite.planner.refresh.ChangeSpread;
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
import dev.stagewrite.planner.refresh.StatePlan;
import dev.stagewrite.planner.refresh.StoredAggregate;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.Compaction;
import dev.stagewrite.planner.source.IcebergSource;
import dev.stagewrite.planner.source.ReimportedFiles;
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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Defines the job of {@code run --incremental}. The full run is planned first, and is the job
 * unless the rules prove that a refresh gives the same rows (docs/refresh.md).
 */
final class RefreshPlanner {
  private final Table table;
  private final QueryRequest request;
  private final Session session;
  private final Optional<TableHead> head;
  private final Supplier<RefreshBase> foundBase;

  /** The last pass of the planner over the full run. */
  private @Nullable GraphRequest fullRun;

  private @Nullable Relation relation;
  private boolean breaksTies;

  /**
   * Takes the request with its parameters, views and macros expanded, and starts to read the record
   * of {@code head}.
   */
  RefreshPlanner(Table table, Optional<TableHead> head, QueryRequest request, Session session) {
    this.head = head;
    this.foundBase =
        table.getEnvironment().parallelism().startTask(() -> RefreshBase.find(table, head));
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
    return FullRunException.convertRefusal(
        () ->
            new RefreshableQuery(
                shouldBreakTies
                    ? RefreshableQuery.breakTies(original, context.factory())
                    : original,
                new ColumnTypes(context.engine()),
                isUtc()));
  }

  private boolean isUtc() {
    return request.parseTimeZone().normalized().equals(ZoneOffset.UTC);
  }

  /** Returns the refresh, or else {@code full} with the reason. */
  JobDefinition defineJob(JobDefinition full) {
    RefreshJobs jobs = new RefreshJobs(table, getFullRun(), full);
    RefreshRecord record = createRecord(full);
    try {
      RefreshBase base = foundBase.get();
      base.checkContinuation(record, full.definition());
      if (full.readsTable()) {
        throw new FullRunException("The query reads its own table");
      }
      return FullRunException.convertRefusal(() -> planRefresh(jobs, base, record));
    } catch (FullRunException e) {
      if (request.incremental() == IncrementalMode.REQUIRED
          && head.filter(found -> found.metadata().currentSnapshot() != null).isPresent()) {
        throw StagewriteException.ofInvalidInput(
            "--incremental=required, but table %s must be recomputed in full. %s. To allow that once, pass --incremental",
            request.table(), e.getReason());
      }
      return planFirstState(jobs, record, full.definition(), e.getReason())
          .orElseGet(
              () -> RefreshJobs.addReport(full, record.toAttachment(), Method.FULL, e.getReason()));
    }
  }

  private GraphRequest getFullRun() {
    return requireNonNull(fullRun);
  }

  private Relation getRelation() {
    if (relation == null) {
      throw new FullRunException("The query cannot be divided into query stages");
    }
    RefreshableQuery.checkRepeatable(relation);
    return relation;
  }

  private RefreshRecord createRecord(JobDefinition full) {
    QueryPlan plan = QueryPlan.parsePlan(full.producer());
    Map<String, PlanningInput> inputs = getFullRun().context().inputs();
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
        breaksTies,
        null);
  }

  private JobDefinition planRefresh(RefreshJobs jobs, RefreshBase base, RefreshRecord record) {
    PlanningContext context = getFullRun().context();
    Relation original = getRelation();
    RefreshRecord previous = base.record();
    Map<String, RefreshInput> inputs = compareInputs(input -> compareFiles(input, previous));
    boolean hasOtherParameters = !previous.sql().equals(record.sql());
    boolean mayHaveOtherConstants =
        hasOtherParameters || session.isClockReadBy(context.engine(), record.sql());
    if (!mayHaveOtherConstants
        && inputs.values().stream().allMatch(input -> input.changes().isIdentical())) {
      return defineUnchanged(jobs, base, record, "No input has changed");
    }
    RefreshableQuery query = analyzeQuery(context, original, breaksTies);
    if (!mayHaveOtherConstants
        && inputs.values().stream().noneMatch(input -> input.changes().hasChangedRows())) {
      return defineUnchanged(jobs, base, record, "No input has other rows");
    }
    String changes = describeChanges(inputs, hasOtherParameters);
    Optional<StatePlan> statePlan = planStateUpdate(query, base, inputs);
    if (statePlan.isPresent()) {
      StatePlan plan = statePlan.get();
      return RefreshJobs.addReport(
          jobs.defineAggregation(plan),
          record.withState(breaksTies, plan.chunks()).toAttachment(),
          Method.INCREMENTAL,
          "The rows are computed from stored partial aggregates, and from %s of their input's %s files. %s"
              .formatted(plan.readFileCount(), plan.countFiles(), changes));
    }
    try {
      return planByKeys(jobs, base, record, query, inputs, mayHaveOtherConstants, changes);
    } catch (FullRunException e) {
      throw previous.chunks() == null
          ? e
          : new FullRunException(
              "The stored partial aggregates are missing or outdated. " + e.getReason());
    }
  }

  private JobDefinition planByKeys(
      RefreshJobs jobs,
      RefreshBase base,
      RefreshRecord record,
      RefreshableQuery query,
      Map<String, RefreshInput> inputs,
      boolean mayHaveOtherConstants,
      String changes) {
    RefreshRecord previous = base.record();
    if (previous.breaksTies() != breaksTies) {
      throw new FullRunException("The base version broke the query's ties in another way");
    }
    inputs.forEach(
        (name, input) ->
            input.changes().checkReadable(table.getEnvironment(), record.getInput(name)));
    PinnedInput rows = new BaseVersion(table, base.head()).getSource().pinInput(List.of());
    Supplier<Map<String, Payload>> attachment =
        table.getEnvironment().parallelism().startTask(record::toAttachment);
    RefreshPlan plan =
        choosePlan(
                query,
                mayHaveOtherConstants ? analyzePreviousQuery(getFullRun(), previous) : query,
                inputs,
                rows,
                TableProperties.isMergeOnRead(
                    base.head().metadata(), request.properties(), WriteMode.REFRESH))
            .orElse(null);
    if (plan == null) {
      return defineUnchanged(jobs, base, record, "No input has other rows");
    }
    String keyColumn = rows.columns().get(plan.keyIndex()).name();
    if (plan.costFraction() > RefreshPlan.MAXIMUM_COST_FRACTION
        && request.incremental() != IncrementalMode.REQUIRED) {
      throw new FullRunException(
          "A full run is cheaper: a refresh by column '%s' would cost about %s%% of it. %s"
              .formatted(keyColumn, Math.round(100 * plan.costFraction()), changes));
    }

    return RefreshJobs.addReport(
        jobs.defineRowChange(base.head(), plan, keyColumn),
        attachment.get(),
        Method.INCREMENTAL,
        "The rows with an affected value of column '%s' are recomputed. %s"
            .formatted(keyColumn, changes));
  }

  /**
   * The version has the rows of its base, and so also that job's tie-breaking and partial
   * aggregates.
   */
  private static JobDefinition defineUnchanged(
      RefreshJobs jobs, RefreshBase base, RefreshRecord record, String reason) {
    Map<String, Payload> attachments =
        new HashMap<>(
            record.withState(base.record().breaksTies(), base.record().chunks()).toAttachment());
    base.readState().ifPresent(state -> attachments.putAll(state.toAttachments()));
    return RefreshJobs.addReport(
        jobs.defineUnchanged(base.head()), attachments, Method.UNCHANGED, reason);
  }

  private Optional<RefreshPlan> choosePlan(
      RefreshableQuery query,
      RefreshableQuery previousQuery,
      Map<String, RefreshInput> inputs,
      PinnedInput rows,
      boolean writesVectors) {
    return new KeyChooser(
            table.getEnvironment(),
            getFullRun().context().factory(),
            query,
            previousQuery,
            inputs,
            rows,
            writesVectors)
        .choosePlan();
  }

  /**
   * Returns the plan that continues the partial aggregates of {@code base}, if some are still
   * valid.
   */
  private Optional<StatePlan> planStateUpdate(
      RefreshableQuery query, RefreshBase base, Map<String, RefreshInput> inputs) {
    PlanningContext context = getFullRun().context();
    return Optional.ofNullable(base.record().chunks())
        .flatMap(
            chunks ->
                StoredAggregate.find(query, context.factory(), inputs)
                    .filter(aggregate -> aggregate.canContinue(chunks))
                    .flatMap(
                        aggregate ->
                            base.readState()
                                .map(
                                    state ->
                                        aggregate.planUpdate(context.engine(), chunks, state))))
        .filter(plan -> plan.readFileCount() < plan.countFiles());
  }

  /**
   * Returns a full run that stores partial aggregates, if a refresh by keys would not follow it.
   */
  private Optional<JobDefinition> planFirstState(
      RefreshJobs jobs, RefreshRecord record, TableDefinition definition, String reason) {
    PlanningContext context = getFullRun().context();
    try {
      RefreshableQuery query = analyzeQuery(context, getRelation(), breaksTies);
      return FullRunException.convertRefusal(
          () ->
              StoredAggregate.find(
                      query,
                      context.factory(),
                      compareInputs(input -> FileChanges.ofNone(input.allFiles())))
                  .filter(aggregate -> !isCheapByKeys(query, aggregate.getInputName(), definition))
                  .map(aggregate -> aggregate.planRebuild(context.engine()))
                  .map(
                      plan ->
                          RefreshJobs.addReport(
                              jobs.defineAggregation(plan),
                              record.withState(breaksTies, plan.chunks()).toAttachment(),
                              Method.FULL,
                              reason + ". This run stores partial aggregates for the next one")));
    } catch (FullRunException e) {
      return Optional.empty();
    }
  }

  /** Returns whether a refresh by keys would be chosen if {@code inputName} had a few new rows. */
  private boolean isCheapByKeys(
      RefreshableQuery query, String inputName, TableDefinition definition) {
    Map<String, RefreshInput> inputs =
        compareInputs(
            input -> {
              PinnedInput current = input.allFiles();
              return current.name().equals(inputName)
                  ? FileChanges.ofTinyAddition(current)
                  : FileChanges.ofNone(current);
            });
    try {
      return choosePlan(
              query,
              query,
              inputs,
              PinnedInput.ofIceberg(
                  PinnedInput.TABLE_NAME, definition.parseSpec().schema(), List.of()),
              /* writesVectors= */ false)
          .filter(plan -> plan.costFraction() <= RefreshPlan.MAXIMUM_COST_FRACTION)
          .isPresent();
    } catch (FullRunException e) {
      return false;
    }
  }

  private Map<String, RefreshInput> compareInputs(
      Function<PlanningInput, FileChanges> compareFiles) {
    PlanningContext context = getFullRun().context();
    Map<String, RefreshInput> inputs = new TreeMap<>();
    context
        .inputs()
        .forEach(
            (name, input) -> {
              FileChanges changes = compareFiles.apply(input);
              inputs.put(
                  name,
                  new RefreshInput(
                      changes,
                      input.estimate(),
                      new Clustering(table.getEnvironment(), input.allFiles()),
                      new ChangeSpread(
                          table.getEnvironment(), context.engine(), input.allFiles(), changes),
                      conditions ->
                          input
                              .source()
                              .pinInput(
                                  PredicateExtractor.extractFilters(
                                      context.engine(), conditions, input.allFiles().columns()))));
            });
    return inputs;
  }

  private FileChanges compareFiles(PlanningInput input, RefreshRecord previous) {
    PinnedInput files = input.allFiles();
    PinnedInput oldFiles = previous.getInput(files.name());
    Long snapshotId = previous.snapshotIds().get(files.name());
    if (snapshotId == null || !(input.source() instanceof IcebergSource source)) {
      return FileChanges.of(table.getEnvironment(), oldFiles, files, List.of());
    }
    ReimportedFiles.findFile(table.getEnvironment(), source, snapshotId, oldFiles.files())
        .ifPresent(
            location -> {
              throw new FullRunException(
                  "Input '%s' may have imported %s again, with other rows"
                      .formatted(files.name(), location));
            });
    return FileChanges.of(
        table.getEnvironment(), oldFiles, files, Compaction.listCompactions(source, snapshotId));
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
    return (hasOtherParameters ? text.add("parameters or literals") : text).toString();
  }
}
