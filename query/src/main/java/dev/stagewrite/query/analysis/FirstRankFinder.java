package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.FirstRankWindow;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the plan of a deduplication: the only scan of the split input, then one ranking window,
 * then a filter for rank 1, with nothing but projections and filters between them.
 */
final class FirstRankFinder {
  private static final Set<String> RANK_TYPES =
      Set.of("WINDOW_ROW_NUMBER", "WINDOW_RANK", "WINDOW_RANK_DENSE");
  private final List<JsonNode> nodes;
  private final String splitInput;
  private final List<Column> columns;

  /** The output column of {@code operator} at {@code index}. */
  private record OutputColumn(JsonNode operator, int index) {}

  FirstRankFinder(JsonNode plan, String splitInput, List<Column> columns) {
    this.nodes = PlanJson.listObjects(plan);
    this.splitInput = splitInput;
    this.columns = columns;
  }

  Optional<FirstRankWindow> findWindow() {
    if (nodes.stream().filter(this::isSplitScan).count() != 1) {
      return Optional.empty();
    }
    return nodes.stream()
        .filter(FirstRankFinder::isFilter)
        .flatMap(
            filter ->
                filter
                    .path("expressions")
                    .valueStream()
                    .filter(FirstRankFinder::rejectsAboveOne)
                    .flatMap(
                        condition ->
                            traceCopy(filter, condition.path("children").path(0)).stream()))
        .flatMap(rank -> describeWindow(rank).stream())
        .findFirst();
  }

  /** Returns whether a condition is {@code x = 1}, {@code x <= 1} or {@code x < 2}. */
  private static boolean rejectsAboveOne(JsonNode condition) {
    JsonNode operand = condition.path("children").path(1);
    JsonNode constant =
        PlanJson.getType(operand).equals("OPERATOR_CAST")
            ? operand.path("children").path(0)
            : operand;
    return PlanJson.getType(constant).equals("VALUE_CONSTANT")
        && constant.at("/value/type/id").asText().matches("INTEGER|BIGINT")
        && switch (PlanJson.getType(condition)) {
          case "COMPARE_EQUAL", "COMPARE_LESSTHANOREQUALTO" ->
              constant.at("/value/value").asLong() == 1;
          case "COMPARE_LESSTHAN" -> constant.at("/value/value").asLong() == 2;
          default -> false;
        };
  }

  private Optional<FirstRankWindow> describeWindow(OutputColumn rank) {
    JsonNode operator = rank.operator();
    JsonNode window = operator.path("expressions").path(0);
    if (!PlanJson.getType(operator).equals("LOGICAL_WINDOW")
        || operator.path("expressions").size() != 1
        || !RANK_TYPES.contains(PlanJson.getType(window))
        || !window.path("arg_orders").isEmpty()
        || isVolatile(window.path("partitions"))
        || !isDeterministicScan(getChild(operator))
        || rank.index() != countColumns(getChild(operator))) {
      return Optional.empty();
    }
    Set<String> keyColumns = new TreeSet<>();
    addSourceColumns(operator, window.path("partitions"), keyColumns);
    // Two rows with equal values in a filter's columns both pass it, or both fail it.
    for (JsonNode node = getChild(operator); !isSplitScan(node); node = getChild(node)) {
      if (isFilter(node)) {
        addSourceColumns(node, node.path("expressions"), keyColumns);
      }
    }
    JsonNode order = window.path("orders").path(0);
    String direction = PlanJson.getType(order);
    return traceCopy(operator, order.path("expression"))
        .map(this::getInputColumn)
        .filter(
            column ->
                !keyColumns.contains(column.name()) && direction.matches("ASCENDING|DESCENDING"))
        .map(
            column ->
                new FirstRankWindow(
                    List.copyOf(keyColumns), column, direction.equals("DESCENDING")));
  }

  /**
   * Returns whether {@code operator} is the split input's scan, below any deterministic projections
   * and filters.
   */
  private boolean isDeterministicScan(JsonNode operator) {
    return isSplitScan(operator)
        || ((isProjection(operator) || isFilter(operator))
            && !isVolatile(operator.path("expressions"))
            && isDeterministicScan(getChild(operator)));
  }

  private static boolean isVolatile(JsonNode expressions) {
    return PlanJson.listObjects(expressions).stream()
        .map(PlanJson::getFunctionName)
        .anyMatch(FunctionRules.VOLATILE_FUNCTIONS::contains);
  }

  private int countColumns(JsonNode operator) {
    return isFilter(operator)
        ? countColumns(getChild(operator))
        : operator.path(isProjection(operator) ? "expressions" : "column_indexes").size();
  }

  /**
   * Follows an expression of {@code parent} through projections and filters, if it only copies a
   * column.
   */
  private Optional<OutputColumn> traceCopy(JsonNode parent, JsonNode expression) {
    if (!isReference(expression)) {
      return Optional.empty();
    }
    OutputColumn column = resolveReference(parent, expression);
    return isProjection(column.operator())
        ? traceCopy(column.operator(), column.operator().path("expressions").path(column.index()))
        : Optional.of(column);
  }

  /** Adds the input columns from which {@code expressions} of {@code parent} are computed. */
  private void addSourceColumns(JsonNode parent, JsonNode expressions, Set<String> names) {
    for (JsonNode reference : ExpressionWalker.listReferences(expressions)) {
      OutputColumn column = resolveReference(parent, reference);
      if (isProjection(column.operator())) {
        addSourceColumns(
            column.operator(), column.operator().path("expressions").path(column.index()), names);
      } else {
        names.add(getInputColumn(column).name());
      }
    }
  }

  private OutputColumn resolveReference(JsonNode parent, JsonNode reference) {
    JsonNode child = getChild(parent);
    return isFilter(child)
        ? resolveReference(child, reference)
        : new OutputColumn(child, reference.path("index").asInt());
  }

  private Column getInputColumn(OutputColumn scanned) {
    return columns.get(PlanJson.listColumnIndexes(scanned.operator()).get(scanned.index()));
  }

  /**
   * Returns the first child, or the definition of a CTE to which that child is the only reference.
   */
  private JsonNode getChild(JsonNode operator) {
    JsonNode child = operator.path("children").path(0);
    if (!PlanJson.getType(child).equals("LOGICAL_CTE_REF")) {
      return child;
    }
    int cteIndex = child.path("cte_index").asInt();
    List<JsonNode> definitions = findNodes("LOGICAL_MATERIALIZED_CTE", "table_index", cteIndex);
    return definitions.size() == 1
            && findNodes("LOGICAL_CTE_REF", "cte_index", cteIndex).size() == 1
        ? getChild(definitions.get(0))
        : child;
  }

  private List<JsonNode> findNodes(String type, String fieldName, int value) {
    return nodes.stream()
        .filter(
            node -> PlanJson.getType(node).equals(type) && node.path(fieldName).asInt() == value)
        .toList();
  }

  private boolean isSplitScan(JsonNode node) {
    return PlanJson.getTableName(node).equals(splitInput);
  }

  private static boolean isProjection(JsonNode node) {
    return PlanJson.getType(node).equals("LOGICAL_PROJECTION");
  }

  private static boolean isFilter(JsonNode node) {
    return PlanJson.getType(node).equals("LOGICAL_FILTER") && node.path("projection_map").isEmpty();
  }

  private static boolean isReference(JsonNode node) {
    return PlanJson.getType(node).equals("BOUND_REF");
  }
}
