package dev.stagewrite.sql.order;

import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundExpression.AggregateCall;
import dev.stagewrite.sql.analysis.BoundExpression.WindowCall;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundOperator.CteDefinition;
import dev.stagewrite.sql.analysis.BoundOperator.CteScan;
import dev.stagewrite.sql.analysis.BoundOperator.Kind;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.Over.BoundaryType;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the operators of an unoptimized plan that read the order of their rows, and that order. */
public final class RowOrderAnalysis {
  /** DuckDB's alias of the row numbers that it adds for a correlated LIMIT or a correlated list. */
  private static final String GENERATED_NUMBER_ALIAS = "limit_rownum";

  private static final String ROW_ID_ALIAS = "delim_index";
  private static final String OUTER_KEY_PREFIX = "__duckdb_delim_scan";

  /** The joins that DuckDB makes of subqueries. The outer rows are their left input. */
  private static final Set<JoinedTables.Kind> SUBQUERY_JOINS =
      Set.of(
          JoinedTables.Kind.MARK,
          JoinedTables.Kind.SINGLE,
          JoinedTables.Kind.SEMI,
          JoinedTables.Kind.ANTI);

  /** The window functions that give all peers one value. */
  private static final Set<String> PEER_FUNCTIONS =
      Set.of("rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist");

  private final Map<Integer, BoundOperator> cteDefinitions = new HashMap<>();
  private final IdentityHashMap<BoundOperator, Order> orders = new IdentityHashMap<>();
  private final IdentityHashMap<BoundOperator, Set<Integer>> outerKeyIndexes =
      new IdentityHashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  /** How much of the order of some rows the query defines. */
  enum Extent {
    NONE,
    /** Some rows may tie. */
    PARTIAL,
    TOTAL
  }

  /** The order of some rows. If {@code isAtRisk}, an operator may lose it. */
  record Order(Extent extent, boolean isAtRisk, boolean hasSort) {
    static final Order NONE = new Order(Extent.NONE, false, false);
  }

  /** A clause or a function, called {@code name}, that has no ORDER BY of its own. */
  record Reader(String name, BoundOperator input) {}

  /** Analyzes {@code plan}, which has no readers if it is invalid. */
  public RowOrderAnalysis(BoundPlan plan) {
    Set<BoundOperator> countedOperators = Collections.newSetFromMap(new IdentityHashMap<>());
    for (BoundOperator operator : plan.getOperators()) {
      if (operator.hasKind(Kind.LOGICAL_MATERIALIZED_CTE)) {
        cteDefinitions.put(((CteDefinition) operator.detail()).index(), operator.inputs().get(0));
      }
      if (onlyCountsLastInput(operator)) {
        countedOperators.add(skipProjections(operator.inputs().get(operator.inputs().size() - 1)));
      }
    }
    for (BoundOperator operator : plan.getOperators()) {
      if (!countedOperators.contains(operator) || !isLimit(operator)) {
        listReaderNames(operator)
            .forEach(name -> readers.add(new Reader(name, operator.inputs().get(0))));
      }
    }
  }

  List<Reader> getReaders() {
    return readers;
  }

  /** Returns whether DuckDB may lose an order that the query defines and reads. */
  public boolean isOrderAtRisk() {
    return readers.stream()
        .anyMatch(
            reader -> getOrder(reader.input()).isAtRisk() || hasOuterRowElements(reader.input()));
  }

  /** Returns whether {@code operator} is one of the two forms of EXISTS, or only counts rows. */
  private static boolean onlyCountsLastInput(BoundOperator operator) {
    if (operator.detail() instanceof BoundOperator.JoinDetail join) {
      return join.type() == JoinedTables.Kind.MARK
          && join.conditions().stream()
              .allMatch(
                  condition -> condition.comparison() == ComparisonType.COMPARE_NOT_DISTINCT_FROM);
    }
    return operator.detail() instanceof BoundOperator.Grouping grouping
        && grouping.keys().isEmpty()
        && operator.expressions().stream().allMatch(call -> call.isCall("count_star"));
  }

  private static BoundOperator skipProjections(BoundOperator operator) {
    return operator.hasKind(Kind.LOGICAL_PROJECTION, Kind.LOGICAL_MATERIALIZED_CTE)
        ? skipProjections(operator.inputs().get(operator.inputs().size() - 1))
        : operator;
  }

  /** A correlated LIMIT is a filter on a generated row number. */
  private static boolean isLimit(BoundOperator operator) {
    return operator.hasKind(Kind.LOGICAL_LIMIT)
        || (operator.hasKind(Kind.LOGICAL_FILTER)
            && operator.inputs().get(0).expressions().stream()
                .anyMatch(call -> isGeneratedNumber(call) && isUnsortedWindow(call)));
  }

  private static List<String> listReaderNames(BoundOperator operator) {
    if (isLimit(operator)) {
      return List.of("LIMIT");
    }
    if (operator.detail() instanceof BoundOperator.Deduplication distinct) {
      return distinct.isDistinctOn() && distinct.orderKeys().isEmpty()
          ? List.of("DISTINCT ON")
          : List.of();
    }
    List<String> names = new ArrayList<>();
    for (BoundExpression call : listUserCalls(operator)) {
      if (followsOrder(call) && !isGeneratedNumber(call)) {
        if (isUnsortedWindow(call)) {
          names.add(call.form().name() + "() OVER ()");
        } else if (call.form() instanceof AggregateCall aggregate
            && aggregate.orderKeys().isEmpty()
            && !aggregate.isDistinct()) {
          names.add(aggregate.name());
        }
      }
    }
    return names;
  }

  /**
   * Omits the calls of {@code first} that DuckDB adds: over the one row of a scalar subquery, and
   * over the outer values of a subquery that it groups by a row id. The latter follow the user's
   * calls, and start with that id.
   */
  private static List<BoundExpression> listUserCalls(BoundOperator operator) {
    List<BoundExpression> calls = operator.expressions();
    if (!(operator.detail() instanceof BoundOperator.Grouping grouping)) {
      return calls;
    }
    if (grouping.keys().isEmpty()
        && calls.size() == 2
        && isFirstOfColumn(calls.get(0), "")
        && calls.get(1).isCall("count_star")) {
      return List.of();
    }
    boolean hasRowId = grouping.keys().stream().anyMatch(key -> key.alias().equals(ROW_ID_ALIAS));
    return calls.stream()
        .takeWhile(call -> !hasRowId || !isFirstOfColumn(call, ROW_ID_ALIAS))
        .toList();
  }

  private static boolean isFirstOfColumn(BoundExpression call, String alias) {
    return call.isCall("first")
        && call.getOperand(0).form() instanceof BoundExpression.Reference
        && call.getOperand(0).alias().equals(alias);
  }

  static boolean isGeneratedNumber(BoundExpression call) {
    return call.form() instanceof WindowCall window
        && window.end() == BoundaryType.CURRENT_ROW_ROWS
        && call.alias().equals(GENERATED_NUMBER_ALIAS);
  }

  static boolean isUnsortedWindow(BoundExpression call) {
    return call.form() instanceof WindowCall window
        && window.orderKeys().isEmpty()
        && window.argumentOrderKeys().isEmpty();
  }

  /** Returns whether the result of {@code call} depends on the order of rows that tie. */
  static boolean followsOrder(BoundExpression call) {
    boolean isSensitive = OrderSensitiveAggregate.NAMES.contains(call.form().name());
    if (call.form() instanceof WindowCall window) {
      return window.isAggregate()
          ? isSensitive || countsRows(window.start()) || countsRows(window.end())
          : !PEER_FUNCTIONS.contains(window.name());
    }
    return isSensitive && call.form() instanceof AggregateCall;
  }

  private static boolean countsRows(BoundaryType bound) {
    return bound == BoundaryType.CURRENT_ROW_ROWS
        || bound == BoundaryType.EXPR_PRECEDING_ROWS
        || bound == BoundaryType.EXPR_FOLLOWING_ROWS;
  }

  /** Returns the order of the rows of {@code operator}. */
  Order getOrder(BoundOperator operator) {
    if (!orders.containsKey(operator)) {
      orders.put(operator, deriveOrder(operator));
    }
    return orders.get(operator);
  }

  /**
   * Returns whether {@code rows} come from a sort. One in a subquery that filters them does not
   * count.
   */
  boolean hasSortedSource(BoundOperator rows) {
    return getOrder(rows).hasSort()
        || (isSubqueryJoin(rows) ? rows.inputs().subList(0, 1) : rows.inputs())
            .stream().anyMatch(this::hasSortedSource);
  }

  private Order deriveOrder(BoundOperator operator) {
    List<BoundOperator> inputs = operator.inputs();
    return switch (operator.kind()) {
      case LOGICAL_GET,
          LOGICAL_EXPRESSION_GET,
          LOGICAL_DUMMY_SCAN,
          LOGICAL_CHUNK_GET,
          LOGICAL_EMPTY_RESULT ->
          isCorrelated(operator) ? Order.NONE : new Order(Extent.TOTAL, false, false);
      case LOGICAL_ORDER_BY -> new Order(Extent.PARTIAL, false, true);
      case LOGICAL_PROJECTION,
          LOGICAL_FILTER,
          LOGICAL_UNNEST,
          LOGICAL_LIMIT,
          LOGICAL_SAMPLE,
          LOGICAL_MATERIALIZED_CTE ->
          getOrder(inputs.get(inputs.size() - 1));
      case LOGICAL_CTE_REF -> findDefinition(operator).map(this::getOrder).orElse(Order.NONE);
      // A job may run a window that reads no order, such as count(*) OVER (), as a join.
      case LOGICAL_WINDOW ->
          operator.expressions().stream()
                  .allMatch(
                      call ->
                          followsOrder(call)
                              && isUnsortedWindow(call)
                              && ((WindowCall) call.form()).partitionKeys().isEmpty())
              ? getOrder(inputs.get(0))
              : Order.NONE;
      case LOGICAL_UNION ->
          ((BoundOperator.SetDetail) operator.detail()).isAll()
              ? concatenateOrders(inputs.stream().map(this::getOrder).toList())
              : Order.NONE;
      default -> {
        Order outer = isSubqueryJoin(operator) ? getOrder(inputs.get(0)) : Order.NONE;
        yield new Order(outer.extent(), outer.extent() != Extent.NONE, outer.hasSort());
      }
    };
  }

  private static Order concatenateOrders(List<Order> branches) {
    return new Order(
        branches.stream().allMatch(branch -> branch.extent() == Extent.TOTAL)
            ? Extent.TOTAL
            : Extent.PARTIAL,
        true,
        branches.stream().anyMatch(Order::hasSort));
  }

  /** An uncorrelated scalar subquery is a cross product with one row. */
  private static boolean isSubqueryJoin(BoundOperator operator) {
    return operator.detail() instanceof BoundOperator.JoinDetail join
        ? SUBQUERY_JOINS.contains(join.type())
        : operator.hasKind(Kind.LOGICAL_CROSS_PRODUCT) && hasOneRow(operator.inputs().get(1));
  }

  private static boolean hasOneRow(BoundOperator rows) {
    BoundOperator operator = skipProjections(rows);
    return operator.hasKind(Kind.LOGICAL_DUMMY_SCAN)
        || (operator.detail() instanceof BoundOperator.Grouping grouping
            && grouping.keys().isEmpty());
  }

  private Optional<BoundOperator> findDefinition(BoundOperator operator) {
    return operator.detail() instanceof CteScan scan
        ? Optional.ofNullable(cteDefinitions.get(scan.cteIndex()))
        : Optional.empty();
  }

  /** Returns whether the rows of {@code operator} depend on the row of an enclosing query. */
  boolean isCorrelated(BoundOperator operator) {
    return !getOuterKeyIndexes(operator).isEmpty();
  }

  /** Returns the CTEs of outer values that {@code operator} reads and does not define itself. */
  private Set<Integer> getOuterKeyIndexes(BoundOperator operator) {
    Set<Integer> indexes = outerKeyIndexes.get(operator);
    if (indexes == null) {
      indexes = new HashSet<>();
      if (operator.scansCteColumn(OUTER_KEY_PREFIX)) {
        indexes.add(((CteScan) operator.detail()).cteIndex());
      }
      for (BoundOperator input : findDefinition(operator).map(List::of).orElse(operator.inputs())) {
        indexes.addAll(getOuterKeyIndexes(input));
      }
      if (operator.detail() instanceof CteDefinition definition) {
        indexes.remove(definition.index());
      }
      outerKeyIndexes.put(operator, indexes);
    }
    return indexes;
  }

  /** Returns whether {@code rows} only unnest, filter and project the values of an outer row. */
  static boolean hasOuterRowElements(BoundOperator rows) {
    return rows.scansCteColumn(OUTER_KEY_PREFIX)
        || (rows.hasKind(
                Kind.LOGICAL_PROJECTION, Kind.LOGICAL_FILTER, Kind.LOGICAL_UNNEST, Kind.LOGICAL_GET)
            && rows.inputs().stream().anyMatch(RowOrderAnalysis::hasOuterRowElements));
  }
}
