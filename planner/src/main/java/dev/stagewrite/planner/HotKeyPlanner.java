package dev.stagewrite.planner;

import dev.stagewrite.engine.RangeFunction;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyRole.Selection;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.order.OrderSources;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes the second plan of a stage that reads PARTITIONED exchanges. The stage is right for any set
 * of key hashes. So its operators can omit the hot parts, while other stages compute the same
 * operators over those parts without gathering the rows of a key (journal/hot-keys.md).
 */
final class HotKeyPlanner {
  /** A smaller exchange has few keys above the size from which a stage record takes one as hot. */
  private static final double MINIMUM_ROW_COUNT = 4_000_000;

  private static final ExchangeSink NO_SINK = new ExchangeSink(List.of(), List.of());

  private final PlanningContext context;
  private final PlannerSettings settings;
  private final Subplan stage;
  private final ExchangePlanner exchanges;
  private final SourceGroups groups;
  private final HotJoinPlanner joins;

  /** The operators whose results a later stage merges, so that they accept any division. */
  private final Set<Operator> partials;

  /**
   * The stage as it runs if there are hot parts.
   *
   * @param original the operator of the stage that {@code union} replaces
   */
  record Variant(Subplan subplan, Operator original, Operator union, SourceGroups groups) {
    /** Turns a query of the stage into the same query of the variant. */
    StageQuery replaceOperators(StageQuery query) {
      return new StageQuery(
          query.relation().mapOperator(root -> replaceOperator(root, original, union)),
          query.names());
    }
  }

  private HotKeyPlanner(PlanningContext context, PlannerSettings settings, Subplan stage) {
    this.context = context;
    this.settings = settings;
    this.stage = stage;
    this.exchanges =
        new ExchangePlanner(context.factory(), context.divider(), settings).forHotKeys();
    this.groups = new SourceGroups(context.factory());
    this.joins = new HotJoinPlanner(context, exchanges, groups);
    this.partials = DistributionChecker.findPartials(stage);
  }

  /** Returns empty if {@code stage} is small, or has an operator that cannot be divided. */
  static Optional<Variant> findVariant(
      PlanningContext context, PlannerSettings settings, Subplan stage) {
    List<Source> sources = stage.listDividedSources();
    boolean isLarge =
        sources.stream()
            .anyMatch(
                source ->
                    source.estimate().unfilteredRowCount() > MINIMUM_ROW_COUNT
                        || source.estimateBytes() > (double) settings.singleBatchLimitBytes());
    return isLarge
            && settings.isAdaptive()
            && sources.stream().allMatch(source -> source.mode() == ReadMode.PARTITIONED)
            && sources.stream().noneMatch(HotKeyPlanner::hasRanges)
        ? new HotKeyPlanner(context, settings, stage).planVariant()
        : Optional.empty();
  }

  /** Returns the stage whose record selects the hot parts of {@code sources}. */
  static StagePlan createSelector(
      String name, List<StageSource> sources, List<JoinOption> joinOptions) {
    return new StagePlan(
        StageKind.OPERATORS,
        "",
        "find hot keys",
        sources,
        NO_SINK,
        0,
        0,
        Reproducibility.NONE,
        false,
        StageHints.of(List.of(), joinOptions, null),
        HotKeyRole.of(name, HotKeyRole.Type.SELECTOR));
  }

  /** Returns {@code stage} with {@code role}. A variant writes nothing itself. */
  static StagePlan assignRole(StagePlan stage, HotKeyRole role) {
    boolean isVariant = role.type() == HotKeyRole.Type.VARIANT;
    return role.type() == HotKeyRole.Type.CONSUMER
        ? HotKeyVariants.pairWithVariant(stage, role.name())
        : new StagePlan(
            stage.kind(),
            stage.sql(),
            isVariant
                ? "for hot keys: the query of the next stage"
                : "for hot keys: " + stage.description(),
            stage.sources(),
            isVariant ? NO_SINK : stage.sink(),
            stage.estimatedInputBytes(),
            stage.estimatedOutputBytes(),
            stage.reproducibility(),
            stage.isOrderSensitive(),
            stage.hints(),
            role);
  }

  /** Ranges are already as even as a second plan could make them. */
  private static boolean hasRanges(Source source) {
    return ((Source.StageResult) source)
        .producer()
        .getSubplan()
        .root()
        .streamOperators()
        .flatMap(operator -> operator.listExpressions().stream())
        .anyMatch(expression -> expression.getSql().startsWith(RangeFunction.NAME));
  }

  private Optional<Variant> planVariant() {
    Operator keyed = findKeyedOperator(stage.root());
    if (keyed instanceof Scan || keyed.listColumns().isEmpty()) {
      return Optional.empty();
    }
    groups.selectColdParts(stage);
    return planOperator(keyed)
        .map(
            hot -> {
              Subplan union =
                  Subplans.concatenateRows(
                      List.of(stage.withRoot(keyed), hot), keyed.listColumns());
              Operator root = replaceOperator(stage.root(), keyed, union.root());
              Variant variant =
                  new Variant(
                      new Subplan(
                          root, selectSources(union, root), Map.of(), stage.estimate(), List.of()),
                      keyed,
                      union.root(),
                      groups);
              DistributionChecker.checkVariant(stage, variant);
              OrderingChecker.checkGraph(
                  stage.root(),
                  variant.subplan(),
                  window -> StageDistributor.isRowId(context.statement(), window));
              return variant;
            });
  }

  /** Descends through the operators that accept any division of their one divided input. */
  private Operator findKeyedOperator(Operator operator) {
    List<Operator> inputs = operator.listInputs().stream().filter(this::isDivided).toList();
    return inputs.size() == 1 && acceptsAnyDivision(operator)
        ? findKeyedOperator(inputs.get(0))
        : operator;
  }

  private boolean isDivided(Operator operator) {
    List<String> views = JoinFilterPlanner.listViews(operator);
    return stage.listDividedSources().stream()
        .anyMatch(source -> views.contains(source.viewName()));
  }

  private static List<Source> selectSources(Subplan rows, Operator reader) {
    List<String> views = JoinFilterPlanner.listViews(reader);
    return rows.sources().stream().filter(source -> views.contains(source.viewName())).toList();
  }

  private boolean acceptsAnyDivision(Operator operator) {
    return !context.rankFilters().containsKey(operator)
        && !OrderSources.readsImplicitOrder(operator)
        && (operator instanceof Project
            || operator instanceof Filter
            || operator instanceof Lateral
            || (operator instanceof Sort sort && sort.limit() == null && sort.offset() == 0)
            || (operator instanceof Join join && isDivided(join.left()) != isDivided(join.right()))
            || (operator instanceof SetOperation union && union.isConcatenation())
            || partials.contains(operator));
  }

  static Operator replaceOperator(Operator root, Operator original, Operator replacement) {
    return root.equals(original)
        ? replacement
        : root.mapInputs(input -> replaceOperator(input, original, replacement));
  }

  /** Returns {@code operator} over the hot parts. */
  private Optional<Subplan> planOperator(Operator operator) {
    if (!isDivided(operator)) {
      List<Source> sources = selectSources(stage, operator);
      Estimate estimate =
          sources.isEmpty() ? new Estimate(1, 1, Map.of()) : sources.get(0).estimate();
      return Optional.of(new Subplan(operator, sources, Map.of(), estimate, List.of()));
    } else if (operator instanceof Scan scan) {
      return stage.sources().stream()
          .filter(source -> source.viewName().equals(scan.sourceName()))
          .findFirst()
          .map(source -> groups.readHotParts(Subplan.scanSource(source, scan.sourceColumns())));
    }
    RankFilter filter = context.rankFilters().get(operator);
    if (filter != null) {
      return planOperator(filter.window().input()).flatMap(rows -> planRankFilter(filter, rows));
    }
    List<Subplan> inputs =
        operator.listInputs().stream().flatMap(input -> planOperator(input).stream()).toList();
    if (inputs.size() < operator.listInputs().size() || OrderSources.readsImplicitOrder(operator)) {
      return Optional.empty();
    } else if (acceptsAnyDivision(operator)) {
      return Optional.of(addOperator(operator, inputs));
    } else if (operator instanceof Join join) {
      return joins.planJoin(join, inputs.get(0), inputs.get(1));
    } else if (operator instanceof Aggregate aggregate) {
      return planAggregate(aggregate, inputs.get(0));
    } else if (operator instanceof Window window) {
      return planWindow(window, inputs.get(0));
    } else if (operator instanceof Distinct distinct) {
      return Optional.of(
          new AggregatePlanner(context.factory(), exchanges).planDistinct(distinct, inputs.get(0)));
    }
    return Optional.empty();
  }

  private static Subplan addOperator(Operator operator, List<Subplan> inputs) {
    if (inputs.size() == 1) {
      return inputs.get(0).addOperator(operator);
    }
    Map<String, Map<String, String>> origins = new HashMap<>();
    if (operator instanceof Join) {
      inputs.forEach(input -> origins.putAll(input.origins()));
    }
    Iterator<Subplan> iterator = inputs.iterator();
    return Subplans.combineInputs(
        operator.mapInputs(unused -> iterator.next().root()), inputs, origins);
  }

  private Optional<Subplan> planAggregate(Aggregate aggregate, Subplan rows) {
    return new AggregatePlanner(context.factory(), exchanges)
        .planReduced(aggregate, rows)
        .or(() -> QuantilePlanner.planAggregate(context, exchanges, aggregate, rows));
  }

  /** Aggregates of whole partitions need no sort, so they are joined to the rows. */
  private Optional<Subplan> planWindow(Window window, Subplan input) {
    RangeWindowPlanner ranges = new RangeWindowPlanner(context, exchanges);
    boolean hasOnlyAggregates =
        window.calls().values().stream().allMatch(Window::isPartitionAggregate);
    Map<String, Expression> rangeCalls = new LinkedHashMap<>();
    Map<String, AggregateCall> aggregates = new LinkedHashMap<>();
    for (Map.Entry<String, Expression> entry : window.calls().entrySet()) {
      Expression call = entry.getValue();
      if (!hasOnlyAggregates && ranges.isDivisible(window, call, input)) {
        rangeCalls.put(entry.getKey(), call);
      } else if (Window.isPartitionAggregate(call) && !call.isVolatile()) {
        aggregates.put(
            entry.getKey(),
            WindowPlanner.toAggregateCall(
                context.factory(), WindowCall.find(call).orElseThrow().call()));
      } else {
        return Optional.empty();
      }
    }
    return (aggregates.isEmpty()
            ? Optional.of(input)
            : joinAggregates(window.keys(), aggregates, input))
        .map(
            rows ->
                ranges.planWindow(
                    new Window(rows.root(), window.keys(), rangeCalls, List.of()), rows));
  }

  private Optional<Subplan> joinAggregates(
      List<String> keys, Map<String, AggregateCall> calls, Subplan input) {
    Subplan rows = makeRepeatable(input, keys);
    return planAggregate(new Aggregate(rows.root(), keys, calls, List.of()), rows)
        .flatMap(totals -> joinByColumns(JoinType.INNER, rows, totals, keys))
        .map(
            joined ->
                joined.selectColumns(
                    Operator.mergeColumns(rows.root().listColumns(), calls.keySet()), Map.of()));
  }

  private Subplan makeRepeatable(Subplan rows, List<String> keys) {
    return groups.isRepeatable(rows)
        ? rows
        : groups.exchangeRows(exchanges, rows, keys, Selection.ALL);
  }

  private Optional<Subplan> joinByColumns(
      JoinType type, Subplan rows, Subplan other, List<String> columns) {
    List<JoinKey> keys = new ArrayList<>();
    Subplan renamed = Subplans.renameKeys(context, other, columns, keys);
    return joins.planJoin(
        new Join(type, false, rows.root(), renamed.root(), keys, List.of(), null), rows, renamed);
  }

  /** Each batch drops its own outranked rows, and a later one ranks the others. */
  private Optional<Subplan> planRankFilter(RankFilter filter, Subplan input) {
    List<String> keys = filter.window().keys();
    List<String> columns = input.root().listColumns();
    Subplan rows = filter.selectsOutranked() ? makeRepeatable(input, keys) : input;
    // A deduplication scans its rows twice.
    boolean isDeduplication =
        filter.maximumRank() == 1
            && rows.sources().size() == 1
            && Determinism.repeatsOrder(rows.root());
    Subplan candidates =
        exchanges.exchangeRows(
            selectRanks(filter, rows, isDeduplication).selectColumns(columns, Map.of()),
            ReadMode.PARTITIONED,
            keys);
    Subplan selected = selectRanks(filter, candidates, isDeduplication);
    return filter.selectsOutranked()
        ? joinByColumns(JoinType.ANTI, rows, selected.selectColumns(columns, Map.of()), columns)
        : Optional.of(selected);
  }

  private Subplan selectRanks(RankFilter filter, Subplan rows, boolean isDeduplication) {
    Window window = filter.window();
    Subplan ranked =
        isDeduplication
            ? new DeduplicationPlanner(context, exchanges, settings).planInBatch(window, rows)
            : rows.addOperator(window);
    Expression rank = Expression.ofColumn(window.calls().keySet().iterator().next());
    return Subplans.filterRows(ranked, Expression.of("%s <= " + filter.maximumRank(), rank));
  }
}
