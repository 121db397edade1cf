package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.regex.Pattern;

/**
 * DuckDB's IEJoin loses rows and NULLs in a semi-join or anti-join that has a residual predicate
 * beside its two inequalities. A query with such a join in its physical plan runs nested loops
 * instead. The planner avoids their quadratic time in its stages, through an inner join, and {@link
 * #rewriteSql} in a query that runs on one engine.
 */
public final class RangeJoinGuard {
  /** With a CTE in place of these subqueries, DuckDB would plan no IEJoin. */
  private static final String SEMI_JOIN_TEMPLATE =
      """
      FROM (SELECT * EXCLUDE (%1$s) FROM (SELECT DISTINCT ON (%1$s) %2$s.*
        FROM (SELECT *, row_number() OVER () AS %1$s FROM wrapped) AS %2$s JOIN other ON $1)) AS %2$s""";

  /** The optimizer would turn a plain IS NULL back into an anti-join. */
  private static final String ANTI_JOIN_TEMPLATE =
      """
      FROM (SELECT %2$s.* FROM other LEFT JOIN (SELECT *, true AS %1$s FROM wrapped) AS %3$s ON $1
        WHERE NOT coalesce(%1$s, false)) AS %2$s""";

  private static final Pattern COMPARISON_PATTERN =
      Pattern.compile("[\\w#]+ (<|<=|>|>=|!=|<>|IS DISTINCT FROM) [\\w#]+");

  private static final Pattern JOIN_KEYWORD_PATTERN = Pattern.compile("(?i)\\b(SEMI|ANTI)\\b");

  private RangeJoinGuard() {}

  /**
   * Replaces each such SEMI JOIN or ANTI JOIN of two tables by an inner or left join. The tables of
   * {@code sql} must exist in {@code engine}; choose its {@link PhysicalSettings} afterwards.
   */
  public static String rewriteSql(Engine engine, String sql) {
    if (!JOIN_KEYWORD_PATTERN.matcher(sql).find()) {
      return sql;
    }
    engine.setNestedLoopThreshold(0);
    long faultyCount = countFaultyJoins(PlanJson.explainSql(engine, Sql.formatSubquery(sql)));
    if (faultyCount == 0) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    List<ObjectNode> joins =
        TreeEditor.listNodes(query).stream().filter(RangeJoinGuard::isReplaceable).toList();
    trees.keepColumnNames(query, joins);
    String result = sql;
    for (ObjectNode join : joins) {
      ObjectNode original = join.objectNode().setAll(join);
      join.removeAll().setAll(createReplacement(trees, original));
      try {
        String candidate = trees.formatQuery(query) + "\n";
        long count = countFaultyJoins(PlanJson.explainSql(engine, Sql.formatSubquery(candidate)));
        if (count < faultyCount) {
          faultyCount = count;
          result = candidate;
          continue;
        }
      } catch (StagewriteException e) {
        // The replacement hides a name, such as the table's schema, so the nested loops stay.
        if (e.getCode() != ErrorCode.INVALID_INPUT) {
          throw e;
        }
      }
      join.removeAll().setAll(original);
    }
    return result;
  }

  /** The condition must not see the added column, through a star or a whole row. */
  private static boolean isReplaceable(JsonNode join) {
    List<String> names = List.of(getName(join, "left"), getName(join, "right"));
    return join.path("join_type").asText().matches("SEMI|ANTI")
        && join.path("ref_type").asText("REGULAR").equals("REGULAR")
        && join.hasNonNull("condition")
        && !join.has("alias")
        && !join.has("sample")
        && !TreeEditor.hasType(join.path("left"), "JOIN")
        && !TreeEditor.hasType(join.path("right"), "JOIN")
        && TreeEditor.listNodes(join.path("condition")).stream()
            .noneMatch(
                node ->
                    node.path("class").asText().matches("STAR|POSITIONAL_REFERENCE")
                        || names.stream()
                            .anyMatch(TreeEditor.getColumnName(node)::equalsIgnoreCase));
  }

  private static String getName(JsonNode join, String side) {
    String name = TableGuards.getTableName(join.path(side));
    return name.isEmpty() ? "stagewrite_" + side : name;
  }

  private static ObjectNode createReplacement(TreeEditor trees, JsonNode join) {
    boolean isSemiJoin = join.path("join_type").asText().equals("SEMI");
    ObjectNode replacement =
        trees
            .createQuery(
                (isSemiJoin ? SEMI_JOIN_TEMPLATE : ANTI_JOIN_TEMPLATE)
                    .formatted(
                        "stagewrite_match",
                        Sql.quoteIdentifier(getName(join, "left")),
                        Sql.quoteIdentifier(getName(join, "right"))),
                join.path("condition"))
            .withObject("/from_table");
    ObjectNode newJoin =
        replacement.withObject(
            isSemiJoin
                ? "/subquery/node/from_table/subquery/node/from_table"
                : "/subquery/node/from_table");
    String wrappedSide = isSemiJoin ? "left" : "right";
    String otherSide = isSemiJoin ? "right" : "left";
    newJoin
        .withObject("/" + wrappedSide + "/subquery/node")
        .set("from_table", join.path(wrappedSide));
    newJoin.set(
        otherSide,
        join.path(otherSide).<ObjectNode>deepCopy().put("alias", getName(join, otherSide)));
    return replacement;
  }

  /** {@code plan} must be planned with range joins for inputs of every size. */
  static long countFaultyJoins(JsonNode plan) {
    return PlanJson.listObjects(plan).stream()
        .filter(operator -> operator.path("name").asText().equals("IE_JOIN"))
        .map(operator -> operator.path("extra_info"))
        .filter(join -> !join.path("Join Type").asText().matches("INNER|LEFT|RIGHT|FULL|OUTER"))
        .filter(
            join ->
                join.path("Conditions")
                    .valueStream()
                    .skip(2)
                    .anyMatch(
                        condition -> !COMPARISON_PATTERN.matcher(condition.asText()).matches()))
        .count();
  }
}
