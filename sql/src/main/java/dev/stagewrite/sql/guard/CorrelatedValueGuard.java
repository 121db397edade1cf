package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * DuckDB evaluates a correlated subquery once for outer values that compare as equal, such as one
 * month and 30 days, or 'a' and 'A' under a collation. This adds the bytes of the text of each such
 * value to the correlated columns. An instance does that for one column name and one table of one
 * SELECT.
 */
public final class CorrelatedValueGuard {
  private static final String MARKER_PREFIX = "stagewrite_outer_value_";

  /** No marker is this byte, which is not UTF-8. */
  private static final String MARKED_VALUE_SQL =
      "CASE WHEN $1 = '\\xFF'::BLOB THEN NULL ELSE $2 END";

  private final AnalysisContext context;
  private final QueryEditor editor;
  private final Query query;
  private final Select select;
  private final FromItem table;
  private final String columnName;

  private CorrelatedValueGuard(
      AnalysisContext context, int selectIndex, int tableIndex, String columnName) {
    this.context = context;
    this.columnName = columnName;
    editor = new QueryEditor(context);
    query = listSelects(context).get(selectIndex);
    select = (Select) query.body();
    table = select.from().listTables().get(tableIndex);
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (context.getPlan().listOuterKeyScans().stream()
        .flatMap(scan -> scan.types().stream())
        .noneMatch(CorrelatedValueGuard::hasDistinctEqualValues)) {
      return context;
    }
    Set<String> columnNames =
        context.findNodes(ColumnReference.class).stream()
            .flatMap(column -> column.path().stream())
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toCollection(TreeSet::new));
    List<Query> selects = listSelects(context);
    AnalysisContext result = context;
    for (String name : columnNames) {
      for (int selectIndex = 0; selectIndex < selects.size(); selectIndex++) {
        int tableCount = ((Select) selects.get(selectIndex).body()).from().listTables().size();
        for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
          result = new CorrelatedValueGuard(result, selectIndex, tableIndex, name).addMarker();
        }
      }
    }
    return result;
  }

  private static boolean hasDistinctEqualValues(BoundType type) {
    return type.streamTypes()
        .anyMatch(part -> part.hasId("INTERVAL") || !part.collation().isEmpty());
  }

  /**
   * Omits the SELECTs that add markers, and those that DuckDB adds around VALUES each time that it
   * prints them, so that the indexes are the same in every version.
   */
  private static List<Query> listSelects(AnalysisContext context) {
    return context.findNodes(Query.class).stream()
        .filter(
            query ->
                query.body() instanceof Select select
                    && !(select.from().source() instanceof NoTable)
                    && !addsMarker(select)
                    && !copiesOneTable(query, select.from()))
        .toList();
  }

  private static boolean copiesOneTable(Query query, FromItem from) {
    return !(from.source() instanceof JoinedTables)
        && query.equals(new Query(new Select(List.of(new Item(new Star())), from)));
  }

  private static boolean addsMarker(Select select) {
    return select.items().size() == 2 && select.items().get(1).alias().startsWith(MARKER_PREFIX);
  }

  private boolean hasMarker(FromItem item) {
    return item.source() instanceof DerivedTable subquery
        && subquery.query().body() instanceof Select wrapper
        && addsMarker(wrapper)
        && (wrapper.findItemNodes(Literal.class).contains(Literal.ofString(columnName))
            || hasMarker(wrapper.from()));
  }

  @SuppressWarnings("ReferenceEquality")
  private AnalysisContext addMarker() {
    List<ColumnReference> candidates = listReferences();
    if (candidates.isEmpty() || hasMarker(table)) {
      return context;
    }
    String marker =
        MARKER_PREFIX
            + context.findNodes(Select.class).stream()
                .filter(CorrelatedValueGuard::addsMarker)
                .count();
    Set<SqlNode> references =
        needsMarker(marker)
            ? Expressions.toIdentitySet(filterOuterReferences(candidates).stream())
            : Set.of();
    if (references.isEmpty()) {
      return context;
    }
    AnalysisContext result =
        editor.rewriteNodes(
            SqlNode.class,
            (original, node) -> {
              if (references.contains(original)) {
                return editor.createExpression(
                    MARKED_VALUE_SQL, new ColumnReference(marker), (SqlExpression) node);
              } else if (original == table) {
                return wrapTable(node, marker);
              }
              return original == select ? hideMarker((Select) node, marker) : node;
            });
    if (!result.getPlan().isValid()) {
      throw createRefusal();
    }
    return result;
  }

  /** Unlike a column reference, COLUMNS cannot bind to a column of an outer query. */
  private FromItem wrapTable(SqlNode input, String marker) {
    return editor.createTable(
        table.getName(),
        "SELECT *, encode(COLUMNS([$1])::VARCHAR) AS " + marker + " FROM \"$2\"",
        Literal.ofString(columnName),
        input);
  }

  /** Binds the query with {@code marker} computed, but not among the columns of the table. */
  private boolean needsMarker(String marker) {
    FromItem probe =
        editor.createTable(
            table.getName(),
            "SELECT * EXCLUDE (" + marker + ") FROM \"$1\"",
            wrapTable(table, marker));
    return editor
        .replaceNode(table, probe)
        .getPlan()
        .hasExpression(
            bound ->
                bound.alias().equals(marker)
                    && bound.isCall("encode")
                    && (hasCollatedAlias()
                        || hasDistinctEqualValues(removeCasts(bound.getOperand(0)).type())));
  }

  /** If a subquery reads such an alias, DuckDB correlates the column itself under the collation. */
  private boolean hasCollatedAlias() {
    return select.items().stream()
        .filter(item -> !item.alias().isEmpty() && !item.expression().hasNode(Subquery.class))
        .flatMap(item -> item.expression().findNodes(Collate.class).stream())
        .anyMatch(
            collate ->
                collate.operand() instanceof ColumnReference column
                    && column.path().stream().anyMatch(columnName::equalsIgnoreCase));
  }

  /** Returns whether a comparison may ignore the collation under which the column is correlated. */
  private boolean mayCompareBytes() {
    return hasCollatedAlias()
        || context
            .getPlan()
            .hasExpression(
                bound ->
                    bound.isCast()
                        && !bound.type().isText()
                        && !bound.getOperand(0).type().collation().isEmpty());
  }

  private static BoundExpression removeCasts(BoundExpression expression) {
    return expression.isCast() ? removeCasts(expression.getOperand(0)) : expression;
  }

  /**
   * Omits the inner columns, aliases and lambda parameters. A reference is to the table if the plan
   * stays the same when it is qualified with that table's name.
   */
  private List<ColumnReference> filterOuterReferences(List<ColumnReference> candidates) {
    if (QueryRefusals.hasMergedKey(select.from())) {
      // The merged key of a full join reads both tables.
      return candidates;
    }
    Set<ColumnReference> unqualified =
        Expressions.toIdentitySet(
            candidates.stream()
                .filter(
                    column ->
                        column.path().get(0).equalsIgnoreCase(columnName) && !isQualified(column)));
    List<ColumnReference> references = new ArrayList<>(candidates);
    references.removeIf(unqualified::contains);
    for (Query scope : query.findNodes(Query.class)) {
      // A select item matches a GROUP BY key only if both have the same spelling.
      List<ColumnReference> group =
          scope.findOwnNodes(ColumnReference.class).stream().filter(unqualified::contains).toList();
      references.addAll(
          (group.size() > 1 && canQualify(group))
              ? group
              : group.stream().filter(column -> canQualify(List.of(column))).toList());
    }
    return references;
  }

  private boolean canQualify(List<ColumnReference> references) {
    String tableName = table.getName().isEmpty() ? "stagewrite_outer" : table.getName();
    List<SqlNode> targets = new ArrayList<>(references);
    if (table.getName().isEmpty()) {
      targets.add(table);
    }
    AnalysisContext probe =
        editor.rewriteTargets(
            SqlNode.class,
            targets,
            node ->
                node instanceof ColumnReference column
                    ? new ColumnReference(
                        Stream.concat(Stream.of(tableName), column.path().stream()).toList())
                    : ((FromItem) node).withAlias(tableName));
    // Printing adds a projection above VALUES, so both plans must come from printed trees.
    AnalysisContext baseline =
        context.withSql(SyntaxPrinter.formatQuery(context.getEngine(), context.getQuery()));
    return probe.tryBind().listStructure().equals(baseline.getPlan().listStructure());
  }

  /** The stars of subqueries and of count(t.*) do not see the marker. */
  private Select hideMarker(Select node, String marker) {
    List<SqlExpression> items = Item.listExpressions(node.items());
    List<SqlExpression> readers =
        node.findItemNodes(SqlExpression.class).stream()
            .filter(
                reader ->
                    !(reader instanceof Star star) || star.isColumns() || items.contains(star))
            .toList();
    return TableGuards.hideColumn(node, readers, table.getName(), marker, this::createRefusal);
  }

  /**
   * Omits sort keys and the operands of those comparisons whose results are the same for equal
   * values.
   */
  private List<ColumnReference> listReferences() {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.add(columnName);
    Predicate<ColumnReference> readsColumn =
        column -> names.contains(column.path().get(isQualified(column) ? 1 : 0));
    boolean omitsComparisons = !mayCompareBytes();
    // A subquery can read the column through the alias of an earlier select item.
    for (Item item : select.items()) {
      if (!item.expression().hasNode(Subquery.class)
          && streamColumns(item.expression(), omitsComparisons).anyMatch(readsColumn)) {
        names.add(item.alias());
      }
    }
    Set<SqlExpression> sortKeys =
        Expressions.toIdentitySet(
            query.findNodes(Query.class).stream().flatMap(inner -> inner.listSortKeys().stream()));
    return query.findOwnNodes(SqlNode.class).stream()
        .flatMap(this::streamCorrelatedParts)
        .flatMap(part -> streamColumns(part, omitsComparisons))
        .filter(column -> !sortKeys.contains(column) && readsColumn.test(column))
        .toList();
  }

  private Stream<SqlNode> streamCorrelatedParts(SqlNode node) {
    if (node instanceof Subquery subquery) {
      return Stream.of(subquery.query());
    }
    return (node instanceof JoinedTables join
            && (join.kind() == JoinedTables.Kind.INNER || join.kind() == JoinedTables.Kind.LEFT)
            && join.left().listTables().contains(table))
        ? Stream.of(join.right())
        : Stream.empty();
  }

  private boolean isQualified(ColumnReference column) {
    return column.path().size() > 1 && column.path().get(0).equalsIgnoreCase(table.getName());
  }

  private static Stream<ColumnReference> streamColumns(SqlNode node, boolean omitsComparisons) {
    boolean omitsOperands =
        omitsComparisons && (node instanceof Comparison || node instanceof Between);
    return node instanceof ColumnReference column
        ? Stream.of(column)
        : node.listChildren().stream()
            .filter(child -> !(omitsOperands && child instanceof ColumnReference))
            .flatMap(child -> streamColumns(child, omitsComparisons));
  }

  private StagewriteException createRefusal() {
    return StagewriteException.ofInvalidInput(
        "In this correlated subquery, DuckDB can exchange equal values of '%s', such as 30 days and one month, or texts under a collation. Compute the outer rows in a subquery of FROM, and select its columns by name",
        columnName);
  }
}
