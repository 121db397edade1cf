package dev.stagewrite.spark;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.apache.spark.sql.catalyst.expressions.CurrentDate;
import org.apache.spark.sql.catalyst.expressions.CurrentTimestampLike;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.LocalTimestamp;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.classic.SparkSession;
import scala.PartialFunction;

/** Gives a query's clock functions a stated value, so that a retry computes the same rows. */
final class QueryClock {
  private QueryClock() {}

  /** Returns the analyzed plan {@code query} as of {@code time}. A cache keeps its own time. */
  static LogicalPlan pinClock(SparkSession session, LogicalPlan query, Instant time) {
    if (!query.containsPattern(TreePattern.CURRENT_LIKE())) {
      return query;
    }
    // Spark finds a cache by its plan, so the caches are substituted before the plan changes.
    LogicalPlan pinned =
        QueryWriter.planQuery(session, query)
            .withCachedData()
            .transformAllExpressionsWithSubqueries(
                PartialFunction.fromFunction(expression -> pinExpression(expression, time)));
    pinned.setAnalyzed();
    return pinned;
  }

  private static Expression pinExpression(Expression expression, Instant time) {
    Object value;
    if (expression instanceof CurrentTimestampLike) {
      value = DateTimeUtils.instantToMicros(time);
    } else if (expression instanceof CurrentDate date) {
      value = DateTimeUtils.localDateToDays(LocalDate.ofInstant(time, date.zoneId()));
    } else if (expression instanceof LocalTimestamp local) {
      value = DateTimeUtils.localDateTimeToMicros(LocalDateTime.ofInstant(time, local.zoneId()));
    } else {
      return expression;
    }
    return new Literal(value, expression.dataType());
  }
}
