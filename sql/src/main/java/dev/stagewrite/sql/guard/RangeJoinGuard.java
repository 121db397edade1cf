package dev.stagewrite.sql.guard;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.PhysicalPlan;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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
        FROM (SELECT *, row_number() OVER () AS %1$s FROM "$2") AS %2$s JOIN "$3" AS %3$s ON $1)) AS %2$s""";

  /** The optimizer would turn a plain IS NULL back into an anti-join. */
  private static final String ANTI_JOIN_TEMPLATE =
      """
      FROM (SELECT %2$s.* FROM "$2" AS %2$s LEFT JOIN (SELECT *, true AS %1$s FROM "$3") AS %3$s ON $1
        WHERE NOT coalesce(%1$s, false)) AS %2$s""";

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
    long faultyCount = countFaultyJoins(engine, sql);
    if (faultyCount == 0) {
      return sql;
    }
    AnalysisContext context = new AnalysisContext(engine, sql, Map.of());
    QueryEditor editor = new QueryEditor(context);
    Deque<FromItem> targets = new ArrayDeque<>();
    String result = sql;
    for (FromItem table :
        context.findNodes(FromItem.class).stream().filter(RangeJoinGuard::isReplaceable).toList()) {
      targets.push(table);
      try {
        String candidate =
            editor
                .rewriteTargets(
                    FromItem.class,
                    targets,
                    target -> createReplacement(editor, (JoinedTables) target.source()))
                .getSql();
        long count = countFaultyJoins(engine, candidate);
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
      targets.pop();
    }
    return result;
  }

  /** The condition must not see the added column, through a star or a whole row. */
  private static boolean isReplaceable(FromItem table) {
    if (!(table.source() instanceof JoinedTables join) || join.condition() == null) {
      return false;
    }
    List<String> names = List.of(getName(join.left(), "left"), getName(join.right(), "right"));
    return (join.kind() == JoinedTables.Kind.SEMI || join.kind() == JoinedTables.Kind.ANTI)
        && join.matching() == JoinedTables.Matching.REGULAR
        && table.alias().isEmpty()
        && table.sample() == null
        && table.listTables().size() == 2
        && !join.condition()
            .hasNode(
                SqlExpression.class,
                node ->
                    node instanceof Star
                        || node instanceof PositionalReference
                        || names.stream()
                            .anyMatch(Expressions.getColumnName(node)::equalsIgnoreCase));
  }

  private static String getName(FromItem table, String side) {
    return table.getName().isEmpty() ? "stagewrite_" + side : table.getName();
  }

  private static FromItem createReplacement(QueryEditor editor, JoinedTables join) {
    String template =
        (join.kind() == JoinedTables.Kind.SEMI ? SEMI_JOIN_TEMPLATE : ANTI_JOIN_TEMPLATE)
            .formatted(
                "stagewrite_match",
                Sql.quoteIdentifier(getName(join.left(), "left")),
                Sql.quoteIdentifier(getName(join.right(), "right")));
    Query query =
        editor.createQuery(template, requireNonNull(join.condition()), join.left(), join.right());
    return ((Select) query.body()).from();
  }

  private static long countFaultyJoins(Engine engine, String sql) {
    return new PhysicalPlan(engine, Sql.formatSubquery(sql)).getFaultyJoinCount();
  }
}
