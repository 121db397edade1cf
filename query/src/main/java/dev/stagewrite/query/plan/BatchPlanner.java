package dev.stagewrite.query.plan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.analysis.Analysis;
import dev.stagewrite.query.analysis.QueryClass;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.InputSource;
import dev.stagewrite.query.input.InputSplitter;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.plan.KeyRangePlanner.RangeBatch;
import dev.stagewrite.query.plan.KeyStatistics.RowGroupKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Divides the split input into batches, in the cheapest way that the query's class allows. */
final class BatchPlanner {
  private static final Set<String> RANGE_KEY_TYPES = Set.of("SMALLINT", "INTEGER", "BIGINT");

  /** The number of files whose footers decide whether all footers are worth reading. */
  private static final int SAMPLE_FILE_COUNT = 64;

  /**
   * The largest batch of a key-local query that avoids an exchange, as a multiple of the usual
   * size.
   */
  private static final int MAXIMUM_SKEW = 4;

  private final Environment environment;
  private final Engine engine;
  private final PinnedInput input;
  private final int slotCount;
  private final long batchSizeBytes;
  private final boolean isSizeAutomatic;

  BatchPlanner(
      Environment environment,
      Engine engine,
      PinnedInput input,
      @Nullable Long batchSizeBytes,
      int slotCount) {
    this.environment = environment;
    this.engine = engine;
    this.input = input;
    this.slotCount = slotCount;
    this.isSizeAutomatic = batchSizeBytes == null;
    this.batchSizeBytes =
        batchSizeBytes != null
            ? batchSizeBytes
            : BatchSizer.chooseBatchSize(input.files(), slotCount);
  }

  /** Divides the input, which {@code source} has pinned. */
  Division divideInput(Analysis analysis, InputSource source) {
    List<String> keyColumns = analysis.keyColumns();
    List<BatchInput> batches =
        switch (analysis.queryClass()) {
          case GLOBAL -> List.of(BatchInput.of(input.files()));
          case KEY_LOCAL -> toBatches(InputSplitter.splitFiles(input.files(), batchSizeBytes));
          case ROW_LOCAL -> splitRowGroups();
        };
    if (analysis.queryClass() != QueryClass.KEY_LOCAL || batches.size() == 1) {
      return new Division(
          batches.size() == 1 ? "one batch" : "batches of row groups", keyColumns, batches, null);
    }
    long maximumBytes =
        MAXIMUM_SKEW * Math.max(batchSizeBytes, input.sumSizeBytes() / batches.size());
    long maximumPartitionBytes =
        Math.max(maximumBytes, MAXIMUM_SKEW * BatchSizer.LARGE_BATCH_BYTES);
    return divideByPartition(keyColumns, source.getPartitionColumns(), maximumPartitionBytes)
        .or(() -> divideByBucket(keyColumns, source, maximumPartitionBytes))
        .or(
            () ->
                input.columns().stream()
                    .filter(
                        column ->
                            keyColumns.contains(column.name())
                                && RANGE_KEY_TYPES.contains(column.type()))
                    .map(column -> divideByRange(column.name(), batches.size(), maximumBytes))
                    .filter(Optional::isPresent)
                    .findFirst()
                    .flatMap(Function.identity()))
        .orElseGet(() -> divideByHash(analysis, batches.size()));
  }

  private List<BatchInput> splitRowGroups() {
    return toBatches(
        isSizeAutomatic
            ? BatchSizer.splitWithSmallEnds(input.files(), batchSizeBytes, slotCount)
            : InputSplitter.splitFiles(input.files(), batchSizeBytes));
  }

  private Optional<Division> divideByRange(String column, int batchCount, long maximumBytes) {
    int fileCount = input.files().size();
    if (fileCount > SAMPLE_FILE_COUNT) {
      List<Integer> sample =
          IntStream.range(0, SAMPLE_FILE_COUNT)
              .mapToObj(index -> (int) ((long) index * fileCount / SAMPLE_FILE_COUNT))
              .toList();
      if (planRanges(column, sample, Math.min(batchCount, SAMPLE_FILE_COUNT / 4), Long.MAX_VALUE)
          .isEmpty()) {
        return Optional.empty();
      }
    }
    return planRanges(
            column, IntStream.range(0, fileCount).boxed().toList(), batchCount, maximumBytes)
        .map(
            ranges ->
                new Division(
                    "ranges of the key",
                    List.of(column),
                    ranges.stream()
                        .map(
                            range ->
                                new BatchInput(
                                    KeyStatistics.selectFiles(input, range.rowGroups()),
                                    range.range()))
                        .toList(),
                    null));
  }

  private Optional<List<RangeBatch>> planRanges(
      String column, List<Integer> fileIndexes, int batchCount, long maximumBytes) {
    return KeyStatistics.readRowGroups(environment, input, column, fileIndexes)
        .flatMap(
            rowGroups ->
                KeyRangePlanner.planRanges(column, rowGroups, batchCount, maximumBytes)
                    .map(ranges -> shortenTail(ranges, rowGroups)));
  }

  private List<RangeBatch> shortenTail(List<RangeBatch> ranges, List<RowGroupKeys> rowGroups) {
    return isSizeAutomatic && BatchSizer.needsSmallTail(ranges.size(), batchSizeBytes, slotCount)
        ? KeyRangePlanner.splitTail(ranges, rowGroups, slotCount / 2)
        : ranges;
  }

  private Optional<Division> divideByPartition(
      List<String> keyColumns, Collection<String> partitionColumns, long maximumBytes) {
    return input.columns().stream()
        // -0.0 equals 0.0, but they are different partitions.
        .filter(
            column ->
                keyColumns.contains(column.name())
                    && partitionColumns.contains(column.name())
                    && !Set.of("FLOAT", "DOUBLE").contains(column.type()))
        .map(
            column ->
                new Division(
                    "one batch for each input partition",
                    List.of(column.name()),
                    toBatches(InputSplitter.groupByPartition(input.files(), column.name())),
                    null))
        // An exchange can divide a large partition only if the key has more columns.
        .filter(division -> keyColumns.size() == 1 || division.fitsBatchSize(maximumBytes))
        .max(Comparator.comparingInt(division -> division.batches().size()));
  }

  private Optional<Division> divideByBucket(
      List<String> keyColumns, InputSource source, long maximumBytes) {
    return keyColumns.stream()
        .flatMap(
            column ->
                source
                    .groupByBucket(input.files(), column)
                    .map(
                        groups ->
                            new Division(
                                "one batch for each input bucket",
                                List.of(column),
                                toBatches(groups),
                                null))
                    .stream())
        .filter(division -> division.fitsBatchSize(maximumBytes))
        .max(Comparator.comparingInt(division -> division.batches().size()));
  }

  private Division divideByHash(Analysis analysis, int evenBatchCount) {
    if (input.sumSizeBytes() > Exchange.MAXIMUM_INPUT_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "The query needs a hash exchange on %s, because input '%s' is neither partitioned nor ordered by that key. The input has %d bytes, and the limit of an exchange is %d. Partition or bucket the input by the key, or run the query in Spark and write with the Stagewrite Spark connector",
          analysis.keyColumns(), input.name(), input.sumSizeBytes(), Exchange.MAXIMUM_INPUT_BYTES);
    }
    List<BatchInput> mapBatches = combineBatches(splitRowGroups(), Exchange.MAXIMUM_MAP_COUNT);
    long neededCount =
        Math.max(
            slotCount,
            input.sumSizeBytes() / Math.max(batchSizeBytes, BatchSizer.SMALL_BATCH_BYTES) + 1);
    int bucketCount =
        (int) Math.min(Math.min(neededCount, evenBatchCount), Exchange.MAXIMUM_BUCKET_COUNT);
    Set<String> columnsRead = requireNonNull(analysis.columnsRead().get(input.name()));
    List<Column> columns =
        input.columns().stream().filter(column -> columnsRead.contains(column.name())).toList();
    List<BatchInput> batches = new ArrayList<>(mapBatches);
    batches.addAll(Collections.nCopies(bucketCount, BatchInput.of(List.of())));
    return new Division(
        "a hash exchange into " + bucketCount + " buckets",
        analysis.keyColumns(),
        batches,
        new Exchange(
            analysis.keyColumns(), columns, bucketCount, Exchange.readEngineVersion(engine)));
  }

  /** Combines consecutive batches, so that at most {@code maximumCount} remain. */
  private static List<BatchInput> combineBatches(List<BatchInput> batches, int maximumCount) {
    int count = Math.min(batches.size(), maximumCount);
    long size = batches.size();
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                batches.subList((int) (index * size / count), (int) ((index + 1) * size / count)))
        .map(
            group ->
                BatchInput.of(group.stream().flatMap(batch -> batch.files().stream()).toList()))
        .toList();
  }

  private static List<BatchInput> toBatches(List<List<InputFile>> groups) {
    return groups.stream().map(BatchInput::of).toList();
  }
}
