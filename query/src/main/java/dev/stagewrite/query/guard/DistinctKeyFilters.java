package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isSameExpression;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Copies comparisons of a DISTINCT ON key with constants below {@link
 * AggregateOrderGuard#blockFilterPushdown}. They keep or remove all rows of a key.
 */
final class DistinctKeyFilters {
  private static final String TERM_TYPES =
      "COMPARE_.*|CONJUNCTION_.*|OPERATOR_(NOT|IS_NULL|IS_NOT_NULL)|COLUMN_REF|VALUE_CONSTANT";

  private DistinctKeyFilters() {}

  /** Returns an equivalent of {@code sql}, or {@code sql} itself if it has no such comparison. */
  static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    if (!AggregateOrderGuard.DISTINCT_ON_PATTERN.matcher(sql).find()) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode root = trees.parseQuery(sql);
    QueryScopes scopes = new QueryScopes(engine, trees, inputs, root);
    boolean isChanged = false;
    for (ObjectNode node : TreeEditor.listNodes(root)) {
      isChanged |= copyFilters(trees, scopes, root, node);
    }
    return isChanged ? trees.formatQuery(root) + "\n" : sql;
  }

  /** Returns whether it changed the input of {@code reader}, a SELECT in {@code root}. */
  private static boolean copyFilters(
      TreeEditor trees, QueryScopes scopes, JsonNode root, JsonNode reader) {
    JsonNode table = reader.path("from_table");
    String tableName = table.path("table_name").asText();
    if (!reader.hasNonNull("where_clause")
        || reader.hasNonNull("sample")
        || table.hasNonNull("sample")) {
      return false;
    }
    Optional<JsonNode> cte = scopes.findCte(table).map(entry -> entry.path("value"));
    JsonNode select = cte.map(value -> value.path("query_node")).orElse(table.at("/subquery/node"));
    if (!acceptsKeyFilters(select)
        || !table.path("column_name_alias").isEmpty()
        || (cte.isPresent()
            && (!cte.get().path("aliases").isEmpty()
                || root.findValuesAsText("table_name").stream()
                        .filter(tableName::equalsIgnoreCase)
                        .count()
                    > 1))) {
      return false;
    }
    boolean isChanged = false;
    for (JsonNode term : SyntaxTrees.listConjuncts(reader.path("where_clause").deepCopy())) {
      if (isComparison(term)
          && substituteKeys(trees, term, table.path("alias").asText(tableName), select)) {
        trees.keepColumnNames(root, List.of(select));
        ((ObjectNode) select)
            .set(
                "where_clause",
                select.hasNonNull("where_clause")
                    ? trees.createExpression("$1 AND $2", select.get("where_clause"), term)
                    : term);
        isChanged = true;
      }
    }
    return isChanged;
  }

  private static boolean acceptsKeyFilters(JsonNode select) {
    return AggregateOrderGuard.selectsFirstRows(select)
        && select.path("modifiers").valueStream().skip(1).noneMatch(QueryGuards::mayRemoveRows)
        && !select.hasNonNull("sample")
        && TreeEditor.listOwnNodes(select).stream()
            .noneMatch(
                node ->
                    node.path("class").asText().equals("WINDOW")
                        || TreeEditor.isCall(node, "unnest", "unlist"));
  }

  /** A function or a cast of a key could distinguish values that DISTINCT ON takes for equal. */
  private static boolean isComparison(JsonNode node) {
    if (hasType(node, "OPERATOR_CAST")) {
      return hasType(node.path("child"), "VALUE_CONSTANT");
    }
    return (!node.has("class") || node.path("type").asText().matches(TERM_TYPES))
        && node.valueStream().allMatch(DistinctKeyFilters::isComparison);
  }

  /** Replaces the columns of {@code term} by keys, and returns false if one is not a key. */
  private static boolean substituteKeys(
      TreeEditor trees, JsonNode term, String tableName, JsonNode select) {
    for (JsonNode column : term.findParents("column_names")) {
      JsonNode names = column.path("column_names");
      Optional<JsonNode> key = findKey(trees, select, getColumnName(column));
      if (key.isEmpty()
          || names.size() > 2
          || (names.size() == 2 && !names.path(0).asText().equalsIgnoreCase(tableName))) {
        return false;
      }
      trees.replaceExpression((ObjectNode) column, "$1", key.get());
    }
    return true;
  }

  /** Returns the key of {@code select} that is certainly its result column {@code name}. */
  private static Optional<JsonNode> findKey(TreeEditor trees, JsonNode select, String name) {
    List<JsonNode> items =
        select
            .path("select_list")
            .valueStream()
            .filter(
                item ->
                    item.path("alias").asText(getColumnName(item)).equalsIgnoreCase(name)
                        || item.findValuesAsText("class").contains("STAR"))
            .toList();
    return select
        .at("/modifiers/0/distinct_on_targets")
        .valueStream()
        .filter(key -> items.size() == 1 && getColumnName(key).equalsIgnoreCase(name))
        .filter(
            key ->
                TreeEditor.listColumnPaths(key).equals(TreeEditor.listColumnPaths(items.get(0)))
                    ? isSameExpression(key, items.get(0))
                    : key.path("column_names").size() == 1
                        && trees.formatExpression(items.get(0)).equals("*"))
        .findFirst();
  }
}
