package dev.stagewrite.planner.estimate;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.ValueText;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Estimates the result of an operator from the estimates of its inputs. */
public final class Estimator {
  /** The unit of the bounds of a date is the second. */
  public static final double SECONDS_PER_DAY = 86_400;

  private static final double DEFAULT_SELECTIVITY = 0.4;

  /** The seconds during which a date function, or a unit of date_trunc, keeps its value. */
  private static final Map<String, Double> UNIT_SECONDS =
      Map.of(
          "hour",
          3_600.0,
          "date",
          SECONDS_PER_DAY,
          "day",
          SECONDS_PER_DAY,
          "week",
          7 * SECONDS_PER_DAY,
          "month",
          28 * SECONDS_PER_DAY,
          "quarter",
          90 * SECONDS_PER_DAY,
          "year",
          365 * SECONDS_PER_DAY);

  private Estimator() {}

  /** Returns the estimate of {@code operator}, which is not a scan. */
  public static Estimate estimateOperator(Operator operator, List<Estimate> inputs) {
    if (inputs.isEmpty()) {
      double rowCount =
          ((OpaqueQuery) operator)
              .query()
              .findTree(Query.class)
              .map(
                  query ->
                      query.body() instanceof Select select
                          ? countGeneratedRows(select.from().source())
                          : 1)
              .orElse(1.0);
      return new Estimate(rowCount, rowCount, Map.of());
    }
    Map<String, ColumnEstimate> columns = new HashMap<>();
    inputs.forEach(input -> columns.putAll(input.columns()));
    Estimate total =
        new Estimate(
            inputs.stream().mapToDouble(Estimate::rowCount).sum(),
            inputs.stream().mapToDouble(Estimate::unfilteredRowCount).sum(),
            columns);
    if (operator instanceof Filter filter) {
      double selectivity =
          filter.conditions().stream()
              .mapToDouble(
                  condition ->
                      condition
                          .findTree(SqlExpression.class)
                          .map(tree -> estimateSelectivity(tree, total))
                          .orElse(DEFAULT_SELECTIVITY))
              .reduce(1, (left, right) -> left * right);
      return new Estimate(total.rowCount() * selectivity, total.unfilteredRowCount(), columns);
    } else if (operator instanceof Project project) {
      project.items().forEach((name, item) -> columns.put(name, estimateItem(item, total)));
    } else if (operator instanceof Aggregate aggregate) {
      return total.limitRows(total.countGroups(aggregate.keys()));
    } else if (operator instanceof Distinct distinct) {
      return total.limitRows(total.countGroups(distinct.keys()));
    } else if (operator instanceof Sort sort && sort.limit() != null) {
      return total.limitRows(sort.limit().doubleValue());
    } else if (operator instanceof Join join) {
      Estimate left = inputs.get(0);
      Estimate right = inputs.get(1);
      double keyCount =
          Math.max(
              left.countGroups(join.keys().stream().map(JoinKey::leftColumn).toList()),
              right.countGroups(join.keys().stream().map(JoinKey::rightColumn).toList()));
      // The key of the smaller side is usually unique, so the larger side has no more values.
      keyCount =
          Math.max(
              1,
              Math.min(keyCount, Math.min(left.unfilteredRowCount(), right.unfilteredRowCount())));
      double selectivity = join.conditions().isEmpty() ? 1 : DEFAULT_SELECTIVITY;
      return new Estimate(
          countJoinedRows(join, left.rowCount(), right.rowCount(), keyCount / selectivity),
          countJoinedRows(join, left.unfilteredRowCount(), right.unfilteredRowCount(), keyCount),
          columns);
    } else if (operator instanceof SetOperation operation) {
      for (int index = 0; index < operation.columns().size(); index++) {
        for (Relation branch : operation.branches()) {
          columns.merge(
              operation.columns().get(index),
              total.getColumn(branch.columns().get(index)),
              (first, next) ->
                  first.withDistinctCount(first.distinctCount() + next.distinctCount()));
        }
      }
    }
    return total;
  }

  private static double countJoinedRows(
      Join join, double leftCount, double rightCount, double keyCount) {
    double matchCount = join.isAsOf() ? leftCount : leftCount * rightCount / keyCount;
    return switch (join.type()) {
      case INNER -> matchCount;
      case LEFT -> Math.max(matchCount, leftCount);
      case RIGHT -> Math.max(matchCount, rightCount);
      case FULL -> Math.max(matchCount, Math.max(leftCount, rightCount));
      case SEMI -> Math.min(matchCount, leftCount);
      case RIGHT_SEMI -> Math.min(matchCount, rightCount);
      case ANTI, MARK, SINGLE -> leftCount;
      case RIGHT_ANTI -> rightCount;
    };
  }

  private static double estimateSelectivity(SqlExpression condition, Estimate input) {
    if (condition instanceof Comparison comparison) {
      return switch (comparison.type()) {
        case COMPARE_EQUAL ->
            comparison.left().equals(comparison.right())
                ? 1
                : estimateEqualFraction(condition, input);
        case COMPARE_NOTEQUAL -> 1;
        case COMPARE_LESSTHAN, COMPARE_LESSTHANOREQUALTO ->
            estimateRangeFraction(comparison.left(), null, comparison.right(), input);
        case COMPARE_GREATERTHAN, COMPARE_GREATERTHANOREQUALTO ->
            estimateRangeFraction(comparison.left(), comparison.right(), null, input);
        default -> DEFAULT_SELECTIVITY;
      };
    }
    if (condition instanceof Between between) {
      return estimateRangeFraction(between.operand(), between.lower(), between.upper(), input);
    }
    if (!(condition instanceof Operation operation)) {
      return DEFAULT_SELECTIVITY;
    }
    return switch (operation.type()) {
      case COMPARE_IN ->
          Math.min(1, estimateEqualFraction(condition, input) * (operation.operands().size() - 1));
      case COMPARE_NOT_IN, OPERATOR_IS_NOT_NULL, OPERATOR_NOT -> 1;
      default -> DEFAULT_SELECTIVITY;
    };
  }

  /**
   * The scan's estimate already omits the files that a bound of a clustered column prunes. Values
   * are often uneven within their range, so the bounds can only raise the default.
   */
  private static double estimateRangeFraction(
      SqlExpression operand,
      @Nullable SqlExpression lower,
      @Nullable SqlExpression upper,
      Estimate input) {
    ColumnEstimate column =
        SyntaxTrees.findColumn(operand instanceof Cast cast ? cast.operand() : operand)
            .map(input::getColumn)
            .orElse(ColumnEstimate.UNKNOWN);
    if (Stream.of(lower, upper)
        .anyMatch(bound -> bound != null && Expressions.readsColumn(bound))) {
      return DEFAULT_SELECTIVITY;
    }
    if (column.isClustered()) {
      return 1;
    }
    if (!(column.range().lower() instanceof BigDecimal minimum
        && column.range().upper() instanceof BigDecimal maximum)) {
      return DEFAULT_SELECTIVITY;
    }
    double fraction =
        (Math.min(maximum.doubleValue(), parseBound(upper, maximum))
                - Math.max(minimum.doubleValue(), parseBound(lower, minimum)))
            / ColumnEstimate.measureSpan(column.range());
    return fraction > DEFAULT_SELECTIVITY ? fraction : DEFAULT_SELECTIVITY;
  }

  /** Returns a constant in the unit of a column's range; NaN if it is no number, date or time. */
  private static double parseBound(@Nullable SqlExpression bound, BigDecimal defaultValue) {
    if (bound == null) {
      return defaultValue.doubleValue();
    }
    SqlExpression constant = bound instanceof Cast cast ? cast.operand() : bound;
    return Stream.of(SqlType.BIGINT, SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)
        .map(
            type ->
                constant instanceof Literal literal
                    ? ValueText.parseValue(type, literal.text())
                    : null)
        .flatMap(value -> value instanceof BigDecimal number ? Stream.of(number) : Stream.empty())
        .mapToDouble(BigDecimal::doubleValue)
        .findFirst()
        .orElse(Double.NaN);
  }

  private static double estimateEqualFraction(SqlExpression comparison, Estimate input) {
    // DuckDB puts the column of a comparison with constants first.
    ColumnEstimate column =
        SyntaxTrees.findColumn(comparison.listChildren().get(0))
            .filter(unused -> comparison.findNodes(ColumnReference.class).size() == 1)
            .map(input::getColumn)
            .orElse(ColumnEstimate.UNKNOWN);
    // A partition column has no bounds, and pruning has removed all rows of its other values.
    if (column.isClustered() && column.range().lower() == null) {
      return 1;
    }
    return Double.isFinite(column.distinctCount())
        ? 1 / column.distinctCount()
        : DEFAULT_SELECTIVITY;
  }

  private static ColumnEstimate estimateItem(Expression item, Estimate input) {
    if (item.isVolatile() || item.hasUnnest()) {
      return ColumnEstimate.UNKNOWN;
    }
    return item.findColumn()
        .map(input::getColumn)
        .orElseGet(
            () ->
                ColumnEstimate.UNKNOWN.withDistinctCount(
                    Math.min(
                        input.countGroups(item.getColumns()),
                        item.findTree(SqlExpression.class)
                            .map(tree -> countPeriods(tree, input))
                            .orElse(Double.POSITIVE_INFINITY))));
  }

  /** Returns the number of values of a date function of one column; else infinity. */
  private static double countPeriods(SqlExpression tree, Estimate input) {
    if (tree instanceof Cast cast) {
      return countPeriods(cast.type().getName(), List.of(cast.operand()), input);
    }
    if (!(tree instanceof Call call) || call.arguments().isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    String unit =
        call.hasName("date_trunc")
            ? call.getOperand(0).findNodes(Literal.class).stream()
                .map(Literal::text)
                .findFirst()
                .orElse("")
            : call.getName();
    return countPeriods(unit, call.listOperands(), input);
  }

  private static double countPeriods(String unit, List<SqlExpression> arguments, Estimate input) {
    Double unitSeconds = UNIT_SECONDS.get(unit.toLowerCase(Locale.ROOT));
    SqlExpression operand = arguments.get(arguments.size() - 1);
    Optional<String> column = SyntaxTrees.findColumn(operand);
    if (column.isPresent() && unitSeconds != null) {
      return ColumnEstimate.measureSpan(input.getColumn(column.get()).range()) / unitSeconds + 2;
    }
    return arguments.size() == 1 ? countPeriods(operand, input) : Double.POSITIVE_INFINITY;
  }

  private static double countGeneratedRows(TableSource source) {
    if (!(source instanceof TableFunction function && function.call() instanceof Call call)) {
      return source instanceof ValueRows values ? values.rows().size() : 1;
    }
    double[] bounds =
        call.listOperands().stream()
            .flatMapToLong(argument -> SyntaxTrees.findInteger(argument).stream())
            .asDoubleStream()
            .toArray();
    return switch (bounds.length) {
      case 0 -> 1;
      case 1 -> Math.abs(bounds[0]);
      default ->
          Math.abs(bounds[1] - bounds[0])
              / (bounds.length == 2 ? 1 : Math.max(1, Math.abs(bounds[2])));
    };
  }
}
