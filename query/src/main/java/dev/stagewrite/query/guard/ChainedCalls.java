package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Turns {@code x.f(y)} into {@code f(x, y)}, so that every guard sees all arguments of a call. The
 * parser stores {@code x} as the qualifier of the function's name.
 */
final class ChainedCalls {
  private static final Pattern SCHEMA_PATTERN =
      Pattern.compile("(?i)main|system|memory|temp|pg_catalog|information_schema");

  private ChainedCalls() {}

  /**
   * Rewrites {@code query} in place. Returns whether DuckDB would misread the original text: of a
   * qualifier with three or more parts, it reads only the first and the last.
   */
  static boolean rewriteQuery(TreeEditor trees, JsonNode query) {
    List<ObjectNode> calls = listNodes(query).stream().filter(ChainedCalls::isChained).toList();
    boolean isMisread = calls.stream().anyMatch(call -> call.at("/qualified_name/path").size() > 3);
    trees.keepColumnNames(query, calls);
    calls.forEach(ChainedCalls::unchainCall);
    return isMisread;
  }

  private static boolean isChained(JsonNode node) {
    JsonNode path = node.at("/qualified_name/path");
    return hasType(node, "FUNCTION")
        && node.has("schema")
        && !path.valueStream()
            .limit(path.size() - 1L)
            .allMatch(name -> SCHEMA_PATTERN.matcher(name.asText()).matches());
  }

  private static void unchainCall(ObjectNode call) {
    ArrayNode path = call.withArray("/qualified_name/path");
    call.withObject("/qualified_name").putArray("path").add(path.remove(path.size() - 1));
    call.remove(List.of("schema", "catalog"));
    call.withArray("/arguments")
        .insertObject(0)
        .putObject("expression")
        .put("class", "COLUMN_REF")
        .put("type", "COLUMN_REF")
        .set("column_names", path);
  }
}
