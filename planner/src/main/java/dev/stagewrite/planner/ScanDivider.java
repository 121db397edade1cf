package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.planner.source.FileBucket;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides scans into batches: in any way, or by a key that the inputs' layout keeps together. */
final class ScanDivider {
  private static final Set<Kind> RANGE_KEY_TYPES = Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);

  /** The types of which equal values have one text as partition values, in every kind of input. */
  private static final Set<Kind> SHARED_PARTITION_TYPES =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.VARCHAR, Kind.DATE);

  /** The number of files whose footers decide whether all footers are worth reading. */
  private static final int SAMPLE_FILE_COUNT = 64;

  /** Above this file count, key ranges follow the bounds of whole files, which need no footers. */
  private static final int MAXIMUM_FOOTER_COUNT = 2048;

  /** Two adjacent ranges both read the file at their boundary, so a range needs several files. */
  private static final int MINIMUM_RANGE_FILE_COUNT = 6;

  /** The largest batch that avoids an exchange, as a multiple of the usual size. */
  private static final int MAXIMUM_SKEW = 4;

  /** Beyond this many producers of an exchange, larger ones keep its index small. */
  private static final int USUAL_PRODUCER_COUNT = 9_600;

  /** Joins and aggregates of more rows miss the processor's caches (journal/stage-planner.md). */
  private static final double KEY_BATCH_ROW_COUNT = 4_000_000;

  private final Environment environment;
  private final SizingSettings sizing;
  private final boolean canMergeExchanges;
  private final Map<Map<String, String>, Optional<KeyDivision>> divisions = new HashMap<>();
  private final Map<String, Integer> batchCounts = new HashMap<>();

  ScanDivider(Environment environment, SizingSettings sizing, boolean canMergeExchanges) {
    this.canMergeExchanges = canMergeExchanges;
    this.environment = environment;
    this.sizing = sizing;
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns the number of batches of the usual size in {@code scan}. */
  int countBatches(Source.InputScan scan) {
    List<InputFile> files = scan.input().files();
    return batchCounts.computeIfAbsent(
        scan.viewName(),
        unused -> InputSplitter.splitFiles(files, chooseBatchSize(files, 1)).size());
  }

  private long chooseBatchSize(List<InputFile> files, int minimumRoundCount) {
    return Objects.requireNonNullElseGet(
        sizing.batchSizeBytes(),
        () -> BatchSizer.chooseBatchSize(files, sizing.slotCount(), minimumRoundCount));
  }

  /**
   * Returns the batches of the divided scans among {@code sources}, in input order. {@code
   * splitter} divides the files of a scan that no key divides.
   */
  static List<BatchDescription> listBatches(
      List<Source> sources, Function<List<InputFile>, List<List<InputFile>>> splitter) {
    List<BatchDescription> batches = new ArrayList<>();
    Set<String> dividedViews = new HashSet<>();
    for (Source source : sources) {
      if (source instanceof Source.InputScan scan
          && scan.mode() == ReadMode.SPLIT
          && !dividedViews.contains(scan.viewName())) {
        KeyDivision division = scan.division();
        if (division == null) {
          batches.addAll(describeBatches(scan, splitter.apply(scan.input().files())));
        } else {
          dividedViews.addAll(division.keyColumns().keySet());
          batches.addAll(division.batches());
        }
      }
    }
    for (Source source : sources) {
      if (source instanceof Source.InputScan scan && scan.mode() == ReadMode.SPLIT) {
        BatchTiling.checkFiles(scan.viewName(), scan.input().files().stream(), batches);
      }
    }
    return batches;
  }

  List<List<InputFile>> splitForTable(List<InputFile> files) {
    long sizeBytes = chooseBatchSize(files, 1);
    return sizing.batchSizeBytes() == null
        ? BatchSizer.splitWithSmallerFirstAndLastBatches(files, sizeBytes, sizing.slotCount())
        : InputSplitter.splitFiles(files, sizeBytes);
  }

  List<List<InputFile>> splitForExchange(List<InputFile> files, int minimumRoundCount) {
    List<List<InputFile>> batches =
        InputSplitter.splitFiles(files, chooseBatchSize(files, minimumRoundCount));
    long batchCount = batches.size();
    long largestBytes =
        batches.stream()
            .mapToLong(batch -> BatchInput.of(batch).sumSizeBytes())
            .max()
            .orElseThrow();
    long maximumGroupSize = Math.max(1, BatchSizer.MAXIMUM_BATCH_BYTES / Math.max(1, largestBytes));
    // Without a merge stage, every consumer reads every producer.
    int count =
        (int)
            Math.min(
                batchCount,
                canMergeExchanges
                    ? Math.max(
                        Math.max(USUAL_PRODUCER_COUNT, sizing.slotCount()),
                        (batchCount + maximumGroupSize - 1) / maximumGroupSize)
                    : USUAL_PRODUCER_COUNT);
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                batches.subList(
                    (int) (index * batchCount / count), (int) ((index + 1) * batchCount / count)))
        .map(group -> group.stream().flatMap(List::stream).toList())
        .toList();
  }

  private static List<BatchDescription> describeBatches(
      Source.InputScan scan, List<List<InputFile>> groups) {
    return groups.stream()
        .map(files -> BatchDescription.of(scan.viewName(), BatchInput.of(files)))
        .toList();
  }

  /** Returns batches that each hold all rows of their keys; {@code keyColumns} is by view name. */
  Optional<KeyDivision> divideByKey(List<Source.InputScan> scans, Map<String, String> keyColumns) {
    return divisions.computeIfAbsent(keyColumns, unused -> findDivision(scans, keyColumns));
  }

  /** Key batches hold their rows in hash tables, so rows decide as well as bytes. */
  private int countKeyBatches(List<Source.InputScan> scans, long totalBytes) {
    if (sizing.batchSizeBytes() != null) {
      IntStream counts = scans.stream().mapToInt(this::countBatches);
      return sizing.batchSizeBytes() == 0 ? counts.max().orElseThrow() : counts.sum();
    }
    double readBytes = scans.stream().mapToDouble(Source::estimateBytes).sum();
    double rowCount = scans.stream().mapToDouble(scan -> scan.estimate().rowCount()).sum();
    double batchCount =
        Math.max(readBytes / BatchSizer.LARGE_BATCH_BYTES, rowCount / KEY_BATCH_ROW_COUNT);
    long roundCount = Math.max(1, Math.round(batchCount / sizing.slotCount()));
    return (int)
        Math.min(roundCount * sizing.slotCount(), totalBytes / BatchSizer.SMALL_BATCH_BYTES + 1);
  }

  private Optional<KeyDivision> findDivision(
      List<Source.InputScan> scans, Map<String, String> keyColumns) {
    long totalBytes = scans.stream().mapToLong(scan -> scan.input().sumSizeBytes()).sum();
    int batchCount = countKeyBatches(scans, totalBytes);
    long evenBytes = totalBytes / batchCount;
    // With few batches for each slot, the largest batch decides the stage's duration.
    long maximumBytes =
        Math.max(
            2 * evenBytes, Math.min(MAXIMUM_SKEW * evenBytes, totalBytes / sizing.slotCount()));
    Predicate<KeyDivision> fits =
        division ->
            division.batches().stream()
                .allMatch(
                    batch ->
                        batch.sumSizeBytes()
                            <= Math.max(maximumBytes, MAXIMUM_SKEW * BatchSizer.SMALL_BATCH_BYTES));
    List<KeyedScan> keyedScans =
        scans.stream()
            .map(scan -> new KeyedScan(scan, requireNonNull(keyColumns.get(scan.viewName()))))
            .toList();
    return divideByPartition(keyedScans)
        .map(batches -> new KeyDivision(keyColumns, "input partitions", batches))
        .filter(fits)
        .or(
            () ->
                divideByBucket(keyedScans)
                    .map(batches -> new KeyDivision(keyColumns, "input buckets", batches))
                    .filter(fits))
        .or(
            () ->
                divideByRange(keyedScans, batchCount, maximumBytes)
                    .map(batches -> new KeyDivision(keyColumns, "key ranges", batches)));
  }

  static boolean isIntegerColumn(Source.InputScan scan, String column) {
    return RANGE_KEY_TYPES.contains(new KeyedScan(scan, column).getType());
  }

  private record KeyedScan(Source.InputScan scan, String column) {
    Optional<FileBucket> findBucket(InputFile file) {
      return scan.source().findBucket(file, column);
    }

    Kind getType() {
      return scan.input().columns().stream()
          .filter(candidate -> candidate.name().equals(column))
          .findFirst()
          .orElseThrow()
          .type()
          .getKind();
    }
  }

  private static Optional<List<BatchDescription>> divideByPartition(List<KeyedScan> scans) {
    // -0.0 equals 0.0, but they are different partitions.
    return scans.stream()
            .allMatch(
                keyed ->
                    keyed.scan().source().getPartitionColumns().contains(keyed.column())
                        && !Set.of(Kind.FLOAT, Kind.DOUBLE).contains(keyed.getType())
                        && (scans.size() == 1 || SHARED_PARTITION_TYPES.contains(keyed.getType())))
        ? Optional.of(
            groupFiles(
                scans,
                (keyed, file) -> Optional.ofNullable(file.partitionValues().get(keyed.column()))))
        : Optional.empty();
  }

  /**
   * Buckets are a hash modulo their count, so all counts agree modulo their greatest common
   * divisor.
   */
  private static Optional<List<BatchDescription>> divideByBucket(List<KeyedScan> scans) {
    int divisor =
        scans.stream()
            .flatMap(keyed -> keyed.scan().input().files().stream().map(keyed::findBucket))
            .map(bucket -> bucket.map(FileBucket::bucketCount).orElse(1))
            .distinct()
            .map(count -> BigInteger.valueOf(count))
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .intValue();
    return divisor > 1
        ? Optional.of(
            groupFiles(
                scans,
                (keyed, file) ->
                    keyed
                        .findBucket(file)
                        .flatMap(FileBucket::number)
                        .map(number -> number % divisor)))
        : Optional.empty();
  }

  private static List<BatchDescription> groupFiles(
      List<KeyedScan> scans, BiFunction<KeyedScan, InputFile, Optional<?>> groupOfFile) {
    Map<Optional<?>, Map<String, BatchInput>> groups = new LinkedHashMap<>();
    for (KeyedScan keyed : scans) {
      keyed.scan().input().files().stream()
          .collect(
              Collectors.groupingBy(
                  file -> groupOfFile.apply(keyed, file), LinkedHashMap::new, Collectors.toList()))
          .forEach(
              (group, files) ->
                  groups
                      .computeIfAbsent(group, unused -> new TreeMap<>())
                      .put(keyed.scan().viewName(), BatchInput.of(files)));
    }
    return groups.isEmpty()
        ? List.of(BatchDescription.EMPTY)
        : groups.values().stream().map(BatchDescription::new).toList();
  }

  private Optional<List<BatchDescription>> divideByRange(
      List<KeyedScan> scans, int preferredCount, long preferredMaximumBytes) {
    int fileCount =
        scans.stream()
            .mapToInt(keyed -> keyed.scan().input().files().size())
            .filter(count -> count > MAXIMUM_FOOTER_COUNT)
            .max()
            .orElse(Integer.MAX_VALUE);
    int batchCount = Math.min(preferredCount, fileCount / MINIMUM_RANGE_FILE_COUNT);
    long maximumBytes = (long) ((double) preferredMaximumBytes * preferredCount / batchCount);
    for (KeyedScan keyed : scans) {
      if (!RANGE_KEY_TYPES.contains(keyed.getType())
          || (keyed.scan().input().files().size() > SAMPLE_FILE_COUNT
              && readRowGroups(keyed, SAMPLE_FILE_COUNT)
                  .flatMap(
                      sample ->
                          KeyRangePlanner.planRanges(
                              keyed.column(),
                              sample,
                              Math.min(batchCount, SAMPLE_FILE_COUNT / 4),
                              Long.MAX_VALUE))
                  .isEmpty())) {
        return Optional.empty();
      }
    }
    List<KeyStatistics.RowGroupKeys> rowGroups = new ArrayList<>();
    for (Optional<List<KeyStatistics.RowGroupKeys>> found :
        environment.parallelism().map(scans, this::readAllBounds)) {
      if (found.isEmpty()) {
        return Optional.empty();
      }
      rowGroups.addAll(found.get());
    }
    return KeyRangePlanner.planRanges(scans.get(0).column(), rowGroups, batchCount, maximumBytes)
        .map(
            ranges ->
                sizing.batchSizeBytes() == null
                        && BatchSizer.needsSmallTail(
                            ranges.size(),
                            rowGroups.stream()
                                    .mapToLong(KeyStatistics.RowGroupKeys::sizeBytes)
                                    .sum()
                                / batchCount,
                            sizing.slotCount())
                    ? KeyRangePlanner.splitTail(ranges, rowGroups, sizing.slotCount() / 2)
                    : ranges)
        .map(ranges -> ranges.stream().map(range -> describeRange(scans, range)).toList());
  }

  /**
   * Returns the bounds of an integer column in all rows of {@code scan}; empty if some are unknown.
   */
  Optional<List<KeyStatistics.RowGroupKeys>> readAllBounds(Source.InputScan scan, String column) {
    return readAllBounds(new KeyedScan(scan, column));
  }

  /** As {@link #readAllBounds}, for evenly spaced files. */
  Optional<List<KeyStatistics.RowGroupKeys>> readSampleBounds(
      Source.InputScan scan, String column) {
    return readRowGroups(
        new KeyedScan(scan, column), Math.min(SAMPLE_FILE_COUNT, scan.input().files().size()));
  }

  private Optional<List<KeyStatistics.RowGroupKeys>> readAllBounds(KeyedScan keyed) {
    int fileCount = keyed.scan().input().files().size();
    return fileCount > MAXIMUM_FOOTER_COUNT
        ? KeyStatistics.readFileBounds(keyed.scan(), keyed.column())
        : readRowGroups(keyed, fileCount);
  }

  private Optional<List<KeyStatistics.RowGroupKeys>> readRowGroups(
      KeyedScan keyed, int sampleCount) {
    long fileCount = keyed.scan().input().files().size();
    return KeyStatistics.readRowGroups(
        environment,
        keyed.scan(),
        keyed.column(),
        IntStream.range(0, sampleCount)
            .mapToObj(index -> (int) (index * fileCount / sampleCount))
            .toList());
  }

  private static BatchDescription describeRange(
      List<KeyedScan> scans, KeyRangePlanner.RangeBatch range) {
    Map<String, BatchInput> splits = new TreeMap<>();
    for (KeyedScan keyed : scans) {
      String viewName = keyed.scan().viewName();
      splits.put(
          viewName,
          new BatchInput(
              KeyStatistics.selectFiles(
                  keyed.scan().input(),
                  range.rowGroups().stream()
                      .filter(group -> group.viewName().equals(viewName))
                      .toList()),
              new KeyRange(
                  keyed.column(), range.range().lowerBound(), range.range().upperBound())));
    }
    return new BatchDescription(splits);
  }
}
