package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.Over;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the operators whose result SQL leaves open, as among ties. The kept rows and the recomputed
 * rows of a refresh must never depend on the same choice, because they could make it differently.
 */
final class RowChoices {
  /**
   * These depend on the order of their rows at most in the last digits of a floating-point result.
   */
  private static final Pattern DETERMINED_AGGREGATE_PATTERN =
      Pattern.compile(
          "count(_star|_?if)?|f?sum|sum_no_overflow|sumkahan|kahan_sum|f?avg|mean|min|max|product|bool_(and|or)"
              + "|bit_(and|or|xor)|median|mad|quantile(_cont|_disc)?|stddev(_pop|_samp)?|var(iance|_pop|_samp)"
              + "|corr|covar_(pop|samp)|regr_\\w+|skewness|kurtosis(_pop)?|sem|entropy|histogram|approx_count_distinct");

  /** The functions that select among their values, and so accumulate no rounding error. */
  private static final Pattern SELECTING_FUNCTION_PATTERN =
      Pattern.compile("min|max|median|quantile(_cont|_disc)?|lag|lead|(first|last|nth)_value");

  private static final String[] RANK_FUNCTIONS = {
    "rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist"
  };
  private static final String[] FRAMELESS_FUNCTIONS = {"row_number", "lag", "lead", "ntile"};
  private static final String[] VALUE_FUNCTIONS = {"first_value", "last_value", "nth_value"};

  private RowChoices() {}

  /** Returns whether {@code root}, or an operator below it, makes a choice. */
  static boolean hasChoice(Operator root) {
    return root.streamOperators().anyMatch(RowChoices::makesChoice);
  }

  /** Returns whether {@code operator} itself makes a choice. */
  static boolean makesChoice(Operator operator) {
    if (operator instanceof Join join) {
      return join.isAsOf() && !isDeterminedBy(join.right(), listRightKeys(join));
    } else if (Operators.findGroupKeys(operator).isEmpty()
        || hasAtMostOneRow(Operators.getInput(operator))) {
      return false;
    } else if (operator instanceof Aggregate aggregate) {
      return !aggregate.calls().values().stream().allMatch(call -> isDetermined(call.name()));
    } else if (operator instanceof Window window) {
      return window.calls().values().stream().anyMatch(call -> makesChoice(window, call));
    }
    return !operator.listKeyColumns().containsAll(operator.listColumns());
  }

  /** Returns the results of {@code operator} whose last digits follow the order of its rows. */
  static Stream<String> streamRoundedColumns(Operator operator, ColumnTypes types) {
    Map<String, String> functionNames = new HashMap<>();
    if (operator instanceof Aggregate aggregate) {
      aggregate.calls().forEach((column, call) -> functionNames.put(column, call.name()));
    } else if (operator instanceof Window window) {
      window
          .calls()
          .forEach(
              (column, call) ->
                  functionNames.put(
                      column,
                      WindowCall.find(call).map(found -> found.call().getName()).orElse("")));
    }
    functionNames.values().removeIf(SELECTING_FUNCTION_PATTERN.asMatchPredicate());
    return functionNames.keySet().stream()
        .filter(column -> types.getType(column).isFloatingPoint());
  }

  /** Returns whether the rows of {@code operator} that have equal {@code keys} are equal. */
  private static boolean isDeterminedBy(Operator operator, List<String> keys) {
    if (operator instanceof Project project
        && project.items().isEmpty()
        && !keys.containsAll(project.listColumns())) {
      return isDeterminedBy(project.input(), keys);
    }
    return keys.containsAll(
        operator instanceof Distinct distinct ? distinct.keys() : operator.listColumns());
  }

  private static boolean isDetermined(String aggregateName) {
    return DETERMINED_AGGREGATE_PATTERN.matcher(aggregateName).matches();
  }

  private static boolean makesChoice(Window window, Expression expression) {
    WindowCall call = WindowCall.find(expression).orElse(null);
    if (call == null || !call.call().orderKeys().isEmpty()) {
      return true;
    }
    boolean hasRowFrame =
        Stream.of(call.over().start(), call.over().end()).anyMatch(RowChoices::countsRows);
    if (call.call().hasName(RANK_FUNCTIONS)
        || (isDetermined(call.call().getName()) && !hasRowFrame)) {
      return false;
    }
    return !canBreakTies(call) || !listUnsortedColumns(window, call).isEmpty();
  }

  private static boolean countsRows(Over.Bound bound) {
    return bound.type().name().endsWith("_ROWS");
  }

  /**
   * Returns whether further sort keys only choose one of the results that {@code call} can have.
   */
  private static boolean canBreakTies(WindowCall call) {
    Over over = call.over();
    boolean ignoresPeers =
        over.exclusion() != Over.Exclusion.GROUP
            && over.exclusion() != Over.Exclusion.TIES
            && Stream.of(over.start(), over.end())
                .allMatch(
                    bound -> countsRows(bound) || bound.type().name().startsWith("UNBOUNDED"));
    return call.call().orderKeys().isEmpty()
        && (call.call().hasName(FRAMELESS_FUNCTIONS)
            || (ignoresPeers
                && (call.call().hasName(VALUE_FUNCTIONS) || isDetermined(call.call().getName()))));
  }

  private static List<String> listUnsortedColumns(Window window, WindowCall call) {
    List<String> columns = new ArrayList<>(window.input().listColumns());
    columns.removeAll(window.keys());
    call.over()
        .orderKeys()
        .forEach(key -> SyntaxTrees.findColumn(key.expression()).ifPresent(columns::remove));
    return columns;
  }

  private static List<String> listRightKeys(Join join) {
    return join.keys().stream().map(JoinKey::rightColumn).distinct().toList();
  }

  /** Returns whether {@code operator} is an aggregate of all rows, as in a scalar subquery. */
  static boolean hasAtMostOneRow(Operator operator) {
    if (operator instanceof Aggregate aggregate) {
      return aggregate.keys().isEmpty();
    }
    return (operator instanceof Filter || operator instanceof Project || operator instanceof Sort)
        && operator.listExpressions().stream().noneMatch(Expression::hasUnnest)
        && hasAtMostOneRow(Operators.getInput(operator));
  }

  /**
   * Returns {@code operator} with its own ties broken by all columns, where that is possible. Above
   * a join it is not, because the order of the columns follows the inputs' sizes.
   */
  static Operator breakTies(Operator operator, ExpressionFactory factory) {
    if (!makesChoice(operator) || operator.isOrderSensitive()) {
      return operator;
    }
    Operator input = operator instanceof Join join ? join.right() : Operators.getInput(operator);
    List<String> columns = input.listColumns();
    if (SharedReference.listAllOperators(input).stream().anyMatch(Join.class::isInstance)) {
      return operator;
    } else if (operator instanceof Join join
        && join.conditions().isEmpty()
        && !join.type().extendsWithNulls(true)) {
      return join.withInputs(
          join.left(),
          new Distinct(input, listRightKeys(join), SortKey.appendColumns(List.of(), columns)));
    } else if (operator instanceof Distinct distinct) {
      return new Distinct(input, distinct.keys(), SortKey.appendColumns(distinct.order(), columns));
    } else if (operator instanceof Sort sort) {
      return new Sort(
          input, SortKey.appendColumns(sort.order(), columns), sort.limit(), sort.offset());
    }
    return operator instanceof Window window ? breakWindowTies(window, factory) : operator;
  }

  private static Window breakWindowTies(Window window, ExpressionFactory factory) {
    Map<String, Expression> calls = new LinkedHashMap<>(window.calls());
    calls.replaceAll(
        (column, expression) ->
            WindowCall.find(expression)
                .filter(call -> makesChoice(window, expression) && canBreakTies(call))
                .map(
                    call ->
                        call.appendOrder(
                            SortKey.appendColumns(List.of(), listUnsortedColumns(window, call))))
                .map(call -> factory.createExpression(call.call()))
                .orElse(expression));
    return new Window(window.input(), window.keys(), calls, window.inputOrder());
  }

  /**
   * Returns whether rows with different values of {@code column} never depend on the same choice.
   */
  static boolean separatesChoices(Operator operator, String column) {
    if (!hasChoice(operator)) {
      return true;
    } else if (operator instanceof Join join) {
      return separatesChoices(join, true, column) || separatesChoices(join, false, column);
    } else if (operator instanceof SetOperation operation) {
      return operation.branches().stream()
          .allMatch(
              branch ->
                  separatesChoices(
                      branch.operator(),
                      Operators.listBranchColumns(operation, branch, List.of(column)).get(0)));
    }
    Operator input = Operators.getInput(operator);
    if (operator instanceof Project project && project.items().containsKey(column)) {
      Expression item = project.items().get(column);
      return !item.hasUnnest()
          && item.getColumns().stream().allMatch(operand -> separatesChoices(input, operand));
    }
    return Operators.findGroupKeys(operator).orElse(input.listColumns()).contains(column)
        && separatesChoices(input, column);
  }

  private static boolean separatesChoices(Join join, boolean isLeft, String column) {
    Operator side = join.getInput(isLeft);
    Operator other = join.getInput(!isLeft);
    return Operators.keepsRowsIndependent(join, isLeft)
        && side.listColumns().contains(column)
        && separatesChoices(side, column)
        && Operators.findEquality(join, isLeft, column)
            .map(key -> separatesChoices(other, key.getColumn(!isLeft)))
            .orElse(!makesChoice(join) && !hasChoice(other));
  }
}
