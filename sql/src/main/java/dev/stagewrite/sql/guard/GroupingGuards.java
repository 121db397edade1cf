package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;

/** Rewrites or refuses the keys of GROUP BY that DuckDB's binder confuses. */
public final class GroupingGuards {
  private static final String MARKER_PREFIX = "stagewrite_key_";

  private final Query query;
  private final Select select;
  private final List<SqlExpression> keys;
  private final boolean hasGroupingSets;
  private final IdentityHashMap<SqlExpression, Integer> markers;

  private GroupingGuards(
      Query query, Select select, IdentityHashMap<SqlExpression, Integer> markers) {
    this.query = query;
    this.select = select;
    this.markers = markers;
    keys =
        select.groupBy().keys().stream()
            .flatMap(
                key -> key.isCall("row") ? ((Call) key).listOperands().stream() : Stream.of(key))
            .toList();
    hasGroupingSets = select.groupBy().sets().size() > 1;
  }

  /**
   * The binder takes every constant that equals a key for that key, which is NULL in a total row.
   * So the key, and the arguments of GROUPING that repeat it, become an expression that equals no
   * other.
   */
  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    IdentityHashMap<SqlExpression, Integer> markers = new IdentityHashMap<>();
    for (Query query : context.findNodes(Query.class)) {
      if (query.body() instanceof Select select && !select.groupBy().keys().isEmpty()) {
        new GroupingGuards(query, select, markers).collectMarkers();
      }
    }
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteEntries(
        markers,
        (node, marker) ->
            editor.createExpression(
                "CASE WHEN $1 IS NOT NULL THEN $2 END",
                Literal.ofString(MARKER_PREFIX + marker),
                node));
  }

  private void collectMarkers() {
    List<Item> items = select.items();
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      boolean hasPosition = keys.contains(Literal.ofInteger(index + 1L));
      boolean hasAlias = keys.stream().anyMatch(key -> isAliasReference(key, item));
      refuseSeveralSpellings(item, hasPosition, hasAlias);
      refuseNumericAlias(item);
      if (hasGroupingSets && (hasPosition || hasAlias) && isUnmarkedConstant(item.expression())) {
        markConstant(item.expression(), index + 1);
      }
    }
    for (int index = 0; hasGroupingSets && index < keys.size(); index++) {
      SqlExpression key = keys.get(index);
      if (!isPosition(key) && isUnmarkedConstant(key)) {
        int marker = items.size() + index + 1;
        items.stream()
            .map(Item::expression)
            .filter(item -> Expressions.isSameExpression(item, key))
            .forEach(item -> markConstant(item, marker));
        markConstant(key, marker);
      }
    }
  }

  private void refuseSeveralSpellings(Item item, boolean hasPosition, boolean hasAlias) {
    boolean hasExpression =
        hasGroupingSets
            && keys.stream()
                .anyMatch(
                    key ->
                        !isPosition(key) && Expressions.isSameExpression(key, item.expression()));
    if ((hasPosition && hasAlias)
        ? (hasGroupingSets || readsKeyAgain(item))
        : ((hasPosition || hasAlias) && hasExpression)) {
      throw StagewriteException.ofInvalidInput(
          "GROUP BY names '%s' by its position and by its alias, or by one of them and its expression, which DuckDB groups wrongly; use one of them",
          item.alias().isEmpty() ? "#" + (select.items().indexOf(item) + 1) : item.alias());
    }
  }

  private static boolean isPosition(SqlExpression key) {
    return key.findLiteral(Literal.Kind.INTEGER).isPresent();
  }

  /** An input column of the alias's name takes precedence, so an item that reads one is exempt. */
  private static boolean isAliasReference(SqlExpression key, Item item) {
    return item.isReferencedBy(key)
        && !item.expression()
            .hasNode(
                ColumnReference.class, column -> column.getName().equalsIgnoreCase(item.alias()));
  }

  /** An item that is grouped twice becomes two groups, and other clauses read the constant one. */
  private boolean readsKeyAgain(Item item) {
    Stream<SqlExpression> sortOperands =
        query.findModifier(OrderBy.class).stream()
            .flatMap(order -> order.keys().stream())
            .map(OrderKey::expression)
            .filter(key -> !(key instanceof ColumnReference));
    return select.having() != null
        || select.qualify() != null
        || Stream.concat(select.items().stream().map(Item::expression), sortOperands)
            .anyMatch(reader -> reader.hasNode(ColumnReference.class, item::isReferencedBy));
  }

  /** The binder keeps the keys that are positions among the aliases, under their digits. */
  private void refuseNumericAlias(Item item) {
    if (item.alias().matches("\\d+")
        && keys.stream().anyMatch(GroupingGuards::isPosition)
        && query.findOwnNodes(ColumnReference.class).stream()
            .anyMatch(column -> isAliasReference(column, item))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB takes the alias \"%s\" for a position in GROUP BY; group by expressions, or use another alias",
          item.alias());
    }
  }

  private static boolean isUnmarkedConstant(SqlExpression expression) {
    return !Expressions.readsColumn(expression)
        && !Expressions.isVolatile(expression)
        && !expression.hasNode(Star.class)
        && !expression.hasNode(PositionalReference.class)
        && !expression.hasNode(Literal.class, literal -> literal.text().startsWith(MARKER_PREFIX));
  }

  private void markConstant(SqlExpression constant, int marker) {
    markers.putIfAbsent(constant, marker);
    query.findOwnNodes(Operation.class).stream()
        .filter(operation -> operation.isOperation(OperationType.GROUPING_FUNCTION))
        .flatMap(call -> call.operands().stream())
        .filter(argument -> Expressions.isSameExpression(argument, constant))
        .forEach(argument -> markers.putIfAbsent(argument, marker));
  }
}
