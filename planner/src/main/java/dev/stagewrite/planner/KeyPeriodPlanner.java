package dev.stagewrite.planner;

import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RepeatedKeys;
import dev.stagewrite.planner.KeyStatistics.RowGroupKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the {@link ExchangeSink#keyPeriod} of the exchanges whose key is a dense integer that
 * roughly orders the inputs. Their partitions are then ranges of keys, so a producer writes few of
 * them, in long runs that encode well, and a consumer's keys are consecutive
 * (journal/key-periods.md). Any period gives the right rows.
 */
final class KeyPeriodPlanner {
  /** The keys fill at least this part of their range, so few partitions cannot hold them all. */
  private static final double MINIMUM_DENSITY = 1.0 / 8;

  /** With more rows for each key, a partition has few keys, and gains nothing from their order. */
  private static final double MAXIMUM_KEY_ROW_COUNT = 100;

  /** The parts of the key range whose estimated sizes are compared. */
  private static final int BIN_COUNT = 8;

  /** A batch has about four partitions, so one of this many times the mean size still fits it. */
  private static final double MAXIMUM_BIN_FACTOR = 3;

  /** Every input covers at least this part of the period, and so of the partitions. */
  private static final double MINIMUM_COVERED_FRACTION = 0.5;

  private final ScanDivider divider;

  private record Bounds(double minimum, double maximum) {
    double getWidth() {
      return maximum - minimum + 1;
    }

    Bounds mergeBounds(Bounds other) {
      return new Bounds(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }
  }

  KeyPeriodPlanner(ScanDivider divider) {
    this.divider = divider;
  }

  /** Returns the periods of the exchanges that {@code consumers} read. */
  Map<PendingStage, Long> choosePeriods(Collection<Subplan> consumers) {
    Map<PendingStage, Long> periods = new HashMap<>();
    for (Subplan consumer : consumers) {
      for (Source source : consumer.sources()) {
        if (source instanceof Source.StageResult result && source.mode() == ReadMode.BY_SPLIT) {
          periods.put(result.producer(), result.producer().getKeyPeriod());
        }
      }
    }
    for (Set<PendingStage> group : groupProducers(consumers)) {
      List<Bounds> inputs = new ArrayList<>();
      if (group.stream()
          .allMatch(
              stage ->
                  consumers.stream().allMatch(consumer -> gainsFromRanges(consumer, stage))
                      && addBounds(stage.getSubplan(), stage.getKeyColumns().get(0), inputs))) {
        double width = inputs.stream().reduce(Bounds::mergeBounds).orElseThrow().getWidth();
        for (Bounds input : inputs) {
          width = Math.min(width, input.getWidth() / MINIMUM_COVERED_FRACTION);
        }
        long period = (long) width;
        group.forEach(stage -> periods.put(stage, period));
      }
    }
    return periods;
  }

  /**
   * An operator on the heap indexes an array by dense keys. DuckDB's hash tables lose, because the
   * keys of a partition no longer arrive a few at a time.
   */
  private static boolean gainsFromRanges(Subplan consumer, PendingStage stage) {
    RepeatedKeys repeatedKeys = stage.getRepeatedKeys();
    if (repeatedKeys != null) {
      return repeatedKeys.keyColumns().size() == 1;
    }
    List<Source.StageResult> joined =
        HeapJoinPlanner.findJoin(consumer).stream()
            .flatMap(join -> Stream.of(join.left().source(), join.right().source()))
            .toList();
    return stage.getKeyColumns().size() == 1
        && consumer.sources().stream()
            .allMatch(
                source ->
                    !(source instanceof Source.StageResult result
                            && result.producer().equals(stage))
                        || joined.contains(result));
  }

  /** The exchanges that one stage reads by partition must agree. */
  private static List<Set<PendingStage>> groupProducers(Collection<Subplan> consumers) {
    List<Set<PendingStage>> groups = new ArrayList<>();
    for (Subplan consumer : consumers) {
      Set<PendingStage> group = new HashSet<>();
      for (Source source : consumer.sources()) {
        if (source instanceof Source.StageResult result && source.mode() == ReadMode.PARTITIONED) {
          group.add(result.producer());
        }
      }
      if (!group.isEmpty()) {
        List<Set<PendingStage>> overlapping =
            groups.stream().filter(other -> !Collections.disjoint(other, group)).toList();
        groups.removeAll(overlapping);
        overlapping.forEach(group::addAll);
        groups.add(group);
      }
    }
    return groups;
  }

  /** Adds the bounds of each input column that {@code key} copies; false if one is unsuitable. */
  private boolean addBounds(Subplan subplan, String key, List<Bounds> inputs) {
    Map<String, String> origin = subplan.getOrigin(key);
    return !origin.isEmpty()
        && subplan.listDividedSources().stream()
            .filter(source -> origin.containsKey(source.viewName()))
            .allMatch(
                source -> {
                  String column = origin.getOrDefault(source.viewName(), "");
                  return source instanceof Source.StageResult result
                      ? addBounds(result.producer().getSubplan(), column, inputs)
                      : findBounds((Source.InputScan) source, column).map(inputs::add).isPresent();
                });
  }

  private Optional<Bounds> findBounds(Source.InputScan scan, String column) {
    if (!ScanDivider.isIntegerColumn(scan, column)
        || !scan.estimate().getColumn(column).isClustered()) {
      return Optional.empty();
    }
    List<RowGroupKeys> groups =
        divider.readSampleBounds(scan, column).orElse(List.of()).stream()
            .filter(group -> group.minimum() <= group.maximum())
            .toList();
    double keyCount = scan.estimate().countGroups(List.of(column));
    return groups.stream()
        .map(KeyPeriodPlanner::getBounds)
        .reduce(Bounds::mergeBounds)
        .filter(
            bounds ->
                bounds.getWidth() * MINIMUM_DENSITY <= keyCount
                    && bounds.getWidth() * MAXIMUM_KEY_ROW_COUNT >= scan.estimate().rowCount()
                    && isEven(groups, bounds));
  }

  private static Bounds getBounds(RowGroupKeys group) {
    return new Bounds((double) group.minimum(), (double) group.maximum());
  }

  /** Takes the keys of each row group to be even within its bounds. */
  private static boolean isEven(List<RowGroupKeys> groups, Bounds bounds) {
    double binWidth = bounds.getWidth() / BIN_COUNT;
    double totalBytes = groups.stream().mapToDouble(RowGroupKeys::sizeBytes).sum();
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      double start = bounds.minimum() + bin * binWidth;
      double sizeBytes = 0;
      for (RowGroupKeys group : groups) {
        Bounds keys = getBounds(group);
        double overlap =
            Math.min(start + binWidth, keys.maximum() + 1) - Math.max(start, keys.minimum());
        sizeBytes += (double) group.sizeBytes() * Math.max(0, overlap) / keys.getWidth();
      }
      if (sizeBytes > MAXIMUM_BIN_FACTOR * totalBytes / BIN_COUNT) {
        return false;
      }
    }
    return true;
  }
}
