package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.FunctionRules;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Translates the clauses of one SELECT after FROM, in their order of evaluation. */
final class SelectTranslator {
  private final ExpressionFactory factory;
  private final Set<String> aggregateNames;
  private final JsonNode select;
  private final ColumnScope scope;

  /** The select list and the modifiers. Each step replaces what it has computed by a column. */
  private final ObjectNode outputs = JsonNodeFactory.instance.objectNode();

  private Operator operator;
  private List<SortKey> order;

  SelectTranslator(
      ExpressionFactory factory,
      Set<String> aggregateNames,
      JsonNode select,
      ColumnScope scope,
      Relation from) {
    this.factory = factory;
    this.aggregateNames = aggregateNames;
    this.select = select;
    this.scope = scope;
    this.operator = from.operator();
    this.order = from.order();
  }

  Relation translateClauses() {
    outputs.set("items", scope.resolveColumns(select.path("select_list")));
    outputs.set("modifiers", scope.resolveColumns(select.path("modifiers")));
    outputs.path("items").forEach(item -> ((ObjectNode) item).remove("alias"));
    List<JsonNode> conditions =
        SyntaxTrees.listConjuncts(scope.resolveColumns(select.path("where_clause")));
    if (!conditions.isEmpty()) {
      operator = new Filter(operator, conditions.stream().map(factory::createExpression).toList());
    }
    replaceGroupingCalls();
    translateAggregate();
    translateWindows();
    return translateOutputs();
  }

  /** With one grouping set, no key is ever absent. */
  private void replaceGroupingCalls() {
    for (JsonNode node : PlanJson.listObjects(outputs)) {
      if (PlanJson.getType(node).equals("GROUPING_FUNCTION")) {
        SyntaxTrees.replaceNode(
            node, (ObjectNode) factory.parseQuery("SELECT 0::BIGINT").at("/select_list/0"));
      }
    }
  }

  private void translateAggregate() {
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<JsonNode, String> columns = new HashMap<>();
    List<String> keys = new ArrayList<>();
    for (JsonNode group : scope.resolveColumns(select.path("group_expressions"))) {
      String key = projection.addKey(refusePosition(group));
      keys.add(key);
      // A constant stays one, because some functions need constant arguments.
      if (!SyntaxTrees.listColumns(group).isEmpty()
          || SyntaxTrees.callsAny(group, FunctionRules.VOLATILE_FUNCTIONS)) {
        columns.put(group, key);
      }
    }
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    SyntaxTrees.extractNodes(
        outputs,
        node ->
            columns.containsKey(node)
                || (SyntaxTrees.getClassName(node).equals("FUNCTION")
                    && aggregateNames.contains(SyntaxTrees.getFunctionName(node))),
        node ->
            columns.computeIfAbsent(
                node,
                call -> {
                  String column = factory.createColumn();
                  calls.put(column, translateCall(call));
                  return column;
                }));
    if (!calls.isEmpty() || !select.path("group_sets").isEmpty()) {
      boolean needsOrder = calls.values().stream().anyMatch(AggregateCall::isOrderSensitive);
      operator =
          new Aggregate(
              projection.addColumns(operator),
              keys.stream().distinct().toList(),
              calls,
              needsOrder ? order : List.of());
      order = List.of();
    }
  }

  private AggregateCall translateCall(JsonNode call) {
    if (call.path("arguments")
        .valueStream()
        .anyMatch(argument -> !argument.path("name").asText().isEmpty())) {
      throw new UnsupportedPlanException("an aggregate with a named argument");
    }
    return new AggregateCall(
        SyntaxTrees.getFunctionName(call),
        SyntaxTrees.listArguments(call).stream().map(factory::createExpression).toList(),
        call.path("distinct").asBoolean(),
        call.path("order_bys")
            .path("orders")
            .valueStream()
            .map(
                term ->
                    Expression.of(
                        toSortKey("%s", term).formatTerm(),
                        factory.createExpression(term.path("expression"))))
            .toList(),
        call.hasNonNull("filter") ? factory.createExpression(call.path("filter")) : null,
        call.path("export_state").asBoolean());
  }

  private void translateWindows() {
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<Set<String>, Map<String, Expression>> callsByKeys = new LinkedHashMap<>();
    Map<String, Expression> inputOrderCalls = new LinkedHashMap<>();
    Map<JsonNode, String> columnsByCall = new HashMap<>();
    SyntaxTrees.extractNodes(
        outputs,
        node -> SyntaxTrees.getClassName(node).equals("WINDOW"),
        call -> {
          Set<String> keys = new LinkedHashSet<>();
          for (JsonNode partition : call.path("partitions")) {
            String key = projection.addKey(partition);
            keys.add(key);
            SyntaxTrees.replaceNode(partition, SyntaxTrees.createReference(key));
          }
          // QUALIFY with the alias of a select item repeats that item's call.
          Expression expression = factory.createExpression(call);
          String column =
              expression.isVolatile()
                  ? factory.createColumn()
                  : columnsByCall.computeIfAbsent(call, unused -> factory.createColumn());
          if (keys.isEmpty() && Window.readsInputOrder(call)) {
            inputOrderCalls.put(column, expression);
          } else {
            callsByKeys
                .computeIfAbsent(keys, unused -> new LinkedHashMap<>())
                .put(column, expression);
          }
          return column;
        });
    operator = projection.addColumns(operator);
    // These calls come first, because every other window reorders the rows.
    if (!inputOrderCalls.isEmpty()) {
      operator = new Window(operator, List.of(), inputOrderCalls, order);
    }
    callsByKeys.forEach(
        (keys, calls) -> {
          Window window = new Window(operator, List.copyOf(keys), calls, List.of());
          operator =
              window.isOrderSensitive()
                  ? new Window(operator, window.keys(), calls, order)
                  : window;
        });
  }

  private Relation translateOutputs() {
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    List<String> columns = outputs.path("items").valueStream().map(projection::addItem).toList();
    List<String> distinctKeys = List.of();
    JsonNode limit = MissingNode.getInstance();
    for (JsonNode modifier : outputs.path("modifiers")) {
      switch (PlanJson.getType(modifier)) {
        case "DISTINCT_MODIFIER" -> {
          JsonNode targets = modifier.path("distinct_on_targets");
          distinctKeys =
              targets.isEmpty()
                  ? columns
                  : targets
                      .valueStream()
                      .map(target -> projection.addKey(refusePosition(target)))
                      .toList();
        }
        case "ORDER_MODIFIER" ->
            order =
                modifier
                    .path("orders")
                    .valueStream()
                    .map(
                        term ->
                            toSortKey(
                                projection.addKey(refusePosition(term.path("expression"))), term))
                    .toList();
        case "LIMIT_MODIFIER" -> limit = modifier;
        default -> throw new UnsupportedPlanException("a " + PlanJson.getType(modifier));
      }
    }
    operator = projection.addColumns(operator);
    if (!order.isEmpty()
        && outputs.path("modifiers").valueStream().noneMatch(modifier -> modifier.has("orders"))
        && SyntaxTrees.callsAny(outputs, Set.of("unnest"))) {
      orderUnnestedRows();
    }
    if (!distinctKeys.isEmpty()) {
      operator = new Distinct(operator, distinctKeys.stream().distinct().toList(), order);
    }
    if (!limit.isMissingNode()) {
      if (!limit.path("limit_type").asText("ROW_COUNT").equals("ROW_COUNT")) {
        throw new UnsupportedPlanException("a LIMIT in percent");
      }
      operator =
          new Sort(
              operator,
              order,
              limit.hasNonNull("limit") ? parseRowCount(limit.path("limit")) : null,
              limit.hasNonNull("offset") ? parseRowCount(limit.path("offset")) : 0);
    }
    return new Relation(operator, columns, order);
  }

  /**
   * The elements of a list tie on the order of a sorted subquery, which only a later operator
   * applies. They are adjacent rows of one batch, so their numbers in that batch break the tie.
   */
  private void orderUnnestedRows() {
    String number = factory.createColumn();
    operator =
        Project.addColumns(
            operator, Map.of(number, Expression.of("row_number() OVER ()").markVolatile()));
    order = SortKey.appendColumns(order, List.of(number));
  }

  private static long parseRowCount(JsonNode value) {
    return SyntaxTrees.findInteger(value)
        .orElseThrow(() -> new UnsupportedPlanException("a computed LIMIT or OFFSET"));
  }

  /** An integer literal as a key would be a position in the select list. */
  private static JsonNode refusePosition(JsonNode key) {
    if (key.path("literal").path("kind").asText().equals("INTEGER")) {
      throw new UnsupportedPlanException("a key that is given by its position");
    }
    return key;
  }

  private static SortKey toSortKey(String column, JsonNode term) {
    return new SortKey(
        column,
        PlanJson.getType(term).equals("DESCENDING"),
        term.path("null_order").asText().equals("NULLS FIRST"));
  }
}
