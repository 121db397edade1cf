package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Returns one row for each value of {@code keys}, and exactly one row if there are no keys.
 *
 * @param inputOrder the order in which the calls must see the rows
 */
public record Aggregate(
    Operator input, List<String> keys, Map<String, AggregateCall> calls, List<SortKey> inputOrder)
    implements Operator {
  /** Returns the distinct rows of {@code input}, which must have a column. */
  public static Aggregate removeDuplicates(Operator input) {
    return new Aggregate(input, input.listColumns(), Map.of(), List.of());
  }

  @Override
  public List<String> listColumns() {
    return Operator.mergeColumns(keys, calls.keySet());
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Aggregate(mapper.apply(input), keys, calls, inputOrder);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return calls.values().stream().map(AggregateCall::toExpression).toList();
  }

  @Override
  public List<String> listKeyColumns() {
    return Operator.mergeColumns(keys, SortKey.listColumns(inputOrder));
  }

  @Override
  public boolean isOrderSensitive() {
    return calls.values().stream().anyMatch(AggregateCall::isOrderSensitive);
  }
}
