package dev.stagewrite.sql.relation;

import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.Modifier.DistinctOn;
import dev.stagewrite.sql.syntax.Modifier.Limit;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Translates the clauses of one SELECT after FROM, in their order of evaluation. */
final class SelectTranslator {
  private final ExpressionFactory factory;
  private final Set<String> aggregateNames;
  private final Select select;
  private final ColumnScope scope;

  /** The select list and the modifiers. Each step replaces what it has computed by a column. */
  private Query outputs;

  private Operator operator;
  private List<SortKey> order;

  SelectTranslator(
      ExpressionFactory factory,
      Set<String> aggregateNames,
      Select select,
      List<Modifier> modifiers,
      ColumnScope scope,
      Relation from) {
    this.factory = factory;
    this.aggregateNames = aggregateNames;
    this.select = select;
    this.scope = scope;
    this.outputs =
        scope.resolveColumns(
            new Query(
                List.of(), new Select(select.items(), new FromItem(new NoTable())), modifiers));
    this.operator = from.operator();
    this.order = from.order();
  }

  Relation translateClauses() {

    List<SqlExpression> conditions = scope.resolveConjuncts(select.where());
    if (!conditions.isEmpty()) {
      operator = new Filter(operator, conditions.stream().map(factory::createExpression).toList());
    }
    if (select.groupBy().sets().size() > 1) {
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
    outputs =
        NodeMapper.transformTree(
            outputs, node -> isGroupingCall(node) ? factory.parseExpression("0::BIGINT") : node);
  }

  /** Aggregates the shared input rows once for each set, so that total rows see their order too. */
  private void translateGroupingSets() {
    List<SqlExpression> groups = resolveGroups();
    Map<SqlExpression, String> columns = new LinkedHashMap<>();
    outputs =
        SyntaxTrees.extractExpressions(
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
        select.groupBy().sets().stream()
            .map(set -> set.stream().map(groups::get).toList())
            .map(keys -> translateGroupingSet(rows, keys, columns.keySet()))
            .toList();
    operator = new SetOperation("UNION ALL", branches, List.copyOf(columns.values()));
    order = List.of();
  }

  private Relation translateGroupingSet(
      SharedQuery rows, List<SqlExpression> keys, Set<SqlExpression> results) {
    Map<String, String> newNames = new HashMap<>();
    Operator input = SharedReference.ofNewColumns(rows, factory, newNames);
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<SqlExpression, String> columns = new LinkedHashMap<>();
    keys.forEach(
        key -> columns.put(key, projection.addKey(SyntaxTrees.renameColumns(key, newNames))));
    List<String> keyColumns = List.copyOf(columns.values());
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    Map<String, Expression> masks = new LinkedHashMap<>();
    for (SqlExpression result : results) {
      String column = columns.computeIfAbsent(result, unused -> factory.createColumn());
      SqlExpression renamed = SyntaxTrees.renameColumns(result, newNames);
      if (isGroupingCall(result)) {
        long mask = 0;
        for (SqlExpression argument : ((Operation) result).operands()) {
          mask = 2 * mask + (keys.contains(argument) ? 0 : 1);
        }
        masks.put(column, Expression.of(mask + "::BIGINT"));
      } else if (isAggregateCall(result)) {
        calls.put(column, translateCall((Call) renamed));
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

  private List<SqlExpression> resolveGroups() {
    return select.groupBy().keys().stream().map(scope::resolveColumns).toList();
  }

  private static boolean isGroupingCall(SqlNode node) {
    return node instanceof Operation operation
        && operation.type() == OperationType.GROUPING_FUNCTION;
  }

  private boolean isAggregateCall(SqlExpression node) {
    return node instanceof Call call
        && call.over() == null
        && aggregateNames.contains(call.getName());
  }

  private void translateAggregate() {
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<SqlExpression, String> columns = new HashMap<>();
    List<String> keys = new ArrayList<>();
    for (SqlExpression group : resolveGroups()) {
      String key = projection.addKey(refusePosition(group));
      keys.add(key);
      // A constant stays one, because some functions need constant arguments.
      if (!SyntaxTrees.listColumns(group).isEmpty() || Expressions.isVolatile(group)) {
        columns.put(group, key);
      }
    }
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    outputs =
        SyntaxTrees.extractExpressions(
            outputs,
            node -> columns.containsKey(node) || isAggregateCall(node),
            node ->
                columns.computeIfAbsent(
                    node,
                    call -> {
                      String column = factory.createColumn();
                      calls.put(column, translateCall((Call) call));
                      return column;
                    }));
    if (!calls.isEmpty() || !select.groupBy().sets().isEmpty()) {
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

  private AggregateCall translateCall(Call call) {
    if (call.arguments().stream().anyMatch(argument -> !argument.alias().isEmpty())) {
      throw new UnsupportedPlanException("an aggregate with a named argument");
    }
    return new AggregateCall(
        call.getName(),
        call.listOperands().stream().map(factory::createExpression).toList(),
        call.isDistinct(),
        call.orderKeys().stream()
            .map(
                key ->
                    Expression.of(
                        SortKey.of("%s", key).formatTerm(),
                        factory.createExpression(key.expression())))
            .toList(),
        call.filter() == null ? null : factory.createExpression(call.filter()),
        call.exportsState());
  }

  private void translateWindows() {
    ProjectionBuilder projection = new ProjectionBuilder(factory);
    Map<Set<String>, Map<String, Expression>> callsByKeys = new LinkedHashMap<>();
    Map<String, Expression> inputOrderCalls = new LinkedHashMap<>();
    Map<SqlExpression, String> columnsByCall = new HashMap<>();
    outputs =
        SyntaxTrees.extractExpressions(
            outputs,
            node -> node instanceof Call call && call.over() != null,
            node -> {
              WindowCall original = WindowCall.of(node);
              List<SqlExpression> partitions = new ArrayList<>();
              Set<String> keys = new LinkedHashSet<>();
              for (SqlExpression partition : original.over().partitionKeys()) {
                String key = projection.addKey(partition);
                keys.add(key);
                partitions.add(new ColumnReference(key));
              }
              Call call = original.withKeys(partitions, original.over().orderKeys()).call();
              // QUALIFY with the alias of a select item repeats that item's call.
              Expression expression = factory.createExpression(call);
              String column =
                  expression.isVolatile()
                      ? factory.createColumn()
                      : columnsByCall.computeIfAbsent(call, unused -> factory.createColumn());
              if (keys.isEmpty() && Window.readsInputOrder(expression)) {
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
    List<String> columns =
        ((Select) outputs.body())
            .items().stream().map(item -> projection.addItem(item.expression())).toList();
    List<String> distinctKeys =
        outputs
            .findModifier(DistinctOn.class)
            .map(
                distinct ->
                    distinct.keys().isEmpty()
                        ? columns
                        : distinct.keys().stream()
                            .map(key -> projection.addKey(refusePosition(key)))
                            .toList())
            .orElse(List.of());
    Optional<OrderBy> orderBy = outputs.findModifier(OrderBy.class);
    if (orderBy.isPresent()) {
      order =
          orderBy.get().keys().stream()
              .map(key -> SortKey.of(projection.addKey(refusePosition(key.expression())), key))
              .toList();
    }
    operator = projection.addColumns(operator);
    if (!order.isEmpty() && orderBy.isEmpty() && SyntaxTrees.hasCall(outputs, "unnest")) {
      orderUnnestedRows();
    }
    if (!distinctKeys.isEmpty()) {
      operator = new Distinct(operator, distinctKeys.stream().distinct().toList(), order);
    }
    outputs.findModifier(Limit.class).ifPresent(this::translateLimit);
    return new Relation(operator, columns, order);
  }

  private void translateLimit(Limit limit) {
    if (limit.isPercentage()) {
      throw new UnsupportedPlanException("a LIMIT in percent");
    }
    Sort sort =
        new Sort(
            operator,
            order,
            limit.count() == null ? null : parseRowCount(limit.count()),
            limit.offset() == null ? 0 : parseRowCount(limit.offset()));
    operator = sort.limit() == null && sort.offset() == 0 ? operator : sort;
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

  private static long parseRowCount(SqlExpression value) {
    return SyntaxTrees.findInteger(value)
        .orElseThrow(() -> new UnsupportedPlanException("a computed LIMIT or OFFSET"));
  }

  /** An integer literal as a key would be a position in the select list. */
  private static SqlExpression refusePosition(SqlExpression key) {
    if (key.findLiteral(Literal.Kind.INTEGER).isPresent()) {
      throw new UnsupportedPlanException("a key that is given by its position");
    }
    return key;
  }
}
