package dev.stagewrite.planner.adaptive;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyRole.SourceGroup;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.ExchangeDivider.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Selects the hot parts of exchanges, and divides the source groups of a {@link HotKeyRole}. */
final class HotKeyDivider {
  /**
   * A partition above this multiple of both its source's share of a batch and the mean partition is
   * hot.
   */
  private static final int HOT_FACTOR = 2;

  /** One batch processes this many rows in about the time that the further stages would take. */
  private static final long MINIMUM_HOT_ROW_COUNT = 500_000;

  private final ExchangeSizer sizer;
  private final StagePlan stage;
  private final Map<String, ExchangeSizes> sizesByView = new TreeMap<>();
  private final List<BatchDescription> batches = new ArrayList<>();

  private HotKeyDivider(
      ExchangeSizer sizer, StagePlan stage, Function<ExchangeSource, ExchangeSizes> sizes) {
    this.sizer = sizer;
    this.stage = stage;
    stage
        .listExchanges(ReadMode.PARTITIONED)
        .forEach(source -> sizesByView.put(source.viewName(), sizes.apply(source)));
  }

  /**
   * Returns the oversized partitions of the sources of {@code selector}; none if the consumer can
   * divide them all by itself.
   */
  static List<ExchangeRange> selectHotParts(
      ExchangeSizer sizer, StagePlan selector, Function<ExchangeSource, ExchangeSizes> sizes) {
    HotKeyDivider divider = new HotKeyDivider(sizer, selector, sizes);
    List<String> views = List.copyOf(divider.sizesByView.keySet());
    int partCount = divider.countParts(views);
    double batchBytes =
        divider.chooseBatchBytes(
            List.of(new SourceGroup(HotKeyRole.Selection.ALL, views, List.of())));
    List<ExchangeRange> ranges = new ArrayList<>();
    boolean needsPlan = false;
    for (String view : views) {
      needsPlan |=
          ranges.addAll(divider.listOversizedParts(view, partCount, batchBytes))
              && !(views.size() == 2
                  && selector.hints().joinOptions().stream()
                      .anyMatch(
                          option -> option.canBroadcast() && option.probeView().equals(view)));
    }
    return needsPlan ? mergeOverlaps(ranges) : List.of();
  }

  private List<ExchangeRange> listOversizedParts(String view, int partCount, double batchBytes) {
    ExchangeSizes sizes = getSizes(view);
    long[] bytes = sizes.partitionBytes();
    double totalBytes = (double) Arrays.stream(bytes).sum();
    double limitBytes =
        Math.max(
            HOT_FACTOR * Math.max(batchBytes / sizesByView.size(), totalBytes / bytes.length),
            sizer.settings().batchSizeBytes() == null
                ? totalBytes * MINIMUM_HOT_ROW_COUNT / (double) Math.max(1, sizes.rowCount())
                : 0);
    List<ExchangeRange> ranges = new ArrayList<>();
    for (int index = 0; index < bytes.length; index++) {
      if ((double) bytes[index] > limitBytes) {
        int first = (int) ((long) index * partCount / bytes.length);
        int end = (int) ExchangeSizer.divideUp((index + 1L) * partCount, bytes.length);
        ranges.add(new ExchangeRange(0, 0, first, end, partCount, 0));
      }
    }
    return ranges;
  }

  private static List<ExchangeRange> mergeOverlaps(List<ExchangeRange> ranges) {
    ranges.sort(Comparator.comparingInt(ExchangeRange::firstPart));
    List<ExchangeRange> merged = new ArrayList<>();
    for (ExchangeRange range : ranges) {
      ExchangeRange first =
          !merged.isEmpty() && merged.get(merged.size() - 1).endPart() > range.firstPart()
              ? merged.remove(merged.size() - 1)
              : range;
      merged.add(selectParts(range, first.firstPart(), Math.max(first.endPart(), range.endPart())));
    }
    return merged;
  }

  /** As {@link ExchangeDivider#divideSources}, but {@code stage} may have source groups. */
  static List<BatchDescription> divideSources(
      ExchangeSizer sizer,
      StagePlan stage,
      int scanBatchCount,
      Function<ExchangeSource, ExchangeSizes> sizes) {
    HotKeyRole role = stage.hotKeys();
    if (role == null || role.groups().isEmpty()) {
      return ExchangeDivider.divideSources(sizer, stage, scanBatchCount, sizes);
    }
    HotKeyDivider divider = new HotKeyDivider(sizer, stage, sizes);
    double batchBytes = divider.chooseBatchBytes(role.groups());
    for (SourceGroup group : role.groups()) {
      for (ExchangeRange range : divider.listParts(group)) {
        if (group.selection() == HotKeyRole.Selection.HOT) {
          divider.addBatches(group, range, batchBytes);
        } else {
          divider.divideParts(group, range, batchBytes);
        }
      }
    }
    BatchTiling.checkExchanges(
        stage, divider.batches, source -> sizes.apply(source).producerBytes().length);
    return divider.batches;
  }

  /** All groups have one batch size, so that a small one adds few batches. */
  private double chooseBatchBytes(List<SourceGroup> groups) {
    long totalBytes = 0;
    double decodedBytes = 0;
    long readCount = 0;
    for (SourceGroup group : groups) {
      for (String view : group.views()) {
        ExchangeSizes sizes = getSizes(view);
        long bytes = listParts(group).stream().mapToLong(range -> measureParts(view, range)).sum();
        totalBytes += bytes;
        decodedBytes +=
            (double) sizes.decodedBytes()
                * (double) bytes
                / (double) Math.max(1, Arrays.stream(sizes.partitionBytes()).sum());
      }
      // A batch of hot parts reads only some producers.
      if (group.selection() != HotKeyRole.Selection.HOT) {
        readCount =
            Math.max(
                readCount,
                group.views().stream().mapToLong(view -> getSizes(view).readCount()).sum());
      }
    }
    int batchCount = sizer.chooseBatchCount(totalBytes, (long) decodedBytes, readCount);
    return (double) Math.max(1, totalBytes)
        / OutputFileSizer.limitBatchCount(
            sizer.settings(), stage, batchCount, totalBytes, (int) readCount);
  }

  private List<ExchangeRange> listParts(SourceGroup group) {
    int partCount = countParts(group.views());
    return switch (group.selection()) {
      case ALL -> List.of(new ExchangeRange(0, 0, 0, partCount, partCount, 0));
      case HOT -> requireNonNull(stage.hotKeys()).hotParts();
      case COLD -> requireNonNull(stage.hotKeys()).listColdParts();
    };
  }

  private void divideParts(SourceGroup group, ExchangeRange range, double batchBytes) {
    long[] partBytes = new long[range.endPart() - range.firstPart()];
    for (String view : group.views()) {
      long[] bytes = getSizes(view).partitionBytes();
      Arrays.setAll(
          partBytes,
          index ->
              partBytes[index]
                  + bytes[
                          (int)
                              ((long) (range.firstPart() + index)
                                  * bytes.length
                                  / range.partCount())]
                      * bytes.length
                      / range.partCount());
    }
    for (Interval parts : ExchangeDivider.divideEvenly(partBytes, batchBytes)) {
      addBatches(
          group,
          selectParts(range, range.firstPart() + parts.first(), range.firstPart() + parts.end()),
          batchBytes);
    }
  }

  /** Divides the group's largest divisible source by its producers, if it exceeds a batch. */
  private void addBatches(SourceGroup group, ExchangeRange parts, double batchBytes) {
    Map<String, ExchangeRange> ranges = new TreeMap<>();
    for (String view : group.views()) {
      int producerCount = getSizes(view).producerBytes().length;
      ranges.put(view, selectProducers(parts, 0, producerCount, measureParts(view, parts)));
    }
    String view =
        group.divisibleViews().stream()
            .max(Comparator.comparingLong(name -> measureParts(name, parts)))
            .orElse(null);
    long splitCount =
        view == null ? 1 : Math.round((double) measureParts(view, parts) / batchBytes);
    if (view == null || splitCount <= 1) {
      batches.add(new BatchDescription(Map.of(), ranges));
      return;
    }
    long[] producerBytes = getSizes(view).rangeSizes().apply(requireNonNull(ranges.get(view)));
    double targetBytes =
        (double) Math.max(1, Arrays.stream(producerBytes).sum()) / (double) splitCount;
    for (Interval producers : ExchangeDivider.divideEvenly(producerBytes, targetBytes)) {
      ranges.put(
          view, selectProducers(parts, producers.first(), producers.end(), producers.sizeBytes()));
      batches.add(new BatchDescription(Map.of(), new TreeMap<>(ranges)));
    }
  }

  /** Returns the size of the partitions of {@code view} that overlap {@code range}. */
  private long measureParts(String view, ExchangeRange range) {
    long[] bytes = getSizes(view).partitionBytes();
    return Arrays.stream(
            bytes,
            (int) ((long) range.firstPart() * bytes.length / range.partCount()),
            (int) ExchangeSizer.divideUp((long) range.endPart() * bytes.length, range.partCount()))
        .sum();
  }

  private int countParts(List<String> views) {
    return views.stream().mapToInt(view -> getSizes(view).partitionBytes().length).max().orElse(1);
  }

  private ExchangeSizes getSizes(String view) {
    return requireNonNull(sizesByView.get(view));
  }

  private static ExchangeRange selectParts(ExchangeRange range, int first, int end) {
    return new ExchangeRange(0, 0, first, end, range.partCount(), 0);
  }

  private static ExchangeRange selectProducers(
      ExchangeRange parts, int first, int end, long sizeBytes) {
    return new ExchangeRange(
        first, end, parts.firstPart(), parts.endPart(), parts.partCount(), sizeBytes);
  }
}
