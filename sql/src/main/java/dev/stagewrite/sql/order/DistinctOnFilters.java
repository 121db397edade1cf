package dev.stagewrite.sql.order;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** DuckDB moves an outer filter below a DISTINCT ON without ORDER BY, but not below an OFFSET. */
public final class DistinctOnFilters {
  /** Adds {@code OFFSET 0} to each such subquery, after it has moved filters on its keys below. */
  public static final RewriteRule RULE =
      new RewriteRule("distinct_on_filters", DistinctOnFilters::rewriteQuery);

  private DistinctOnFilters() {}

  private static AnalysisContext rewriteQuery(AnalysisContext original) {
    if (!original.hasNode(Query.class, DistinctOnFilters::selectsFirstRows)) {
      return original;
    }
    AnalysisContext context =
        new QueryEditor(original)
            .rewriteNodes(Select.class, (unused, select) -> moveKeyFilters(select));
    return new QueryEditor(context)
        .rewriteMatches(
            Query.class,
            query -> selectsFirstRows(query) && !query.equals(context.getQuery()),
            DistinctOnFilters::blockPushdown);
  }

  /**
   * Moves the leading terms of the WHERE of {@code reader} that compare keys into its subquery. A
   * later term stays, because an earlier one may exclude the rows for which it fails.
   */
  private static Select moveKeyFilters(Select reader) {
    FromItem from = reader.from();
    if (reader.where() == null
        || reader.sample() != null
        || from.sample() != null
        || !from.columnAliases().isEmpty()
        || !(from.source() instanceof TableSource.DerivedTable table)
        || !selectsFirstRows(table.query())
        || !hasIndependentKeys(table.query())) {
      return reader;
    }
    Map<SqlExpression, SqlExpression> keysByColumn = new HashMap<>();
    for (ColumnReference column : reader.where().findNodes(ColumnReference.class)) {
      if (column.path().size() == 2 && SqlTypes.isSameName(column.path().get(0), from.getName())) {
        findKey(table.query(), column.getName()).ifPresent(key -> keysByColumn.put(column, key));
      }
    }
    List<SqlExpression> terms = reader.where().listConjuncts();
    List<SqlExpression> movedTerms =
        terms.stream()
            .takeWhile(term -> comparesKey(term, keysByColumn::containsKey))
            .map(term -> NodeMapper.replaceNodes(term, keysByColumn))
            .toList();
    if (movedTerms.isEmpty()) {
      return reader;
    }
    Select select = (Select) table.query().body();
    Query filtered =
        table
            .query()
            .withBody(
                replaceInput(
                    select,
                    select.from(),
                    Stream.concat(Stream.ofNullable(select.where()), movedTerms.stream())
                        .toList()));
    return replaceInput(
        reader,
        new FromItem(new TableSource.DerivedTable(filtered)).withAlias(from.alias()),
        terms.subList(movedTerms.size(), terms.size()));
  }

  private static Select replaceInput(Select select, FromItem from, List<SqlExpression> terms) {
    return new Select(
        select.items(),
        from,
        terms.size() > 1
            ? new SqlExpression.Operation(OperationType.CONJUNCTION_AND, terms)
            : terms.stream().findFirst().orElse(null),
        select.groupBy(),
        select.having(),
        select.qualify(),
        select.sample());
  }

  /** Returns whether the row that {@code query} selects for a key ignores the other keys' rows. */
  private static boolean hasIndependentKeys(Query query) {
    return query.findModifier(Modifier.Limit.class).isEmpty()
        && ((Select) query.body()).sample() == null
        && query.findOwnNodes(SqlExpression.Star.class).isEmpty()
        && query.findOwnNodes(SqlExpression.Call.class).stream()
            .allMatch(call -> call.over() == null);
  }

  /** Returns the column of the FROM of {@code query} that is a key, and its column {@code name}. */
  private static Optional<SqlExpression> findKey(Query query, String name) {
    List<SqlExpression> keys = query.findModifier(Modifier.DistinctOn.class).orElseThrow().keys();
    List<Item> items = ((Select) query.body()).items();
    List<Item> namedItems =
        items.stream().filter(item -> SqlTypes.isSameName(getColumnName(item), name)).toList();
    if (namedItems.size() != 1
        || !(namedItems.get(0).expression() instanceof ColumnReference column)
        || column.path().size() < 2) {
      return Optional.empty();
    }
    // A position or a name alone means a select item.
    List<SqlExpression> spellings =
        List.of(
            column,
            new ColumnReference(name),
            SqlExpression.Literal.ofInteger(items.indexOf(namedItems.get(0)) + 1));
    return keys.stream()
            .anyMatch(
                key ->
                    spellings.stream().anyMatch(other -> Expressions.isEqualExpression(key, other)))
        ? Optional.of(column)
        : Optional.empty();
  }

  private static String getColumnName(Item item) {
    return item.alias().isEmpty() ? Expressions.getColumnName(item.expression()) : item.alias();
  }

  /** Any other function of a key could tell its equal values apart, such as 0.0 and -0.0. */
  private static boolean comparesKey(SqlExpression term, Predicate<SqlExpression> isKey) {
    return (term instanceof SqlExpression.Comparison
            || term instanceof SqlExpression.Between
            || (term instanceof SqlExpression.Operation operation
                && operation.isOperation(OperationType.COMPARE_IN)))
        && term.listChildren().stream()
            .map(SqlExpression.class::cast)
            .allMatch(
                operand ->
                    isKey.test(operand)
                        || !(Expressions.readsColumn(operand)
                            || Expressions.isVolatile(operand)
                            || operand.hasNode(Query.class)));
  }

  static Query blockPushdown(Query query) {
    if (query.findModifier(Modifier.Limit.class).isPresent()) {
      return query;
    }
    List<Modifier> modifiers = new ArrayList<>(query.modifiers());
    modifiers.add(new Modifier.Limit(null, SqlExpression.Literal.ofInteger(0), false));
    return query.withModifiers(modifiers);
  }

  static boolean isGrouped(Select select) {
    return !select.groupBy().keys().isEmpty() || select.groupBy().isAll();
  }

  /**
   * Returns whether the order of its input decides the rows of a SELECT DISTINCT ON. A join or an
   * aggregate has no order, and a select list of only the keys has no choice.
   */
  static boolean selectsFirstRows(Query query) {
    List<SqlExpression> keys =
        query
            .findModifier(Modifier.DistinctOn.class)
            .map(Modifier.DistinctOn::keys)
            .orElse(List.of());
    return !keys.isEmpty()
        && query.findModifier(Modifier.OrderBy.class).isEmpty()
        && query.body() instanceof Select select
        && !isGrouped(select)
        && !(select.from().source() instanceof TableSource.JoinedTables)
        && !select.items().stream()
            .allMatch(
                item ->
                    keys.stream()
                        .anyMatch(key -> Expressions.isEqualExpression(item.expression(), key)));
  }
}
