package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.types.DataTypes;
import scala.collection.Seq;
import scala.jdk.javaapi.OptionConverters;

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

  private final List<FilledCache> caches = new ArrayList<>();
  private final List<CacheLocations> locations = new ArrayList<>();
  private final RddGuard rdds;

  /** Spark's statistics of a cached DataFrame count the rows of every computation. */
  private record FilledCache(CachedRDDBuilder builder, long expectedRowCount) {}

  /** Fills the caches that {@code query} reads, except those that are provably reproducible. */
  CacheGuard(SparkSession session, LogicalPlan query) {
    rdds = new RddGuard(session, query);
    List<CachedRDDBuilder> builders = listGuardedCaches(session, query);
    for (CachedRDDBuilder builder : builders) {
      if (!isReproducible(builder.logicalPlan())) {
        long rowCount = countRows(builder);
        // An earlier recomputation matters only if another cache may derive from the lost rows.
        caches.add(
            new FilledCache(
                builder, builders.size() > 1 ? rowCount : builder.rowCountStats().sum()));
        locations.add(CacheLocations.readLocations(builder.cachedColumnBuffers()));
      }
    }
  }

  /** Also detects any later computation of the filled {@code cache}. */
  void addCache(CachedRDDBuilder cache) {
    caches.add(new FilledCache(cache, cache.rowCountStats().sum()));
    locations.add(CacheLocations.readLocations(cache.cachedColumnBuffers()));
  }

  /**
   * Computes the missing partitions of {@code cache}, and returns its row count, including equal
   * copies. Its statistics exceed that count if a computation was lost or had another result.
   */
  static long countRows(CachedRDDBuilder cache) {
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
   * Returns the irreproducible caches that {@code query} reads both as a DataFrame and through an
   * RDD, by the RDD of their buffers.
   */
  static Map<RDD<?>, CachedRDDBuilder> findCachesReadByRdds(
      SparkSession session, LogicalPlan query) {
    Set<RDD<?>> rdds = PlanNodes.listInputRdds(query, rdd -> true);
    Set<String> names =
        rdds.stream()
            .filter(RddGraph::isPersisted)
            .map(RDD::name)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    Map<RDD<?>, CachedRDDBuilder> cacheByRdd = new HashMap<>();
    if (!names.isEmpty()) {
      listIrreproducibleCaches(session, query)
          // cachedColumnBuffers() would start to compute any other cache.
          .filter(cache -> names.contains(cache.cachedName()))
          .forEach(cache -> cacheByRdd.put(cache.cachedColumnBuffers(), cache));
    }
    cacheByRdd.keySet().retainAll(rdds);
    return cacheByRdd;
  }

  /** Includes nested caches. */
  static Stream<CachedRDDBuilder> listIrreproducibleCaches(
      SparkSession session, LogicalPlan query) {
    return PlanNodes.listOperators(query)
        .flatMap(plan -> findCache(session, plan).stream())
        .filter(cache -> !isReproducible(cache.logicalPlan()));
  }

  /** Returns the irreproducible caches whose filled buffers are among {@code rdds}. */
  static Stream<CachedRDDBuilder> listCachesOfLineage(SparkSession session, Set<RDD<?>> rdds) {
    Seq<?> entries =
        (Seq<?>) RddDigest.readField(session.sharedState().cacheManager(), "cachedData");
    return asJava(entries).stream()
        .map(entry -> ((CachedData) entry).cachedRepresentation().cacheBuilder())
        // cachedColumnBuffers() would start to compute an unfilled cache.
        .filter(
            cache -> !cache.rowCountStats().isZero() && rdds.contains(cache.cachedColumnBuffers()))
        .filter(cache -> !isReproducible(cache.logicalPlan()));
  }

  /** Returns the caches that the query scans itself, and nested ones that have several scans. */
  @SuppressWarnings("ReferenceEquality") // Equal builders may hold different rows.
  private static List<CachedRDDBuilder> listGuardedCaches(SparkSession session, LogicalPlan query) {
    List<CachedRDDBuilder> outermost =
        PlanNodes.listOperators(QueryWriter.planQuery(session, query).withCachedData())
            .filter(InMemoryRelation.class::isInstance)
            .map(scan -> ((InMemoryRelation) scan).cacheBuilder())
            .toList();
    // A builder's equality ignores its state.
    Set<CachedRDDBuilder> guarded = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<CachedRDDBuilder> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    guarded.addAll(outermost);
    Deque<CachedRDDBuilder> pending = new ArrayDeque<>(outermost);
    while (!pending.isEmpty()) {
      CachedRDDBuilder builder = pending.pop();
      if (visited.add(builder)) {
        listScannedCaches(builder.cachedPlan()).forEach(pending::push);
      } else if (findCache(session, builder.logicalPlan()).orElse(null) == builder) {
        // Filling a cache that the user has unpersisted would persist it again.
        guarded.add(builder);
      }
    }
    return guarded.stream()
        .sorted(Comparator.comparingLong(builder -> builder.rowCountStats().id()))
        .toList();
  }

  private static Stream<CachedRDDBuilder> listScannedCaches(SparkPlan plan) {
    if (plan instanceof InMemoryTableScanExec scan) {
      return Stream.of(scan.relation().cacheBuilder());
    }
    if (plan instanceof AdaptiveSparkPlanExec adaptive) {
      return listScannedCaches(adaptive.inputPlan());
    }
    return Stream.concat(asJava(plan.children()).stream(), asJava(plan.subqueries()).stream())
        .flatMap(CacheGuard::listScannedCaches);
  }

  private static Optional<CachedRDDBuilder> findCache(SparkSession session, LogicalPlan plan) {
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

  /** Throws if a cached partition may have been computed again. */
  void checkCaches() {
    rdds.checkRdds();
    for (FilledCache cache : caches) {
      if (cache.builder().rowCountStats().sum() > cache.expectedRowCount()) {
        throw new InconsistentInputException("a cached DataFrame");
      }
    }
    // The statistics miss a computation by a task that failed afterwards.
    locations.forEach(CacheLocations::checkExecutors);
  }
}
