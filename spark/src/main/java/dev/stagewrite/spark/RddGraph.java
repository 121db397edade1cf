package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.StagewriteException;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.CartesianRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.optimizer.BuildLeft$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.ExternalRDDScanExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SubqueryAdaptiveBroadcastExec;
import org.apache.spark.sql.execution.UnionLoopExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.Exchange;
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec;
import org.apache.spark.sql.execution.joins.CartesianProductExec;

/**
 * Refuses a query that reads a partition of a persisted RDD more than once. Spark recomputes a lost
 * partition silently, and knows neither whether an RDD is deterministic nor how often it was
 * computed. A single reader cannot see two computations.
 */
final class RddGraph {
  /** Stands for any reader count above 1. */
  private static final int SEVERAL_READERS = 2;

  /** Children come first, since an RDD has a higher id than its parents. */
  private final NavigableMap<RDD<?>, Integer> readerCountByRdd =
      new TreeMap<>(Comparator.<RDD<?>>comparingInt(RDD::id).reversed());

  private final Set<CachedRDDBuilder> visitedCaches =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** A checkpoint has no lineage, so it counts as a reader of every RDD with a lower id. */
  private final int lastCheckpointId;

  private RddGraph(int lastCheckpointId) {
    this.lastCheckpointId = lastCheckpointId;
  }

  /**
   * Checks the analyzed plan {@code query}, and fills its lazy checkpoints with several readers.
   */
  static void checkReaderCounts(SparkSession session, LogicalPlan query) {
    Set<RDD<?>> lineage = PlanNodes.listInputRdds(query);
    if (lineage.stream().noneMatch(RddGraph::isRecomputedAfterLoss)) {
      return;
    }
    RddGraph graph = new RddGraph(PlanNodes.findLastCheckpointId(lineage));
    graph.addScans(QueryWriter.planQuery(session, query).executedPlan(), 1);
    // CacheGuard counts the computations of a cached DataFrame.
    graph.checkLineage(CachedDataFrames.mapBuffersToCaches(session).keySet());
  }

  /** A checkpoint has no lineage, so the loss of its partition fails the query. */
  private static boolean isRecomputedAfterLoss(RDD<?> rdd) {
    return rdd.getStorageLevel().isValid() && !rdd.isCheckpointed();
  }

  private void addScans(SparkPlan plan, int readerCount) {
    if (plan instanceof SubqueryAdaptiveBroadcastExec pruning && pruning.onlyInBroadcast()) {
      return; // Dynamic partition pruning that reuses the join's broadcast, or does not run.
    }
    if (plan instanceof RDDScanExec scan) {
      addReaders(scan.rdd(), readerCount);
    } else if (plan instanceof ExternalRDDScanExec<?> scan) {
      addReaders(scan.rdd(), readerCount);
    } else if (plan instanceof AdaptiveSparkPlanExec adaptive) {
      addScans(adaptive.initialPlan(), readerCount);
    } else if (plan instanceof InMemoryTableScanExec scan
        && visitedCaches.add(scan.relation().cacheBuilder())) {
      addScans(scan.relation().cachedPlan(), 1);
    } else if (plan instanceof UnionLoopExec loop) {
      PlanNodes.listScannedRdds(loop.anchor()).forEach(rdd -> addReaders(rdd, 1));
      PlanNodes.listScannedRdds(loop.recursion()).forEach(rdd -> addReaders(rdd, SEVERAL_READERS));
    }
    int childReaderCount =
        plan instanceof Exchange ? 1 : repeatsInput(plan) ? SEVERAL_READERS : readerCount;
    asJava(plan.children()).forEach(child -> addScans(child, childReaderCount));
    asJava(plan.subqueries()).forEach(subquery -> addScans(subquery, 1));
  }

  /** A nested loop that preserves its broadcast side finds the unmatched rows in a second pass. */
  private static boolean repeatsInput(SparkPlan plan) {
    if (!(plan instanceof BroadcastNestedLoopJoinExec join)) {
      return plan instanceof CartesianProductExec;
    }
    boolean broadcastsLeft = join.buildSide() instanceof BuildLeft$;
    return switch (join.joinType().toString()) {
      case "Inner", "Cross" -> false;
      case "FullOuter" -> true;
      case "RightOuter" -> !broadcastsLeft;
      default -> broadcastsLeft;
    };
  }

  private void addReaders(RDD<?> rdd, int count) {
    readerCountByRdd.merge(rdd, count, (left, right) -> SEVERAL_READERS);
  }

  private void checkLineage(Set<RDD<?>> cacheBuffers) {
    NavigableMap<Integer, RDD<?>> lazyCheckpoints = new TreeMap<>();
    while (!readerCountByRdd.isEmpty()) {
      Map.Entry<RDD<?>, Integer> entry = readerCountByRdd.pollFirstEntry();
      RDD<?> rdd = entry.getKey();
      boolean mayHaveSeveralReaders = entry.getValue() > 1 || rdd.id() < lastCheckpointId;
      if (mayHaveSeveralReaders && isRecomputedAfterLoss(rdd) && !cacheBuffers.contains(rdd)) {
        if (rdd.checkpointData().isEmpty()) {
          throw createRefusal(rdd);
        }
        lazyCheckpoints.put(rdd.id(), rdd);
      }
      int computationCount = rdd.getStorageLevel().isValid() ? 1 : entry.getValue();
      int readerCount = rdd instanceof CartesianRDD<?, ?> ? SEVERAL_READERS : computationCount;
      for (Dependency<?> dependency : asJava(rdd.dependencies())) {
        addReaders(dependency.rdd(), dependency instanceof ShuffleDependency ? 1 : readerCount);
      }
    }
    for (RDD<?> rdd : lazyCheckpoints.values()) {
      rdd.count();
      // Spark ignores a checkpoint that was requested after the RDD's first job.
      if (!rdd.isCheckpointed()) {
        throw createRefusal(rdd);
      }
    }
  }

  private static StagewriteException createRefusal(RDD<?> rdd) {
    return StagewriteException.ofInvalidInput(
        "The query reads the persisted RDD %d (%s) more than once, or beside a later checkpoint that may hold its rows, and Spark may compute a lost partition again with other rows. Nothing was published. Convert the RDD to a DataFrame once, call localCheckpoint() on that, and build the query from the result",
        rdd.id(), rdd.getCreationSite());
  }
}
