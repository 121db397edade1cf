package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.BlockManagerMaster;
import org.apache.spark.storage.RDDBlockId;

/**
 * Keeps two computations of a cached partition out of one version.
 *
 * <p>Spark recomputes a lost partition silently. Shuffle checksums ignore row order, so they miss a
 * change in what depends on it, such as {@code monotonically_increasing_id()} or {@code first()}.
 * The guard fills each cache before the query runs, and detects any later computation.
 */
final class CacheGuard {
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

  private final BlockManagerMaster blocks = SparkEnv.get().blockManager().master();
  private final List<FilledCache> caches = new ArrayList<>();

  /** For each persisted RDD, the distinct sets of executors that hold one of its partitions. */
  private final Map<RDD<?>, Set<Set<BlockManagerId>>> replicaSetsByRdd = new HashMap<>();

  /** Spark's statistics of a cached DataFrame count the rows of every computation. */
  private record FilledCache(CachedRDDBuilder builder, long expectedRowCount) {}

  /** Fills the caches that {@code plan} scans, except those that are provably reproducible. */
  CacheGuard(LogicalPlan plan) {
    Map<Integer, CachedRDDBuilder> builders = new HashMap<>();
    for (LogicalPlan operator : PlanNodes.listOperators(plan).toList()) {
      if (operator instanceof InMemoryRelation scan) {
        builders.put(scan.cacheBuilder().cachedColumnBuffers().id(), scan.cacheBuilder());
      }
    }
    for (CachedRDDBuilder builder : builders.values()) {
      if (!isReproducible(builder.logicalPlan())) {
        long rowCount =
            builder
                .cachedColumnBuffers()
                .toJavaRDD()
                .map(batch -> (long) batch.numRows())
                .fold(0L, Long::sum);
        // An earlier recomputation matters only if another cache may derive from the lost rows.
        caches.add(
            new FilledCache(
                builder, builders.size() > 1 ? rowCount : builder.rowCountStats().sum()));
        recordLocations(builder.cachedColumnBuffers());
      }
    }
    for (RDD<?> rdd : PlanNodes.listInputRdds(plan, input -> !input.getStorageLevel().isValid())) {
      if (rdd.getStorageLevel().isValid()) {
        rdd.count();
        recordLocations(rdd);
      }
    }
  }

  private static boolean isReproducible(LogicalPlan plan) {
    return PlanNodes.listOperators(plan)
        .allMatch(
            operator ->
                ORDER_INDEPENDENT_OPERATORS.contains(operator.nodeName())
                    && PlanNodes.listExpressions(operator).allMatch(CacheGuard::isReproducible));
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

  private void recordLocations(RDD<?> rdd) {
    BlockId[] ids =
        IntStream.range(0, rdd.getNumPartitions())
            .mapToObj(index -> new RDDBlockId(rdd.id(), index))
            .toArray(BlockId[]::new);
    Set<Set<BlockManagerId>> replicaSets = new HashSet<>();
    asJava(blocks.getLocations(ids))
        .forEach(replicas -> replicaSets.add(Set.copyOf(asJava(replicas))));
    replicaSets.remove(Set.of());
    replicaSetsByRdd.put(rdd, replicaSets);
  }

  /** Throws if a cached partition may have been computed again. */
  void checkCaches() {
    for (FilledCache cache : caches) {
      if (cache.builder().rowCountStats().sum() > cache.expectedRowCount()) {
        throw new InconsistentInputException("a cached DataFrame");
      }
    }
    // The statistics miss a computation by a task that failed afterwards, and an RDD has none.
    Set<BlockManagerId> liveExecutors = asJava(blocks.getMemoryStatus()).keySet();
    replicaSetsByRdd.forEach(
        (rdd, replicaSets) -> {
          if (replicaSets.stream()
              .anyMatch(replicas -> Collections.disjoint(liveExecutors, replicas))) {
            throw new InconsistentInputException("the cached RDD " + rdd.id());
          }
        });
  }
}
