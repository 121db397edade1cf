package dev.stagewrite.sql.order;

import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.FIRST;
import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.FIRST_NON_NULL;
import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.LAST;
import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.LIST;
import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.STRING;
import static dev.stagewrite.sql.analysis.OrderSensitiveAggregate.STRING_MACRO;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.RowOrdinals;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.Token;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the order of rows inside the aggregates that follow it. DuckDB merges the states of several
 * threads or of a spilled GROUP BY in any order, and those of last() like first(). So such a query
 * runs on one thread, and its grouped calls compare the numbers that a sequence gives their rows,
 * or spill in order. This is the last rewrite of the SQL that an engine runs.
 */
public final class AggregateOrderGuard {
  private static final String ROW_NUMBER = RowOrdinals.SEQUENCE_NUMBER_SQL;

  /**
   * Always true. A spill keeps the order of states unless the last ones use no arena, as strings of
   * up to 12 bytes do not. This gives each group a longer one, and needs no memory for each row.
   */
  private static final String ARENA_CONDITION =
      "coalesce(strlen(first('stagewrite_arena')), 1) > 0";

  private final AnalysisContext context;
  private final QueryEditor editor;

  private AggregateOrderGuard(AnalysisContext context) {
    this.context = context;
    this.editor = new QueryEditor(context);
  }

  /** Returns {@code settings} with one thread if {@code sql} may have such an aggregate. */
  public static EngineSettings limitThreads(EngineSettings settings, String sql) {
    return mayReadOrder(sql) ? settings.withThreadCount(1) : settings;
  }

  /** It reads tokens, because the parser needs an engine, whose thread count is then fixed. */
  private static boolean mayReadOrder(String sql) {
    List<Token> tokens = SqlLexer.listTokens(sql);
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      if ((previous.matches("DISTINCT") && tokens.get(index).matches("ON"))
          || (tokens.get(index).matches("(")
              && (previous.matches("ARRAY")
                  || OrderSensitiveAggregate.NAMES.contains(
                      SqlTypes.foldName(previous.getName()))))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns an equivalent of {@code sql}, or {@code sql} itself if it has no such grouped call, and
   * no DISTINCT ON without ORDER BY.
   */
  public static String rewriteSql(Engine engine, String sql) {
    if (!mayReadOrder(sql)) {
      return sql;
    }

    AggregateOrderGuard guard = new AggregateOrderGuard(new AnalysisContext(engine, sql, Map.of()));
    return guard
        .editor
        .rewriteNodes(SqlNode.class, (original, node) -> guard.rewriteNode(node))
        .getSql();
  }

  private SqlNode rewriteNode(SqlNode node) {
    if (node instanceof Select select && DistinctOnFilters.isGrouped(select)) {
      return rewriteGroups(select);
    } else if (node instanceof Pivot pivot) {
      return rewritePivot(pivot);
    }
    return node instanceof Query query && DistinctOnFilters.selectsFirstRows(query)
        ? addArenaColumn(query)
        : node;
  }

  private Select rewriteGroups(Select original) {
    Select select = editor.keepColumnNames(original, numberCalls(original, LAST, LIST));
    if (listCalls(select, FIRST, FIRST_NON_NULL, STRING, STRING_MACRO).isEmpty()) {
      return select;
    }
    SqlExpression having =
        select.having() == null
            ? editor.createExpression(ARENA_CONDITION)
            : editor.createExpression("$1 AND " + ARENA_CONDITION, select.having());
    return new Select(
        select.items(),
        select.from(),
        select.where(),
        select.groupBy(),
        having,
        select.qualify(),
        select.sample());
  }

  /**
   * A PIVOT has no HAVING, and each of its expressions only one aggregate. Several expressions name
   * their columns by their text, which becomes the alias.
   */
  private Pivot rewritePivot(Pivot pivot) {
    List<Item> aggregates = new ArrayList<>();
    for (Item item : pivot.aggregates()) {
      SqlExpression expression =
          numberCalls(item.expression(), FIRST, FIRST_NON_NULL, LAST, STRING);
      boolean needsAlias =
          pivot.aggregates().size() > 1
              && item.alias().isEmpty()
              && !expression.equals(item.expression());
      aggregates.add(
          new Item(
              needsAlias ? context.formatExpression(item.expression()) : item.alias(), expression));
    }
    return aggregates.equals(pivot.aggregates())
        ? pivot
        : new Pivot(
            pivot.input(),
            aggregates,
            pivot.valueNames(),
            pivot.dimensions(),
            pivot.groupNames(),
            pivot.includesNulls());
  }

  /** As {@link #ARENA_CONDITION}, for DISTINCT ON, which has no HAVING. */
  private Query addArenaColumn(Query query) {
    Select select = (Select) query.body();
    List<Item> items = new ArrayList<>(select.items());
    items.add(new Item("stagewrite_arena", SqlExpression.Literal.ofString("stagewrite_arena")));
    return editor.createQuery(
        "SELECT * EXCLUDE (stagewrite_arena) FROM \"$1\" WHERE strlen(stagewrite_arena) > 0",
        DistinctOnFilters.blockPushdown(query.withBody(select.withItems(items))));
  }

  private static List<Call> listCalls(SqlNode root, OrderSensitiveAggregate... kinds) {
    return root.findOwnNodes(Call.class).stream()
        .filter(
            call ->
                OrderSensitiveAggregate.hasKind(call.getName(), kinds)
                    && call.over() == null
                    && call.orderKeys().isEmpty()
                    && !call.isDistinct()
                    && !call.exportsState())
        .toList();
  }

  private <T extends SqlNode> T numberCalls(T root, OrderSensitiveAggregate... kinds) {
    IdentityHashMap<SqlNode, SqlNode> replacements = new IdentityHashMap<>();
    listCalls(root, kinds).forEach(call -> replacements.put(call, numberCall(call)));
    return NodeMapper.replaceNodes(root, replacements);
  }

  private SqlExpression numberCall(Call call) {
    SqlExpression number = editor.createExpression(ROW_NUMBER);
    SqlExpression filter = call.filter();
    // Two lists would evaluate a volatile filter twice.
    if (OrderSensitiveAggregate.hasKind(call.getName(), STRING)
        || call.arguments().size() != 1
        || (filter != null && Expressions.isVolatile(filter))) {
      return call.withOrderKeys(
          List.of(
              new OrderKey(
                  number, OrderKey.Direction.ORDER_DEFAULT, OrderKey.NullOrder.ORDER_DEFAULT)));
    }
    Optional<String> selector = OrderSensitiveAggregate.findSelector(call.getName());
    // Unlike list(x ORDER BY n), the states of two plain lists can spill.
    return selector.isPresent()
        ? new Call(selector.get(), List.of(call.getOperand(0), number)).withFilter(filter)
        : editor.createExpression(
            "list_select($1, list_grade_up($2))",
            call,
            new Call("list", List.of(number)).withFilter(filter));
  }
}
