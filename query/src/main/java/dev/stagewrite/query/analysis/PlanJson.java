package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.JsonObject;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.syntax.SqlError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Reads serialized syntax trees for the stage planner. New code uses {@link SqlParser}. */
public final class PlanJson {
  private PlanJson() {}

  /** Returns the syntax trees of {@code sql}. The result may describe an error. */
  public static JsonNode parseSql(Engine engine, String sql) {
    String call =
        "SELECT json_serialize_sql(%s, skip_default := true)::VARCHAR"
            .formatted(Sql.quoteLiteral(sql));
    return JsonObject.parseText(engine.query(call, row -> row.getString(1)).get(0));
  }

  /** Returns {@code result}, or throws the error that it describes. */
  public static JsonNode requireSuccess(JsonNode result) {
    Optional<SqlError> error = SqlError.find(result);
    if (error.isPresent()) {
      throw error.get().toException();
    }
    return result;
  }

  public static String getType(JsonNode node) {
    return node.path("type").asText();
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
