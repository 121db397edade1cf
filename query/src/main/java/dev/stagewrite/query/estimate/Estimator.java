package dev.stagewrite.query.estimate;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.relation.Aggregate;
import dev.stagewrite.query.relation.Distinct;
import dev.stagewrite.query.relation.Expression;
import dev.stagewrite.query.relation.Filter;
import dev.stagewrite.query.relation.Join;
import dev.stagewrite.query.relation.JoinKey;
import dev.stagewrite.query.relation.OpaqueQuery;
import dev.stagewrite.query.relation.Operator;
import dev.stagewrite.query.relation.Project;
import dev.stagewrite.query.relation.Relation;
import dev.stagewrite.query.relation.SetOperation;
import dev.stagewrite.query.relation.Sort;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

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
      double rowCount = countGeneratedRows(((OpaqueQuery) operator).query().getTree());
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
              .mapToDouble(condition -> estimateSelectivity(condition, total))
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
      return new Estimate(
          countJoinedRows(join, left.rowCount(), right.rowCount(), keyCount),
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

  private static double estimateSelectivity(Expression condition, Estimate input) {
    JsonNode tree = condition.getTree();
    // DuckDB puts the column of a comparison with constants first.
    JsonNode operand = tree.has("children") ? tree.path("children").path(0) : tree.path("left");
    ColumnEstimate column =
        SyntaxTrees.findColumn(operand)
            .filter(unused -> tree.findValues("column_names").size() == 1)
            .map(input::getColumn)
            .orElse(ColumnEstimate.UNKNOWN);
    double equalFraction =
        Double.isFinite(column.distinctCount()) ? 1 / column.distinctCount() : DEFAULT_SELECTIVITY;
    return switch (PlanJson.getType(tree)) {
      case "COMPARE_EQUAL" -> operand.equals(tree.path("right")) ? 1 : equalFraction;
      case "COMPARE_IN" -> Math.min(1, equalFraction * (tree.path("children").size() - 1));
      case "COMPARE_NOTEQUAL", "COMPARE_NOT_IN", "OPERATOR_IS_NOT_NULL", "OPERATOR_NOT" -> 1;
      default -> DEFAULT_SELECTIVITY;
    };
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
                        countPeriods(item.getTree(), input))));
  }

  /** Returns the number of values of a date function of one column; else infinity. */
  private static double countPeriods(JsonNode tree, Estimate input) {
    List<JsonNode> arguments =
        tree.has("child") ? List.of(tree.path("child")) : SyntaxTrees.listArguments(tree);
    if (arguments.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    String name =
        tree.has("child")
            ? tree.path("type_expr").path("type_name").asText()
            : SyntaxTrees.getFunctionName(tree);
    String unit = name.equals("date_trunc") ? arguments.get(0).findPath("text").asText() : name;
    Double unitSeconds = UNIT_SECONDS.get(unit.toLowerCase(Locale.ROOT));
    JsonNode operand = arguments.get(arguments.size() - 1);
    Optional<String> column = SyntaxTrees.findColumn(operand);
    if (column.isPresent() && unitSeconds != null) {
      return ColumnEstimate.measureSpan(input.getColumn(column.get()).range()) / unitSeconds + 2;
    }
    return arguments.size() == 1 ? countPeriods(operand, input) : Double.POSITIVE_INFINITY;
  }

  private static double countGeneratedRows(JsonNode query) {
    JsonNode table = query.path("from_table");
    double[] bounds =
        SyntaxTrees.listArguments(table.path("function")).stream()
            .flatMapToLong(argument -> SyntaxTrees.findInteger(argument).stream())
            .asDoubleStream()
            .toArray();
    return switch (bounds.length) {
      case 0 -> Math.max(1, table.path("values").size());
      case 1 -> Math.abs(bounds[0]);
      default ->
          Math.abs(bounds[1] - bounds[0])
              / (bounds.length == 2 ? 1 : Math.max(1, Math.abs(bounds[2])));
    };
  }
}
