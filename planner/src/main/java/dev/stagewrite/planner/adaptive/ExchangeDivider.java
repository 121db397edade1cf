package dev.stagewrite.planner.adaptive;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Divides the SPLIT and PARTITIONED exchange sources of one stage into batches of even size. */
final class ExchangeDivider {
  /** Uneven sizes can yield up to this many times the batch count that was aimed at. */
  static final int MAXIMUM_COUNT_FACTOR = 4;

  /** An item of this many times the target size is an interval of its own, which can be split. */
  static final double SKEW_FACTOR = 1.5;

  /**
   * Up to this many rounds, the writers of table partitions run largest first, so that the slots
   * finish together. With more, it is better that the files of a partition share a manifest.
   */
  private static final int MAXIMUM_SORTED_ROUND_COUNT = 16;

  private final ExchangeSizer sizer;
  private final StagePlan stage;
  private final Function<ExchangeSource, ExchangeSizes> sizes;
  private final List<BatchDescription> batches = new ArrayList<>();

  /** The items from {@code first} to before {@code end}. */
  record Interval(int first, int end, long sizeBytes) {}

  private ExchangeDivider(
      ExchangeSizer sizer, StagePlan stage, Function<ExchangeSource, ExchangeSizes> sizes) {
    this.sizer = sizer;
    this.stage = stage;
    this.sizes = sizes;
  }

  /**
   * Returns the batches that follow the stage's {@code scanBatchCount}. Together they are at least
   * one.
   */
  static List<BatchDescription> divideSources(
      ExchangeSizer sizer,
      StagePlan stage,
      int scanBatchCount,
      Function<ExchangeSource, ExchangeSizes> sizes) {
    ExchangeDivider divider = new ExchangeDivider(sizer, stage, sizes);
    stage.listExchanges(ReadMode.SPLIT).forEach(divider::divideSplit);
    divider.dividePartitions(stage.listExchanges(ReadMode.PARTITIONED));
    BatchTiling.checkExchanges(
        stage, divider.batches, source -> sizes.apply(source).producerBytes().length);
    return scanBatchCount == 0 && divider.batches.isEmpty()
        ? List.of(BatchDescription.EMPTY)
        : divider.batches;
  }

  private void divideSplit(ExchangeSource source) {
    ExchangeSizes size = sizes.apply(source);
    long totalBytes = size.sumSizeBytes();
    double batchBytes =
        (double) Math.max(1, totalBytes)
            / sizer.chooseBatchCount(totalBytes, size.decodedBytes(), 1);
    for (Interval producers : divideEvenly(size.producerBytes(), batchBytes)) {
      int partCount = countParts(producers, producers.sizeBytes(), batchBytes);
      for (int part = 0; part < partCount; part++) {
        ExchangeRange range =
            new ExchangeRange(
                producers.first(),
                producers.end(),
                part,
                part + 1,
                partCount,
                producers.sizeBytes() / partCount);
        batches.add(new BatchDescription(Map.of(), Map.of(source.viewName(), range)));
      }
    }
  }

  private void dividePartitions(List<ExchangeSource> sources) {
    PartDivider parts =
        new PartDivider(sources.stream().map(sizes).map(ExchangeSizes::partitionBytes).toList());
    int partCount = parts.getPartCount();
    long totalBytes = parts.sumSizeBytes();
    long readCount = sources.stream().map(sizes).mapToLong(ExchangeSizes::readCount).sum();
    int batchCount =
        sizer.chooseBatchCount(
            totalBytes,
            sources.stream().map(sizes).mapToLong(ExchangeSizes::decodedBytes).sum(),
            readCount);
    int targetCount =
        OutputFileSizer.limitBatchCount(
            sizer.settings(), stage, batchCount, totalBytes, (int) readCount);
    int start = batches.size();
    // Uneven partitions can yield a few batches too many, which would take a round of their own.
    for (double growth : List.of(1.0, 1.1, 1.25)) {
      batches.subList(start, batches.size()).clear();
      double batchBytes = growth * (double) Math.max(1, totalBytes) / targetCount;
      addPartitionBatches(
          sources, parts.divideParts(0, partCount, batchBytes), partCount, batchBytes);
      if (countRounds(batches.size() - start) <= countRounds(targetCount)) {
        break;
      }
    }
    // The other arrangements size their batches by the files that they write.
    if (!(stage.sink() instanceof TableSink sink)
        || sink.arrangement() == TableSink.Arrangement.QUERY_KEYS) {
      int tailFactor =
          sizer.chooseTailFactor(
              totalBytes, batches.size() - start, readCount, stage.sink() instanceof TableSink);
      if (tailFactor > 1) {
        splitLastRound(sources, parts, tailFactor);
      }
    } else if (OutputFileSizer.writesTablePartitions(stage)
        && countRounds(batches.size() - start) <= MAXIMUM_SORTED_ROUND_COUNT) {
      batches
          .subList(start, batches.size())
          .sort(Comparator.comparingLong(BatchDescription::sumSizeBytes).reversed());
    }
  }

  private void splitLastRound(List<ExchangeSource> sources, PartDivider parts, int factor) {
    List<BatchDescription> lastRound =
        batches.subList(batches.size() - Math.max(1, sizer.settings().slotCount()), batches.size());
    List<BatchDescription> originals = List.copyOf(lastRound);
    lastRound.clear();
    for (BatchDescription batch : originals) {
      ExchangeRange range = batch.ranges().values().iterator().next();
      int first = range.firstPart();
      // A batch of one partition may hold only some producers' rows of it.
      if (range.endPart() - first == 1) {
        batches.add(batch);
        continue;
      }
      double batchBytes = (double) Math.max(1, batch.sumSizeBytes());
      addPartitionBatches(
          sources,
          parts.divideParts(first, range.endPart(), batchBytes / factor),
          parts.getPartCount(),
          batchBytes);
    }
  }

  private long countRounds(int batchCount) {
    return ExchangeSizer.divideUp(batchCount, Math.max(1, sizer.settings().slotCount()));
  }

  private void addPartitionBatches(
      List<ExchangeSource> sources, List<Interval> intervals, int partCount, double batchBytes) {
    for (Interval parts : intervals) {
      Map<String, ExchangeRange> ranges = new TreeMap<>();
      for (ExchangeSource source : sources) {
        ranges.put(
            source.viewName(),
            new ExchangeRange(
                0,
                sizes.apply(source).producerBytes().length,
                parts.first(),
                parts.end(),
                partCount,
                PartDivider.sumParts(
                    sizes.apply(source).partitionBytes(), parts.first(), parts.end(), partCount)));
      }
      ExchangeSource largest =
          Collections.max(
              sources,
              Comparator.comparingLong(
                  source -> requireNonNull(ranges.get(source.viewName())).sizeBytes()));
      int splitCount =
          countParts(parts, requireNonNull(ranges.get(largest.viewName())).sizeBytes(), batchBytes);
      if (OutputFileSizer.writesTablePartitions(stage)) {
        splitCount =
            parts.end() - parts.first() > 1
                ? 1
                : OutputFileSizer.countWriters(
                    sizer.settings(), stage, sizes.apply(largest), parts.sizeBytes(), splitCount);
      } else if (!canSplitPartition(largest, sources)) {
        splitCount = 1;
      }
      if (splitCount > 1) {
        splitPartition(largest, ranges, splitCount);
      } else {
        batches.add(new BatchDescription(Map.of(), ranges));
      }
    }
  }

  /**
   * Returns whether every other source is the build side of a join that {@code probe} may be
   * divided for.
   */
  private boolean canSplitPartition(ExchangeSource probe, List<ExchangeSource> sources) {
    Set<String> buildViews =
        stage.hints().joinOptions().stream()
            .filter(option -> option.canBroadcast() && option.probeView().equals(probe.viewName()))
            .map(JoinOption::buildView)
            .collect(Collectors.toSet());
    return !buildViews.isEmpty()
        && sources.stream()
            .allMatch(source -> source.equals(probe) || buildViews.contains(source.viewName()));
  }

  /**
   * Divides the probe rows of a skewed partition by their producers. Each batch gets all its build
   * rows.
   */
  private void splitPartition(
      ExchangeSource probe, Map<String, ExchangeRange> ranges, int splitCount) {
    ExchangeRange range = requireNonNull(ranges.get(probe.viewName()));
    long[] producerBytes = sizes.apply(probe).rangeSizes().apply(range);
    for (Interval producers :
        divideEvenly(
            producerBytes, (double) Math.max(1, Arrays.stream(producerBytes).sum()) / splitCount)) {
      Map<String, ExchangeRange> batchRanges = new TreeMap<>(ranges);
      batchRanges.put(
          probe.viewName(),
          new ExchangeRange(
              producers.first(),
              producers.end(),
              range.firstPart(),
              range.endPart(),
              range.partCount(),
              producers.sizeBytes()));
      batches.add(new BatchDescription(Map.of(), batchRanges));
    }
  }

  static int countParts(Interval interval, long sizeBytes, double batchBytes) {
    return interval.end() - interval.first() > 1
        ? 1
        : (int) Math.max(1, Math.round(sizeBytes / batchBytes));
  }

  /**
   * Covers all items with intervals of about {@code targetBytes}. An item of at least one and a
   * half times that size is an interval of its own.
   */
  static List<Interval> divideEvenly(long[] itemBytes, double targetBytes) {
    List<Interval> intervals = new ArrayList<>();
    long remainingBytes = Arrays.stream(itemBytes).sum();
    int first = 0;
    long sizeBytes = 0;
    // What earlier intervals lack, so that rounding leaves no small interval at the end.
    double deficitBytes = 0;
    for (int end = 1; end <= itemBytes.length; end++) {
      sizeBytes += itemBytes[end - 1];
      remainingBytes -= itemBytes[end - 1];
      boolean isForced =
          end == itemBytes.length
              || Math.max(itemBytes[end - 1], itemBytes[end]) >= SKEW_FACTOR * targetBytes;
      if (isForced
          || (sizeBytes > 0
              && remainingBytes > 0
              && sizeBytes + itemBytes[end] / 2.0 > targetBytes + deficitBytes)) {
        intervals.add(new Interval(first, end, sizeBytes));
        deficitBytes = isForced ? 0 : deficitBytes + targetBytes - sizeBytes;
        first = end;
        sizeBytes = 0;
      }
    }
    return intervals;
  }
}
