package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replaces a table of a FROM clause by a subquery, for samples and for {@code count(t.*)}. */
final class TableGuards {
  private final TreeEditor trees;
  private int markerCount;

  TableGuards(TreeEditor trees) {
    this.trees = trees;
  }

  /** Rewrites {@code node}, a SELECT or a table, in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    boolean isChanged = rewriteSample(node);
    return (hasType(node, "SELECT_NODE") && rewriteRowCounts(node)) || isChanged;
  }

  /** DuckDB's reservoir favours early rows if it is small, or if its input has small chunks. */
  private boolean rewriteSample(ObjectNode node) {
    JsonNode sample = node.path("sample");
    JsonNode table = hasType(node, "SELECT_NODE") ? node.path("from_table") : node;
    if (!sample.path("method").asText().equalsIgnoreCase("reservoir")
        || sample.path("is_percentage").asBoolean()
        || hasType(table, "EMPTY")) {
      return false;
    }
    if (hasType(table, "JOIN")) {
      throw StagewriteException.ofInvalidInput(
          "A sample of n rows of a join favours early rows in DuckDB; use ORDER BY random() LIMIT n, or put the join in a subquery");
    }
    node.remove("sample");
    wrapTable(
        (ObjectNode) table,
        "FROM original ORDER BY %s LIMIT %d"
            .formatted(
                sample.path("repeatable").asBoolean()
                    ? "hash(row_number() OVER (), " + sample.path("seed").asLong() + ")"
                    : "random()",
                sample.at("/sample_size/value").asLong()));
    return true;
  }

  /** Above an outer join, DuckDB takes a row whose columns are all NULL for a missing one. */
  private boolean rewriteRowCounts(ObjectNode select) {
    List<ObjectNode> nodes = listOwnNodes(select);
    if (nodes.stream()
        .noneMatch(node -> node.path("join_type").asText().matches("LEFT|RIGHT|FULL"))) {
      return false;
    }
    Map<String, List<ObjectNode>> starsByTable =
        nodes.stream()
            .filter(
                node -> getFunctionName(node).equals("count") && !node.path("distinct").asBoolean())
            .flatMap(call -> listArguments(call).stream())
            .filter(star -> star.has("relation_name") && !star.path("columns").asBoolean())
            .map(ObjectNode.class::cast)
            .collect(
                Collectors.groupingBy(
                    star -> star.path("relation_name").asText().toLowerCase(Locale.ROOT)));
    starsByTable.forEach(
        (name, stars) -> {
          StagewriteException refusal =
              StagewriteException.ofInvalidInput(
                  "In this query, DuckDB's count(%s.*) omits rows whose columns are all NULL; count a column that is never NULL",
                  name);
          ObjectNode table =
              listTables(select.path("from_table"))
                  .filter(candidate -> getTableName(candidate).equalsIgnoreCase(name))
                  .findFirst()
                  .orElseThrow(() -> refusal);
          String marker = "stagewrite_row_" + markerCount++;
          trees.keepColumnNames(select, stars);
          stars.forEach(star -> trees.replaceExpression(star, marker));
          TreeEditor.hideColumn(select, name, marker, () -> refusal);
          wrapTable(table, "SELECT *, true AS " + marker + " FROM original");
        });
    return !starsByTable.isEmpty();
  }

  static Stream<ObjectNode> listTables(JsonNode table) {
    return hasType(table, "JOIN")
        ? Stream.concat(listTables(table.path("left")), listTables(table.path("right")))
        : Stream.of((ObjectNode) table);
  }

  /** Returns the name that qualifies the columns of {@code table}; empty if it has none. */
  static String getTableName(JsonNode table) {
    return table
        .path("alias")
        .asText(table.path("table_name").asText(getFunctionName(table.path("function"))));
  }

  /** Replaces {@code table} by {@code query}, which reads it, under the same name. */
  private void wrapTable(ObjectNode table, String query) {
    String name = getTableName(table);
    ObjectNode wrapper = trees.createQuery("FROM (" + query + ")").withObject("/from_table");
    wrapper.withObject("/subquery/node").set("from_table", table.deepCopy());
    table.removeAll().setAll(wrapper);
    table.put("alias", name);
  }
}
