package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.countColumns;
import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.isSameExpression;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.stream.Stream;

/** Rewrites or refuses the keys of GROUP BY that DuckDB's binder confuses. */
final class GroupingGuards {
  private GroupingGuards() {}

  /** Rewrites {@code select} in place, and returns whether it changed. */
  static boolean rewriteSelect(TreeEditor trees, ObjectNode select) {
    List<JsonNode> keys =
        select
            .path("group_expressions")
            .valueStream()
            .flatMap(key -> isCall(key, "row") ? listArguments(key).stream() : Stream.of(key))
            .toList();
    if (keys.isEmpty()) {
      return false;
    }
    boolean hasGroupingSets = select.path("group_sets").size() > 1;
    List<JsonNode> items = select.path("select_list").valueStream().toList();
    boolean isChanged = false;
    for (int index = 0; index < items.size(); index++) {
      JsonNode item = items.get(index);
      int position = index + 1;
      boolean hasPosition = keys.stream().anyMatch(key -> getPosition(key) == position);
      boolean hasAlias = keys.stream().anyMatch(key -> isAliasReference(key, item));
      boolean hasExpression =
          keys.stream().anyMatch(key -> getPosition(key) == 0 && isSameExpression(key, item));
      if (hasGroupingSets
          ? Stream.of(hasPosition, hasAlias, hasExpression).filter(isUsed -> isUsed).count() > 1
          : hasPosition && hasAlias && readsKeyAgain(select, item)) {
        throw StagewriteException.ofInvalidInput(
            "GROUP BY names '%s' by its position and by its alias, or by one of them and its expression, which DuckDB groups wrongly; use one of them",
            item.path("alias").asText(trees.formatExpression(item)));
      }
      refuseNumericAlias(select, keys, item);
      if (hasGroupingSets && (hasPosition || hasAlias) && isConstant(item)) {
        isChanged |= markConstant(trees, select, item, position);
      }
    }
    for (int index = 0; hasGroupingSets && index < keys.size(); index++) {
      JsonNode key = keys.get(index);
      if (getPosition(key) == 0 && isConstant(key)) {
        int marker = items.size() + index + 1;
        items.stream()
            .filter(item -> isSameExpression(item, key))
            .forEach(item -> markConstant(trees, select, item, marker));
        isChanged |= markConstant(trees, select, key, marker);
      }
    }
    return isChanged;
  }

  /** Returns 0 unless {@code key} is the position of a select item. */
  private static int getPosition(JsonNode key) {
    return key.at("/literal/kind").asText().equals("INTEGER") ? key.at("/literal/text").asInt() : 0;
  }

  /** An input column of the alias's name takes precedence, so an item that reads one is exempt. */
  private static boolean isAliasReference(JsonNode key, JsonNode item) {
    return TreeEditor.refersToAlias(key, item)
        && listNodes(item).stream()
            .noneMatch(node -> getColumnName(node).equalsIgnoreCase(getColumnName(key)));
  }

  /** An item that is grouped twice becomes two groups, and other clauses read the constant one. */
  private static boolean readsKeyAgain(JsonNode select, JsonNode item) {
    Stream<JsonNode> sortOperands =
        select.path("modifiers").findValues("orders").stream()
            .flatMap(JsonNode::valueStream)
            .map(order -> order.path("expression"))
            .filter(key -> !key.has("column_names"));
    return select.hasNonNull("having")
        || select.hasNonNull("qualify")
        || Stream.concat(Stream.of(select.path("select_list")), sortOperands)
            .flatMap(expression -> listNodes(expression).stream())
            .anyMatch(node -> TreeEditor.refersToAlias(node, item));
  }

  /** The binder keeps the keys that are positions among the aliases, under their digits. */
  private static void refuseNumericAlias(JsonNode select, List<JsonNode> keys, JsonNode item) {
    if (item.path("alias").asText().matches("\\d+")
        && keys.stream().anyMatch(key -> getPosition(key) > 0)
        && listOwnNodes(select).stream().anyMatch(node -> isAliasReference(node, item))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB takes the alias \"%s\" for a position in GROUP BY; group by expressions, or use another alias",
          item.path("alias").asText());
    }
  }

  private static boolean isConstant(JsonNode expression) {
    return countColumns(expression) == 0
        && !TreeEditor.isVolatile(expression)
        && listNodes(expression).stream()
            .noneMatch(node -> hasType(node, "STAR") || hasType(node, "POSITIONAL_REFERENCE"));
  }

  /**
   * The binder takes every constant that equals a key for that key, which is NULL in a total row.
   * So the key, and the arguments of GROUPING that repeat it, become an expression that equals no
   * other.
   */
  private static boolean markConstant(
      TreeEditor trees, JsonNode select, JsonNode constant, int marker) {
    String template = "CASE WHEN 'stagewrite_key_" + marker + "' IS NOT NULL THEN $1 END";
    listOwnNodes(select).stream()
        .filter(node -> hasType(node, "GROUPING_FUNCTION"))
        .flatMap(call -> call.path("children").valueStream())
        .filter(argument -> isSameExpression(argument, constant))
        .forEach(argument -> trees.replaceExpression((ObjectNode) argument, template, argument));
    if (select.path("select_list").valueStream().toList().contains(constant)
        && constant.path("alias").asText().isEmpty()) {
      ((ObjectNode) constant).put("alias", trees.formatExpression(constant));
    }
    return trees.replaceExpression((ObjectNode) constant, template, constant);
  }
}
