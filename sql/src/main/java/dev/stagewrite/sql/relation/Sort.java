package dev.stagewrite.sql.relation;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by {@code order}, skips {@code offset} rows and keeps at most {@code limit}. An empty order
 * keeps that of the input.
 */
public record Sort(Operator input, List<SortKey> order, @Nullable Long limit, long offset)
    implements Operator {
  /** Returns all rows of {@code input} in {@code order}. */
  public static Operator sortRows(Operator input, List<SortKey> order) {
    return order.isEmpty() ? input : new Sort(input, order, null, 0);
  }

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
    return new Sort(mapper.apply(input), order, limit, offset);
  }

  @Override
  public List<String> listKeyColumns() {
    return SortKey.listColumns(order);
  }

  @Override
  public boolean isOrderSensitive() {
    return order.isEmpty();
  }
}
