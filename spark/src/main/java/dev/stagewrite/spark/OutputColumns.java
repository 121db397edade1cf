package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RebalancePartitions;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.ResolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.plans.logical.Window;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;

/**
 * Finds the columns of an analyzed plan that are only passed on to its result, so that they affect
 * neither the selection of rows nor a value of other data. An unknown operator reads every column.
 */
final class OutputColumns {
  /** These read no column but through their expressions. */
  private static final List<Class<?>> TRANSPARENT_OPERATORS =
      List.of(
          CollectMetrics.class,
          CTERelationDef.class,
          Distinct.class,
          Filter.class,
          Generate.class,
          GlobalLimit.class,
          Join.class,
          LocalLimit.class,
          RebalancePartitions.class,
          RepartitionOperation.class,
          ResolvedHint.class,
          Sort.class,
          SubqueryAlias.class,
          View.class,
          Window.class,
          WithCTE.class);

  private final List<LogicalPlan> operators;
  private final Set<ExprId> readIds = new HashSet<>();

  OutputColumns(LogicalPlan plan) {
    operators = PlanNodes.listOperators(plan).toList();
    int previousCount;
    do {
      previousCount = readIds.size();
      operators.forEach(this::addReads);
    } while (readIds.size() > previousCount);
  }

  boolean isOnlyOutput(NamedExpression column) {
    return !readIds.contains(column.exprId());
  }

  /** Returns whether {@code expression} depends on at most that many columns, all of one row. */
  static boolean isScalarFunction(Expression expression, int maximumColumnCount) {
    return expression.references().size() <= maximumColumnCount
        && PlanNodes.listSubexpressions(expression)
            .noneMatch(
                child ->
                    child instanceof AggregateExpression
                        || child instanceof WindowExpression
                        || child instanceof SubqueryExpression);
  }

  private void addReads(LogicalPlan operator) {
    asJava(operator.subqueries()).forEach(this::addOutputs);
    if (operator instanceof Project project) {
      addSelectList(asJava(project.projectList()));
    } else if (operator instanceof Aggregate aggregate) {
      addSelectList(asJava(aggregate.aggregateExpressions()));
      asJava(aggregate.groupingExpressions()).stream()
          .filter(key -> !isScalarFunction(key, 1))
          .forEach(this::addReferences);
    } else if (operator instanceof Union) {
      addSources(operator, asJava(operator.children()).stream());
    } else if (operator instanceof CTERelationRef reference) {
      addSources(
          operator,
          operators.stream()
              .filter(
                  other ->
                      other instanceof CTERelationDef definition
                          && definition.id() == reference.cteId()));
    } else if (TRANSPARENT_OPERATORS.stream().anyMatch(type -> type.isInstance(operator))) {
      asJava(operator.expressions()).forEach(this::addReferences);
    } else if (!(operator instanceof Deduplicate)) {
      asJava(operator.children()).forEach(this::addOutputs);
    }
  }

  private void addSelectList(List<NamedExpression> columns) {
    columns.stream()
        .filter(column -> !isOnlyOutput(column) || !isScalarFunction((Expression) column, 1))
        .forEach(column -> addReferences((Expression) column));
  }

  /** The columns of {@code operator} are those of its {@code sources}, by position. */
  private void addSources(LogicalPlan operator, Stream<LogicalPlan> sources) {
    List<Attribute> outputs = asJava(operator.output());
    sources.forEach(
        source -> {
          for (int index = 0; index < outputs.size(); index++) {
            if (!isOnlyOutput(outputs.get(index))) {
              readIds.add(source.output().apply(index).exprId());
            }
          }
        });
  }

  private void addOutputs(LogicalPlan plan) {
    asJava(plan.output()).forEach(this::addReferences);
  }

  private void addReferences(Expression expression) {
    asJava(expression.references().toSeq()).forEach(column -> readIds.add(column.exprId()));
  }
}
