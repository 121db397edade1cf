package dev.stagewrite.planner;

import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.KeyStatistics.RowGroupKeys;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Prunes the scan on one side of a join by the bounds that the statistics give the other side's
 * integer key. No stage has to run first.
 */
record KeyBoundsPruner(ScanDivider divider) {
  /** Bounds that cover more of a scan's range are not worth reading every footer. */
  private static final double MAXIMUM_COVERED_FRACTION = 0.75;

  private record ScanColumn(Source.InputScan scan, String name) {}

  /**
   * Returns {@code probe}, in which rows whose key equals no key of {@code build} may be missing.
   */
  Subplan pruneScan(Subplan probe, String probeKey, Subplan build, String buildKey) {
    ScanColumn target =
        findIntegerColumn(probe, probeKey)
            .filter(
                column ->
                    column.scan().mode() == ReadMode.SPLIT && column.scan().division() == null)
            .orElse(null);
    if (target == null) {
      return probe;
    }
    ValueRange targetRange = target.scan().estimate().getColumn(target.name()).range();
    return findIntegerColumn(build, buildKey)
        .flatMap(column -> findSelectiveBounds(column, targetRange))
        .map(
            bounds ->
                probe.replaceSource(
                    target
                        .scan()
                        .addFilters(
                            List.of(
                                new InputFilter(
                                    target.name(),
                                    InputFilter.Operator.GE,
                                    List.of(Long.toString(bounds.getMin()))),
                                new InputFilter(
                                    target.name(),
                                    InputFilter.Operator.LE,
                                    List.of(Long.toString(bounds.getMax())))))))
        .orElse(probe);
  }

  private static Optional<ScanColumn> findIntegerColumn(Subplan subplan, String key) {
    List<String> views = JoinFilterPlanner.listViews(subplan.root());
    return subplan.sources().stream()
        .filter(
            source ->
                source instanceof Source.InputScan
                    && Collections.frequency(views, source.viewName()) == 1)
        .flatMap(
            source ->
                JoinFilterPlanner.traceColumn(subplan.root(), key, source.viewName())
                    .map(name -> new ScanColumn((Source.InputScan) source, name))
                    .stream())
        .filter(column -> ScanDivider.isIntegerColumn(column.scan(), column.name()))
        .findFirst();
  }

  /** The first and the last file decide whether the others are read. */
  private Optional<LongSummaryStatistics> findSelectiveBounds(
      ScanColumn column, ValueRange targetRange) {
    int fileCount = column.scan().input().files().size();
    if (fileCount == 0) {
      return Optional.empty();
    }
    return KeyStatistics.readRowGroups(
            divider.getEnvironment(), column.scan(), column.name(), List.of(0, fileCount - 1))
        .filter(sample -> isSelective(mergeBounds(sample), targetRange))
        .flatMap(sample -> divider.readAllBounds(column.scan(), column.name()))
        .map(KeyBoundsPruner::mergeBounds)
        .filter(bounds -> isSelective(bounds, targetRange));
  }

  private static LongSummaryStatistics mergeBounds(List<RowGroupKeys> rowGroups) {
    return rowGroups.stream()
        .filter(group -> group.minimum() <= group.maximum())
        .flatMapToLong(group -> LongStream.of(group.minimum(), group.maximum()))
        .summaryStatistics();
  }

  private static boolean isSelective(LongSummaryStatistics bounds, ValueRange range) {
    return bounds.getCount() > 0
        && range.lower() instanceof BigDecimal lower
        && range.upper() instanceof BigDecimal upper
        && Math.min((double) bounds.getMax(), upper.doubleValue())
                - Math.max((double) bounds.getMin(), lower.doubleValue())
            < MAXIMUM_COVERED_FRACTION * upper.subtract(lower).doubleValue();
  }
}
