package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.type.SqlType;
import dev.stagewrite.query.type.SqlTypes;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The entry points of all guards. A user's SQL passes {@link #rewriteSql} once, before it is bound,
 * and every query runs under {@link #formatSettings}.
 */
public final class EngineGuards {
  private static final Pattern WINDOW_PATTERN = Pattern.compile("(?i)\\bOVER\\b");

  private EngineGuards() {}

  /**
   * Returns a SELECT with the columns and the meaning of {@code sql} that avoids DuckDB's defects
   * in the time zone of {@code engine}. It is {@code sql} itself if no guard applies.
   */
  public static String rewriteSql(Engine engine, String sql) {
    return rewriteSql(engine, sql, List.of());
  }

  /** As above, with the guards for the types among {@code inputColumns}. */
  public static String rewriteSql(Engine engine, String sql, Collection<Column> inputColumns) {
    boolean hasNanoseconds =
        inputColumns.stream()
            .anyMatch(column -> !SqlTypes.removeNanoseconds(column.type()).equals(column.type()));
    TreeEditor trees = new TreeEditor(engine);
    ExpressionGuards expressionGuards = new ExpressionGuards(trees, engine.isUtc());
    QueryGuards queryGuards = new QueryGuards(trees);
    ObjectNode query = trees.parseQuery(sql);
    List<ObjectNode> nodes = TreeEditor.listNodes(query);
    IdentityHashMap<JsonNode, JsonNode> unnamedItems = new IdentityHashMap<>();
    nodes.stream()
        .flatMap(node -> node.path("select_list").valueStream())
        .filter(EngineGuards::isNamedByText)
        .forEach(item -> unnamedItems.put(item, item.deepCopy()));
    boolean isChanged = false;
    for (ObjectNode node : nodes) {
      isChanged |= hasNanoseconds && NanosecondGuard.rewriteOperands(trees, node);
      isChanged |=
          expressionGuards.rewriteNode(node)
              || queryGuards.rewriteNode(node)
              || RangeFrameGuard.rewriteNode(node)
              || MapLiterals.rewriteNode(trees, node, nodes);
      JsonNode original = unnamedItems.get(node);
      if (original != null && !original.equals(node)) {
        node.put("alias", trees.formatExpression(original));
      }
    }
    if (!isChanged) {
      return sql;
    }

    return trees.formatQuery(query) + "\n";
  }

  private static boolean isNamedByText(JsonNode item) {
    return item.path("alias").asText().isEmpty()
        && TreeEditor.listNodes(item).stream().noneMatch(node -> TreeEditor.hasType(node, "STAR"));
  }

  /**
   * Returns the statement that configures an engine for {@code sql}, in place of any earlier one.
   * It also turns off {@code disabledOptimizers}. A keyword in a literal can only cost time.
   */
  public static String formatSettings(String sql, Collection<String> disabledOptimizers) {
    Set<String> optimizers = new TreeSet<>(disabledOptimizers);
    // Skips row groups that ORDER BY with LIMIT needs, after an unnest or with equal bounds.
    optimizers.add("row_group_pruner");
    // Merges the states of last() and list() without regard to the order of the rows.
    optimizers.add("grouping_sets");
    if (WINDOW_PATTERN.matcher(sql).results().count() > 1) {
      // Returns the join key in place of a window column of the join's other side.
      optimizers.add("top_n_window_elimination");
    }
    return "SET disabled_optimizers = " + Sql.quoteLiteral(String.join(",", optimizers));
  }

  /**
   * Returns an expression with the value of a column of {@code read_parquet}. The reader applies a
   * filter on a field of an extracted inner struct to another field, so it must not extract.
   */
  public static String guardParquetColumn(String expression, SqlType type) {
    boolean hasInnerStruct =
        type.getKind() == SqlType.Kind.STRUCT
            && type.getChildren().stream()
                .anyMatch(field -> field.type().getKind() == SqlType.Kind.STRUCT);
    return hasInnerStruct
        ? "CASE WHEN " + expression + " IS NOT NULL THEN " + expression + " END"
        : expression;
  }
}
