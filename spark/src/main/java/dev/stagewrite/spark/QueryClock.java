package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.analysis.ResolvedInlineTable;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.CurrentDate;
import org.apache.spark.sql.catalyst.expressions.CurrentTimestampLike;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.LocalTimestamp;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.classic.SparkSession;
import scala.PartialFunction;
import scala.collection.immutable.Seq;

/** Gives a query's clock functions a stated value, so that a retry computes the same rows. */
final class QueryClock {
  private QueryClock() {}

  /**
   * Returns the analyzed plan {@code query} with constant clocks. A constant column that is only
   * passed on to the result has {@code outputTime}. Every other clock has {@code currentTime}: an
   * earlier time could select the earlier rows, and hide new ones. A cache keeps its own time.
   */
  static LogicalPlan pinClock(
      SparkSession session, LogicalPlan query, Instant outputTime, Instant currentTime) {
    if (!query.containsPattern(TreePattern.CURRENT_LIKE())) {
      return query;
    }
    // Spark finds a cache by its plan, so the caches are substituted before the plan changes.
    LogicalPlan plan = QueryWriter.planQuery(session, query).withCachedData();
    OutputColumns columns = new OutputColumns(plan);
    LogicalPlan pinned =
        plan.transformUp(
                PartialFunction.fromFunction(operator -> pinOutputs(operator, columns, outputTime)))
            .transformAllExpressionsWithSubqueries(
                PartialFunction.fromFunction(expression -> pinExpression(expression, currentTime)));
    pinned.setAnalyzed();
    return pinned;
  }

  private static LogicalPlan pinOutputs(LogicalPlan operator, OutputColumns columns, Instant time) {
    if (operator instanceof ResolvedInlineTable table) {
      List<Seq<Expression>> rows = new ArrayList<>();
      for (Seq<Expression> row : asJava(table.rows())) {
        List<Expression> values = new ArrayList<>(asJava(row));
        for (int index = 0; index < values.size(); index++) {
          if (columns.isOnlyOutput(table.output().apply(index))) {
            values.set(index, pinTree(values.get(index), time));
          }
        }
        rows.add(asScala(values).toSeq());
      }
      return new ResolvedInlineTable(asScala(rows).toSeq(), table.output());
    }
    return operator instanceof Project || operator instanceof Aggregate
        ? operator.transformExpressions(
            PartialFunction.fromFunction(
                expression ->
                    expression instanceof Alias alias
                            && columns.isOnlyOutput(alias)
                            && OutputColumns.isScalarFunction(alias, 0)
                        ? pinTree(alias, time)
                        : expression))
        : operator;
  }

  private static Expression pinTree(Expression root, Instant time) {
    return root.transform(PartialFunction.fromFunction(child -> pinExpression(child, time)));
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
