package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.CartesianRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** The lineage of the RDDs that a query scans. */
final class RddGraph {
  /** Children come first, since an RDD has a higher id than its parents. */
  private final List<RDD<?>> rdds;

  private final Map<RDD<?>, Integer> readerCountByRdd = new HashMap<>();
  private final Map<RDD<?>, List<Edge>> edgesByParent = new HashMap<>();

  private record Edge(RDD<?> child, Dependency<?> dependency) {}

  /** The RDDs and shuffles that were computed from one RDD. */
  record Descendants(Set<RDD<?>> rdds, Set<Integer> shuffleIds) {}

  /**
   * {@code cacheRdds} are the RDDs of the lineage that {@code plan} also reads as cached
   * DataFrames.
   */
  RddGraph(LogicalPlan plan, Set<RDD<?>> cacheRdds) {
    rdds =
        PlanNodes.listInputRdds(plan, rdd -> true).stream()
            .sorted(Comparator.<RDD<?>>comparingInt(RDD::id).reversed())
            .toList();
    // Spark copies the scans of a common table expression, and a nested loop repeats its input.
    boolean canRepeatScans =
        PlanNodes.listOperators(plan)
            .anyMatch(operator -> operator instanceof CTERelationRef || operator instanceof Join);
    PlanNodes.listScannedRdds(plan).forEach(rdd -> addReaders(rdd, canRepeatScans ? 2 : 1));
    cacheRdds.forEach(rdd -> addReaders(rdd, 1));
    for (RDD<?> rdd : rdds) {
      int readerCount =
          rdd instanceof CartesianRDD<?, ?>
              ? 2
              : isPersisted(rdd) ? 1 : readerCountByRdd.getOrDefault(rdd, 1);
      for (Dependency<?> dependency : asJava(rdd.dependencies())) {
        addReaders(dependency.rdd(), dependency instanceof ShuffleDependency ? 1 : readerCount);
        edgesByParent
            .computeIfAbsent(dependency.rdd(), parent -> new ArrayList<>())
            .add(new Edge(rdd, dependency));
      }
    }
  }

  private void addReaders(RDD<?> rdd, int count) {
    readerCountByRdd.merge(rdd, count, (left, right) -> Math.min(2, left + right));
  }

  static boolean isPersisted(RDD<?> rdd) {
    return rdd.getStorageLevel().isValid();
  }

  /**
   * Returns the persisted RDDs whose partitions are read more than once, parents first. The readers
   * of any other RDD cannot see two computations of one partition.
   */
  List<RDD<?>> listSharedRdds() {
    return rdds.stream()
        .filter(rdd -> isPersisted(rdd) && readerCountByRdd.getOrDefault(rdd, 0) > 1)
        .sorted(Comparator.comparingInt(RDD::id))
        .toList();
  }

  /** The result's {@code rdds} include {@code ancestor}. */
  Descendants findDescendants(RDD<?> ancestor) {
    Descendants found = new Descendants(new HashSet<>(Set.of(ancestor)), new HashSet<>());
    Deque<RDD<?>> pending = new ArrayDeque<>(found.rdds());
    while (!pending.isEmpty()) {
      for (Edge edge : edgesByParent.getOrDefault(pending.pop(), List.of())) {
        if (edge.dependency() instanceof ShuffleDependency<?, ?, ?> shuffle) {
          found.shuffleIds().add(shuffle.shuffleId());
        }
        if (found.rdds().add(edge.child())) {
          pending.push(edge.child());
        }
      }
    }
    return found;
  }
}
