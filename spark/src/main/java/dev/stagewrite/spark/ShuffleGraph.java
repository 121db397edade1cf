package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SubqueryExec;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;

/** The shuffles on which a write depends, each with the stages that read it. */
final class ShuffleGraph {
  private static final Readers WRITING_STAGE = new Readers(List.of(), true, false);
  private static final Readers UNTRACKED = new Readers(List.of(), false, true);
  private final Map<ShuffleDependency<?, ?, ?>, Readers> readersByShuffle = new LinkedHashMap<>();
  private final Set<SparkPlan> visitedPlans = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The stages that read a shuffle.
   *
   * @param shuffles the shuffles whose map stages read it
   * @param hasUntrackedReader whether a cache, a broadcast or a subquery reads it; Spark does not
   *     keep the ids of their tasks
   */
  record Readers(
      List<ShuffleDependency<?, ?, ?>> shuffles,
      boolean hasWritingStage,
      boolean hasUntrackedReader) {
    private Readers mergeWith(Readers other) {
      return new Readers(
          Stream.concat(shuffles.stream(), other.shuffles.stream()).distinct().toList(),
          hasWritingStage || other.hasWritingStage,
          hasUntrackedReader || other.hasUntrackedReader);
    }
  }

  private record Visit(RDD<?> rdd, Readers readers) {}

  /**
   * Takes a query that Spark has executed, so that {@code execute} returns the existing RDDs. The
   * writing stage must not have run, since it may truncate their lineage by a checkpoint.
   */
  ShuffleGraph(SparkPlan query) {
    addLineage(query.execute(), WRITING_STAGE);
    addCollectedPlans(query);
  }

  Map<ShuffleDependency<?, ?, ?>, Readers> getReadersByShuffle() {
    return readersByShuffle;
  }

  /** The results of broadcasts and subqueries pass through the driver, so no lineage has them. */
  private void addCollectedPlans(SparkPlan plan) {
    if (!visitedPlans.add(plan)) {
      return;
    }
    if (plan instanceof BroadcastExchangeExec || plan instanceof SubqueryExec) {
      addLineage(getCollectedRdd(plan.children().head()), UNTRACKED);
    }
    listInputs(plan).forEach(this::addCollectedPlans);
    asJava(plan.subqueries()).forEach(this::addCollectedPlans);
  }

  /** A collected limit is applied on the driver, to its child's RDD. */
  private static RDD<?> getCollectedRdd(SparkPlan plan) {
    return plan instanceof AdaptiveSparkPlanExec
            || plan instanceof QueryStageExec
            || plan instanceof CollectLimitExec
            || plan instanceof TakeOrderedAndProjectExec
        ? getCollectedRdd(listInputs(plan).get(0))
        : plan.execute();
  }

  private static List<SparkPlan> listInputs(SparkPlan plan) {
    if (plan instanceof AdaptiveSparkPlanExec adaptive) {
      return List.of(adaptive.executedPlan());
    }
    if (plan instanceof QueryStageExec stage) {
      return List.of(stage.plan());
    }
    if (plan instanceof ReusedExchangeExec reused) {
      return List.of(reused.child());
    }
    if (plan instanceof InMemoryTableScanExec scan) {
      return List.of(scan.relation().cachedPlan());
    }
    return asJava(plan.children());
  }

  /** Not recursive, because a lineage may be thousands of RDDs deep. */
  private void addLineage(RDD<?> root, Readers rootReaders) {
    Set<Visit> visited = new HashSet<>();
    Deque<Visit> pending = new ArrayDeque<>(List.of(new Visit(root, rootReaders)));
    while (!pending.isEmpty()) {
      Visit visit = pending.pop();
      if (!visited.add(visit)) {
        continue;
      }
      Readers readers = visit.rdd().getStorageLevel().isValid() ? UNTRACKED : visit.readers();
      for (Dependency<?> dependency : asJava(visit.rdd().dependencies())) {
        if (dependency instanceof ShuffleDependency<?, ?, ?> shuffle) {
          readersByShuffle.merge(shuffle, readers, Readers::mergeWith);
          pending.push(new Visit(shuffle.rdd(), new Readers(List.of(shuffle), false, false)));
        } else {
          pending.push(new Visit(dependency.rdd(), readers));
        }
      }
    }
  }
}
