package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.type.SqlType;
import dev.stagewrite.query.type.SqlTypes;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry points of all guards. A user's SQL passes {@link #rewriteSql} once, before it is bound,
 * and every query runs under {@link CteInliningGuard#enableSafeOptimizers}.
 */
public final class EngineGuards {
  private EngineGuards() {}

  /**
   * Returns a SELECT with the columns and the meaning of {@code sql} that avoids DuckDB's defects
   * in the time zone of {@code engine}. It is {@code sql} itself if no guard applies.
   */
  public static String rewriteSql(Engine engine, String sql) {
    return rewriteSql(engine, sql, List.of());
  }

  /** As above, for a query that reads the tables {@code inputs}. */
  public static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return rewriteSql(engine, sql, inputs.values().stream().flatMap(List::stream).toList());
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

  static boolean isNamedByText(JsonNode item) {
    return item.path("alias").asText().isEmpty()
        && TreeEditor.listNodes(item).stream().noneMatch(node -> TreeEditor.hasType(node, "STAR"));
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
