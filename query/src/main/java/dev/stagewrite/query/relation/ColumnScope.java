package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The columns that the FROM clause of one SELECT makes visible, by alias and name. */
final class ColumnScope {
  private final Map<List<String>, String> columns = new HashMap<>();

  /** Adds the columns of a FROM item. */
  void addTable(JsonNode table, List<String> tableColumns) {
    JsonNode names = table.path("column_name_alias");
    for (int index = 0; index < Math.min(names.size(), tableColumns.size()); index++) {
      columns.put(
          List.of(table.path("alias").asText(), names.get(index).asText()),
          tableColumns.get(index));
    }
  }

  void addMarker(String column) {
    if (columns.put(List.of(SqlPrinter.MARKER_NAME), column) != null) {
      throw new UnsupportedPlanException("two mark joins in one FROM clause");
    }
  }

  /** Returns a copy of {@code tree} that refers to the operators' columns. */
  JsonNode resolveColumns(JsonNode tree) {
    JsonNode copy = tree.deepCopy();
    resolveNode(copy, Set.of());
    return copy;
  }

  private void resolveNode(JsonNode node, Set<String> parameters) {
    switch (SyntaxTrees.getClassName(node)) {
      case "COLUMN_REF" -> resolveReference((ArrayNode) node.path("column_names"), parameters);
      case "SUBQUERY", "STAR", "POSITIONAL_REFERENCE" ->
          throw new UnsupportedPlanException(
              "an expression of class " + SyntaxTrees.getClassName(node));
      case "LAMBDA" -> {
        Set<String> visibleParameters = new HashSet<>(parameters);
        node.path("lhs")
            .findValues("column_names")
            .forEach(names -> visibleParameters.add(names.path(0).asText()));
        if (visibleParameters.stream().anyMatch(ExpressionFactory::isColumnName)) {
          throw new UnsupportedPlanException(
              "a reserved name among the lambda parameters " + visibleParameters);
        }
        resolveNode(node.path("expr"), visibleParameters);
      }
      default -> node.forEach(child -> resolveNode(child, parameters));
    }
  }

  /** Names after the first two select the fields of a struct. */
  private void resolveReference(ArrayNode names, Set<String> parameters) {
    List<String> key = names.valueStream().limit(2).map(JsonNode::asText).toList();
    String column = columns.get(key);
    if (column != null) {
      key.forEach(name -> names.remove(0));
      names.insert(0, column);
    } else if (!parameters.contains(key.get(0))) {
      throw new UnsupportedPlanException("the outer reference " + names);
    }
  }
}
