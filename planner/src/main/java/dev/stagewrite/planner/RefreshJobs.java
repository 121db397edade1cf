package dev.stagewrite.planner;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.PlanDefects;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.planner.adaptive.StageGraph;
import dev.stagewrite.planner.correction.RowChangePlanner;
import dev.stagewrite.planner.correction.RowSelector;
import dev.stagewrite.planner.refresh.FullRunException;
import dev.stagewrite.planner.refresh.RangeFilter;
import dev.stagewrite.planner.refresh.RefreshPlan;
import dev.stagewrite.planner.refresh.StatePlan;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.UnsupportedPlanException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/**
 * Turns the plans of a refresh into jobs, which take everything but their stages from the full run.
 */
final class RefreshJobs {
  private final Table table;
  private final GraphRequest run;
  private final JobDefinition full;
  private final QueryPlan fullPlan;

  RefreshJobs(Table table, GraphRequest run, JobDefinition full) {
    this.table = table;
    this.run = run;
    this.full = full;
    this.fullPlan = QueryPlan.parsePlan(full.producer());
  }

  /** Returns a job that publishes the rows of {@code head} again. */
  JobDefinition defineUnchanged(TableHead head) {
    QueryPlan plan =
        fullPlan
            .withStages(List.of())
            .withInputs(
                fullPlan.inputs(), new InputReport(List.of(), fullPlan.report().warnings()));
    return RowChangePlanner.defineJob(
        table,
        Optional.of(head),
        WriteMode.REFRESH,
        replaceStages(full, new StageGraph(plan, List.of())),
        new RowSelector.None());
  }

  /**
   * Returns a job that replaces the rows of {@code head} whose {@code keyColumn} has an affected
   * key.
   */
  JobDefinition defineRowChange(TableHead head, RefreshPlan plan, String keyColumn) {
    List<SharedQuery> sideQueries = new ArrayList<>(List.of(plan.keys()));
    Optional<RangeFilter> baseFilter = Optional.ofNullable(plan.baseFilter());
    baseFilter.ifPresent(filter -> sideQueries.add(filter.getRanges()));
    RefreshSources sources =
        new RefreshSources(
            table.getEnvironment(), plan.derivedScans(), sideQueries, run.context().inputs());
    PlannedGraph graph = planGraph(plan.addedRows(), sources);
    StageGraph stages = defineStages(graph, sources);
    ToIntFunction<SharedQuery> findStage =
        query -> findStage(stages.plan(), graph.stages().get(sources.getStageIndex(query)));
    RowSelector selector =
        new RowSelector.StageKeys(
            findStage.applyAsInt(plan.keys()),
            plan.keys().definition().listColumns(),
            List.of(keyColumn),
            baseFilter
                .map(filter -> filter.toJoinFilter(findStage.applyAsInt(filter.getRanges())))
                .stream()
                .toList());
    return RowChangePlanner.defineJob(
        table, Optional.of(head), WriteMode.REFRESH, replaceStages(full, stages), selector);
  }

  /** Returns the index of {@code planned} in {@code plan}, into which stages have been inserted. */
  private static int findStage(QueryPlan plan, StagePlan planned) {
    int[] indexes =
        IntStream.range(0, plan.stages().size())
            .filter(index -> plan.stages().get(index).sql().equals(planned.sql()))
            .filter(index -> Objects.equals(plan.stages().get(index).hotKeys(), planned.hotKeys()))
            .toArray();
    PlanDefects.requireValid(
        indexes.length == 1, "refresh", "has the stage of its keys " + indexes.length + " times");
    return indexes[0];
  }

  /** Returns an overwrite that computes its rows from partial aggregates, and stores those. */
  JobDefinition defineAggregation(StatePlan plan) {
    RefreshSources sources =
        new RefreshSources(
            table.getEnvironment(),
            plan.derivedScans(),
            List.of(plan.state()),
            run.context().inputs());
    PlannedGraph graph = planGraph(plan.result(), sources);
    StageGraph stages =
        defineStages(addStateStage(graph, sources, plan.state(), plan.schema()), sources);
    // The last stage stores the state, unless its record finds that too large.
    List<StageDefinition> definitions = new ArrayList<>(stages.stages());
    StageDefinition writer = definitions.remove(definitions.size() - 1);
    definitions.add(
        StageDefinition.ofAdaptive(List.of(), 1, writer.dependencies(), /* isPublished= */ false));
    return replaceStages(full, new StageGraph(stages.plan(), definitions));
  }

  private static PlannedGraph addStateStage(
      PlannedGraph graph, RefreshSources sources, SharedQuery state, Schema schema) {
    int stateStage = sources.getStageIndex(state);
    long sizeBytes = graph.stages().get(stateStage).estimatedOutputBytes();
    List<String> columns = state.definition().listColumns();
    StagePlan writer =
        new StagePlan(
            IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index) + " AS " + schema.columns().get(index).name())
                .collect(Collectors.joining(", ", "SELECT ", " FROM " + state.name())),
            "store the partial aggregates for the next refresh",
            List.of(new ExchangeSource(state.name(), stateStage, ReadMode.WHOLE)),
            new StateSink(SchemaParser.toJson(schema)),
            sizeBytes,
            sizeBytes,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    return new PlannedGraph(
        Stream.concat(graph.stages().stream(), Stream.of(writer)).toList(),
        Stream.concat(graph.batches().stream(), Stream.of(List.<BatchDescription>of())).toList());
  }

  private PlannedGraph planGraph(Relation relation, RefreshSources sources) {
    if (!run.settings().isAdaptive()) {
      throw new FullRunException(
          "A refresh decides its batches while it runs, so it needs --adaptive");
    }
    PlanningContext context = run.context();
    try {
      return sources.attachFilters(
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
                  run.layout(), relation, sources.listSideQueries(), sources::removeSideSources));
    } catch (UnsupportedPlanException e) {
      throw new FullRunException(
          "The refresh cannot be divided into query stages: " + e.getMessage());
    }
  }

  private StageGraph defineStages(PlannedGraph graph, RefreshSources sources) {
    List<PlanningInput> inputs = sources.listStoredInputs();
    QueryPlan plan =
        new QueryPlan(
            fullPlan.sql(),
            fullPlan.session(),
            EngineVersion.CURRENT,
            inputs.stream().map(input -> input.allFiles().withFiles(List.of())).toList(),
            graph.stages(),
            fullPlan.targetFileSizeBytes(),
            fullPlan.checks(),
            fullPlan.sizing(),
            new InputReport(graph.checkInputs(inputs).inputs(), fullPlan.report().warnings()));
    return StageGraph.of(plan, graph.batches(), /* isAdaptive= */ true);
  }

  private static JobDefinition replaceStages(JobDefinition job, StageGraph graph) {
    return job.withStages(graph.stages(), Json.MAPPER.valueToTree(graph.plan()));
  }

  /** Returns {@code job} with further {@code attachments}, and with the report of its method. */
  static JobDefinition addReport(
      JobDefinition job,
      Map<String, Payload> attachments,
      RefreshReport.Method method,
      String reason) {
    QueryPlan plan = QueryPlan.parsePlan(job.producer());
    InputReport report =
        new InputReport(
            plan.report().inputs(), plan.report().warnings(), new RefreshReport(method, reason));
    Map<String, Payload> allAttachments = new HashMap<>(job.attachments());
    allAttachments.putAll(attachments);
    return replaceStages(job, new StageGraph(plan.withInputs(plan.inputs(), report), job.stages()))
        .withAttachments(allAttachments);
  }
}
