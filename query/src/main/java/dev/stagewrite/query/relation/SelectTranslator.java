package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.FunctionRules;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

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
    if (select.path("group_sets").size() > 1) {
      translateGroupingSets();
    } else {
      replaceGroupingCalls();
      translateAggregate();
    }
    translateWindows();
    return translateOutputs();
  }

  /** With one grouping set, no key is ever absent. */
  private void replaceGroupingCalls() {
    for (JsonNode node : PlanJson.listObjects(outputs)) {
      if (isGroupingCall(node)) {
        SyntaxTrees.replaceNode(
            node, (ObjectNode) factory.parseQuery("SELECT 0::BIGINT").at("/select_list/0"));
      }
    }
  }

  /** Aggregates the shared input rows once for each set, so that total rows see their order too. */
  private void translateGroupingSets() {
    List<JsonNode> groups =
        scope.resolveColumns(select.path("group_expressions")).valueStream().toList();
    Map<JsonNode, String> columns = new LinkedHashMap<>();
    SyntaxTrees.extractNodes(
        outputs,
        node -> groups.contains(node) || isAggregateCall(node) || isGroupingCall(node),
        node -> columns.computeIfAbsent(node, unused -> factory.createColumn()));
    Set<String> requiredColumns = new HashSet<>(SortKey.listColumns(order));
    Stream.concat(groups.stream(), columns.keySet().stream())
        .forEach(node -> requiredColumns.addAll(SyntaxTrees.listColumns(node)));
    SharedQuery rows =
        new SharedQuery(
            factory.createName("shared"),
            ColumnPruner.pruneColumns(operator, requiredColumns),
            false);
    List<Relation> branches =
        select
            .path("group_sets")
            .valueStream()
            .map(set -> set.valueStream().map(index -> groups.get(index.asInt())).toList())
            .map(keys -> translateGroupingSet(rows, keys, columns.keySet()))
            .toList();
    operator = new SetOperation("UNION ALL", branches, List.copyOf(columns.values()));
    order = List.of();
  }

  private Relation translateGroupingSet(
      SharedQuery rows, List<JsonNode> keys, Set<JsonNode> results) {
    Map<String, String> newNames = new HashMap<>();
    Operator input = SharedReference.ofNewColumns(rows, factory, newNames);
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<JsonNode, String> columns = new LinkedHashMap<>();
    keys.forEach(
        key -> columns.put(key, projection.addKey(SyntaxTrees.renameColumns(key, newNames))));
    List<String> keyColumns = List.copyOf(columns.values());
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    Map<String, Expression> masks = new LinkedHashMap<>();
    for (JsonNode result : results) {
      String column = columns.computeIfAbsent(result, unused -> factory.createColumn());
      JsonNode renamed = SyntaxTrees.renameColumns(result, newNames);
      if (isGroupingCall(result)) {
        long mask = 0;
        for (JsonNode argument : result.path("children")) {
          mask = 2 * mask + (keys.contains(argument) ? 0 : 1);
        }
        masks.put(column, Expression.of(mask + "::BIGINT"));
      } else if (isAggregateCall(result)) {
        calls.put(column, translateCall(renamed));
      } else if (!keys.contains(result)) {
        // A NULL of the absent key's type.
        calls.put(
            column,
            AggregateCall.of("any_value", projection.addKey(renamed))
                .addFilter(Expression.of("false")));
      }
    }
    Operator aggregate =
        new Aggregate(
            projection.addColumns(input),
            keyColumns,
            calls,
            SortKey.renameColumns(order, newNames));
    return new Relation(
        Project.addColumns(aggregate, masks),
        results.stream().map(columns::get).toList(),
        List.of());
  }

  private static boolean isGroupingCall(JsonNode node) {
    return PlanJson.getType(node).equals("GROUPING_FUNCTION");
  }

  private boolean isAggregateCall(JsonNode node) {
    return SyntaxTrees.getClassName(node).equals("FUNCTION")
        && aggregateNames.contains(SyntaxTrees.getFunctionName(node));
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
        node -> columns.containsKey(node) || isAggregateCall(node),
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
      Sort sort =
          new Sort(
              operator,
              order,
              limit.hasNonNull("limit") ? parseRowCount(limit.path("limit")) : null,
              limit.hasNonNull("offset") ? parseRowCount(limit.path("offset")) : 0);
      operator = sort.limit() == null && sort.offset() == 0 ? operator : sort;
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
