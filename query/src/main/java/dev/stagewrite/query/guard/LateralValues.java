package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * Replaces VALUES that read outer columns, whose plan {@code EXPLAIN (SQL)} cannot always print.
 */
public final class LateralValues {
  private LateralValues() {}

  /**
   * Returns a query with the rows of {@code sql}, whose unnamed columns may have other names. It
   * does not bind if a column of VALUES mixes types that a list cannot.
   */
  public static String rewriteSql(Engine engine, String sql) {
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    for (ObjectNode node : TreeEditor.listNodes(query)) {
      if (TreeEditor.hasType(node, "EXPRESSION_LIST") && TreeEditor.countColumns(node) > 0) {
        rewriteTable(trees, node);
      }
    }
    return trees.formatQuery(query);
  }

  /** Unnests one list for each column. */
  private static void rewriteTable(TreeEditor trees, ObjectNode table) {
    JsonNode rows = table.path("values");
    List<JsonNode> values = new ArrayList<>();
    StringJoiner template = new StringJoiner(", ", "FROM (SELECT ", ")");
    for (int index = 0; index < rows.path(0).size(); index++) {
      StringJoiner item = new StringJoiner(", ", "unnest([", "]) AS col" + index);
      for (JsonNode row : rows) {
        values.add(row.path(index));
        item.add("$" + values.size());
      }
      template.add(item.toString());
    }
    ObjectNode query = trees.createQuery(template.toString(), values.toArray(JsonNode[]::new));
    TreeEditor.replaceNode(table, query.withObject("/from_table"));
  }
}
