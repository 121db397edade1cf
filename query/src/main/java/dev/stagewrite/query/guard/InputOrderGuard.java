package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.AggregateCall;
import java.util.List;

/**
 * Keeps the order of the branches of a UNION ALL in a query that runs undivided. A hash aggregate
 * merges them in any order, unless a sort has made them one stream.
 */
public final class InputOrderGuard {
  private static final String[] ORDERED_AGGREGATES =
      AggregateCall.ORDER_SENSITIVE_FUNCTIONS.toArray(String[]::new);

  private InputOrderGuard() {}

  /** Returns an equivalent of {@code sql}, or {@code sql} itself if it needs no guard. */
  public static String rewriteSql(Engine engine, String sql) {
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    List<ObjectNode> unions =
        TreeEditor.listNodes(query).stream()
            .filter(
                node ->
                    TreeEditor.hasType(node, "SET_OPERATION_NODE")
                        && node.path("setop_all").asBoolean(true)
                        && !node.equals(query))
            .toList();
    if (unions.isEmpty() || !mayReadOrder(query)) {
      return sql;
    }
    for (ObjectNode union : unions) {
      ObjectNode select = trees.createQuery("FROM (SELECT 1) ORDER BY row_number() OVER ()");
      ((ObjectNode) select.at("/from_table/subquery"))
          .set("node", union.objectNode().setAll(union));
      TreeEditor.replaceNode(union, select);
    }
    return trees.formatQuery(query) + "\n";
  }

  /** Returns whether any part of {@code query} may depend on the order of its input rows. */
  static boolean mayReadOrder(JsonNode query) {
    return TreeEditor.listNodes(query).stream().anyMatch(InputOrderGuard::readsOrder);
  }

  private static boolean readsOrder(JsonNode node) {
    JsonNode modifiers = node.path("modifiers");
    return (TreeEditor.isCall(node, ORDERED_AGGREGATES) && node.at("/order_bys/orders").isEmpty())
        || TreeEditor.isCall(node, "json_group_array", "json_group_object", "variant_group_array")
        || (node.path("class").asText().equals("WINDOW")
            && node.path("partitions").isEmpty()
            && node.path("orders").isEmpty())
        || (modifiers.valueStream().noneMatch(modifier -> modifier.has("orders"))
            && modifiers
                .valueStream()
                .anyMatch(
                    modifier ->
                        TreeEditor.hasType(modifier, "LIMIT_MODIFIER")
                            || !modifier.path("distinct_on_targets").isEmpty()));
  }
}
