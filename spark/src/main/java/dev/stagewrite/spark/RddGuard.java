package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import org.apache.spark.Dependency;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.exchange.Exchange;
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
    private long recomputedRowCount;

    // What existed at the last loss, and has not been discarded since.
    private final Set<Integer> rddIds = new HashSet<>();
    private final Set<Object> shuffleIds = new HashSet<>();
    private final Set<String> rddNames = new HashSet<>();
    private long lastAccumulatorId = -1;
    private int lastRddId = -1;

    /** The RDDs whose blocks or input shuffles were discarded. */
    private final Set<Integer> discardedRddIds = new HashSet<>();

    void recordLoss(SparkContext context) {
      for (RDD<?> rdd : asJava(context.getPersistentRDDs()).values()) {
        if (!CacheLocations.readLocations(rdd).replicaSets().isEmpty()) {
          rddIds.add(rdd.id());
        }
      }
      recordIntermediateLoss(context);
    }

    /** Records a loss that can affect only shuffles, broadcasts, subqueries and their readers. */
    void recordIntermediateLoss(SparkContext context) {
      asJava(context.getPersistentRDDs()).values().forEach(rdd -> rddNames.add(rdd.name()));
      shuffleIds.addAll(asJava(getTracker().shuffleStatuses()).keySet());
      lastAccumulatorId = AccumulatorContext.newId();
      lastRddId = context.newRddId();
    }

    /** The statistics of a cached DataFrame also show a loss that Spark has already repaired. */
    void recordRecomputation(SparkContext context, CachedRDDBuilder cache) {
      long rowCount = CacheGuard.countRows(cache);
      long excessRowCount = cache.rowCountStats().sum() - rowCount;
      if (excessRowCount != recomputedRowCount) {
        recomputedRowCount = excessRowCount;
        recordLoss(context);
      }
    }

    /** Returns false if all rows of {@code cache} were computed after the last loss. */
    boolean canPredateLoss(CachedRDDBuilder cache) {
      // An unfilled cache may hold shuffles, and cachedColumnBuffers() would start to compute it.
      if (cache.rowCountStats().isZero() && !cache.isCachedColumnBuffersLoaded()) {
        return rddNames.contains(cache.cachedName());
      }
      int bufferRddId = cache.cachedColumnBuffers().id();
      return rddIds.contains(bufferRddId)
          || (bufferRddId < lastRddId && hasIntermediateResults(cache.cachedPlan()));
    }

    private static boolean hasIntermediateResults(SparkPlan plan) {
      return plan instanceof AdaptiveSparkPlanExec
          || plan instanceof Exchange
          || plan.subqueries().nonEmpty()
          || asJava(plan.children()).stream().anyMatch(Losses::hasIntermediateResults);
    }
  }

  /** Fills the persisted RDDs that the analyzed plan {@code query} reads. */
  RddGuard(SparkSession session, LogicalPlan query) {
    context = session.sparkContext();
    Map<RDD<?>, CachedRDDBuilder> cacheByRdd = CacheGuard.findCachesReadByRdds(session, query);
    RddGraph graph = new RddGraph(query, cacheByRdd.keySet());
    List<RDD<?>> sharedRdds = graph.listSharedRdds();
    for (RDD<?> rdd : sharedRdds) {
      Losses losses = LOSSES_BY_RDD.computeIfAbsent(rdd, key -> new Losses());
      synchronized (losses) {
        CacheLocations initial = CacheLocations.readLocations(rdd);
        int removalCount = SchedulerHistory.loadHistory(context).getRemovalCount(rdd.id());
        if (losses.executorIds.addAll(listLostExecutors(rdd))
            || losses.removalCount != removalCount
            || MissingPartitions.canBeLost(rdd)) {
          losses.recordLoss(context);
        } else if (MissingPartitions.hasUnknownReaders(rdd)) {
          losses.recordIntermediateLoss(context);
        }
        locations.add(initial);
        rdd.count();
        if (!CacheLocations.readLocations(rdd).isComplete() && addDiskToStorageLevel(rdd)) {
          removalCount = SchedulerHistory.loadHistory(context).getRemovalCount(rdd.id());
          losses.recordLoss(context);
          rdd.count();
        }
        CachedRDDBuilder cache = cacheByRdd.get(rdd);
        if (cache != null) {
          losses.recordRecomputation(context, cache);
        }
        losses.removalCount = removalCount;
        removalCountByRdd.put(rdd, removalCount);
        checkFilled(rdd);
        discardDescendants(session, query, rdd, graph, losses);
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
    for (StageData stage : SchedulerHistory.listStages(context)) {
      if (stage.rddIds().contains(rdd.id())) {
        usedIds.addAll(asJava(store.executorSummary(stage.stageId(), stage.attemptId())).keySet());
      }
    }
    usedIds.retainAll(endedIds);
    return usedIds;
  }

  private void checkFilled(RDD<?> rdd) {
    CacheLocations filled = CacheLocations.readLocations(rdd);
    locations.add(filled);
    // Each reader would compute the missing partitions itself.
    if (!filled.isComplete()) {
      refuseExecution(rdd);
    }
  }

  private void discardDescendants(
      SparkSession session, LogicalPlan query, RDD<?> ancestor, RddGraph graph, Losses losses) {
    RddGraph.Descendants descendants = graph.findDescendants(ancestor);
    for (RDD<?> rdd : descendants.rdds()) {
      for (Dependency<?> dependency : asJava(rdd.dependencies())) {
        if (dependency instanceof ShuffleDependency<?, ?, ?> shuffle
            && descendants.shuffleIds().contains(shuffle.shuffleId())
            && losses.shuffleIds.contains(shuffle.shuffleId())) {
          losses.discardedRddIds.add(rdd.id());
        }
      }
    }
    for (RDD<?> rdd : descendants.rdds()) {
      // The blocks of a checkpoint are its only copy.
      if (!rdd.equals(ancestor)
          && RddGraph.isPersisted(rdd)
          && !rdd.isCheckpointed()
          && losses.rddIds.remove(rdd.id())) {
        SparkEnv.get().blockManager().master().removeRdd(rdd.id(), /* blocking= */ true);
        losses.discardedRddIds.add(rdd.id());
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
    // A cache that was filled after the loss is outdated only if its input was.
    Set<RDD<?>> outdatedRdds =
        descendants.rdds().stream()
            .filter(rdd -> losses.discardedRddIds.contains(rdd.id()))
            .flatMap(rdd -> graph.findDescendants(rdd).rdds().stream())
            .collect(Collectors.toSet());
    CacheGuard.clearCaches(
        session,
        query,
        cache -> {
          boolean isOutdated =
              cache.rowCountStats().id() < losses.lastAccumulatorId
                  && PlanNodes.listScannedRdds(cache.logicalPlan())
                      .anyMatch(descendants.rdds()::contains)
                  && (losses.canPredateLoss(cache)
                      || PlanNodes.listScannedRdds(cache.logicalPlan())
                          .anyMatch(outdatedRdds::contains));
          if (isOutdated) {
            checkDiscardable(cache, ancestor);
          }
          return isOutdated;
        });
  }

  /** Throws if {@code cache} is complete and nondeterministic: other tables may hold its values. */
  private static void checkDiscardable(CachedRDDBuilder cache, RDD<?> ancestor) {
    if (!cache.rowCountStats().isZero()
        && CacheLocations.readLocations(cache.cachedColumnBuffers()).isComplete()
        && PlanNodes.listOperators(cache.logicalPlan())
            .flatMap(PlanNodes::listExpressions)
            .anyMatch(expression -> !expression.deterministic())) {
      throw new StagewriteException(
          ErrorCode.FAILURE,
          "Nothing was published: the persisted RDD "
              + ancestor.id()
              + " may have lost a partition, and recomputing the nondeterministic cached DataFrame that derives from it would change its values. Call unpersist() on the DataFrame and repeat every write that used it; persist the RDD with a storage level that uses the disk.",
          /* cause= */ null);
    }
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
    addDiskToStorageLevel(rdd);
    throw new InconsistentInputException("the cached RDD " + rdd.id());
  }

  /** Returns true if it changed the storage level, which removes the blocks of {@code rdd}. */
  private static boolean addDiskToStorageLevel(RDD<?> rdd) {
    StorageLevel level = rdd.getStorageLevel();
    boolean isMemoryOnly = level.isValid() && !level.useDisk();
    if (isMemoryOnly) {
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
    return isMemoryOnly;
  }
}
