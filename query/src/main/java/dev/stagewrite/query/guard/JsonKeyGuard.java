package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.BoundPlan.getConstantText;
import static dev.stagewrite.query.guard.BoundPlan.getOperand;
import static dev.stagewrite.query.guard.BoundPlan.getTypeId;
import static dev.stagewrite.query.guard.BoundPlan.isBoundCall;
import static dev.stagewrite.query.guard.BoundPlan.isConstant;
import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Sql;
import java.util.IdentityHashMap;
import java.util.regex.Pattern;

/**
 * DuckDB turns the key of a JSON lookup into a path without escaping it, and takes a subscript of
 * digits for an array index. This passes such a key as a JSON pointer.
 */
final class JsonKeyGuard {
  private static final String LOOKUP_FUNCTIONS =
      "->>|json_(extract(_string|_path(_text)?)?|value|exists|type|keys|array_length)";
  private static final Pattern SPECIAL_CHARACTER_PATTERN = Pattern.compile("[\"\\\\]");

  /** A text that starts with $ or / is already a path. */
  private static final String KEY_TEMPLATE =
      "CASE WHEN regexp_matches($1, '[\"\\\\]') AND left($1, 1) NOT IN ('$', '/')"
          + " THEN '/' || replace(replace($1, '~', '~0'), '/', '~1') ELSE $1::VARCHAR END";

  private static final String KEY_LAMBDA =
      "lambda stagewrite_key: " + KEY_TEMPLATE.replace("$1", "stagewrite_key");

  private final TreeEditor trees;
  private final IdentityHashMap<JsonNode, JsonNode> lookups;

  /** {@code query} must still be the tree that {@code plan} was bound from. */
  JsonKeyGuard(TreeEditor trees, BoundPlan plan, JsonNode query) {
    this.trees = trees;
    lookups = plan.matchExpressions(query, JsonKeyGuard::mayMisreadKey);
  }

  static boolean mayMisreadKey(JsonNode bound) {
    if (!isBoundCall(bound, LOOKUP_FUNCTIONS)) {
      return false;
    }
    JsonNode key = getOperand(bound, 1);
    if (getTypeId(key).equals("LIST")) {
      // JSON escapes both special characters with a backslash.
      return key.toString().contains("\\");
    }
    return TypedGuards.isText(key)
        && (!isConstant(key)
            || getConstantText(key).matches("\\$\\[\\d+]")
            || SPECIAL_CHARACTER_PATTERN
                .matcher(getConstantText(key).replaceFirst("(?s)^\\$\\.\"(.*)\"$", "$1"))
                .find());
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    JsonNode bound = lookups.get(node);
    if (bound == null) {
      return false;
    }
    if (hasType(node, "COLUMN_REF")) {
      return refuseFieldName(node);
    }
    JsonNode key =
        node.at(
            switch (node.path("class").asText()) {
              case "LAMBDA" -> "/expr";
              case "OPERATOR" -> "/children/1";
              default -> "/arguments/1/expression";
            });
    boolean isSubscript = hasType(node, "ARRAY_EXTRACT") || hasType(node, "STRUCT_EXTRACT");
    if (!key.isObject() || (node.path("class").asText().equals("OPERATOR") && !isSubscript)) {
      return false;
    }
    if (isSubscript && key.has("literal")) {
      return key.at("/literal/kind").asText().equals("STRING")
          && rewriteSubscript(node, key.at("/literal/text").asText());
    }
    JsonNode boundKey = getOperand(bound, 1);
    if (isConstant(boundKey) && getConstantText(boundKey).matches("(?s)[$/].*")) {
      return false;
    }
    return trees.replaceExpression(
        (ObjectNode) key,
        getTypeId(boundKey).equals("LIST")
            ? "list_transform($1, " + KEY_LAMBDA + ")"
            : (hasType(key, "COLUMN_REF") || key.has("literal"))
                ? KEY_TEMPLATE
                : "list_transform([$1], " + KEY_LAMBDA + ")[1]",
        key);
  }

  /** A pointer of digits reads both an object's key and an array's index. */
  private boolean rewriteSubscript(ObjectNode node, String key) {
    JsonNode pointer =
        trees.createExpression(Sql.quoteLiteral("/" + key.replace("~", "~0").replace("/", "~1")));
    boolean isOtherNumber =
        !key.matches("0|[1-9]\\d*") && !SPECIAL_CHARACTER_PATTERN.matcher(key).find();
    return trees.replaceExpression(
        node,
        isOtherNumber ? "coalesce(json_extract($1, $2), $3)" : "json_extract($1, $2)",
        node.at("/children/0"),
        pointer,
        node);
  }

  private static boolean refuseFieldName(JsonNode reference) {
    String name = TreeEditor.getColumnName(reference);
    if (reference.path("column_names").size() > 1
        && SPECIAL_CHARACTER_PATTERN.matcher(name).find()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB misreads the JSON key %s after a dot; read it with the operator ->", name);
    }
    return false;
  }
}
