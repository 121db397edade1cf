package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.countColumns;
import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.replaceNode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
import java.util.List;

/** Rewrites or refuses clauses of a query. */
final class QueryGuards {
  private final TreeEditor trees;
  private final OuterAsofGuard asofGuard;

  QueryGuards(TreeEditor trees) {
    this.trees = trees;
    asofGuard = new OuterAsofGuard(trees);
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    if (hasType(node, "SELECT_NODE")) {
      refuseRepeatedGroup(node);
      refuseColumnsOfMergedKey(node);
      boolean hasAsofJoin = asofGuard.rewriteJoins(node, node.path("from_table"));
      return rewriteDistinctUnnest(node) || hasAsofJoin;
    }
    if (node.path("subquery_type").asText().matches("EXISTS|NOT_EXISTS|ANY")) {
      return rewriteRangeCondition(node.at("/subquery/node/where_clause"), 3);
    }
    if (!node.path("ref_type").asText().equals("REGULAR")) {
      return false;
    }
    String joinType = node.path("join_type").asText();
    // The optimizer can make an outer join an anti-join, which needs a third comparison to fail.
    return joinType.matches("SEMI|ANTI")
        ? rewriteRangeCondition(node.path("condition"), 3)
        : joinType.matches("LEFT|RIGHT") && rewriteRangeCondition(node.path("condition"), 4);
  }

  /**
   * A semi-join or anti-join on two inequalities and a residual predicate loses NULLs and rows. All
   * inequalities but the first become residual predicates too, which selects another operator.
   */
  private boolean rewriteRangeCondition(JsonNode condition, int minimumConjunctCount) {
    List<JsonNode> conjuncts = new ArrayList<>();
    addConjuncts(condition, conjuncts);
    if (conjuncts.size() < minimumConjunctCount
        || conjuncts.stream().filter(QueryGuards::isInequality).count() < 2
        || conjuncts.stream().filter(conjunct -> countColumns(conjunct) > 1).count() < 3
        || conjuncts.stream().allMatch(QueryGuards::comparesTwoColumns)) {
      return false;
    }
    ObjectNode conjunction = trees.createExpression("true AND true");
    ArrayNode children = conjunction.putArray("children");
    boolean hasInequality = false;
    for (JsonNode conjunct : conjuncts) {
      children.add(
          hasInequality && isInequality(conjunct)
              ? trees.createExpression("coalesce($1, false)", conjunct)
              : conjunct);
      hasInequality |= isInequality(conjunct);
    }
    replaceNode((ObjectNode) condition, conjunction);
    return true;
  }

  private void addConjuncts(JsonNode condition, List<JsonNode> conjuncts) {
    if (hasType(condition, "CONJUNCTION_AND")) {
      condition.path("children").forEach(child -> addConjuncts(child, conjuncts));
    } else if (hasType(condition, "COMPARE_BETWEEN") && countColumns(condition) > 1) {
      JsonNode input = condition.path("input");
      conjuncts.add(trees.createExpression("$1 >= $2", input, condition.path("lower")));
      conjuncts.add(trees.createExpression("$1 <= $2", input, condition.path("upper")));
    } else {
      conjuncts.add(condition);
    }
  }

  private static boolean isInequality(JsonNode node) {
    return node.path("type").asText().matches("COMPARE_(LESS|GREATER)THAN.*")
        && countColumns(node.path("left")) > 0
        && countColumns(node.path("right")) > 0;
  }

  private static boolean comparesTwoColumns(JsonNode node) {
    return countColumns(node.path("left")) == 1 && countColumns(node.path("right")) == 1;
  }

  /** DISTINCT compares as many columns as the select list has before a struct is expanded. */
  private boolean rewriteDistinctUnnest(ObjectNode select) {
    JsonNode firstModifier = select.at("/modifiers/0");
    if (!hasType(firstModifier, "DISTINCT_MODIFIER")
        || !firstModifier.path("distinct_on_targets").isEmpty()
        || select
            .path("select_list")
            .valueStream()
            .noneMatch(item -> isCall(item, "unnest", "unlist"))) {
      return false;
    }
    for (JsonNode modifier : select.path("modifiers")) {
      for (JsonNode order : modifier.path("orders")) {
        ((ObjectNode) order).set("expression", toResultColumn(order.path("expression"), select));
      }
    }
    ObjectNode outer = trees.createQuery("FROM (SELECT 1)");
    outer.set("modifiers", select.remove("modifiers"));
    outer.set("cte_map", select.replace("cte_map", outer.get("cte_map")));
    outer.withObject("/from_table/subquery").set("node", select.deepCopy());
    replaceNode(select, outer);
    return true;
  }

  /** Returns a reference to the column of {@code select} that computes {@code key}, if any does. */
  private JsonNode toResultColumn(JsonNode key, JsonNode select) {
    String name = getColumnName(key);
    for (JsonNode item : select.path("select_list")) {
      if (trees.formatExpression(item).equalsIgnoreCase(trees.formatExpression(key))) {
        name = item.path("alias").asText(name.isEmpty() ? trees.formatExpression(item) : name);
      }
    }
    boolean isAlias =
        select.path("select_list").valueStream().anyMatch(item -> refersToAlias(key, item));
    return name.isEmpty() || isAlias ? key : trees.createExpression(Sql.quoteIdentifier(name));
  }

  /** An item that is grouped by position and by alias becomes two groups, one of them constant. */
  private static void refuseRepeatedGroup(JsonNode select) {
    if (!select.hasNonNull("having") && select.path("group_sets").size() <= 1) {
      return;
    }
    JsonNode groups = select.path("group_expressions");
    for (JsonNode group : groups) {
      JsonNode item = select.path("select_list").path(group.at("/literal/text").asInt() - 1);
      if (groups.valueStream().anyMatch(other -> refersToAlias(other, item))
          && listNodes(item).stream()
              .noneMatch(
                  node -> getColumnName(node).equalsIgnoreCase(item.path("alias").asText()))) {
        throw StagewriteException.ofInvalidInput(
            "GROUP BY names '%s' by its position and by its alias, which DuckDB groups wrongly; use one of them",
            item.path("alias").asText());
      }
    }
  }

  /** COLUMNS with a list or a lambda omits the merged key of a full join. */
  private static void refuseColumnsOfMergedKey(JsonNode select) {
    if (hasMergedKey(select.path("from_table"))
        && listNodes(select.path("select_list")).stream()
            .anyMatch(
                node ->
                    hasType(node, "STAR")
                        && node.hasNonNull("expr")
                        && !hasType(node.path("expr"), "VALUE_CONSTANT"))) {
      throw StagewriteException.ofInvalidInput(
          "COLUMNS with a list or a lambda omits the key of a FULL JOIN with USING in DuckDB; name the columns, or put the join in a subquery");
    }
  }

  private static boolean hasMergedKey(JsonNode table) {
    return hasType(table, "JOIN")
        && ((table.path("join_type").asText().equals("FULL") && !table.hasNonNull("condition"))
            || hasMergedKey(table.path("left"))
            || hasMergedKey(table.path("right")));
  }

  private static boolean refersToAlias(JsonNode expression, JsonNode item) {
    return expression.path("column_names").size() == 1
        && getColumnName(expression).equalsIgnoreCase(item.path("alias").asText());
  }
}
