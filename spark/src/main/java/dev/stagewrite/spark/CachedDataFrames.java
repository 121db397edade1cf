package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CachedData;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.types.DataTypes;
import scala.collection.Seq;
import scala.jdk.javaapi.OptionConverters;

/** Finds, classifies and clears the cached DataFrames of a query. */
final class CachedDataFrames {
  /** Operators whose set of result rows does not depend on the order of their input rows. */
  private static final Set<String> ORDER_INDEPENDENT_OPERATORS =
      Set.of(
          "Project",
          "Filter",
          "Join",
          "Union",
          "Generate",
          "Aggregate",
          "Distinct",
          "Sort",
          "Repartition",
          "RepartitionByExpression",
          "SubqueryAlias",
          "View",
          "ResolvedHint",
          "WithCTE",
          "CTERelationDef",
          "CTERelationRef",
          "LogicalRelation",
          "DataSourceV2Relation",
          "LocalRelation",
          "OneRowRelation",
          "Range");

  private CachedDataFrames() {}

  /** Returns the RDD of a cache's rows. {@code cachedColumnBuffers()} would start to compute it. */
  static Optional<RDD<?>> findBuffers(CachedRDDBuilder cache) {
    return PrivateMembers.readField(cache, "_cachedColumnBuffers").map(rdd -> (RDD<?>) rdd);
  }

  /** Returns the application's caches that a query has used, by the RDD of their rows. */
  static Map<RDD<?>, CachedRDDBuilder> mapBuffersToCaches(SparkSession session) {
    Seq<?> entries =
        (Seq<?>)
            PrivateMembers.readField(session.sharedState().cacheManager(), "cachedData")
                .orElseThrow();
    Map<RDD<?>, CachedRDDBuilder> cacheByBuffers = new HashMap<>();
    for (Object entry : asJava(entries)) {
      CachedRDDBuilder cache = ((CachedData) entry).cachedRepresentation().cacheBuilder();
      findBuffers(cache).ifPresent(buffers -> cacheByBuffers.put(buffers, cache));
    }
    return cacheByBuffers;
  }

  /** Returns the caches of the analyzed {@code plan} and of its subplans, outer ones first. */
  static Stream<CachedRDDBuilder> listCaches(SparkSession session, LogicalPlan plan) {
    return PlanNodes.listOperators(plan).flatMap(operator -> findCache(session, operator).stream());
  }

  /** Returns one cache for each scan in {@code plan}, without those that the caches scan. */
  static Stream<CachedRDDBuilder> listScannedCaches(SparkPlan plan) {
    if (plan instanceof InMemoryTableScanExec scan) {
      return Stream.of(scan.relation().cacheBuilder());
    }
    if (plan instanceof AdaptiveSparkPlanExec adaptive) {
      return listScannedCaches(adaptive.inputPlan());
    }
    return Stream.concat(asJava(plan.children()).stream(), asJava(plan.subqueries()).stream())
        .flatMap(CachedDataFrames::listScannedCaches);
  }

  static Optional<CachedRDDBuilder> findCache(SparkSession session, LogicalPlan plan) {
    return OptionConverters.toJava(
            session.sharedState().cacheManager().lookupCachedData(session, plan))
        .map(data -> data.cachedRepresentation().cacheBuilder());
  }

  /**
   * Empties those cached DataFrames of {@code query} that are {@code isOutdated}. They stay
   * registered and get new shuffles.
   */
  static void clearCaches(
      SparkSession session, LogicalPlan query, Predicate<CachedRDDBuilder> isOutdated) {
    List<LogicalPlan> plans = new ArrayList<>(PlanNodes.listOperators(query).toList());
    // Inner caches come first, so that an outer one is planned last, and scans them.
    Collections.reverse(plans);
    Set<CachedRDDBuilder> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (LogicalPlan plan :
        plans.stream()
            .filter(
                plan ->
                    findCache(session, plan).filter(visited::add).filter(isOutdated).isPresent())
            .toList()) {
      // Spark plans the caches that contain this one newest first, and so without it. That reverses
      // their order, and the second call connects them again.
      session.sharedState().cacheManager().recacheByPlan(session, plan);
      session.sharedState().cacheManager().recacheByPlan(session, plan);
    }
  }

  /** Returns whether every computation of {@code plan} has the same rows. */
  static boolean isReproducible(LogicalPlan plan) {
    return PlanNodes.listOperators(plan)
        .allMatch(
            operator ->
                ORDER_INDEPENDENT_OPERATORS.contains(operator.nodeName())
                    && PlanNodes.listExpressions(operator)
                        .allMatch(CachedDataFrames::isReproducible));
  }

  private static boolean isReproducible(Expression expression) {
    if (!(expression instanceof AggregateFunction)) {
      return expression.deterministic();
    }
    return switch (expression.nodeName()) {
      case "Count", "Min", "Max" -> true;
      case "Sum", "Average" -> !expression.dataType().equals(DataTypes.DoubleType);
      default -> false;
    };
  }
}
