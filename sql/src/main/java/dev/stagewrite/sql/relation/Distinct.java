package dev.stagewrite.sql.relation;

import java.util.List;
import java.util.function.UnaryOperator;

/** Keeps the first row in {@code order} for each value of {@code keys}. */
public record Distinct(Operator input, List<String> keys, List<SortKey> order) implements Operator {
  @Override
  public List<String> listColumns() {
    return input.listColumns();
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Distinct(mapper.apply(input), keys, order);
  }

  @Override
  public List<String> listKeyColumns() {
    return Operator.mergeColumns(keys, SortKey.listColumns(order));
  }

  @Override
  public boolean isOrderSensitive() {
    return order.isEmpty();
  }
}
