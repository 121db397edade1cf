package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * DuckDB evaluates a correlated subquery once for outer values that compare as equal, such as one
 * month and 30 days. This adds the text of each outer interval to the correlated columns.
 */
final class CorrelatedIntervalGuard {
  private final Engine engine;
  private final Map<String, List<Column>> inputs;
  private final TreeEditor trees;
  private final ObjectNode query;
  private int markerCount;

  CorrelatedIntervalGuard(Engine engine, ObjectNode query, Map<String, List<Column>> inputs) {
    this.engine = engine;
    this.inputs = inputs;
    this.query = query;
    trees = new TreeEditor(engine);
  }

  /** Rewrites the query, which {@code plan} was bound from, and returns whether it changed. */
  boolean rewriteQuery(BoundPlan plan) {
    if (!plan.hasCorrelatedInterval()) {
      return false;
    }
    Set<String> columnNames =
        query.findValues("column_names").stream()
            .flatMap(JsonNode::valueStream)
            .map(name -> name.asText().toLowerCase(Locale.ROOT))
            .collect(Collectors.toCollection(TreeSet::new));
    for (String columnName : columnNames) {
      for (ObjectNode select : listNodes(query)) {
        if (hasType(select, "SELECT_NODE") && !hasType(select.path("from_table"), "EMPTY")) {
          TableGuards.listTables(select.path("from_table"))
              .toList()
              .forEach(table -> addMarker(select, table, columnName));
        }
      }
    }
    return markerCount > 0;
  }

  /** The replacement equals the reference, so it is also right for an inner column of that name. */
  private void addMarker(ObjectNode select, ObjectNode table, String columnName) {
    List<ObjectNode> references = listReferences(select, table, columnName);
    if (references.isEmpty()) {
      return;
    }
    String marker = "stagewrite_interval_" + markerCount;
    ObjectNode original = table.objectNode().setAll(table);
    // Unlike a column reference, COLUMNS cannot bind to a column of an outer query.
    ObjectNode wrapper =
        trees
            .createQuery(
                "FROM (SELECT *, COLUMNS([%s])::VARCHAR AS %s FROM original)"
                    .formatted(Sql.quoteLiteral(columnName), marker))
            .withObject("/from_table");
    wrapper.withObject("/subquery/node").set("from_table", original);
    table.removeAll().setAll(wrapper.put("alias", TableGuards.getTableName(original)));
    if (!hasIntervalColumn(table, marker)) {
      table.removeAll().setAll(original);
      return;
    }
    hideMarker(select, TableGuards.getTableName(table), marker, columnName);
    for (JsonNode item : select.path("select_list")) {
      if (!item.has("alias")
          && item.findValue("subquery") != null
          && listOwnNodes(item).stream().noneMatch(node -> hasType(node, "STAR"))) {
        ((ObjectNode) item).put("alias", trees.formatExpression(item));
      }
    }
    for (ObjectNode reference : references) {
      if (!reference.has("alias") && isSelectItem(select, reference)) {
        reference.put("alias", TreeEditor.getColumnName(reference));
      }
      trees.replaceExpression(
          reference, "CASE WHEN " + marker + " = '' THEN NULL ELSE $1 END", reference);
    }
    markerCount++;
    if (bindQuery().findNodes(node -> node.has("plans")).isEmpty()) {
      throw createRefusal(columnName);
    }
  }

  private static boolean isSelectItem(JsonNode root, JsonNode reference) {
    return containsNode(
        listNodes(root).stream().flatMap(node -> node.path("select_list").valueStream()),
        reference);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean containsNode(Stream<? extends JsonNode> nodes, JsonNode target) {
    return nodes.anyMatch(node -> node == target);
  }

  /** Binds the query with {@code marker} computed, but not among the columns of {@code table}. */
  private boolean hasIntervalColumn(ObjectNode table, String marker) {
    ObjectNode subquery = table.withObject("/subquery");
    JsonNode original = subquery.get("node");
    ObjectNode probe = trees.createQuery("SELECT * EXCLUDE (" + marker + ") FROM (SELECT 1)");
    probe.withObject("/from_table/subquery").set("node", original);
    subquery.set("node", probe);
    BoundPlan plan = bindQuery();
    subquery.set("node", original);
    return !plan.findNodes(
            node ->
                node.path("alias").asText().equals(marker)
                    && BoundPlan.containsType(BoundPlan.getOperand(node, 0), "INTERVAL"))
        .isEmpty();
  }

  private BoundPlan bindQuery() {
    return new BoundPlan(engine, trees.formatQuery(query), query, inputs);
  }

  /** The stars of subqueries and of count(*) do not see the marker. */
  private static void hideMarker(
      ObjectNode select, String tableName, String marker, String columnName) {
    ObjectNode visibleItems = select.objectNode();
    visibleItems
        .putArray("select_list")
        .addAll(
            listOwnNodes(select.path("select_list")).stream()
                .filter(
                    node ->
                        hasType(node, "STAR")
                            ? (node.path("columns").asBoolean() || isSelectItem(select, node))
                            : (hasType(node, "COLUMN_REF")
                                || hasType(node, "POSITIONAL_REFERENCE")))
                .toList());
    TreeEditor.hideColumn(visibleItems, tableName, marker, () -> createRefusal(columnName));
  }

  /** Omits the operands of comparisons, whose results are the same for equal intervals. */
  private static List<ObjectNode> listReferences(
      ObjectNode select, ObjectNode table, String columnName) {
    String tableName = TableGuards.getTableName(table);
    return listOwnNodes(select).stream()
        .flatMap(
            node ->
                node.has("subquery_type")
                    ? Stream.of(node.path("subquery"))
                    : (hasType(node, "JOIN")
                            && node.path("join_type").asText("INNER").matches("INNER|LEFT")
                            && containsNode(TableGuards.listTables(node.path("left")), table))
                        ? Stream.of(node.path("right"))
                        : Stream.empty())
        .flatMap(CorrelatedIntervalGuard::listUncomparedColumns)
        .filter(
            node ->
                node.at(
                        "/column_names/"
                            + (node.path("column_names").size() > 1
                                    && node.at("/column_names/0")
                                        .asText()
                                        .equalsIgnoreCase(tableName)
                                ? 1
                                : 0))
                    .asText()
                    .equalsIgnoreCase(columnName))
        .toList();
  }

  private static Stream<ObjectNode> listUncomparedColumns(JsonNode node) {
    return hasType(node, "COLUMN_REF")
        ? Stream.of((ObjectNode) node)
        : node.valueStream()
            .filter(
                child ->
                    !(hasType(child, "COLUMN_REF")
                        && node.path("class").asText().matches("COMPARISON|BETWEEN")))
            .flatMap(CorrelatedIntervalGuard::listUncomparedColumns);
  }

  private static StagewriteException createRefusal(String columnName) {
    return StagewriteException.ofInvalidInput(
        "In this correlated subquery, DuckDB can exchange 30 days for one month in the interval '%s'. Compute the outer rows in a subquery of FROM, and select its columns by name",
        columnName);
  }
}
