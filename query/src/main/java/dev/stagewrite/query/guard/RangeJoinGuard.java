package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.regex.Pattern;

/**
 * DuckDB's IEJoin loses rows and NULLs in a semi-join or anti-join that has a residual predicate
 * beside its two inequalities. A query with such a join in its physical plan runs nested loops
 * instead. The planner avoids their quadratic time in its stages, through an inner join.
 */
final class RangeJoinGuard {
  private static final Pattern COMPARISON_PATTERN =
      Pattern.compile("[\\w#]+ (<|<=|>|>=|!=|<>|IS DISTINCT FROM) [\\w#]+");

  private RangeJoinGuard() {}

  /** {@code plan} must be planned with range joins for inputs of every size. */
  static boolean hasFaultyJoin(JsonNode plan) {
    return PlanJson.listObjects(plan).stream()
        .filter(operator -> operator.path("name").asText().equals("IE_JOIN"))
        .map(operator -> operator.path("extra_info"))
        .filter(join -> !join.path("Join Type").asText().matches("INNER|LEFT|RIGHT|FULL|OUTER"))
        .flatMap(join -> join.path("Conditions").valueStream().skip(2))
        .anyMatch(condition -> !COMPARISON_PATTERN.matcher(condition.asText()).matches());
  }
}
