package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;

/** Traversals of a logical plan. */
final class PlanNodes {
  private PlanNodes() {}

  /** Returns every operator, including those of subqueries. */
  static Stream<LogicalPlan> listOperators(LogicalPlan plan) {
    return Stream.concat(
        Stream.of(plan),
        Stream.concat(asJava(plan.children()).stream(), asJava(plan.subqueries()).stream())
            .flatMap(PlanNodes::listOperators));
  }

  /** Returns the expressions of one operator, with all of their subexpressions. */
  static Stream<Expression> listExpressions(LogicalPlan operator) {
    return asJava(operator.expressions()).stream().flatMap(PlanNodes::listSubexpressions);
  }

  static Stream<Expression> listSubexpressions(Expression expression) {
    return Stream.concat(
        Stream.of(expression),
        asJava(expression.children()).stream().flatMap(PlanNodes::listSubexpressions));
  }

  /** Returns one RDD for each scan of an RDD. */
  static Stream<RDD<?>> listScannedRdds(LogicalPlan plan) {
    return listOperators(plan)
        .mapMulti(
            (operator, results) -> {
              if (operator instanceof LogicalRDD scan) {
                results.accept(scan.rdd());
              } else if (operator instanceof ExternalRDD<?> scan) {
                results.accept(scan.rdd());
              }
            });
  }

  /** Returns the highest id of a checkpoint, or -1. It can hold the rows of any lower id. */
  static int findLastCheckpointId(Set<RDD<?>> lineage) {
    return lineage.stream().filter(RDD::isCheckpointed).mapToInt(RDD::id).max().orElse(-1);
  }

  /** Returns the RDDs that the plan scans, and their ancestors. */
  static Set<RDD<?>> listInputRdds(LogicalPlan plan) {
    Deque<RDD<?>> pending = new ArrayDeque<>(listScannedRdds(plan).toList());
    Set<RDD<?>> visited = new LinkedHashSet<>();
    while (!pending.isEmpty()) {
      RDD<?> rdd = pending.pop();
      if (visited.add(rdd)) {
        asJava(rdd.dependencies()).forEach(dependency -> pending.push(dependency.rdd()));
      }
    }
    return visited;
  }
}
