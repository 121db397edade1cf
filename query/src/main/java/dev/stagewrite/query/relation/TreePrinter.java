package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lets DuckDB print syntax trees. */
public final class TreePrinter {
  static final String SELECT_PREFIX = "SELECT ";
  private static final int PART_DEPTH = 150;
  private static final Set<String> SEPARABLE_CLASSES =
      Set.of("FUNCTION", "CAST", "CASE", "COMPARISON", "CONJUNCTION", "OPERATOR", "SUBQUERY");

  private TreePrinter() {}

  /** Returns the SQL of each query node. */
  public static List<String> formatQueries(Engine engine, List<JsonNode> queries) {
    // DuckDB reads only JSON of limited depth, so deeper expressions are printed separately.
    String prefix = "part_" + Long.toUnsignedString(ThreadLocalRandom.current().nextLong()) + "_";
    List<JsonNode> parts = new ArrayList<>(queries);
    List<String> documents = new ArrayList<>();
    while (documents.size() < parts.size()) {
      documents.add(
          "{\"error\":false,\"statements\":[{\"node\":"
              + cutTree(parts.get(documents.size()), 0, prefix, parts)
              + "}]}");
    }
    List<String> texts =
        engine.query(
            "SELECT json_deserialize_sql(unnest(" + Sql.quoteList(documents) + "))",
            row -> row.getString(1));
    Pattern placeholder = Pattern.compile(prefix + "([0-9]+)");
    for (int index = texts.size() - 1; index >= 0; index--) {
      texts.set(
          index,
          placeholder
              .matcher(texts.get(index))
              .replaceAll(
                  match ->
                      Matcher.quoteReplacement(
                          texts
                              .get(Integer.parseInt(match.group(1)))
                              .substring(SELECT_PREFIX.length()))));
    }
    return texts.subList(0, queries.size());
  }

  /**
   * Returns {@code node} with placeholders for its deepest expressions, which are added to {@code
   * parts}.
   */
  private static JsonNode cutTree(JsonNode node, int depth, String prefix, List<JsonNode> parts) {
    if (depth > PART_DEPTH && SEPARABLE_CLASSES.contains(node.path("class").asText())) {
      parts.add(SyntaxTrees.createSelect(node));
      return SyntaxTrees.createReference(prefix + (parts.size() - 1))
          .put("alias", node.path("alias").asText());
    }
    if (node instanceof ObjectNode object) {
      ObjectNode copy = object.objectNode();
      object.forEachEntry(
          (name, child) -> copy.set(name, cutTree(child, depth + 1, prefix, parts)));
      return copy;
    }
    return node instanceof ArrayNode array
        ? array
            .arrayNode()
            .addAll(
                array.valueStream().map(child -> cutTree(child, depth + 1, prefix, parts)).toList())
        : node;
  }
}
