package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.guard.LateralValues;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import dev.stagewrite.sql.order.RowOrderAnalysis;
import dev.stagewrite.sql.order.RowOrderRestorer;
import dev.stagewrite.sql.order.UndividedQueries;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.UnsupportedPlanException;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the graph of query stages for one bound query. */
final class GraphPlanner {

  private final PlanningContext context;
  private final PlannerSettings settings;
  private final BoundQuery query;

  GraphPlanner(PlanningContext context, PlannerSettings settings, BoundQuery query) {
    this.context = context;
    this.settings = settings;
    this.query = query;
  }

  /**
   * Returns the graph. Unless the job is adaptive, it has at most one barrier where that is
   * possible.
   */
  PlannedGraph planGraph(FileLayout layout) {
    return planGraph(layout, relation -> relation);
  }

  /** As {@link #planGraph(FileLayout)}, but {@code rewriter} may replace the query's operators. */
  PlannedGraph planGraph(FileLayout layout, UnaryOperator<Relation> rewriter) {
    return guardAggregates(chooseGraph(layout, rewriter));
  }

  /**
   * Returns the graph of {@code relation}, which has the query's columns.
   *
   * @param sideQueries get the first stages, in their order
   * @param sourceRemover gets a graph whose last stage reads each of them under its name, and
   *     removes those sources
   */
  PlannedGraph planRelation(
      FileLayout layout,
      Relation relation,
      List<SharedQuery> sideQueries,
      UnaryOperator<PlannedGraph> sourceRemover) {
    List<Column> columns = context.engine().describeQuery(context.statement().sql());
    StageDistributor distributor = new StageDistributor(context, settings, relation.operator());
    Subplan subplan = distributor.planOperator(relation.operator());
    List<Source> sideSources = new ArrayList<>();
    for (SharedQuery side : sideQueries) {
      Source.StageResult result =
          (Source.StageResult) distributor.planOperator(SharedReference.of(side)).sources().get(0);
      sideSources.add(new Source.StageResult(side.name(), ReadMode.WHOLE, result.producer()));
    }
    return guardAggregates(
        buildStages(
            subplan,
            relation,
            layout.withResultColumns(columns),
            columns,
            sideSources,
            sourceRemover));
  }

  /** Returns the query's operators. */
  Relation deriveRelation() {
    try (QueryNormalizer normalizer =
        new QueryNormalizer(context.engine(), context.inputs().values(), query.getContext())) {
      return deriveRelation(normalizer);
    }
  }

  private Relation deriveRelation(QueryNormalizer normalizer) {
    return RowOrderRestorer.restoreForStages(
        context.factory(),
        normalizeQuery(normalizer, context.statement().sql()),
        new RowOrderAnalysis(query.getContext().getPlan()),
        this::isRowId);
  }

  private boolean isRowId(Window window) {
    return StageDistributor.isRowId(context.statement(), window);
  }

  private PlannedGraph guardAggregates(PlannedGraph graph) {
    return new PlannedGraph(
        HotKeyVariants.mapSql(
            graph.stages(),
            stage -> true,
            sql -> AggregateOrderGuard.rewriteSql(context.engine(), sql)),
        graph.batches());
  }

  private PlannedGraph chooseGraph(FileLayout tableLayout, UnaryOperator<Relation> rewriter) {
    boolean isAdaptive = settings.isAdaptive();
    String sql = context.statement().sql();

    List<Column> columns = context.engine().describeQuery(sql);
    FileLayout layout = tableLayout.withResultColumns(columns);
    String reason;
    try (QueryNormalizer normalizer =
        new QueryNormalizer(context.engine(), context.inputs().values(), query.getContext())) {
      Relation relation = rewriter.apply(deriveRelation(normalizer));
      Subplan preferred = distribute(relation, settings);
      Optional<Subplan> subplan =
          isAdaptive || countBarriers(preferred) <= 1
              ? Optional.of(preferred)
              : findOneBarrierPlan(relation);
      if (subplan.isPresent() || sumInputBytes() > settings.singleBatchLimitBytes()) {
        return buildStages(
            subplan.orElse(preferred), relation, layout, columns, List.of(), graph -> graph);
      }
      reason = "it needs several barriers, which --adaptive allows";
    } catch (UnsupportedPlanException e) {
      reason = String.valueOf(e.getMessage());
    }
    ResultRows rows = new ResultRows(columns, sql, null);
    return new LayoutPlanner(context, settings.sizing(), layout, planUndivided(reason), rows)
        .planLayout(isAdaptive);
  }

  private PlannedGraph buildStages(
      Subplan subplan,
      Relation relation,
      FileLayout layout,
      List<Column> columns,
      List<Source> sideSources,
      UnaryOperator<PlannedGraph> sourceRemover) {
    Subplan chosen = JoinClusterer.clusterJoins(subplan, relation, layout);
    DistributionChecker.checkGraph(chosen);
    OrderingChecker.checkGraph(relation.operator(), chosen, this::isRowId);
    Subplan last =
        new Subplan(
            chosen.root(),
            Stream.concat(sideSources.stream(), chosen.sources().stream()).toList(),
            chosen.origins(),
            chosen.estimate(),
            chosen.joinOptions());
    PlannedGraph graph =
        convertFailure(
            () -> new StageGraphBuilder(context, settings).buildGraph(last, relation, columns));
    String sql = context.statement().sql();
    ResultRows rows =
        new ResultRows(
            columns,
            sql,
            new Relation(
                chosen.root(),
                relation.columns(),
                relation.order().isEmpty() || hasFinalOrder(sql) ? relation.order() : List.of()));
    if (relation.order().isEmpty()) {
      rows = rows.withStage(graph.stages().get(graph.stages().size() - 1));
    }
    return new LayoutPlanner(context, settings.sizing(), layout, sourceRemover.apply(graph), rows)
        .planLayout(settings.isAdaptive());
  }

  /**
   * A relation also keeps the order of a subquery, which the user did not ask the files to have.
   */
  private boolean hasFinalOrder(String sql) {
    return context.factory().parseQuery(sql).findModifier(OrderBy.class).isPresent();
  }

  private Relation normalizeQuery(QueryNormalizer normalizer, String sql) {
    try {
      return convertFailure(() -> normalizer.normalizeQuery(sql, context.factory()));
    } catch (UnsupportedPlanException e) {
      // Unlike a table, a view has no rowid, so this refuses a query that reads it.
      context.engine().describeQuery(sql);
      return convertFailure(
          () ->
              normalizer.normalizeQuery(
                  LateralValues.rewriteSql(context.engine(), sql), context.factory()));
    }
  }

  /** The query has been bound, so a failure of {@code step} is a limit of DuckDB's SQL export. */
  private <T> T convertFailure(Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      if (context.engine().isCancelled()) {
        throw e;
      }
      throw new UnsupportedPlanException(
          String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  private Subplan distribute(Relation relation, PlannerSettings chosenSettings) {
    return new StageDistributor(context, chosenSettings, relation.operator())
        .planOperator(relation.operator());
  }

  /**
   * Divides only the largest input, if necessary by hashing it once by a key of all its operators.
   */
  private Optional<Subplan> findOneBarrierPlan(Relation relation) {
    PinnedInput splitInput =
        context.inputs().values().stream()
            .map(PlanningInput::allFiles)
            .filter(
                input ->
                    settings.splitInput() == null || input.name().equals(settings.splitInput()))
            .max(Comparator.comparingLong(PinnedInput::sumSizeBytes))
            .orElse(null);
    if (splitInput == null
        || sumInputBytes() - splitInput.sumSizeBytes() > settings.singleBatchLimitBytes()) {
      return Optional.empty();
    }
    List<@Nullable String> keys = new ArrayList<>();
    keys.add(null);
    // Hashing a scan would change the order in which its rows get their ordinals.
    if (SharedReference.listAllOperators(relation.operator()).stream()
        .noneMatch(operator -> operator instanceof Project && operator.isOrderSensitive())) {
      splitInput.columns().forEach(column -> keys.add(column.name()));
    }
    return keys.stream()
        .map(
            key ->
                distribute(
                    relation,
                    new PlannerSettings(
                        settings.sizing(),
                        settings.singleBatchLimitBytes(),
                        /* isAdaptive= */ false,
                        splitInput.name(),
                        key)))
        .filter(subplan -> countBarriers(subplan) <= 1)
        .findFirst();
  }

  /** Returns the length of the longest chain of exchanges, or 2 if it is longer. */
  private static int countBarriers(Subplan subplan) {
    int count = 0;
    for (Source source : subplan.sources()) {
      if (source instanceof Source.StageResult result) {
        count =
            Math.max(
                count,
                result.producer().getSubplan().sources().stream()
                        .anyMatch(Source.StageResult.class::isInstance)
                    ? 2
                    : 1);
      }
    }
    return count;
  }

  private long sumInputBytes() {
    return context.inputs().values().stream()
        .mapToLong(input -> input.allFiles().sumSizeBytes())
        .sum();
  }

  /**
   * A batch reads its inputs through views. Where DuckDB removes no unused column, as beside a
   * recursive CTE, it computes more columns of a view than it would read from a table.
   */
  private Map<String, Set<String>> findColumnsReadFromViews() {
    List<String> names = context.inputs().keySet().stream().map(Sql::quoteIdentifier).toList();
    for (String name : names) {
      context.engine().execute("CREATE TEMPORARY VIEW " + name + " AS FROM memory.main." + name);
    }
    try {
      return query.findColumnsRead();
    } finally {
      names.forEach(name -> context.engine().execute("DROP VIEW temp." + name));
    }
  }

  private PlannedGraph planUndivided(String reason) {
    if (sumInputBytes() > settings.singleBatchLimitBytes()) {
      throw StagewriteException.ofInvalidInput(
          "The query cannot be divided into batches: %s. Its inputs have %s, and the limit for one batch is %s",
          reason,
          ByteSizes.formatSize(sumInputBytes()),
          ByteSizes.formatSize(settings.singleBatchLimitBytes()));
    }
    Map<String, Set<String>> columnsRead = findColumnsReadFromViews();
    List<StageSource> sources =
        context.inputs().values().stream()
            .map(PlanningInput::allFiles)
            .<StageSource>map(
                input ->
                    new ScanSource(
                        input.name(),
                        input.name(),
                        ReadMode.WHOLE,
                        requireNonNull(columnsRead.get(input.name())),
                        List.of(),
                        input.files(),
                        Set.of()))
            .toList();
    StagePlan stage =
        new StagePlan(
            StageKind.UNDIVIDED,
            UndividedQueries.restoreOrder(
                context.engine(), context.statement().sql(), query.getContext().getInputs()),
            "the whole query, which cannot be divided: " + reason,
            sources,
            new TableSink(),
            sumInputBytes(),
            sumInputBytes(),
            Reproducibility.NONE,
            true,
            StageHints.NONE);
    return new PlannedGraph(List.of(stage), List.of(List.of()));
  }
}
