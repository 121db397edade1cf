package dev.stagewrite.spark;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SQLExecutionRDD;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;

/**
 * Keeps two computations of a cached partition out of the published rows.
 *
 * <p>Spark recomputes a lost partition silently. Shuffle checksums ignore row order, so they miss a
 * change in what depends on it, such as {@code monotonically_increasing_id()} or {@code first()}.
 * The guard fills each irreproducible cache before the query runs, and detects any later
 * computation. The query is then repeated with cleared caches.
 *
 * <p>A cache is pinned once its rows may exist elsewhere: in a table, or behind an RDD. A pinned
 * cache is never cleared, and its recomputation refuses every write that reads it.
 */
final class CacheGuard {
  /** The keys are the RDDs of the caches' rows, which {@code unpersist()} replaces. */
  private static final Map<RDD<?>, Computation> PINNED_COMPUTATIONS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SparkSession session;
  private final LogicalPlan query;
  private final List<FilledCache> filledCaches = new ArrayList<>();

  /** Spark's statistics of a cached DataFrame count the rows of every computation. */
  private record Computation(long expectedRowCount, CacheLocations locations) {
    boolean isIntact(CachedRDDBuilder cache) {
      // The statistics miss a computation by a task that failed afterwards.
      return cache.rowCountStats().sum() <= expectedRowCount && locations.hasLiveReplicas();
    }
  }

  private record FilledCache(CachedRDDBuilder builder, RDD<?> buffers, Computation computation) {}

  /** Fills the caches that {@code query} reads, except those that are provably reproducible. */
  CacheGuard(SparkSession session, LogicalPlan query) {
    this.session = session;
    this.query = query;
    Set<RDD<?>> lineage = PlanNodes.listInputRdds(query);
    // A DataFrame's RDD can hold the rows of any earlier cache, in a shuffle, broadcast or
    // subquery. So can a checkpoint, which has no lineage.
    int lastHolderId =
        lineage.stream()
            .filter(rdd -> rdd instanceof SQLExecutionRDD || rdd.isCheckpointed())
            .mapToInt(RDD::id)
            .max()
            .orElse(-1);
    List<CachedRDDBuilder> caches = listGuardedCaches(lineage);
    for (CachedRDDBuilder cache : caches) {
      if (CachedDataFrames.isReproducible(cache.logicalPlan())) {
        continue;
      }
      RDD<?> buffers = cache.cachedColumnBuffers();
      boolean mayBeBehindRdd = buffers.id() < lastHolderId;
      long rowCount = countRows(cache);
      // An earlier recomputation matters only if another input may derive from the lost rows.
      Computation computation =
          new Computation(
              caches.size() > 1 || mayBeBehindRdd ? rowCount : cache.rowCountStats().sum(),
              CacheLocations.readLocations(buffers));
      if (mayBeBehindRdd) {
        PINNED_COMPUTATIONS.putIfAbsent(buffers, computation);
      }
      Computation pinned = PINNED_COMPUTATIONS.get(buffers);
      if (pinned != null && !(pinned.isIntact(cache) && computation.isIntact(cache))) {
        throw StagewriteException.of(
            ErrorCode.FAILURE,
            "Spark computed a partition of the cached DataFrame with columns %s more than once, and a table, an RDD or a checkpoint may hold the rows of an earlier computation. This write published nothing. Call unpersist() on the DataFrame, cache it again and fill it with count(), then repeat every RDD and write that used it. After localCheckpoint(), Spark fails instead of recomputing",
            List.of(cache.cachedPlan().schema().fieldNames()));
      }
      filledCaches.add(new FilledCache(cache, buffers, computation));
    }
  }

  /**
   * Computes the missing partitions of {@code cache}, and returns its row count, including equal
   * copies. Its statistics exceed that count if a computation was lost or had another result.
   */
  private static long countRows(CachedRDDBuilder cache) {
    long rowCount =
        cache
            .cachedColumnBuffers()
            .toJavaRDD()
            .map(batch -> (long) batch.numRows())
            .fold(0L, Long::sum);
    long excessRowCount = cache.rowCountStats().sum() - rowCount;
    return excessRowCount > 0
        ? rowCount + Math.min(excessRowCount, CacheCopies.countDuplicateRows(cache))
        : rowCount;
  }

  /**
   * Returns the caches that the query or its RDDs scan, and each nested one that has several scans,
   * is pinned below an unpinned one, or may be behind a checkpoint.
   */
  @SuppressWarnings("ReferenceEquality") // Equal builders may hold different rows.
  private List<CachedRDDBuilder> listGuardedCaches(Set<RDD<?>> lineage) {
    Map<RDD<?>, CachedRDDBuilder> cacheByBuffers = CachedDataFrames.mapBuffersToCaches(session);
    List<CachedRDDBuilder> outermost =
        Stream.concat(
                PlanNodes.listOperators(QueryWriter.planQuery(session, query).withCachedData())
                    .filter(InMemoryRelation.class::isInstance)
                    .map(scan -> ((InMemoryRelation) scan).cacheBuilder()),
                lineage.stream().map(cacheByBuffers::get).filter(Objects::nonNull))
            .toList();
    Set<CachedRDDBuilder> guarded = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<CachedRDDBuilder> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    guarded.addAll(outermost);
    int lastCheckpointId = PlanNodes.findLastCheckpointId(lineage);
    Deque<CachedRDDBuilder> pending = new ArrayDeque<>(outermost);
    while (!pending.isEmpty()) {
      CachedRDDBuilder cache = pending.pop();
      if (visited.add(cache)) {
        for (CachedRDDBuilder nested :
            CachedDataFrames.listScannedCaches(cache.cachedPlan()).toList()) {
          pending.push(nested);
          // cacheByBuffers omits a cache that the user has unpersisted.
          boolean mayBeBehindCheckpoint =
              CachedDataFrames.findBuffers(nested)
                      .filter(
                          buffers ->
                              buffers.id() < lastCheckpointId
                                  && cacheByBuffers.containsKey(buffers))
                      .isPresent()
                  && !CachedDataFrames.isReproducible(nested.logicalPlan());
          if (mayBeBehindCheckpoint || (isPinned(nested) && !isPinned(cache))) {
            guarded.add(nested);
          }
        }
      } else if (CachedDataFrames.findCache(session, cache.logicalPlan()).orElse(null) == cache) {
        // Filling a cache that the user has unpersisted would persist it again.
        guarded.add(cache);
      }
    }
    return guarded.stream()
        .sorted(Comparator.comparingLong(cache -> cache.rowCountStats().id()))
        .toList();
  }

  private static boolean isPinned(CachedRDDBuilder cache) {
    return CachedDataFrames.findBuffers(cache).filter(PINNED_COMPUTATIONS::containsKey).isPresent();
  }

  /** Throws if a cached partition may have been computed again since the constructor filled it. */
  void checkCaches() {
    if (!filledCaches.stream().allMatch(cache -> cache.computation().isIntact(cache.builder()))) {
      throw new InconsistentInputException("a cached DataFrame");
    }
  }

  /** Pins the query's irreproducible caches, nested ones included, whose rows a table now gets. */
  void pinCaches() {
    filledCaches.forEach(
        cache -> PINNED_COMPUTATIONS.putIfAbsent(cache.buffers(), cache.computation()));
    for (CachedRDDBuilder cache : CachedDataFrames.listCaches(session, query).toList()) {
      RDD<?> buffers = CachedDataFrames.findBuffers(cache).orElse(null);
      if (buffers != null
          && !isPinned(cache)
          && !CachedDataFrames.isReproducible(cache.logicalPlan())) {
        CacheLocations locations = CacheLocations.readLocations(buffers);
        // The first computation of a missing partition would count as a second one.
        if (locations.isComplete() || cache.isCachedColumnBuffersLoaded()) {
          // The outer cache may hold the rows of an earlier computation, so only one is expected.
          long rowCount = locations.isComplete() ? countRows(cache) : 0;
          PINNED_COMPUTATIONS.putIfAbsent(buffers, new Computation(rowCount, locations));
        }
      }
    }
  }

  /**
   * Empties the caches of {@code query}, except the pinned ones and their inputs. Spark also
   * empties every cache that contains a cleared one.
   */
  static void clearUnpinnedCaches(SparkSession session, LogicalPlan query) {
    Set<CachedRDDBuilder> retained = Collections.newSetFromMap(new IdentityHashMap<>());
    CachedDataFrames.mapBuffersToCaches(session).values().stream()
        .filter(CacheGuard::isPinned)
        .flatMap(
            cache ->
                Stream.concat(
                    Stream.of(cache), CachedDataFrames.listCaches(session, cache.logicalPlan())))
        .forEach(retained::add);
    CachedDataFrames.clearCaches(session, query, cache -> !retained.contains(cache));
  }
}
