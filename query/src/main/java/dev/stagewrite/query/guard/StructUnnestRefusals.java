package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import java.util.stream.Stream;

/** Refuses the sort keys for which DuckDB counts an unnested struct as one column. */
final class StructUnnestRefusals {
  private StructUnnestRefusals() {}

  /** Checks {@code plan}, which was bound from {@code query}. */
  static void checkPlan(BoundPlan plan, JsonNode query) {
    // The binder replaces the unnest by one call for each field.
    if (!plan.findNodes(
                node ->
                    BoundPlan.isBoundCall(node, "struct_extract(_at)?")
                        && !BoundPlan.hasLocation(node))
            .isEmpty()
        && TreeEditor.listNodes(query).stream()
            .anyMatch(
                node -> QueryGuards.listSortKeys(node).anyMatch(key -> isMisread(key, node)))) {
      throw StagewriteException.ofInvalidInput(
          "After unnest() of a struct, DuckDB sorts by another column for a name with COLLATE, or for an expression of a UNION. Put the SELECT in a subquery, and sort outside it");
    }
  }

  private static boolean isMisread(JsonNode key, JsonNode query) {
    JsonNode operand = hasType(key, "COLLATE") ? key.path("child") : key;
    boolean isName = operand.path("column_names").size() == 1;
    String name = getColumnName(operand);
    if (hasType(query, "SELECT_NODE")) {
      return hasType(key, "COLLATE")
          && isName
          && listShiftedItems(query)
              .anyMatch(
                  item ->
                      hasType(item, "STAR")
                          || item.path("alias").asText(getColumnName(item)).equalsIgnoreCase(name));
    }
    if (operand.path("class").asText().matches("CONSTANT|POSITIONAL_REFERENCE|STAR")) {
      return false;
    }
    // The name of a result column is resolved after the expansion.
    return listShiftedItems(query)
        .anyMatch(
            item ->
                !isName
                    || (getColumnName(item).equalsIgnoreCase(name)
                        && !item.path("alias").asText(name).equalsIgnoreCase(name)));
  }

  /** Returns the select items after an unnest, in every branch of a set operation. */
  private static Stream<JsonNode> listShiftedItems(JsonNode query) {
    return Stream.concat(
        query
            .path("select_list")
            .valueStream()
            .dropWhile(item -> !TreeEditor.isCall(item, "unnest", "unlist"))
            .skip(1),
        Stream.concat(
                query.path("children").valueStream(),
                Stream.of(query.path("left"), query.path("right")))
            .filter(TreeEditor::isQuery)
            .flatMap(StructUnnestRefusals::listShiftedItems));
  }
}
