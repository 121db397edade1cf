package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SQLExecutionRDD;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.status.api.v1.JobData;
import org.jspecify.annotations.Nullable;

/**
 * The irreproducible caches that a query reads directly or through an RDD, and that one of its RDDs
 * may hold as a broadcast. Such a broadcast is in no lineage and is never computed again, so a
 * write cannot recover from a recomputation of the cache.
 */
final class BroadcastCaches {
  /** The prefix of the tag that Spark gives the job of a broadcast. */
  private static final String BROADCAST_TAG = "broadcast exchange";

  /** The call sites of actions that execute a plan of their own, which no RDD can share. */
  private static final Pattern TEMPORARY_PLAN_ACTION =
      Pattern.compile(".*\\.(Dataset\\.(count|show|showString)\\(|DataFrameWriter\\.)");

  private final List<CachedRDDBuilder> caches;

  BroadcastCaches(SparkSession session, LogicalPlan query) {
    Set<RDD<?>> rdds = PlanNodes.listInputRdds(query, rdd -> true);
    int lastSqlRddId =
        rdds.stream().filter(SQLExecutionRDD.class::isInstance).mapToInt(RDD::id).max().orElse(-1);
    caches =
        lastSqlRddId < 0
            ? List.of()
            : Stream.concat(
                    selectBroadcastCaches(
                        session,
                        CacheGuard.listIrreproducibleCaches(session, query),
                        lastSqlRddId,
                        /* includesTemporaryPlans= */ true),
                    selectBroadcastCaches(
                        session,
                        CacheGuard.listCachesOfLineage(session, rdds),
                        lastSqlRddId,
                        /* includesTemporaryPlans= */ false))
                .toList();
  }

  private static Stream<CachedRDDBuilder> selectBroadcastCaches(
      SparkSession session,
      Stream<CachedRDDBuilder> caches,
      int rddId,
      boolean includesTemporaryPlans) {
    // cachedColumnBuffers() would start to compute an unfilled cache.
    List<CachedRDDBuilder> candidates =
        caches.filter(cache -> !cache.rowCountStats().isZero()).toList();
    Set<Integer> rddIds =
        candidates.isEmpty()
            ? Set.of()
            : listBroadcastRddIds(session, rddId, includesTemporaryPlans);
    return candidates.stream().filter(cache -> rddIds.contains(cache.cachedColumnBuffers().id()));
  }

  /** Returns the lineages of the broadcasts that were created before the RDD {@code rddId}. */
  private static Set<Integer> listBroadcastRddIds(
      SparkSession session, int rddId, boolean includesTemporaryPlans) {
    SparkContext context = session.sparkContext();
    SchedulerHistory.awaitStatusStore(context);
    Set<Object> temporaryJobIds = includesTemporaryPlans ? Set.of() : listTemporaryJobIds(session);
    int lastPersistedId =
        asJava(context.getPersistentRDDs()).values().stream().mapToInt(RDD::id).max().orElse(-1);
    Map<Object, List<Integer>> rddIdsByStage = new HashMap<>();
    SchedulerHistory.listStages(context)
        .forEach(
            stage ->
                rddIdsByStage.put(
                    stage.stageId(),
                    asJava(stage.rddIds()).stream().map(Integer.class::cast).toList()));
    Set<Integer> found = new HashSet<>();
    for (JobData job : SchedulerHistory.listJobs(context)) {
      if (asJava(job.jobTags()).stream().anyMatch(tag -> tag.startsWith(BROADCAST_TAG))) {
        List<Integer> rddIds =
            asJava(job.stageIds()).stream()
                .flatMap(stageId -> rddIdsByStage.getOrDefault(stageId, List.of()).stream())
                .toList();
        if (!rddIds.isEmpty()
            && Collections.max(rddIds) < rddId
            // A temporary plan can have filled a later cache, which keeps the broadcast.
            && (!temporaryJobIds.contains(job.jobId())
                || Collections.max(rddIds) < lastPersistedId)) {
          found.addAll(rddIds);
        }
      }
    }
    return found;
  }

  private static Set<Object> listTemporaryJobIds(SparkSession session) {
    return asJava(session.sharedState().statusStore().executionsList()).stream()
        .filter(execution -> TEMPORARY_PLAN_ACTION.matcher(execution.details()).lookingAt())
        .flatMap(execution -> asJava(execution.jobs()).keySet().stream())
        .collect(Collectors.toSet());
  }

  boolean isEmpty() {
    return caches.isEmpty();
  }

  /**
   * Fills the caches and adds them to {@code guard}. Throws if two computations of a partition may
   * differ.
   */
  void checkRowCounts(CacheGuard guard) {
    for (CachedRDDBuilder cache : caches) {
      long rowCount = CacheGuard.countRows(cache);
      if (cache.rowCountStats().sum() > rowCount) {
        throw createRefusal(/* cause= */ null);
      }
      guard.addCache(cache);
    }
  }

  static StagewriteException createRefusal(@Nullable Throwable cause) {
    return new StagewriteException(
        ErrorCode.FAILURE,
        "Nothing was published: an input of the query was computed again, and one of its RDDs may hold a broadcast of a cached DataFrame's earlier rows. Call unpersist() on the cached DataFrame, cache it again and fill it with count(), build the RDD again, and repeat the write.",
        cause);
  }
}
