package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Builds a map with constant keys by casting a struct. DuckDB's {@code map} function checks the
 * keys of every row for duplicates, which takes eight times as long (journal/parquet-encoder.md).
 */
final class MapLiterals {
  private static final Pattern KEY_PATTERN = Pattern.compile("'([^']+)'");

  private MapLiterals() {}

  /** Returns whether it changed {@code node}. The cast would drop a collation of the values. */
  static boolean rewriteNode(TreeEditor trees, ObjectNode node, List<ObjectNode> allNodes) {
    if (!TreeEditor.isCall(node, "map")) {
      return false;
    }
    List<JsonNode> lists = SyntaxTrees.listArguments(node);
    if (lists.size() != 2
        || !lists.stream().allMatch(list -> TreeEditor.isCall(list, "list_value"))
        || allNodes.stream().anyMatch(other -> TreeEditor.hasType(other, "COLLATE"))) {
      return false;
    }
    List<JsonNode> keys = SyntaxTrees.listArguments(lists.get(0));
    List<JsonNode> values = SyntaxTrees.listArguments(lists.get(1));
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    StringJoiner template = new StringJoiner(", ", "cast_to_type(struct_pack(", "), $1)");
    for (JsonNode key : keys) {
      Matcher matcher = KEY_PATTERN.matcher(trees.formatExpression(key));
      if (!matcher.matches() || !names.add(matcher.group(1))) {
        return false;
      }
      template.add(Sql.quoteIdentifier(matcher.group(1)) + " := $" + (names.size() + 1));
    }
    if (keys.size() != values.size() || TreeEditor.countColumns(node) == 0) {
      return false;
    }
    TreeEditor.replaceNode(
        node,
        trees.createExpression(
            template.toString(),
            Stream.concat(Stream.of(node.deepCopy().without("alias")), values.stream())
                .toArray(JsonNode[]::new)));
    return true;
  }
}
