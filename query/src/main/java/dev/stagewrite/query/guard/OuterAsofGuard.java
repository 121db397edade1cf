package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Sql;

/**
 * DuckDB's right and full ASOF joins lose the right rows of a partition that has no left rows. They
 * become a left ASOF join that finds the number of each match, and an outer join on that number.
 */
final class OuterAsofGuard {
  private static final String TEMPLATE =
      """
      WITH %1$s_rows AS MATERIALIZED (SELECT *, row_number() OVER () AS %1$s_row FROM right_table)
      FROM (SELECT %2$s.*, %1$s_row AS %1$s_match FROM left_table ASOF LEFT JOIN %1$s_rows AS %3$s ON $1) AS %2$s
      %4$s JOIN %1$s_rows AS %3$s ON %1$s_match = %1$s_row
      """;

  private final TreeEditor trees;
  private int joinCount;

  OuterAsofGuard(TreeEditor trees) {
    this.trees = trees;
  }

  /** Rewrites such joins in {@code table}, a part of the FROM clause of {@code select}. */
  boolean rewriteJoins(ObjectNode select, JsonNode table) {
    if (!hasType(table, "JOIN")) {
      if (isOuterAsofJoin(table.path("source"))) {
        throw createRefusal();
      }
      return false;
    }
    boolean isLeftChanged = rewriteJoins(select, table.path("left"));
    boolean isRightChanged = rewriteJoins(select, table.path("right"));
    if (!isOuterAsofJoin(table)) {
      return isLeftChanged || isRightChanged;
    }
    String leftName = getTableName(table.path("left"));
    String rightName = getTableName(table.path("right"));
    if (leftName.isEmpty() || rightName.isEmpty() || !table.hasNonNull("condition")) {
      throw createRefusal();
    }
    String prefix = "stagewrite_asof_" + joinCount++;
    TreeEditor.hideColumn(select, leftName, prefix + "_match", OuterAsofGuard::createRefusal);
    TreeEditor.hideColumn(select, rightName, prefix + "_row", OuterAsofGuard::createRefusal);
    ObjectNode query =
        trees.createQuery(
            TEMPLATE.formatted(
                prefix,
                Sql.quoteIdentifier(leftName),
                Sql.quoteIdentifier(rightName),
                table.path("join_type").asText()),
            table.path("condition"));
    JsonNode definition = query.at("/cte_map/map/0");
    ((ObjectNode) definition.findParent("from_table")).set("from_table", table.path("right"));
    query.withObject("/from_table/left/subquery/node/from_table").set("left", table.path("left"));
    select.withArray("/cte_map/map").add(definition);
    TreeEditor.replaceNode((ObjectNode) table, query.withObject("/from_table"));
    return true;
  }

  private static boolean isOuterAsofJoin(JsonNode table) {
    return table.path("ref_type").asText().equals("ASOF")
        && table.path("join_type").asText().matches("RIGHT|FULL");
  }

  private static String getTableName(JsonNode table) {
    return table.path("alias").asText(table.path("table_name").asText());
  }

  private static StagewriteException createRefusal() {
    return StagewriteException.ofInvalidInput(
        "DuckDB loses rows in this form of ASOF RIGHT JOIN or ASOF FULL JOIN. Put it in a subquery that joins two named tables with ON, and selects columns by name or with *");
  }
}
