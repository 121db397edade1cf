package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;

/**
 * Builds a map with constant keys by casting a struct. DuckDB's {@code map} function checks the
 * keys of every row for duplicates, which takes eight times as long (journal/parquet-encoder.md).
 */
public final class MapLiterals {
  private MapLiterals() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    // The cast would drop a collation of the values.
    return context.findNodes(Collate.class).isEmpty()
        ? editor.rewriteMatches(
            Call.class, MapLiterals::hasFieldNamesAsKeys, call -> rewriteMap(editor, call))
        : context;
  }

  private static List<SqlExpression> listElements(Call map, int operandIndex) {
    return ((Call) map.getOperand(operandIndex)).listOperands();
  }

  private static boolean hasFieldNamesAsKeys(Call call) {
    if (!call.isCall("map")
        || call.arguments().size() != 2
        || !call.listOperands().stream().allMatch(list -> list.isCall("list_value"))) {
      return false;
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<SqlExpression> keys = listElements(call, 0);
    keys.forEach(
        key ->
            key.findLiteral(Literal.Kind.STRING)
                .filter(name -> name.matches("[^']+"))
                .ifPresent(names::add));
    return names.size() == keys.size()
        && keys.size() == listElements(call, 1).size()
        && Expressions.readsColumn(call);
  }

  private static SqlExpression rewriteMap(QueryEditor editor, Call call) {
    List<String> names = listElements(call, 0).stream().map(key -> ((Literal) key).text()).toList();
    StringJoiner fields = new StringJoiner(", ");
    StringJoiner values = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      fields.add(Sql.quoteIdentifier(names.get(index)) + " := $" + (index + 1));
      values.add("$" + (index + 1));
    }
    return editor.createLet(
        "cast_to_type(struct_pack(%s), map(%s, [%s]))"
            .formatted(fields, Sql.quoteList(names), values),
        listElements(call, 1).toArray(SqlExpression[]::new));
  }
}
