package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.status.AppStatusStore;
import org.apache.spark.status.api.v1.ExecutorSummary;
import org.apache.spark.status.api.v1.StageData;
import org.apache.spark.storage.StorageLevel;
import org.apache.spark.util.AccumulatorContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two computations of a partition of a persisted RDD out of one version.
 *
 * <p>Spark knows neither whether an RDD is deterministic nor how often it was computed. If an RDD
 * with several readers has lost a partition, the guard discards what was derived from it.
 */
final class RddGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RddGuard.class);
  private static final Map<RDD<?>, Losses> LOSSES_BY_RDD =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SparkContext context;
  private final List<CacheLocations> locations = new ArrayList<>();
  private final Map<RDD<?>, Integer> removalCountByRdd = new HashMap<>();

  /** What earlier writes found of one RDD, so that each loss discards derived data only once. */
  private static final class Losses {
    private final Set<String> executorIds = new HashSet<>();
    private int removalCount;

    // What existed at the last loss, and has not been discarded since.
    private final Set<Integer> rddIds = new HashSet<>();
    private final Set<Object> shuffleIds = new HashSet<>();
    private long lastAccumulatorId = -1;

    void recordLoss(SparkContext context) {
      for (RDD<?> rdd : asJava(context.getPersistentRDDs()).values()) {
        if (!CacheLocations.readLocations(rdd).replicaSets().isEmpty()) {
          rddIds.add(rdd.id());
        }
      }
      shuffleIds.addAll(asJava(getTracker().shuffleStatuses()).keySet());
      lastAccumulatorId = AccumulatorContext.newId();
    }
  }

  /** Fills the persisted RDDs that the analyzed plan {@code query} reads. */
  RddGuard(SparkSession session, LogicalPlan query) {
    context = session.sparkContext();
    RddGraph graph = new RddGraph(query);
    List<RDD<?>> sharedRdds = graph.listSharedRdds();
    for (RDD<?> rdd : sharedRdds) {
      Losses losses = LOSSES_BY_RDD.computeIfAbsent(rdd, key -> new Losses());
      synchronized (losses) {
        CacheLocations initial = CacheLocations.readLocations(rdd);
        int removalCount = SchedulerHistory.loadHistory(context).getRemovalCount(rdd.id());
        // A partition that was never computed is missing too, but so is what derives from it.
        if (losses.executorIds.addAll(listLostExecutors(rdd))
            || losses.removalCount != removalCount
            || !initial.isComplete()) {
          losses.recordLoss(context);
        }
        losses.removalCount = removalCount;
        locations.add(initial);
        removalCountByRdd.put(rdd, removalCount);
        fillRdd(rdd);
        discardDescendants(session, query, rdd, graph.findDescendants(rdd), losses);
      }
    }
    LogicalPlan plan = QueryWriter.planQuery(session, query).withCachedData();
    for (RDD<?> rdd : PlanNodes.listInputRdds(plan, input -> !RddGraph.isPersisted(input))) {
      if (RddGraph.isPersisted(rdd) && !sharedRdds.contains(rdd)) {
        rdd.count();
        locations.add(CacheLocations.readLocations(rdd));
      }
    }
  }

  /** Returns the executors that ran a stage with {@code rdd}, and have ended. */
  private Set<String> listLostExecutors(RDD<?> rdd) {
    AppStatusStore store = context.statusStore();
    Set<String> endedIds =
        asJava(store.executorList(/* activeOnly= */ false)).stream()
            .filter(executor -> !executor.isActive())
            .map(ExecutorSummary::id)
            .collect(Collectors.toSet());
    if (endedIds.isEmpty()) {
      return endedIds;
    }
    Set<String> usedIds = new HashSet<>();
    for (StageData stage :
        asJava(store.stageList(List.of(), false, false, new double[0], List.of()))) {
      if (stage.rddIds().contains(rdd.id())) {
        usedIds.addAll(asJava(store.executorSummary(stage.stageId(), stage.attemptId())).keySet());
      }
    }
    usedIds.retainAll(endedIds);
    return usedIds;
  }

  private void fillRdd(RDD<?> rdd) {
    rdd.count();
    CacheLocations filled = CacheLocations.readLocations(rdd);
    locations.add(filled);
    // Each reader would compute the missing partitions itself.
    if (!filled.isComplete()) {
      refuseExecution(rdd);
    }
  }

  private void discardDescendants(
      SparkSession session,
      LogicalPlan query,
      RDD<?> ancestor,
      RddGraph.Descendants descendants,
      Losses losses) {
    for (RDD<?> rdd : descendants.rdds()) {
      // The blocks of a checkpoint are its only copy.
      if (!rdd.equals(ancestor)
          && RddGraph.isPersisted(rdd)
          && !rdd.isCheckpointed()
          && losses.rddIds.remove(rdd.id())) {
        SparkEnv.get().blockManager().master().removeRdd(rdd.id(), /* blocking= */ true);
      }
    }
    MapOutputTrackerMaster tracker = getTracker();
    for (int shuffleId : descendants.shuffleIds()) {
      if (losses.shuffleIds.remove(shuffleId) && tracker.containsShuffle(shuffleId)) {
        // Unlike a loss, this leaves no record of earlier outputs, whose readers are discarded too.
        tracker.unregisterShuffle(shuffleId);
        tracker.incrementEpoch();
      }
    }
    CacheGuard.clearCaches(
        session,
        query,
        cache ->
            cache.rowCountStats().id() < losses.lastAccumulatorId
                && PlanNodes.listScannedRdds(cache.logicalPlan())
                    .anyMatch(descendants.rdds()::contains));
  }

  private static MapOutputTrackerMaster getTracker() {
    return (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
  }

  /** Throws if a partition may have been computed again since the constructor filled it. */
  void checkRdds() {
    SchedulerHistory history = SchedulerHistory.loadHistory(context);
    removalCountByRdd.forEach(
        (rdd, removalCount) -> {
          if (history.getRemovalCount(rdd.id()) != removalCount) {
            refuseExecution(rdd);
          }
        });
    locations.forEach(CacheLocations::checkExecutors);
  }

  /** Lets the next execution keep {@code rdd} on disk, where it is not evicted. */
  private static void refuseExecution(RDD<?> rdd) {
    StorageLevel level = rdd.getStorageLevel();
    if (level.isValid() && !level.useDisk()) {
      LOGGER.warn(
          "rdd={} does not fit in memory; its storage level now includes the disk", rdd.id());
      rdd.unpersist(/* blocking= */ true);
      rdd.persist(
          StorageLevel.apply(
              /* useDisk= */ true,
              level.useMemory(),
              level.useOffHeap(),
              level.deserialized(),
              level.replication()));
    }
    throw new InconsistentInputException("the cached RDD " + rdd.id());
  }
}
