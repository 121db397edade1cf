package dev.stagewrite.sql.relation;

import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves the joins of a query that becomes an {@link OpaqueQuery} into subqueries. Those become
 * operators, so the planner can keep the order of their rows.
 */
final class JoinWrapper {
  private static final String COLUMN_PREFIX = "joined_";

  private JoinWrapper() {}

  /** Wraps the outermost joins in the FROM clause that satisfy {@code isSelfContained}. */
  static Query wrapJoins(Query query, ExpressionFactory factory, Predicate<Query> isSelfContained) {
    if (!(query.body() instanceof Select select)
        || select.items().get(0).alias().startsWith(COLUMN_PREFIX)) {
      return query;
    }
    Query result = query;
    for (FromItem join : listJoins(select.from(), isSelfContained)) {
      result = wrapJoin(result, join, factory.createName("join"));
    }
    return result;
  }

  private static List<FromItem> listJoins(FromItem table, Predicate<Query> isSelfContained) {
    if (!(table.source() instanceof JoinedTables join)) {
      return List.of();
    }
    boolean canWrap =
        table.findOwnNodes(JoinedTables.class).stream()
                .noneMatch(other -> other.matching() == JoinedTables.Matching.POSITIONAL)
            && isSelfContained.test(new Query(new Select(List.of(), table)));
    return canWrap
        ? List.of(table)
        : Stream.of(join.left(), join.right())
            .flatMap(side -> listJoins(side, isSelfContained).stream())
            .toList();
  }

  /** DuckDB's export qualifies each column but a join's marker by an alias that it uses once. */
  private static Query wrapJoin(Query query, FromItem join, String alias) {
    Set<String> qualifiers =
        join.listTables().stream()
            .map(FromItem::alias)
            .collect(Collectors.toCollection(HashSet::new));
    if (join.findOwnNodes(JoinedTables.class).stream()
        .anyMatch(other -> other.kind() == JoinedTables.Kind.MARK)) {
      qualifiers.add(SqlPrinter.MARKER_NAME);
    }
    FromItem placeholder = new FromItem(new TableSource.NoTable()).withAlias(alias);
    Query remainder = NodeMapper.replaceNodes(query, Map.of(join, placeholder));
    // The constant is the only column if the query reads none.
    Map<SqlExpression, String> names =
        new LinkedHashMap<>(Map.of(SqlExpression.Literal.ofString(""), COLUMN_PREFIX + 0));
    IdentityHashMap<SqlNode, SqlNode> replacements = new IdentityHashMap<>();
    for (ColumnReference column : remainder.findOwnNodes(ColumnReference.class)) {
      if (qualifiers.contains(column.path().get(0))) {
        List<String> path = column.path().stream().limit(2).toList();
        String name =
            names.computeIfAbsent(
                new ColumnReference(path), unused -> COLUMN_PREFIX + names.size());
        replacements.put(column, SyntaxTrees.replacePrefix(column, path.size(), name));
      }
    }
    List<Item> items =
        names.entrySet().stream().map(entry -> new Item(entry.getValue(), entry.getKey())).toList();
    replacements.put(
        placeholder,
        new FromItem(
            new DerivedTable(new Query(new Select(items, join))),
            alias,
            List.copyOf(names.values()),
            null));
    return NodeMapper.replaceNodes(remainder, replacements);
  }
}
