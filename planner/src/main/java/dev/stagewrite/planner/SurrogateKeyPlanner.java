package dev.stagewrite.planner;

import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.estimate.ColumnEstimate;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Groups by one integer in place of the wide keys that come from a broadcast input, and joins those
 * keys to the finished groups. Equal keys get equal integers, so the input's join key need not be
 * unique (journal/surrogate-keys.md).
 */
final class SurrogateKeyPlanner {
  /** The decoded size of two short strings. Narrower keys cost little more than an integer. */
  private static final double WIDE_KEY_BYTES = 32;

  /** The types whose values sort as ties exactly if they fall in one group. */
  private static final Set<Kind> KEY_TYPES =
      Set.of(
          Kind.VARCHAR,
          Kind.BOOLEAN,
          Kind.SMALLINT,
          Kind.INTEGER,
          Kind.BIGINT,
          Kind.DECIMAL,
          Kind.DATE);

  /** A surrogate key saves about 300 ns for each row, and one more stage takes about 30 ms. */
  private static final double STAGE_ROW_COUNT = 100_000;

  /** The stored size of a surrogate key. */
  private static final double STORED_KEY_BYTES = 2;

  private final PlanningContext context;
  private final ExpressionFactory factory;
  private final ExchangePlanner exchanges;
  private final AggregatePlanner aggregates;

  private final PlannerSettings settings;

  SurrogateKeyPlanner(
      PlanningContext context,
      ExchangePlanner exchanges,
      AggregatePlanner aggregates,
      PlannerSettings settings) {
    this.context = context;
    this.factory = context.factory();
    this.exchanges = exchanges;
    this.aggregates = aggregates;
    this.settings = settings;
  }

  /** Returns {@code aggregate} over {@code input}, with surrogate keys where they save time. */
  Subplan planAggregate(Aggregate aggregate, Subplan input) {
    if (settings.isAdaptive()
        && !context.statement().hasCollation()
        && aggregate.inputOrder().isEmpty()
        && !exchanges.fitsOneBatch(input)) {
      for (Scan scan : listJoinedScans(input.root())) {
        for (Source source : input.sources()) {
          if (source instanceof Source.InputScan dimension
              && source.viewName().equals(scan.sourceName())) {
            List<String> keys = listKeys(aggregate, scan, dimension);
            if (isSurrogateCheaper(input, dimension, keys)) {
              return replaceKeys(
                  aggregate, input, Subplan.scanSource(dimension, scan.sourceColumns()), keys);
            }
          }
        }
      }
    }
    return aggregates.planAggregate(aggregate, input);
  }

  /**
   * Returns the scans of which every row of {@code operator} has one row, never NULLs in its place.
   */
  private static List<Scan> listJoinedScans(Operator operator) {
    if (operator instanceof Scan scan) {
      return List.of(scan);
    } else if (operator instanceof Filter || operator instanceof Project) {
      return listJoinedScans(operator.listInputs().get(0));
    }
    List<Scan> scans = new ArrayList<>();
    for (boolean isLeft : List.of(true, false)) {
      if (operator instanceof Join join && join.type().canDivideSide(isLeft)) {
        scans.addAll(listJoinedScans(join.getInput(isLeft)));
      }
    }
    return scans;
  }

  private static List<String> listKeys(Aggregate aggregate, Scan scan, Source.InputScan dimension) {
    return aggregate.keys().stream()
        .filter(
            key ->
                dimension.input().columns().stream()
                    .anyMatch(
                        column ->
                            column.name().equals(scan.sourceColumns().get(key))
                                && KEY_TYPES.contains(column.type().getKind())))
        .toList();
  }

  /** All slots wait for one more stage, which sorts the dimension on one of them. */
  private boolean isSurrogateCheaper(Subplan input, Source.InputScan dimension, List<String> keys) {
    double waitingRowCount =
        2 * dimension.estimate().rowCount()
            + (settings.sizing().batchSizeBytes() == null ? STAGE_ROW_COUNT : 0);
    return dimension.mode() == ReadMode.WHOLE
        && input.estimate().getHashedRowBytes(keys) >= Estimate.HASH_ENTRY_BYTES + WIDE_KEY_BYTES
        && input.estimate().rowCount() > waitingRowCount * settings.sizing().slotCount()
        && Collections.frequency(JoinFilterPlanner.listViews(input.root()), dimension.viewName())
            == 1;
  }

  private Subplan replaceKeys(
      Aggregate aggregate, Subplan input, Subplan dimension, List<String> keys) {
    String surrogate = factory.createColumn();
    String number = factory.createColumn();
    // Of the rows with equal keys, exactly one has its rank as its number.
    Window ranks =
        new Window(
            dimension.root(),
            List.of(),
            new TreeMap<>(
                Map.of(
                    surrogate, createCall("rank", keys), number, createCall("row_number", keys))),
            List.of());
    PendingStage ranked = exchanges.createStage(dimension.addOperator(ranks), List.of(), null);

    List<String> narrowKeys = new ArrayList<>(aggregate.keys());
    narrowKeys.removeAll(keys);
    narrowKeys.add(surrogate);
    Subplan rows =
        replaceDimension(
                input,
                dimension,
                readColumns(
                    ranked,
                    Operator.mergeColumns(dimension.root().listColumns(), List.of(surrogate))),
                surrogate)
            .withEstimate(
                addKeyEstimate(input.estimate(), surrogate, dimension.estimate().countGroups(keys)))
            .selectColumns(
                Operator.mergeColumns(
                    narrowKeys, Expression.listColumns(aggregate.listExpressions())),
                Map.of());
    Subplan groups =
        planAggregate(new Aggregate(rows.root(), narrowKeys, aggregate.calls(), List.of()), rows);

    // The number is unique, so each group matches one row.
    Subplan values = readColumns(ranked, Operator.mergeColumns(keys, List.of(number)));
    Join join =
        new Join(
            JoinType.INNER,
            false,
            groups.root(),
            values.root(),
            List.of(new JoinKey(surrogate, JoinKey.EQUAL, number)),
            List.of(),
            null);
    return Subplan.combineInputs(join, List.of(groups, values), groups.origins())
        .withEstimate(addColumns(groups.estimate(), values.estimate().columns()))
        .selectColumns(aggregate.listColumns(), Map.of());
  }

  private Expression createCall(String function, List<String> keys) {
    return factory.createExpression(
        factory.parseExpression(function + "() OVER (ORDER BY " + String.join(", ", keys) + ")"));
  }

  private Subplan readColumns(PendingStage stage, List<String> columns) {
    Map<String, String> sourceColumns = new TreeMap<>();
    columns.forEach(column -> sourceColumns.put(column, column));
    return exchanges.readStage(stage, ReadMode.WHOLE, sourceColumns);
  }

  private static Subplan replaceDimension(
      Subplan input, Subplan dimension, Subplan replacement, String surrogate) {
    String viewName = dimension.sources().get(0).viewName();
    return new Subplan(
        replaceScan(input.root(), viewName, replacement.root(), surrogate),
        input.sources().stream()
            .map(
                source ->
                    source.viewName().equals(viewName) ? replacement.sources().get(0) : source)
            .toList(),
        input.origins(),
        input.estimate(),
        input.joinOptions());
  }

  /** The projections above the scan keep its added column {@code surrogate}. */
  private static Operator replaceScan(
      Operator operator, String viewName, Operator replacement, String surrogate) {
    if (operator instanceof Scan scan && scan.sourceName().equals(viewName)) {
      return replacement;
    }
    Operator replaced =
        operator.mapInputs(input -> replaceScan(input, viewName, replacement, surrogate));
    return replaced instanceof Project project && project.input().listColumns().contains(surrogate)
        ? new Project(
            project.input(),
            Operator.mergeColumns(project.keptColumns(), List.of(surrogate)),
            project.items())
        : replaced;
  }

  private static Estimate addKeyEstimate(
      Estimate estimate, String surrogate, double distinctCount) {
    return addColumns(
        estimate,
        Map.of(
            surrogate,
            new ColumnEstimate(
                distinctCount, 1, STORED_KEY_BYTES, Long.BYTES, ValueRange.UNKNOWN)));
  }

  private static Estimate addColumns(Estimate estimate, Map<String, ColumnEstimate> added) {
    Map<String, ColumnEstimate> columns = new HashMap<>(estimate.columns());
    columns.putAll(added);
    return new Estimate(estimate.rowCount(), estimate.unfilteredRowCount(), columns);
  }
}
