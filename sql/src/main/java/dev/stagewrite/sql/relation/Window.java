package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Adds the results of window functions that are all partitioned by {@code keys}.
 *
 * @param inputOrder the order in which calls without ORDER BY must see the rows
 */
public record Window(
    Operator input, List<String> keys, Map<String, Expression> calls, List<SortKey> inputOrder)
    implements Operator {
  /** Returns whether {@code call} is an aggregate whose frame is its whole partition. */
  public static boolean isPartitionAggregate(Expression call) {
    return WindowCall.find(call).filter(WindowCall::isPartitionAggregate).isPresent();
  }

  @Override
  public List<String> listColumns() {
    return Operator.mergeColumns(input.listColumns(), calls.keySet());
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Window(mapper.apply(input), keys, calls, inputOrder);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return calls.values();
  }

  @Override
  public List<String> listKeyColumns() {
    return Operator.mergeColumns(keys, SortKey.listColumns(inputOrder));
  }

  @Override
  public boolean isOrderSensitive() {
    return calls.values().stream().anyMatch(Window::readsInputOrder);
  }

  /** Returns whether the result of {@code call} follows the order in which its rows arrive. */
  static boolean readsInputOrder(Expression call) {
    return WindowCall.find(call)
        .map(window -> window.over().orderKeys().isEmpty() && !window.isPartitionAggregate())
        .orElse(true);
  }
}
