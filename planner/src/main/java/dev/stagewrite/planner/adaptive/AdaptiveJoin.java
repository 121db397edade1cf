package dev.stagewrite.planner.adaptive;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.planner.estimate.Estimate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A partitioned join whose probe rows are produced only after the build side has been measured. The
 * record of {@code probeStage} then broadcasts the build side, filters by its keys, or does
 * neither.
 */
record AdaptiveJoin(
    int joinStage, int probeStage, int buildStage, JoinOption option, boolean canBroadcast) {
  /** Every worker fetches the whole build side to build the filter. */
  private static final long MAXIMUM_FILTER_SOURCE_BYTES = 512_000_000;

  /** Returns the join that is the only consumer of {@code probeStage}, if it leaves a choice. */
  static Optional<AdaptiveJoin> findByProbe(QueryPlan plan, int probeStage) {
    List<StagePlan> stages = plan.stages();
    StagePlan probe = stages.get(probeStage);
    List<Integer> consumers =
        plan.listConsumers(probeStage).stream()
            .flatMap(
                index ->
                    stages.get(index).listExchanges().stream()
                        .filter(source -> source.producerStage() == probeStage)
                        .map(source -> index))
            .toList();
    if (consumers.size() != 1 || countDividedSources(probe) == 0) {
      return Optional.empty();
    }
    StagePlan join = stages.get(consumers.get(0));
    boolean canInline = plan.sizing().broadcastLimitBytes() > 0 && countDividedSources(join) == 2;
    return join.hints().joinOptions().stream()
        .filter(option -> getProducer(join, option.probeView()) == probeStage)
        .map(
            option ->
                new AdaptiveJoin(
                    consumers.get(0),
                    probeStage,
                    getProducer(join, option.buildView()),
                    option,
                    canInline && option.canBroadcast() && !option.isBuildLarge()))
        .filter(
            found ->
                found.buildStage < probeStage
                    && (found.canBroadcast || found.option.canFilterProbe()))
        .findFirst();
  }

  /** Returns the join of {@code joinStage} that may take over the work of its probe stage. */
  static Optional<AdaptiveJoin> findBroadcastJoin(QueryPlan plan, int joinStage) {
    return plan.stages().get(joinStage).listExchanges(ReadMode.PARTITIONED).stream()
        .flatMap(source -> findByProbe(plan, source.producerStage()).stream())
        .filter(join -> join.canBroadcast && join.joinStage == joinStage)
        .findFirst();
  }

  private static long countDividedSources(StagePlan stage) {
    return stage.sources().stream().filter(source -> source.mode() != ReadMode.WHOLE).count();
  }

  private static int getProducer(StagePlan stage, String viewName) {
    return stage.listExchanges().stream()
        .filter(source -> source.viewName().equals(viewName))
        .findFirst()
        .orElseThrow()
        .producerStage();
  }

  /**
   * Returns whether a hash table in each of {@code batchCount} batches costs less than exchanging
   * {@code probeBytes}.
   */
  boolean shouldBroadcast(
      QueryPlan plan, StagePlan probe, ExchangeSizes build, long probeBytes, int batchCount) {
    List<StageSource> sources = inlineProbe(plan.stages().get(joinStage), probe).sources();
    return canBroadcast
        && sources.stream()
                .map(source -> source.viewName().toLowerCase(Locale.ROOT))
                .distinct()
                .count()
            == sources.size()
        && build.sumSizeBytes() <= StagePlan.WHOLE_SOURCE_LIMIT_BYTES
        && build.decodedBytes() + Estimate.HASH_ENTRY_BYTES * build.rowCount()
            <= plan.sizing().broadcastLimitBytes()
        && build.decodedBytes()
            <= JoinOption.limitBroadcastBytes(
                probeBytes, Math.max(batchCount, plan.sizing().slotCount()));
  }

  /**
   * Returns whether the time in which all slots wait for a filter is small beside that of
   * exchanging {@code probeBytes}.
   */
  boolean shouldFilter(SizingSettings settings, ExchangeSizes build, long probeBytes) {
    return option.canFilterProbe()
        && build.rowCount() <= JoinOption.MAXIMUM_FILTER_ROW_COUNT
        && build.sumSizeBytes()
            <= Math.min(
                MAXIMUM_FILTER_SOURCE_BYTES,
                Math.max(
                    JoinOption.NEGLIGIBLE_BROADCAST_BYTES,
                    probeBytes / Math.max(1, settings.slotCount())));
  }

  /**
   * Returns the stage that computes the probe rows itself, and joins them to the whole build side.
   */
  StagePlan inlineProbe(StagePlan join, StagePlan probe) {
    Set<StageSource> sources = new LinkedHashSet<>(probe.sources());
    join.sources().stream().filter(source -> source.mode() == ReadMode.WHOLE).forEach(sources::add);
    sources.add(new ExchangeSource(option.buildView(), buildStage, ReadMode.WHOLE));
    String prefix =
        "WITH "
            + Sql.quoteIdentifier(option.probeView())
            + " AS ("
            + ExchangeWriter.formatConversion((ExchangeSink) probe.sink(), probe.sql())
            + ") FROM (";
    String unreducedSql = join.hints().unreducedSql();
    boolean keepsReproducibility =
        probe.reproducibility() == Reproducibility.SAME_ORDER
            || probe.reproducibility() == join.reproducibility();
    return new StagePlan(
        join.kind(),
        prefix + join.sql() + "\n)",
        join.description(),
        List.copyOf(sources),
        join.sink(),
        probe.estimatedInputBytes(),
        join.estimatedOutputBytes(),
        keepsReproducibility ? join.reproducibility() : Reproducibility.NONE,
        join.isOrderSensitive() || probe.isOrderSensitive(),
        StageHints.of(
            Stream.of(join, probe)
                .flatMap(stage -> stage.hints().disabledOptimizers().stream())
                .distinct()
                .toList(),
            probe.hints().joinOptions(),
            unreducedSql == null ? null : prefix + unreducedSql + "\n)"),
        probe.hotKeys());
  }

  /** Returns {@code probe} with scans that the keys of the build side prune. */
  StagePlan pruneScans(StagePlan probe, ExchangeSink buildSink) {
    return probe.withSources(
        probe.sources().stream()
            .map(
                source ->
                    source instanceof ScanSource scan
                        ? pruneScan(scan, (ExchangeSink) probe.sink(), buildSink)
                        : source)
            .toList());
  }

  private StageSource pruneScan(ScanSource scan, ExchangeSink probeSink, ExchangeSink buildSink) {
    List<JoinFilter> filters = new ArrayList<>(scan.joinFilters());
    for (int index = 0; index < probeSink.keyColumns().size(); index++) {
      String column = scan.keyColumns().get(probeSink.keyColumns().get(index));
      if (column != null) {
        filters.add(
            new JoinFilter(
                column,
                "SELECT "
                    + Sql.quoteIdentifier(buildSink.keyColumns().get(index))
                    + " FROM "
                    + Sql.quoteIdentifier(option.buildView()),
                List.of(new ExchangeSource(option.buildView(), buildStage, ReadMode.WHOLE))));
      }
    }
    return scan.withJoinFilters(filters, scan.keyColumns());
  }
}
