package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Translates the SQL of {@code EXPLAIN (SQL)} into operators. That SQL has no correlated subquery,
 * HAVING, QUALIFY or USING, and all its casts and aliases are explicit. A query of an unknown form
 * becomes an {@link OpaqueQuery} over the queries inside it.
 */
public final class QueryTranslator {
  private static final Map<String, String> EQUALITIES =
      Map.of("COMPARE_EQUAL", JoinKey.EQUAL, "COMPARE_NOT_DISTINCT_FROM", JoinKey.NOT_DISTINCT);
  private static final Map<String, String> INEQUALITIES =
      Map.of(
          "COMPARE_LESSTHAN",
          "<",
          "COMPARE_LESSTHANOREQUALTO",
          "<=",
          "COMPARE_GREATERTHAN",
          ">",
          "COMPARE_GREATERTHANOREQUALTO",
          ">=");

  private final ExpressionFactory factory;
  private final Set<String> aggregateNames;
  private final Function<JsonNode, Optional<Scan>> inputResolver;
  private Map<String, CommonTable> commonTables = Map.of();

  private record CommonTable(SharedQuery query, Relation relation) {}

  /**
   * Creates a translator for one statement.
   *
   * @param inputResolver returns a scan with new columns, if a table function stands for an input
   */
  public QueryTranslator(
      ExpressionFactory factory,
      Set<String> aggregateNames,
      Function<JsonNode, Optional<Scan>> inputResolver) {
    this.factory = factory;
    this.aggregateNames = aggregateNames;
    this.inputResolver = inputResolver;
  }

  /** Returns the relation of a query node. */
  public Relation translateQuery(JsonNode query) {
    Map<String, CommonTable> outerTables = commonTables;
    try {
      query.path("cte_map").path("map").forEach(this::addCommonTable);
      return switch (PlanJson.getType(query)) {
        case "SELECT_NODE" -> translateSelect(query);
        case "SET_OPERATION_NODE" -> translateSetOperation(query);
        default -> throw new UnsupportedPlanException("a " + PlanJson.getType(query));
      };
    } catch (UnsupportedPlanException e) {
      commonTables = outerTables;
      if (!isSelfContained(query)) {
        throw e;
      }
      JsonNode copy = query.deepCopy();
      Map<String, Relation> tables = new LinkedHashMap<>();
      copy.forEach(child -> extractTables(child, copy, tables));
      return createRelation(
          new OpaqueQuery(
              factory.createQuery(copy), tables, createColumns(countColumns(query)), false));
    } finally {
      commonTables = outerTables;
    }
  }

  private void addCommonTable(JsonNode entry) {
    String name = entry.path("key").asText();
    Relation relation =
        ColumnPruner.pruneRelation(translateQuery(entry.path("value").path("query_node")));
    boolean isCorrelation = name.startsWith("__duckdb_delim_");
    if (!relation.order().isEmpty() && !isCorrelation) {
      relation = breakTies(relation);
    }
    SharedQuery query =
        new SharedQuery(factory.createName("shared"), relation.operator(), isCorrelation);
    commonTables = new HashMap<>(commonTables);
    commonTables.put(name, new CommonTable(query, relation));
  }

  /**
   * Each reference to a CTE sorts the rows itself, and all must break ties alike. The last key
   * separates different values that compare as equal: collated text, intervals and signed zeros.
   */
  private Relation breakTies(Relation relation) {
    List<String> columns = relation.listRequiredColumns();
    String sql =
        columns.stream()
            .map(column -> "encode(TRY_CAST(" + column + " AS VARCHAR))")
            .collect(Collectors.joining(", ", "SELECT hash(", ")"));
    String hashColumn = factory.createColumn();
    Expression hash = factory.createExpression(factory.parseQuery(sql).at("/select_list/0"));
    return new Relation(
        Project.addColumns(relation.operator(), Map.of(hashColumn, hash)),
        relation.columns(),
        SortKey.appendColumns(
            relation.order(), Operator.mergeColumns(columns, List.of(hashColumn))));
  }

  /** Returns whether {@code query} reads no recursive CTE or column of an enclosing query. */
  private boolean isSelfContained(JsonNode query) {
    Set<String> tableNames = new HashSet<>(commonTables.keySet());
    Set<String> aliases = new HashSet<>();
    for (JsonNode node : PlanJson.listObjects(query)) {
      tableNames.add(node.path("key").asText());
      aliases.add(node.path("alias").asText());
    }
    return Set.of("SELECT_NODE", "SET_OPERATION_NODE").contains(PlanJson.getType(query))
        && tableNames.containsAll(query.findValuesAsText("table_name"))
        && query.findValues("column_names").stream()
            .allMatch(names -> names.size() == 1 || aliases.contains(names.get(0).asText()));
  }

  /** Moves the outermost self-contained queries and tables below {@code node} to {@code tables}. */
  private void extractTables(JsonNode node, JsonNode root, Map<String, Relation> tables) {
    boolean isQuery = PlanJson.getType(node).endsWith("_NODE");
    Optional<Relation> found =
        isQuery && isSelfContained(node) ? Optional.of(translateQuery(node)) : findSource(node);
    if (found.isEmpty()) {
      node.forEach(child -> extractTables(child, root, tables));
      return;
    }
    String name = factory.createName("table");
    Relation relation = found.get();
    ObjectNode table = SyntaxTrees.createTable(name);
    if (isQuery) {
      tables.put(name, relation);
      SyntaxTrees.replaceNode(
          node,
          SyntaxTrees.createSelect(
              OpaqueQuery.listTableColumns(relation.columns().size()).stream()
                  .map(SyntaxTrees::createReference)
                  .toList(),
              table));
      return;
    }
    Set<JsonNode> usedNames =
        root.findValues("column_names").stream()
            .flatMap(JsonNode::valueStream)
            .collect(Collectors.toSet());
    ArrayNode aliases =
        table.put("alias", node.path("alias").asText()).putArray("column_name_alias");
    table.set("sample", node.get("sample"));
    List<String> columns = new ArrayList<>();
    for (int index = 0; index < relation.columns().size(); index++) {
      JsonNode alias = node.path("column_name_alias").path(index);
      if (usedNames.contains(alias) || index == 0) {
        aliases.add(alias);
        columns.add(relation.columns().get(index));
      }
    }
    tables.put(name, new Relation(relation.operator(), columns, relation.order()));
    SyntaxTrees.replaceNode(node, table);
  }

  private static int countColumns(JsonNode query) {
    if (query.has("children")) {
      return countColumns(query.path("children").path(0));
    }
    // The parser wraps VALUES in SELECT *.
    return SyntaxTrees.getClassName(query.path("select_list").path(0)).equals("STAR")
        ? query.path("from_table").path("values").path(0).size()
        : query.path("select_list").size();
  }

  private Relation translateSetOperation(JsonNode query) {
    String type = query.path("setop_type").asText();
    if (!query.path("modifiers").isEmpty()
        || !Set.of("UNION", "EXCEPT", "INTERSECT").contains(type)) {
      throw new UnsupportedPlanException("a set operation of type " + type + " or with modifiers");
    }
    List<Relation> branches =
        query.path("children").valueStream().map(this::translateQuery).toList();
    return createRelation(
        new SetOperation(
            type + (query.path("setop_all").asBoolean(true) ? " ALL" : ""),
            branches,
            createColumns(branches.get(0).columns().size())));
  }

  private Relation translateSelect(JsonNode select) {
    if (select.hasNonNull("having")
        || select.hasNonNull("qualify")
        || (select.path("group_sets").size() > 1
            && !SyntaxTrees.callsAny(select.path("select_list"), Set.of("any_value")))
        || !select.path("aggregate_handling").asText().equals("STANDARD_HANDLING")) {
      throw new UnsupportedPlanException("HAVING, QUALIFY, GROUP BY ALL or grouping sets");
    }
    ColumnScope scope = new ColumnScope();
    Relation from = translateTable(select.path("from_table"), scope);
    if (select.hasNonNull("sample")) {
      from = translateSample(select.path("sample"), from);
    }
    return new SelectTranslator(factory, aggregateNames, select, scope, from).translateClauses();
  }

  private Relation translateSample(JsonNode sample, Relation input) {
    String method = sample.path("method").asText();
    JsonNode size = sample.path("sample_size").path("value");
    boolean isPercentage = sample.path("is_percentage").asBoolean();
    if (sample.path("seed").asLong(-1) >= 0 || isPercentage == method.equals("Reservoir")) {
      throw new UnsupportedPlanException("a sample with a seed, or of an exact percentage");
    }
    if (isPercentage) {
      String name = factory.createName("table");
      Expression query =
          Expression.of(
              "FROM "
                  + name
                  + " USING SAMPLE "
                  + BigDecimal.valueOf(size.asDouble()).toPlainString()
                  + " PERCENT ("
                  + method
                  + ")");
      Relation table = createRelation(input.operator());
      return input.mapOperator(
          unused ->
              new OpaqueQuery(query.markVolatile(), Map.of(name, table), table.columns(), true));
    }
    String column = factory.createColumn();
    Operator numbered =
        Project.addColumns(
            input.operator(), Map.of(column, Expression.of("random()").markVolatile()));
    return createRelation(
        new Sort(numbered, List.of(new SortKey(column, false, false)), size.asLong(), 0));
  }

  private Relation translateTable(JsonNode table, ColumnScope scope) {
    if (table.hasNonNull("sample")) {
      throw new UnsupportedPlanException("TABLESAMPLE");
    }
    Relation relation =
        findSource(table)
            .orElseGet(
                () ->
                    switch (PlanJson.getType(table)) {
                      case "JOIN" -> translateJoin(table, scope);
                      case "SUBQUERY" -> translateQuery(table.path("subquery").path("node"));
                      case "EMPTY" ->
                          createRelation(
                              new OpaqueQuery(
                                  Expression.of("SELECT true"), Map.of(), createColumns(1), false));
                      case "TABLE_FUNCTION", "EXPRESSION_LIST" ->
                          createRelation(
                              new OpaqueQuery(
                                  factory.createTableQuery(new ColumnScope().resolveColumns(table)),
                                  Map.of(),
                                  createColumns(table.path("column_name_alias").size()),
                                  false));
                      default ->
                          throw new UnsupportedPlanException(
                              "a FROM item of type " + PlanJson.getType(table));
                    });
    scope.addTable(table, relation.columns());
    return relation;
  }

  /** Returns the input or common table expression that {@code table} names. */
  private Optional<Relation> findSource(JsonNode table) {
    CommonTable common = commonTables.get(table.path("table_name").asText());
    if (common == null) {
      return inputResolver.apply(table.path("function")).map(QueryTranslator::createRelation);
    }
    Map<String, String> newNames = new HashMap<>();
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    for (String column : common.relation().listRequiredColumns()) {
      String newName = factory.createColumn();
      newNames.put(column, newName);
      sourceColumns.put(newName, column);
    }
    return Optional.of(
        new Relation(
            new SharedReference(common.query(), sourceColumns),
            common.relation().columns().stream().map(newNames::get).toList(),
            SortKey.renameColumns(common.relation().order(), newNames)));
  }

  private Relation translateJoin(JsonNode join, ColumnScope scope) {
    String kind = join.path("ref_type").asText();
    JoinType type =
        Stream.of(JoinType.values())
            .filter(candidate -> candidate.name().equals(join.path("join_type").asText()))
            .findFirst()
            .orElse(null);
    if (type == null
        || !Set.of("REGULAR", "CROSS", "ASOF").contains(kind)
        || !join.path("using_columns").isEmpty()) {
      throw new UnsupportedPlanException("a " + kind + " join of type " + join.path("join_type"));
    }
    Relation left = translateTable(join.path("left"), scope);
    JsonNode rightTable = join.path("right");
    JsonNode function = rightTable.path("function");
    // The named parameters of an input's reader are parsed as column references too.
    if (kind.equals("CROSS")
        && !function.findValues("column_names").isEmpty()
        && findSource(rightTable).isEmpty()) {
      List<String> columns = createColumns(rightTable.path("column_name_alias").size());
      Operator lateral =
          new Lateral(
              left.operator(), factory.createTableQuery(scope.resolveColumns(rightTable)), columns);
      scope.addTable(rightTable, columns);
      return new Relation(lateral, lateral.listColumns(), left.order());
    }
    Relation right = translateTable(rightTable, scope);
    Join result =
        createJoin(
            type,
            kind.equals("ASOF"),
            left.operator(),
            right.operator(),
            scope.resolveColumns(join.path("condition")));
    if (result.markerColumn() != null) {
      scope.addMarker(result.markerColumn());
    }
    // One DuckDB keeps the order of a sorted subquery through a join, if it is the probe side.
    List<SortKey> order =
        type.canDivideSide(true) && !left.order().isEmpty()
            ? left.order()
            : type.canDivideSide(false) ? right.order() : List.of();
    return new Relation(result, result.listColumns(), order);
  }

  private Join createJoin(
      JoinType type, boolean isAsOf, Operator left, Operator right, JsonNode condition) {
    ProjectionBuilder leftKeys = new ProjectionBuilder(factory);
    ProjectionBuilder rightKeys = new ProjectionBuilder(factory);
    List<JoinKey> keys = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    for (JsonNode term : SyntaxTrees.listConjuncts(condition)) {
      String equality = EQUALITIES.get(PlanJson.getType(term));
      String comparison =
          equality == null && isAsOf ? INEQUALITIES.get(PlanJson.getType(term)) : equality;
      boolean isSwapped = equality != null && readsOnly(term.path("left"), right);
      JsonNode leftOperand = term.path(isSwapped ? "right" : "left");
      JsonNode rightOperand = term.path(isSwapped ? "left" : "right");
      if (comparison != null && readsOnly(leftOperand, left) && readsOnly(rightOperand, right)) {
        keys.add(
            new JoinKey(
                leftKeys.addItem(leftOperand), comparison, rightKeys.addItem(rightOperand)));
      } else {
        conditions.add(factory.createExpression(term));
      }
    }
    return new Join(
        type,
        isAsOf,
        leftKeys.addColumns(left),
        rightKeys.addColumns(right),
        keys,
        conditions,
        type == JoinType.MARK ? factory.createColumn() : null);
  }

  private static boolean readsOnly(JsonNode operand, Operator input) {
    Set<String> columns = SyntaxTrees.listColumns(operand);
    return !columns.isEmpty() && input.listColumns().containsAll(columns);
  }

  private List<String> createColumns(int count) {
    return Stream.generate(factory::createColumn).limit(count).toList();
  }

  private static Relation createRelation(Operator operator) {
    return new Relation(operator, operator.listColumns(), List.of());
  }
}
