package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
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
  public static boolean isPartitionAggregate(JsonNode call) {
    String end = call.path("end").asText();
    return PlanJson.getType(call).equals("WINDOW_AGGREGATE")
        && call.path("start").asText().equals("UNBOUNDED_PRECEDING")
        && (end.equals("UNBOUNDED_FOLLOWING")
            || (end.equals("CURRENT_ROW_RANGE") && call.path("orders").isEmpty()))
        && call.path("exclude_clause").asText("NO_OTHER").equals("NO_OTHER")
        && call.path("arg_orders").isEmpty()
        && !AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(SyntaxTrees.getFunctionName(call));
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
    return calls.values().stream().map(Expression::getTree).anyMatch(Window::readsInputOrder);
  }

  /** Returns whether the result of {@code call} follows the order in which its rows arrive. */
  static boolean readsInputOrder(JsonNode call) {
    return call.path("orders").isEmpty() && !isPartitionAggregate(call);
  }
}
