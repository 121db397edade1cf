package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.Column;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.Origin.TableRow;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.Modifier.DistinctOn;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.QueryBody.Select.GroupBy;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import dev.stagewrite.sql.syntax.TableSource.Show;
import dev.stagewrite.sql.syntax.TableSource.TableFunction;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a query so that each name has one meaning wherever a rule copies or moves it, and so that
 * nothing reads a column that a rule adds. Every table gets an alias that no inner query has, and
 * every column is qualified by it. Stars, whole rows, positions and NATURAL become lists of
 * columns, except the plain star of a CTE that only filters or extends one table. Only the names of
 * select items and of lambda parameters, and the expressions of a PIVOT, stay unqualified.
 */
public final class NameQualifier {
  private static final String TABLE_PREFIX = "stagewrite_table_";

  private final AnalysisContext context;
  private final NameResolver names;
  private final IdentityHashMap<SqlNode, List<String>> keysByJoin = new IdentityHashMap<>();
  private final IdentityHashMap<FromItem, String> aliasesByTable = new IdentityHashMap<>();

  private final Set<SqlNode> plainStarSelects;

  /** The innermost SELECT around a node, and the number of queries around it. */
  private record Position(@Nullable Select select, int depth) {}

  private NameQualifier(AnalysisContext context) {
    this.context = context;
    names = new NameResolver(context);
    plainStarSelects =
        Expressions.toIdentitySet(
            context.getQuery().ctes().stream()
                .map(Cte::query)
                .filter(NameQualifier::canKeepStars)
                .map(Query::body));
  }

  /**
   * Returns whether the stars of a top-level CTE stay, so that a chain of CTEs does not repeat all
   * columns in each. Only the exact arithmetic adds columns to such a CTE's table, and it excludes
   * them from a plain star.
   */
  private static boolean canKeepStars(Query query) {
    return query.modifiers().isEmpty()
        && query.body() instanceof Select select
        && select.from().source() instanceof NamedTable
        && select.groupBy().equals(GroupBy.NONE)
        && !select.hasNode(Subquery.class)
        && select.items().stream()
            .allMatch(
                item ->
                    item.equals(new Item(new Star())) || !item.expression().hasNode(Star.class));
  }

  /**
   * Returns the qualified form of a valid query. It is empty unless DuckDB binds that form to a
   * plan with the same structure and result columns, which shows that each name has kept its
   * meaning.
   */
  public static Optional<AnalysisContext> qualifyNames(AnalysisContext context) {
    NameQualifier qualifier = new NameQualifier(context);
    return InvalidInputs.tryCompute(
            () -> qualifier.mapQuery(context.getQuery(), new Position(null, 0)))
        .flatMap(qualifier::verifyQuery);
  }

  private Optional<AnalysisContext> verifyQuery(Query query) {
    AnalysisContext result = context.withQuery(query);
    if (!hasSamePlan(result, query)) {
      return Optional.empty();
    }
    // DuckDB compares the keys of a NATURAL join in an order of its own, so USING has another plan.
    AnalysisContext explicit =
        keysByJoin.isEmpty() ? result : context.withQuery(replaceNaturalJoins(query));
    return Optional.of(restoreColumnNames(explicit, context.getColumns()))
        .filter(named -> named.getColumns().equals(context.getColumns()));
  }

  private <T extends SqlNode> T replaceNaturalJoins(T root) {
    NodeMapper mapper =
        node -> {
          List<String> keyNames = keysByJoin.get(node);
          SqlNode result = replaceNaturalJoins(node);
          return keyNames != null && result instanceof JoinedTables join
              ? new JoinedTables(
                  join.left(),
                  join.right(),
                  join.kind(),
                  JoinedTables.Matching.REGULAR,
                  null,
                  keyNames,
                  false,
                  null)
              : result;
        };
    return mapper.replaceChildren(root);
  }

  /**
   * DuckDB names an expression over an unpacked COLUMNS by its expansion, with its own qualifiers.
   */
  private static AnalysisContext restoreColumnNames(
      AnalysisContext result, List<Column> expectedColumns) {
    Select select = listBranches(result.getQuery()).get(0);
    List<Column> columns = result.getColumns();
    if (columns.equals(expectedColumns)
        || columns.size() != expectedColumns.size()
        || columns.size() != select.items().size()) {
      return result;
    }
    List<Item> items = new ArrayList<>(select.items());
    for (int index = 0; index < items.size(); index++) {
      if (!columns.get(index).equals(expectedColumns.get(index))) {
        items.set(
            index, new Item(expectedColumns.get(index).name(), items.get(index).expression()));
      }
    }
    return result.withQuery(
        NodeMapper.replaceNode(result.getQuery(), select, select.withItems(items)));
  }

  /** {@code result} is the printed {@code query}. */
  private boolean hasSamePlan(AnalysisContext result, Query query) {
    List<Object> structure = result.tryBind().listStructure();
    // Printing adds a projection above VALUES.
    if (structure.equals(context.getPlan().listStructure())
        || structure.equals(bindStructure(context.getQuery()))) {
      return true;
    }
    // Before x.y binds to an outer table, the binder adds an inner column x to its scan.
    List<Object> expected = bindStructure(scanAllColumns(context.getQuery()));
    return !expected.isEmpty() && expected.equals(bindStructure(scanAllColumns(query)));
  }

  private List<Object> bindStructure(Query query) {
    return context
        .withSql(SyntaxPrinter.formatQuery(context.getEngine(), query))
        .tryBind()
        .listStructure();
  }

  private static Query scanAllColumns(Query query) {
    return NodeMapper.transformTree(
        query,
        node ->
            node instanceof FromItem table && table.source() instanceof NamedTable
                ? new FromItem(new DerivedTable(TypeResolver.selectAll(table)))
                    .withAlias(table.getName())
                : node);
  }

  private Query mapQuery(Query query, Position outer) {
    Select select = query.body() instanceof Select body ? body : null;
    Position position = new Position(select, outer.depth() + 1);
    if (select == null) {
      Query result = createMapper(position).replaceChildren(query.withModifiers(List.of()));
      return result.withModifiers(
          mapModifiers(query, position, key -> List.of(mapCompoundKey(query, result, key))));
    }
    // Equal subqueries get equal aliases, so that DuckDB still takes one for a key of GROUP BY.
    List<FromItem> tables =
        select.from().findOwnNodes(FromItem.class).stream()
            .filter(table -> !(table.source() instanceof NoTable) && !isWrapper(select))
            .filter(table -> !(table.source() instanceof JoinedTables && table.alias().isEmpty()))
            .toList();
    for (int index = 0; index < tables.size(); index++) {
      aliasesByTable.put(tables.get(index), TABLE_PREFIX + position.depth() + "_" + index);
    }
    return new Query(
        createMapper(position).mapList(query.ctes()),
        isWrapper(select)
            ? createMapper(position).replaceChildren(select)
            : mapSelect(select, position),
        mapModifiers(query, position, key -> mapSortKey(query, select, key, position)));
  }

  /** Returns whether {@code select} is the one that the parser puts around VALUES or DESCRIBE. */
  private static boolean isWrapper(Select select) {
    return (select.from().source() instanceof ValueRows || select.from().source() instanceof Show)
        && select.equals(new Select(List.of(new Item(new Star())), select.from()));
  }

  private Select mapSelect(Select select, Position position) {
    NodeMapper mapper = createMapper(position);
    StarExpander stars = names.getStars();
    NodeMapper clauseMapper =
        clause -> mapper.mapNode(stars.expandFilters(select, (SqlExpression) clause));
    SqlExpression where = select.where();
    return new Select(
        (plainStarSelects.contains(select) ? select.items() : stars.expandItems(select))
            .stream().map(item -> mapNamedItem(item, mapper)).toList(),
        mapper.mapChild(select.from()),
        where == null ? null : mapper.mapChild(stars.expandCondition(select, where)),
        new GroupBy(
            mapper.mapList(select.groupBy().keys()),
            select.groupBy().sets(),
            select.groupBy().isAll()),
        clauseMapper.mapOptional(select.having()),
        clauseMapper.mapOptional(select.qualify()),
        select.sample());
  }

  /** Maps a select item or a field of a struct, with an alias if its name would change. */
  private Item mapNamedItem(Item item, NodeMapper mapper) {
    SqlExpression expression = mapper.mapChild(item.expression());
    if (!item.alias().isEmpty() || expression.equals(item.expression())) {
      return new Item(item.alias(), expression);
    }
    String name = names.getColumns().getColumnName(item);
    return new Item(name.equals(Expressions.getColumnName(expression)) ? "" : name, expression);
  }

  private List<Modifier> mapModifiers(
      Query query, Position position, Function<SqlExpression, List<SqlExpression>> keyMapper) {
    List<Modifier> modifiers = new ArrayList<>();
    for (Modifier modifier : query.modifiers()) {
      if (modifier instanceof OrderBy order) {
        modifiers.add(
            new OrderBy(
                order.keys().stream()
                    .flatMap(
                        key -> keyMapper.apply(key.expression()).stream().map(key::withExpression))
                    .toList()));
      } else if (modifier instanceof DistinctOn distinct) {
        modifiers.add(
            new DistinctOn(
                distinct.keys().stream().flatMap(key -> keyMapper.apply(key).stream()).toList()));
      } else {
        modifiers.add(createMapper(position).mapChild(modifier));
      }
    }
    return modifiers;
  }

  /** As a whole key, a position or a name means a select item before it means a column. */
  private List<SqlExpression> mapSortKey(
      Query query, Select select, SqlExpression key, Position position) {
    SqlExpression operand = key instanceof Collate collate ? collate.operand() : key;
    List<Item> items = names.getStars().expandItems(select);
    if (isWrapper(select)
        || operand instanceof PositionalReference
        || isOrderByAll(query, key)
        || items.stream().anyMatch(item -> item.isReferencedBy(operand))) {
      return List.of(key);
    }
    List<Item> namedItems =
        items.stream()
            .filter(
                item ->
                    item.alias().isEmpty()
                        && new Item(Expressions.getColumnName(item.expression()), key)
                            .isReferencedBy(operand))
            .filter(
                item ->
                    names
                        .findResolution(item.expression())
                        .filter(found -> found.fieldNames().isEmpty())
                        .isPresent())
            .toList();
    return namedItems.size() == 1
        ? List.of(key)
        : createMapper(position)
            .mapList(Item.listExpressions(names.getStars().expandItem(select, new Item(key))));
  }

  private static boolean isOrderByAll(Query query, SqlExpression key) {
    return (key.equals(new Star())
            || key.equals(new Star("", true, null, List.of(), List.of(), List.of())))
        && query
            .findModifier(OrderBy.class)
            .filter(
                order -> order.keys().size() == 1 && order.keys().get(0).expression().equals(key))
            .isPresent();
  }

  /**
   * A sort key of a set operation is a result column's name, or repeats a select item of a branch.
   */
  private SqlExpression mapCompoundKey(Query query, Query result, SqlExpression key) {
    if (key instanceof Collate collate) {
      return new Collate(mapCompoundKey(query, result, collate.operand()), collate.collation());
    }
    List<Select> branches = listBranches(query);

    boolean isColumnName =
        names.getColumns().listOutputs(query).stream()
            .anyMatch(output -> new Item(output.name(), key).isReferencedBy(key));
    for (int branchIndex = 0; !isColumnName && branchIndex < branches.size(); branchIndex++) {
      List<Item> items = names.getStars().expandItems(branches.get(branchIndex));
      for (int index = 0; !isWrapper(branches.get(branchIndex)) && index < items.size(); index++) {
        if (Expressions.isSameExpression(items.get(index).expression(), key)) {
          return query.hasNode(
                  Compound.class, compound -> compound.kind() == Compound.Kind.UNION_BY_NAME)
              ? listBranches(result).get(branchIndex).items().get(index).expression()
              : Literal.ofInteger(index + 1L);
        }
      }
    }
    return key;
  }

  private static List<Select> listBranches(Query query) {
    return query.body() instanceof Select select
        ? List.of(select)
        : query.body().listChildren().stream()
            .filter(Query.class::isInstance)
            .flatMap(branch -> listBranches((Query) branch).stream())
            .toList();
  }

  private NodeMapper createMapper(Position position) {
    return node -> mapNode(node, position);
  }

  private SqlNode mapNode(SqlNode node, Position position) {
    NodeMapper mapper = createMapper(position);
    if (node instanceof Query query) {
      return mapQuery(query, position);
    } else if (node instanceof ColumnReference || node instanceof PositionalReference) {
      return mapReference((SqlExpression) node);
    } else if (node instanceof FromItem table) {
      return mapTable(table, mapper);
    } else if (node instanceof Show show && show.kind() == Show.Kind.DESCRIBE) {
      // The plan lacks the described query, so nothing would verify its names.
      return show;
    } else if (node instanceof Pivot pivot) {
      // DuckDB refuses a qualified column in the expressions of a PIVOT.
      return NodeMapper.replaceNode(pivot, pivot.input(), mapper.mapChild(pivot.input()));
    } else if (node instanceof JoinedTables join
        && join.matching() == JoinedTables.Matching.NATURAL) {
      JoinedTables result = join.mapChildren(mapper);
      keysByJoin.put(
          result,
          names.getColumns().listUsingKeys(join).stream().map(key -> key.get(0).name()).toList());
      return result;
    } else if (node instanceof Star star
        && !star.tableName().isEmpty()
        && position.select() != null) {
      return mapCountedStar(position.select(), star);
    } else if (node instanceof Call call
        && call.isCall("struct_pack", "struct_insert", "struct_update")) {
      return mapStruct(call, mapper);
    }
    return mapper.replaceChildren(node);
  }

  private Call mapStruct(Call call, NodeMapper mapper) {
    List<Item> arguments = new ArrayList<>();
    for (Item argument : call.arguments()) {
      boolean isField = call.hasName("struct_pack") || !arguments.isEmpty();
      arguments.add(
          isField && argument.expression() instanceof ColumnReference
              ? mapNamedItem(argument, mapper)
              : new Item(argument.alias(), mapper.mapChild(argument.expression())));
    }
    return call.withArguments(arguments);
  }

  private Star mapCountedStar(Select select, Star star) {
    NamedColumn column = names.getStars().findQualifiedColumns(select, star).get(0);
    return column.tableName().equalsIgnoreCase(star.tableName())
        ? new Star(
            aliasesByTable.getOrDefault(column.sources().get(0).table(), star.tableName()),
            star.isColumns(),
            star.selector(),
            star.exclusions(),
            star.replacements(),
            star.renames())
        : star;
  }

  private FromItem mapTable(FromItem table, NodeMapper mapper) {
    // The only column of a table function would take the new alias as its name.
    List<String> columnAliases =
        table.source() instanceof TableFunction
            ? names.getColumns().listColumns(table).stream().map(NamedColumn::name).toList()
            : table.columnAliases();
    return new FromItem(
        mapper.mapChild(table.source()),
        aliasesByTable.getOrDefault(table, table.alias()),
        columnAliases,
        table.sample());
  }

  private SqlExpression mapReference(SqlExpression reference) {
    Resolution resolution = names.findResolution(reference).orElse(null);
    if (resolution == null || resolution.alias() != null) {
      return reference;
    }
    NamedColumn column = resolution.column();
    if (column == null) {
      return new Call("struct_pack", List.of())
          .withArguments(
              ((TableRow) resolution.origin())
                  .columns().stream()
                      .map(
                          field ->
                              new Item(
                                  field.name(),
                                  qualifyColumn(field.sources().get(0), field.name(), List.of())))
                      .toList());
    }
    if (column.sources().size() < 2) {
      // The spelling of a select item decides the case of its name.
      String name =
          Expressions.getColumnName(reference).equalsIgnoreCase(column.name())
              ? Expressions.getColumnName(reference)
              : column.name();
      return column.sources().isEmpty()
          ? reference
          : qualifyColumn(column.sources().get(0), name, resolution.fieldNames());
    }
    SqlExpression value =
        new Operation(
            OperationType.OPERATOR_COALESCE,
            column.sources().stream()
                .map(source -> qualifyColumn(source, source.name(), List.of()))
                .toList());
    for (String fieldName : resolution.fieldNames()) {
      value =
          new Operation(OperationType.STRUCT_EXTRACT, List.of(value, Literal.ofString(fieldName)));
    }
    return value;
  }

  private SqlExpression qualifyColumn(
      NamedColumn.Source source, String name, List<String> fieldNames) {
    String tableName = aliasesByTable.getOrDefault(source.table(), source.table().getName());
    return new ColumnReference(
        Stream.concat(Stream.of(tableName, name), fieldNames.stream()).toList());
  }
}
