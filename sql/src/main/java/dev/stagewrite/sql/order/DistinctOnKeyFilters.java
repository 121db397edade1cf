package dev.stagewrite.sql.order;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Copies a reader's comparisons of DISTINCT ON keys with literals into the subquery, where they
 * prune its input. Each copy compares a stored column without a cast, so it fails for no row
 * wherever DuckDB moves it, and it keeps or removes all rows of a key.
 */
final class DistinctOnKeyFilters {
  private DistinctOnKeyFilters() {}

  static AnalysisContext copyFilters(AnalysisContext context) {
    IdentityHashMap<Select, SqlExpression> copies = new IdentityHashMap<>();
    for (Select reader : context.findNodes(Select.class)) {
      FromItem from = reader.from();
      if (reader.where() != null
          && from.columnAliases().isEmpty()
          && from.source() instanceof DerivedTable table
          && DistinctOnFilters.selectsFirstRows(table.query())
          && !Expressions.isVolatile(reader)
          && hasIndependentKeys(context, table.query())) {
        List<SqlExpression> terms =
            reader.where().listConjuncts().stream()
                .flatMap(term -> translateTerm(context, from, table.query(), term).stream())
                .toList();
        if (!terms.isEmpty()) {
          copies.put(
              (Select) table.query().body(),
              terms.size() == 1
                  ? terms.get(0)
                  : new Operation(OperationType.CONJUNCTION_AND, terms));
        }
      }
    }
    return copies.isEmpty()
        ? context
        : new QueryEditor(context)
            .rewriteNodes(
                Select.class,
                (original, select) ->
                    copies.containsKey(original) ? select.withWhere(copies.get(original)) : select);
  }

  /**
   * Returns whether {@code query} reads one input, has one column for each select item, and
   * computes a key's row only from the rows of that key. It must have no WHERE, because another
   * term could make DuckDB evaluate a cast before the term that guards it.
   */
  private static boolean hasIndependentKeys(AnalysisContext context, Query query) {
    Select select = (Select) query.body();
    return select.from().source() instanceof NamedTable table
        && select.where() == null
        && Expressions.toIdentitySet(context.getQuery().listExternalTables().stream())
            .contains(table)
        && !context.hasNode(
            RecursiveUnion.class, union -> SqlTypes.isSameName(union.cteName(), table.getName()))
        && query.findModifier(Modifier.Limit.class).isEmpty()
        && !query.hasNode(Star.class)
        && !query.hasNode(Subquery.class)
        && !query.hasNode(
            Call.class, call -> call.over() != null || call.isCall("unnest", "unlist"));
  }

  /** Returns {@code term} over the input of {@code query}, if it compares a key with literals. */
  private static Optional<SqlExpression> translateTerm(
      AnalysisContext context, FromItem from, Query query, SqlExpression term) {
    List<SqlNode> operands = new ArrayList<>(term.listChildren());
    operands.removeIf(
        operand -> (operand instanceof Cast cast ? cast.operand() : operand) instanceof Literal);
    if (!(term instanceof Comparison || term.isOperation(OperationType.COMPARE_IN))
        || operands.size() != 1
        || !(operands.get(0) instanceof ColumnReference column)
        || column.path().size() != 2
        || !SqlTypes.isSameName(column.path().get(0), from.getName())) {
      return Optional.empty();
    }
    boolean hasUncastColumn =
        context.getBoundForms().listForms(term).stream()
            .flatMap(bound -> bound.operands().stream())
            .anyMatch(operand -> operand.form() instanceof BoundExpression.Reference);
    return hasUncastColumn
        ? findKey(query, column.getName()).map(key -> NodeMapper.replaceNode(term, column, key))
        : Optional.empty();
  }

  /**
   * Returns the input column that is a key of {@code query}, and its result column {@code name}.
   */
  private static Optional<SqlExpression> findKey(Query query, String name) {
    List<Item> items = ((Select) query.body()).items();
    List<Item> namedItems =
        items.stream().filter(item -> SqlTypes.isSameName(getColumnName(item), name)).toList();
    // DuckDB gives equal names suffixes, which can hide another item's name.
    if (namedItems.size() != 1
        || items.stream().map(item -> SqlTypes.foldName(getColumnName(item))).distinct().count()
            < items.size()
        || !(namedItems.get(0).expression() instanceof ColumnReference column)
        || column.path().size() != 2
        || !SqlTypes.isSameName(column.path().get(0), ((Select) query.body()).from().getName())) {
      return Optional.empty();
    }
    // A position or an unqualified name means a select item.
    List<SqlExpression> spellings =
        List.of(
            column,
            new ColumnReference(name),
            Literal.ofInteger(items.indexOf(namedItems.get(0)) + 1L));
    return query.listSortKeys().stream()
            .anyMatch(
                key ->
                    spellings.stream().anyMatch(other -> Expressions.isEqualExpression(key, other)))
        ? Optional.of(column)
        : Optional.empty();
  }

  private static String getColumnName(Item item) {
    return item.alias().isEmpty() ? Expressions.getColumnName(item.expression()) : item.alias();
  }
}
