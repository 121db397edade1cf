package dev.stagewrite.sql.relation;

import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.Sample;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables.Matching;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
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
  private static final Map<ComparisonType, String> EQUALITIES =
      Map.of(
          ComparisonType.COMPARE_EQUAL,
          JoinKey.EQUAL,
          ComparisonType.COMPARE_NOT_DISTINCT_FROM,
          JoinKey.NOT_DISTINCT);
  static final Map<ComparisonType, String> INEQUALITIES =
      Map.of(
          ComparisonType.COMPARE_LESSTHAN,
          "<",
          ComparisonType.COMPARE_LESSTHANOREQUALTO,
          "<=",
          ComparisonType.COMPARE_GREATERTHAN,
          ">",
          ComparisonType.COMPARE_GREATERTHANOREQUALTO,
          ">=");

  private final ExpressionFactory factory;
  private final Set<String> aggregateNames;
  private final Function<Call, Optional<Scan>> inputResolver;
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
      Function<Call, Optional<Scan>> inputResolver) {
    this.factory = factory;
    this.aggregateNames = aggregateNames;
    this.inputResolver = inputResolver;
  }

  /** Returns the relation of a query node. */
  public Relation translateQuery(Query query) {
    Map<String, CommonTable> outerTables = commonTables;
    List<Cte> untranslatedCtes = new ArrayList<>(query.ctes());
    try {
      for (Cte cte : query.ctes()) {
        addCommonTable(cte);
        untranslatedCtes.remove(0);
      }
      if (query.body() instanceof Select select) {
        return translateSelect(select, query.modifiers());
      }
      if (query.body() instanceof Compound compound) {
        return translateSetOperation(compound, query.modifiers());
      }
      throw new UnsupportedPlanException("a recursive CTE");
    } catch (UnsupportedPlanException e) {
      if (!isSelfContained(query)) {
        throw e;
      }
      Map<String, Relation> tables = new LinkedHashMap<>();
      Query opaque =
          JoinWrapper.wrapJoins(query.withCtes(untranslatedCtes), factory, this::isSelfContained);
      Query remainder = extractSources(extractQueries(opaque, tables), tables);
      return createRelation(
          new OpaqueQuery(
              factory.createQuery(remainder), tables, createColumns(countColumns(query)), false));
    } finally {
      commonTables = outerTables;
    }
  }

  private void addCommonTable(Cte cte) {
    String name = cte.name();
    Relation relation = ColumnPruner.pruneRelation(translateQuery(isolateRecursion(cte)));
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
   * Returns the query of {@code cte}. A materialized recursion gets a query of its own, so that
   * only it is opaque. Any other stays with its one reader, whose LIMIT may end it.
   */
  private static Query isolateRecursion(Cte cte) {
    if (!(cte.query().body() instanceof RecursiveUnion)
        || cte.materialization() != Cte.Materialization.CTE_MATERIALIZE_ALWAYS) {
      return cte.query();
    }
    List<Item> items =
        cte.columnAliases().stream().map(name -> new Item(new ColumnReference(name))).toList();
    return new Query(new Select(items, new FromItem(new NamedTable(List.of(cte.name()), null))))
        .withCtes(List.of(cte.withMaterialization(Cte.Materialization.CTE_MATERIALIZE_NEVER)));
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
            .collect(Collectors.joining(", ", "hash(", ")"));
    String hashColumn = factory.createColumn();
    Expression hash = factory.createExpression(factory.parseExpression(sql));
    return new Relation(
        Project.addColumns(relation.operator(), Map.of(hashColumn, hash)),
        relation.columns(),
        SortKey.appendColumns(
            relation.order(), Operator.mergeColumns(columns, List.of(hashColumn))));
  }

  /** Returns whether {@code query} reads no recursive CTE or column of an enclosing query. */
  private boolean isSelfContained(Query query) {
    Set<String> tableNames = new HashSet<>(commonTables.keySet());
    query.findNodes(Cte.class).forEach(cte -> tableNames.add(cte.name()));
    Set<String> aliases =
        query.findNodes(FromItem.class).stream().map(FromItem::alias).collect(Collectors.toSet());
    return !(query.body() instanceof RecursiveUnion)
        && !query.hasNode(NamedTable.class, table -> !tableNames.contains(table.getName()))
        && !query.hasNode(
            ColumnReference.class,
            column -> column.path().size() > 1 && !aliases.contains(column.path().get(0)));
  }

  /** Moves the outermost self-contained queries below {@code node} to {@code tables}. */
  private <T extends SqlNode> T extractQueries(T node, Map<String, Relation> tables) {
    NodeMapper mapper =
        child -> {
          if (!(child instanceof Query query && isSelfContained(query))) {
            return extractQueries(child, tables);
          }
          Relation relation = translateQuery(query);
          List<Item> items =
              OpaqueQuery.listTableColumns(relation.columns().size()).stream()
                  .map(column -> new Item(new ColumnReference(column)))
                  .toList();
          return new Query(new Select(items, new FromItem(addTable(relation, tables))));
        };
    return mapper.replaceChildren(node);
  }

  /** Moves the used columns of the inputs and CTEs that {@code root} reads to {@code tables}. */
  private Query extractSources(Query root, Map<String, Relation> tables) {
    Set<String> usedNames =
        root.findNodes(ColumnReference.class).stream()
            .flatMap(column -> column.path().stream())
            .collect(Collectors.toSet());
    return NodeMapper.transformTree(
        root,
        node ->
            node instanceof FromItem table
                ? findSource(table)
                    .map(source -> narrowSource(table, source, usedNames, tables))
                    .orElse(table)
                : node);
  }

  private FromItem narrowSource(
      FromItem table, Relation source, Set<String> usedNames, Map<String, Relation> tables) {
    // The subquery of a computed LIMIT reads its CTE without aliases.
    List<String> names =
        table.columnAliases().isEmpty()
            ? OpaqueQuery.listTableColumns(source.columns().size())
            : table.columnAliases();
    List<String> aliases = new ArrayList<>();
    List<String> columns = new ArrayList<>();
    for (int index = 0; index < Math.min(source.columns().size(), names.size()); index++) {
      String alias = names.get(index);
      if (usedNames.contains(alias) || index == 0) {
        aliases.add(alias);
        columns.add(source.columns().get(index));
      }
    }
    return new FromItem(
        addTable(new Relation(source.operator(), columns, source.order()), tables),
        table.alias().isEmpty() ? factory.createName("source") : table.alias(),
        aliases,
        table.sample());
  }

  private NamedTable addTable(Relation relation, Map<String, Relation> tables) {
    String name = factory.createName("table");
    tables.put(name, relation);
    return new NamedTable(List.of(name), null);
  }

  private static int countColumns(Query query) {
    if (query.body() instanceof Compound compound) {
      return countColumns(compound.branches().get(0));
    }
    Select select = (Select) query.body();
    // The parser wraps VALUES in SELECT *.
    return select.items().get(0).expression() instanceof Star
            && select.from().source() instanceof ValueRows values
        ? values.rows().get(0).size()
        : select.items().size();
  }

  private Relation translateSetOperation(Compound compound, List<Modifier> modifiers) {
    if (!modifiers.isEmpty() || compound.kind() == Compound.Kind.UNION_BY_NAME) {
      throw new UnsupportedPlanException(
          "a set operation of type " + compound.kind() + " or with modifiers");
    }
    List<Relation> branches = compound.branches().stream().map(this::translateQuery).toList();
    return createRelation(
        new SetOperation(
            compound.kind() + (compound.isAll() ? " ALL" : ""),
            branches,
            createColumns(branches.get(0).columns().size())));
  }

  private Relation translateSelect(Select select, List<Modifier> modifiers) {
    if (select.having() != null
        || select.qualify() != null
        || (select.groupBy().sets().size() > 1
            && select.items().stream()
                .noneMatch(item -> SyntaxTrees.hasCall(item.expression(), "any_value")))
        || select.groupBy().isAll()) {
      throw new UnsupportedPlanException("HAVING, QUALIFY, GROUP BY ALL or grouping sets");
    }
    ColumnScope scope = new ColumnScope();
    Relation from = translateTable(select.from(), scope);
    if (select.sample() != null) {
      from = translateSample(select.sample(), from);
    }
    return new SelectTranslator(factory, aggregateNames, select, modifiers, scope, from)
        .translateClauses();
  }

  private Relation translateSample(Sample sample, Relation input) {
    String method = sample.method();

    boolean isPercentage = sample.isPercentage();
    if (sample.seed() >= 0 || isPercentage == method.equals("Reservoir")) {
      throw new UnsupportedPlanException("a sample with a seed, or of an exact percentage");
    }
    if (isPercentage) {
      String name = factory.createName("table");
      Expression query =
          Expression.of(
              "FROM "
                  + name
                  + " USING SAMPLE "
                  + sample.size().toPlainString()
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
        new Sort(
            numbered, List.of(new SortKey(column, false, false)), sample.size().longValue(), 0));
  }

  private Relation translateTable(FromItem table, ColumnScope scope) {
    if (table.sample() != null) {
      throw new UnsupportedPlanException("TABLESAMPLE");
    }
    Relation relation = findSource(table).orElseGet(() -> translateComputedTable(table, scope));
    scope.addTable(table, relation.columns());
    return relation;
  }

  private Relation translateComputedTable(FromItem table, ColumnScope scope) {
    TableSource source = table.source();
    if (source instanceof JoinedTables join) {
      return translateJoin(join, scope);
    }
    if (source instanceof DerivedTable derived) {
      return translateQuery(derived.query());
    }
    if (source instanceof NoTable) {
      return createRelation(
          new OpaqueQuery(Expression.of("SELECT true"), Map.of(), createColumns(1), false));
    }
    if (source instanceof TableFunction || source instanceof ValueRows) {
      return createRelation(
          new OpaqueQuery(
              factory.createTableQuery(new ColumnScope().resolveColumns(table)),
              Map.of(),
              createColumns(table.columnAliases().size()),
              false));
    }
    throw new UnsupportedPlanException("a FROM item of type " + source.getClass().getSimpleName());
  }

  /** Returns the input or common table expression that {@code table} names. */
  private Optional<Relation> findSource(FromItem table) {
    if (table.source() instanceof TableFunction function && function.call() instanceof Call call) {
      return inputResolver.apply(call).map(QueryTranslator::createRelation);
    }
    CommonTable common =
        table.source() instanceof NamedTable named ? commonTables.get(named.getName()) : null;
    if (common == null) {
      return Optional.empty();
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

  private Relation translateJoin(JoinedTables join, ColumnScope scope) {
    Matching kind = join.matching();
    JoinType type =
        Stream.of(JoinType.values())
            .filter(candidate -> candidate.name().equals(join.kind().name()))
            .findFirst()
            .orElse(null);
    if (type == null
        || !Set.of(Matching.REGULAR, Matching.CROSS, Matching.ASOF).contains(kind)
        || !join.usingColumns().isEmpty()) {
      throw new UnsupportedPlanException("a " + kind + " join of type " + join.kind());
    }
    Relation left = translateTable(join.left(), scope);
    FromItem rightTable = join.right();
    // The named parameters of an input's reader are parsed as column references too.
    if (kind == Matching.CROSS
        && rightTable.source() instanceof TableFunction function
        && function.hasNode(ColumnReference.class)
        && findSource(rightTable).isEmpty()) {
      List<String> columns = createColumns(rightTable.columnAliases().size());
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
            kind == Matching.ASOF,
            left.operator(),
            right.operator(),
            scope.resolveConjuncts(join.condition()));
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
      JoinType type, boolean isAsOf, Operator left, Operator right, List<SqlExpression> terms) {
    ProjectionBuilder leftKeys = new ProjectionBuilder(factory);
    ProjectionBuilder rightKeys = new ProjectionBuilder(factory);
    List<JoinKey> keys = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    for (SqlExpression conjunct : terms) {
      if (!(conjunct instanceof Comparison term)) {
        conditions.add(factory.createExpression(conjunct));
        continue;
      }
      String equality = EQUALITIES.get(term.type());
      String comparison = equality == null && isAsOf ? INEQUALITIES.get(term.type()) : equality;
      boolean isSwapped = equality != null && readsOnly(term.left(), right);
      SqlExpression leftOperand = isSwapped ? term.right() : term.left();
      SqlExpression rightOperand = isSwapped ? term.left() : term.right();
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

  private static boolean readsOnly(SqlExpression operand, Operator input) {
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
