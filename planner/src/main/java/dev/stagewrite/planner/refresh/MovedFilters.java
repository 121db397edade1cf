package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SqlPrinter;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * The filters on inputs whose constants differ from the base version's, by a parameter or the
 * clock.
 */
final class MovedFilters {
  private static final Map<ComparisonType, ComparisonType> NEGATIONS =
      Map.of(
          ComparisonType.COMPARE_LESSTHAN, ComparisonType.COMPARE_GREATERTHANOREQUALTO,
          ComparisonType.COMPARE_GREATERTHANOREQUALTO, ComparisonType.COMPARE_LESSTHAN,
          ComparisonType.COMPARE_GREATERTHAN, ComparisonType.COMPARE_LESSTHANOREQUALTO,
          ComparisonType.COMPARE_LESSTHANOREQUALTO, ComparisonType.COMPARE_GREATERTHAN);

  private final ExpressionFactory factory;
  private final IdentityHashMap<Operator, List<Expression>> oldConditions = new IdentityHashMap<>();

  /**
   * Compares two plans of one SQL text, whose columns were named alike.
   *
   * @throws FullRunException if they differ in anything else
   */
  MovedFilters(ExpressionFactory factory, Relation current, Relation previous) {
    this.factory = factory;
    requireEqual(current.columns().equals(previous.columns()));
    if (!current.equals(previous)) {
      compareOperators(current.operator(), previous.operator());
    }
  }

  private void compareOperators(Operator current, Operator previous) {
    requireEqual(
        current.getClass().equals(previous.getClass())
            && current.listInputs().size() == previous.listInputs().size());
    for (int index = 0; index < current.listInputs().size(); index++) {
      compareOperators(current.listInputs().get(index), previous.listInputs().get(index));
    }
    if (!formatOperator(current).equals(formatOperator(previous))) {
      requireEqual(
          current instanceof Filter
              && Operators.isPipeline(current)
              && current.streamOperators().noneMatch(this::hasMoved));
      oldConditions.put(current, ((Filter) previous).conditions());
    }
  }

  private static void requireEqual(boolean isEqual) {
    if (!isEqual) {
      throw new FullRunException(
          "A parameter, a literal or the clock changes more than a filter on an input");
    }
  }

  /** Returns the SQL of {@code operator} without that of its inputs. */
  private static String formatOperator(Operator operator) {
    Operator alone =
        operator.mapInputs(
            input -> {
              Map<String, String> columns = new LinkedHashMap<>();
              input.listColumns().forEach(column -> columns.put(column, column));
              return new Scan("input", columns);
            });
    return SqlPrinter.formatRelation(Operators.toRelation(alone), alone.listColumns());
  }

  boolean hasMoved(Operator operator) {
    return oldConditions.containsKey(operator);
  }

  /** Returns {@code pipeline} as the base version ran it. */
  Operator restoreFilters(Operator pipeline) {
    return replaceFilter(pipeline, (filter, old) -> old);
  }

  /** Returns {@code pipeline} for the rows that only one version of its moved filter accepts. */
  Optional<Operator> findCrossingRows(Operator pipeline) {
    return Optional.of(pipeline)
        .filter(unused -> pipeline.streamOperators().anyMatch(this::hasMoved))
        .map(unused -> replaceFilter(pipeline, this::listCrossingConditions));
  }

  private Operator replaceFilter(
      Operator operator, BiFunction<Filter, List<Expression>, List<Expression>> getConditions) {
    List<Expression> old = oldConditions.get(operator);
    return old == null
        ? operator.mapInputs(input -> replaceFilter(input, getConditions))
        : new Filter(Operators.getInput(operator), getConditions.apply((Filter) operator, old));
  }

  private List<Expression> listCrossingConditions(Filter filter, List<Expression> oldConditions) {
    List<SqlExpression> current = listTrees(filter.conditions());
    List<SqlExpression> old = listTrees(oldConditions);
    List<SqlExpression> conditions = new ArrayList<>(current);
    conditions.retainAll(old);
    current.removeAll(conditions);
    old.removeAll(conditions);
    conditions.add(
        combineConditions(
            OperationType.CONJUNCTION_OR,
            List.of(subtractConditions(current, old), subtractConditions(old, current))));
    return conditions.stream().map(factory::createExpression).toList();
  }

  private List<SqlExpression> listTrees(List<Expression> conditions) {
    return conditions.stream()
        .map(
            condition ->
                condition
                    .findTree(SqlExpression.class)
                    .orElseGet(() -> factory.parseExpression(condition.getSql())))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /**
   * Returns the condition that all of {@code accepting} are true, but not all of {@code rejecting}.
   */
  private static SqlExpression subtractConditions(
      List<SqlExpression> accepting, List<SqlExpression> rejecting) {
    List<SqlExpression> terms = new ArrayList<>(accepting);
    terms.add(
        combineConditions(
            OperationType.CONJUNCTION_OR,
            rejecting.stream().map(MovedFilters::negateCondition).toList()));
    return combineConditions(OperationType.CONJUNCTION_AND, terms);
  }

  /** Returns {@code condition IS NOT TRUE}; for a range, in a form by which files are skipped. */
  private static SqlExpression negateCondition(SqlExpression condition) {
    if (condition instanceof Between between) {
      return combineConditions(
          OperationType.CONJUNCTION_OR,
          List.of(
              negateCondition(
                  new Comparison(
                      ComparisonType.COMPARE_GREATERTHANOREQUALTO,
                      between.operand(),
                      between.lower())),
              negateCondition(
                  new Comparison(
                      ComparisonType.COMPARE_LESSTHANOREQUALTO,
                      between.operand(),
                      between.upper()))));
    }
    if (condition instanceof Comparison comparison
        && NEGATIONS.containsKey(comparison.type())
        && comparison.right() instanceof Cast constant
        && !constant.isTry()
        && constant.operand() instanceof Literal literal
        && literal.kind() != Literal.Kind.NULL_LITERAL) {
      return combineConditions(
          OperationType.CONJUNCTION_OR,
          List.of(
              new Comparison(NEGATIONS.get(comparison.type()), comparison.left(), constant),
              new Operation(OperationType.OPERATOR_IS_NULL, List.of(comparison.left()))));
    }
    return new Comparison(
        ComparisonType.COMPARE_DISTINCT_FROM, condition, new Literal(Literal.Kind.BOOLEAN, "true"));
  }

  private static SqlExpression combineConditions(OperationType type, List<SqlExpression> operands) {
    return switch (operands.size()) {
      case 0 ->
          new Literal(Literal.Kind.BOOLEAN, String.valueOf(type == OperationType.CONJUNCTION_AND));
      case 1 -> operands.get(0);
      default -> new Operation(type, operands);
    };
  }
}
