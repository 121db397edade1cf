package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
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

  private void addMarker(ObjectNode select, ObjectNode table, String columnName) {
    List<ObjectNode> candidates = listReferences(select, table, columnName);
    if (candidates.isEmpty()) {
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
    boolean isInterval = hasIntervalColumn(table, marker);
    table.removeAll().setAll(original);
    if (!isInterval) {
      return;
    }
    trees.keepColumnNames(query, candidates);
    List<ObjectNode> references = filterOuterReferences(select, table, columnName, candidates);
    if (references.isEmpty()) {
      return;
    }
    table.removeAll().setAll(wrapper);
    hideMarker(select, TableGuards.getTableName(table), marker, columnName);
    for (ObjectNode reference : references) {
      trees.replaceExpression(
          reference, "CASE WHEN " + marker + " = '' THEN NULL ELSE $1 END", reference);
    }
    markerCount++;
    if (bindQuery().findNodes(node -> node.has("plans")).isEmpty()) {
      throw createRefusal(columnName);
    }
  }

  /**
   * Omits the inner columns, aliases and lambda parameters. A reference is to {@code table} if the
   * plan stays the same when it is qualified with that table's name.
   */
  private List<ObjectNode> filterOuterReferences(
      ObjectNode select, ObjectNode table, String columnName, List<ObjectNode> candidates) {
    if (QueryGuards.hasMergedKey(select.path("from_table"))) {
      // The merged key of a full join reads both tables.
      return candidates;
    }
    ObjectNode original = table.objectNode().setAll(table);
    if (TableGuards.getTableName(table).isEmpty()) {
      table.put("alias", "stagewrite_outer");
    }
    String tableName = TableGuards.getTableName(table);
    List<String> structure = bindQuery().listStructure();
    List<ObjectNode> references = new ArrayList<>();
    List<ObjectNode> unqualified = new ArrayList<>();
    for (ObjectNode candidate : candidates) {
      (candidate.at("/column_names/0").asText().equalsIgnoreCase(columnName)
                  && !isQualified(candidate, tableName)
              ? unqualified
              : references)
          .add(candidate);
    }
    for (ObjectNode scope : listNodes(select)) {
      // A select item matches a GROUP BY key only if both have the same spelling.
      List<ObjectNode> group =
          (TreeEditor.isQuery(scope) ? listOwnNodes(scope) : List.<ObjectNode>of())
              .stream().filter(node -> containsNode(unqualified.stream(), node)).toList();
      if (group.size() > 1 && bindQualified(group, tableName).equals(structure)) {
        references.addAll(group);
      } else {
        group.stream()
            .filter(node -> bindQualified(List.of(node), tableName).equals(structure))
            .forEach(references::add);
      }
    }
    table.removeAll().setAll(original);
    return references;
  }

  /** Returns the plan's structure with qualified {@code references}; empty if that is invalid. */
  private List<String> bindQualified(List<ObjectNode> references, String tableName) {
    references.forEach(reference -> reference.withArray("/column_names").insert(0, tableName));
    try {
      return bindQuery().listStructure();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return List.of();
    } finally {
      references.forEach(reference -> reference.withArray("/column_names").remove(0));
    }
  }

  private static boolean isQualified(JsonNode reference, String tableName) {
    return reference.path("column_names").size() > 1
        && reference.at("/column_names/0").asText().equalsIgnoreCase(tableName);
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
    return new BoundPlan(engine, trees.formatQuery(query), inputs);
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

  /**
   * Omits sort keys and the operands of comparisons, whose results are the same for equal
   * intervals.
   */
  private static List<ObjectNode> listReferences(
      ObjectNode select, ObjectNode table, String columnName) {
    String tableName = TableGuards.getTableName(table);
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.add(columnName);
    // A subquery can read the column through the alias of an earlier select item.
    for (JsonNode item : select.path("select_list")) {
      if (item.has("alias")
          && item.findValue("subquery") == null
          && listUncomparedColumns(item).anyMatch(node -> readsColumn(node, tableName, names))) {
        names.add(item.path("alias").asText());
      }
    }
    List<JsonNode> sortKeys =
        listNodes(select).stream().flatMap(QueryGuards::listSortKeys).toList();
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
        .filter(node -> !containsNode(sortKeys.stream(), node))
        .filter(node -> readsColumn(node, tableName, names))
        .toList();
  }

  private static boolean readsColumn(JsonNode reference, String tableName, Set<String> names) {
    return names.contains(
        reference.at("/column_names/" + (isQualified(reference, tableName) ? 1 : 0)).asText());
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
