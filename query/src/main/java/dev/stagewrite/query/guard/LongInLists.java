package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Turns a filter's long IN list of literals into a subquery over one JSON text. The syntax trees
 * and plans of 100,000 literals take gigabytes, and every batch would parse the list again.
 */
public final class LongInLists {
  private static final int MINIMUM_LENGTH = 1_000;

  private LongInLists() {}

  /**
   * Returns an equivalent of {@code sql}, or {@code sql} itself if it has no such list. The result
   * does not bind if a list is in a lambda, or if its literals need a cast that only literals get.
   */
  public static String rewriteSql(Engine engine, String sql) {
    if (sql.length() < 2 * MINIMUM_LENGTH) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);

    boolean isChanged = false;
    for (JsonNode filter : query.findValues("where_clause")) {
      for (ObjectNode node : TreeEditor.listNodes(filter)) {
        isChanged |= rewriteList(trees, node);
      }
    }
    return isChanged ? trees.formatQuery(query) + "\n" : sql;
  }

  private static boolean rewriteList(TreeEditor trees, ObjectNode node) {
    boolean isNegated = TreeEditor.hasType(node, "COMPARE_NOT_IN");
    JsonNode operands = node.path("children");
    if (!(isNegated || TreeEditor.hasType(node, "COMPARE_IN"))
        || operands.size() <= MINIMUM_LENGTH) {
      return false;
    }
    List<JsonNode> literals =
        operands.valueStream().skip(1).map(operand -> operand.path("literal")).toList();
    List<String> texts = literals.stream().map(literal -> literal.path("text").asText()).toList();
    Set<String> kinds =
        literals.stream().map(literal -> literal.path("kind").asText()).collect(Collectors.toSet());
    boolean hasIntegers =
        kinds.equals(Set.of("INTEGER"))
            && texts.stream().allMatch(Pattern.compile("-?[0-9]{1,18}").asMatchPredicate());
    if (!hasIntegers && !kinds.equals(Set.of("STRING"))) {
      return false;
    }
    TreeEditor.replaceNode(
        node,
        trees.createExpression(
            "($1 %s IN (SELECT CAST(value ->> '$' AS %s) FROM json_each(%s)))"
                .formatted(
                    isNegated ? "NOT" : "",
                    hasIntegers ? "BIGINT" : "VARCHAR",
                    Sql.quoteLiteral(Json.MAPPER.valueToTree(texts))),
            operands.get(0)));
    return true;
  }
}
