package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.CurrentDate;
import org.apache.spark.sql.catalyst.expressions.CurrentTimestampLike;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.LocalTimestamp;
import org.apache.spark.sql.catalyst.expressions.Predicate;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.classic.SparkSession;
import scala.PartialFunction;

/** Gives a query's clock functions a stated value, so that a retry computes the same rows. */
final class QueryClock {
  private QueryClock() {}

  /**
   * Returns the analyzed plan {@code query} as of {@code time}. A clock that a predicate reads has
   * {@code predicateTime}: an earlier time would select the earlier rows, and hide new ones. A
   * cache keeps its own time.
   */
  static LogicalPlan pinClock(
      SparkSession session, LogicalPlan query, Instant time, Instant predicateTime) {
    if (!query.containsPattern(TreePattern.CURRENT_LIKE())) {
      return query;
    }
    // Spark finds a cache by its plan, so the caches are substituted before the plan changes.
    LogicalPlan plan = QueryWriter.planQuery(session, query).withCachedData();
    Set<ExprId> comparedIds = time.equals(predicateTime) ? Set.of() : findComparedColumns(plan);
    LogicalPlan pinned =
        plan.transformAllExpressionsWithSubqueries(
                PartialFunction.fromFunction(
                    expression ->
                        expression instanceof Predicate
                                || (expression instanceof Alias alias
                                    && comparedIds.contains(alias.exprId()))
                            ? expression.transform(
                                PartialFunction.fromFunction(
                                    child -> pinExpression(child, predicateTime)))
                            : expression))
            .transformAllExpressionsWithSubqueries(
                PartialFunction.fromFunction(expression -> pinExpression(expression, time)));
    pinned.setAnalyzed();
    return pinned;
  }

  /** Returns the columns from which a predicate derives. */
  private static Set<ExprId> findComparedColumns(LogicalPlan plan) {
    List<LogicalPlan> operators = PlanNodes.listOperators(plan).toList();
    Set<ExprId> ids = new HashSet<>();
    int previousCount;
    do {
      previousCount = ids.size();
      for (LogicalPlan operator : operators) {
        PlanNodes.listExpressions(operator)
            .filter(
                expression ->
                    expression instanceof Predicate
                        || (expression instanceof Alias alias && ids.contains(alias.exprId())))
            .flatMap(PlanNodes::listSubexpressions)
            .forEach(
                expression -> {
                  if (expression instanceof Attribute column) {
                    ids.add(column.exprId());
                  } else if (expression instanceof SubqueryExpression subquery) {
                    ids.addAll(listColumnIds(subquery.plan()));
                  }
                });
        List<LogicalPlan> sources =
            operator instanceof Union
                ? asJava(operator.children())
                : operator instanceof CTERelationRef reference
                    ? operators.stream()
                        .filter(
                            other ->
                                other instanceof CTERelationDef definition
                                    && definition.id() == reference.cteId())
                        .toList()
                    : List.of();
        for (LogicalPlan source : sources) {
          List<ExprId> outputIds = listColumnIds(operator);
          List<ExprId> sourceIds = listColumnIds(source);
          for (int index = 0; index < outputIds.size(); index++) {
            if (ids.contains(outputIds.get(index))) {
              ids.add(sourceIds.get(index));
            }
          }
        }
      }
    } while (ids.size() > previousCount);
    return ids;
  }

  private static List<ExprId> listColumnIds(LogicalPlan plan) {
    return asJava(plan.output()).stream().map(Attribute::exprId).toList();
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
