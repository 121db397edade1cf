package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.JsonObject;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the JSON forms of DuckDB's syntax trees and bound plans. */
public final class PlanJson {
  /** Matches the characters that DuckDB replaces by spaces outside quotes, before it parses. */
  public static final Pattern UNICODE_SPACE_PATTERN =
      Pattern.compile("[\\u00A0\\u2000-\\u200F\\u202F\\u205F\\u2060\\u3000\\uFEFF]");

  private PlanJson() {}

  /**
   * Calls one of the {@code json_serialize} functions on {@code sql}. The result may describe an
   * error.
   */
  static JsonNode serializeSql(Engine engine, String function, String sql, String options) {
    return callSerializer(
        engine, function, sql, ", skip_null := true, skip_empty := true" + options);
  }

  private static JsonNode callSerializer(
      Engine engine, String function, String sql, String options) {
    String call = "SELECT %s(%s%s)::VARCHAR".formatted(function, Sql.quoteLiteral(sql), options);
    return JsonObject.parseText(engine.query(call, row -> row.getString(1)).get(0));
  }

  /** Returns the syntax trees of {@code sql}. The result may describe an error. */
  public static JsonNode parseSql(Engine engine, String sql) {
    return callSerializer(engine, "json_serialize_sql", sql, ", skip_default := true");
  }

  /** Returns the unoptimized plans of {@code sql}. The result may describe an error. */
  public static JsonNode bindSql(Engine engine, String sql) {
    return serializeSql(engine, "json_serialize_plan", sql, ", optimize := false");
  }

  /** Returns the physical plan of {@code sql}, under the engine's current optimizers. */
  public static JsonNode explainSql(Engine engine, String sql) {
    return requireSuccess(
        JsonObject.parseText(
            engine.query("EXPLAIN (FORMAT json) " + sql, row -> row.getString(2)).get(0)));
  }

  /** Returns {@code result}, or throws the error that it describes. */
  public static JsonNode requireSuccess(JsonNode result) {
    if (result.path("error").asBoolean()) {
      throw StagewriteException.ofInvalidInput(
          "%s: %s",
          result.path("error_type").asText().equals("internal")
              ? "Unsupported SQL, whose plan DuckDB cannot serialize (as for a CTE with USING KEY)"
              : "Invalid SQL",
          result.path("error_message").asText());
    }
    return result;
  }

  public static String getType(JsonNode node) {
    return node.path("type").asText();
  }

  /** Returns the unqualified name of a bound function or table function; empty for other nodes. */
  public static String getFunctionName(JsonNode node) {
    JsonNode path = node.path("qname").path("path");
    return path.path(path.size() - 1).asText();
  }

  /** Returns the node types and the column indexes of a plan, without any name. */
  public static List<String> listStructure(JsonNode root) {
    return listObjects(root).stream().map(node -> getType(node) + node.path("index")).toList();
  }

  /** Returns all objects in a tree, the root included, each before its descendants. */
  public static List<JsonNode> listObjects(JsonNode root) {
    List<JsonNode> objects = new ArrayList<>();
    Deque<JsonNode> pendingNodes = new ArrayDeque<>(List.of(root));
    while (!pendingNodes.isEmpty()) {
      JsonNode node = pendingNodes.pop();
      if (node.isObject()) {
        objects.add(node);
      }
      node.forEach(pendingNodes::push);
    }
    return objects;
  }
}
