package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.CorrectionStages.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Decides the batches of the {@link CorrectionStages} of one job. It needs no engine. Thread-safe.
 */
public final class CorrectionResolver {
  /** An estimate of the memory that one key column of one row takes in a hash table. */
  private static final long KEY_BYTES = 32;

  private static final long PARTITION_ROW_COUNT = 8_000_000;
  private static final long MINIMUM_BATCH_BYTES = 1_000_000;
  private static final long REWRITE_BATCH_BYTES = 160_000_000;

  /** A search reads only a few columns of its files. */
  private static final long SEARCH_BATCH_BYTES = 1_000_000_000;

  private final JobStages stages;
  private final Job job;
  private final SizingSettings sizing;
  private @Nullable Correction correction;
  private @Nullable StagedResult result;

  /** The files of an upsert's query, and the base files whose key bounds overlap theirs. */
  private record StagedResult(List<InputFile> files, long rowCount, List<BaseFile> candidates) {}

  private record ResultFile(InputFile file, long rowCount, List<ColumnBounds> keyBounds) {}

  public CorrectionResolver(JobStages stages) {
    this.stages = stages;
    this.job = stages.getJob();
    this.sizing = stages.getPlan().sizing();
  }

  /** Returns the record of a stage, or empty unless it is one of the {@link CorrectionStages}. */
  public synchronized Optional<StageRecord> decideStage(int stageIndex) {
    if (stages.getPlan().stages().stream()
        .noneMatch(stage -> stage.sink().equals(new RemovalSink(false)))) {
      return Optional.empty();
    }
    if (correction == null) {
      correction = Correction.read(job);
    }
    if (stageIndex < correction.firstStage()) {
      return Optional.empty();
    }
    StagePlan plan = stages.getPlan().stages().get(stageIndex);
    CorrectionStages steps =
        new CorrectionStages(
            correction,
            plan.sources().get(0) instanceof ScanSource scan ? scan.enumCandidates() : Set.of());
    Step step = steps.listSteps().get(stageIndex - correction.firstStage());
    List<BatchDescription> batches;
    if (correction.condition() != null) {
      batches =
          step == Step.COUNT_MATCHES ? divideSearch(correction.files()) : divideRewrite(steps, 0);
    } else {
      StagedResult staged = getResult(correction);
      if (staged.rowCount() * KEY_BYTES * correction.keys().size()
          <= sizing.broadcastLimitBytes()) {
        plan = steps.createUpsertStage(step, staged.files());
        batches = divideWithBroadcast(steps, step, staged);
      } else {
        int partitionCount = countPartitions(staged);
        plan =
            plan.sink() instanceof ExchangeSink sink
                ? plan.withSink(sink.withPartitionCount(partitionCount))
                : plan;
        batches = divideWithExchanges(steps, step, staged, partitionCount);
      }
    }
    return Optional.of(
        new StageRecord(
            batches.size(),
            Json.MAPPER.valueToTree(StageDecision.of(plan, stageIndex, batches, null))));
  }

  private List<BatchDescription> divideWithBroadcast(
      CorrectionStages steps, Step step, StagedResult staged) {
    return switch (step) {
      case HASH_RESULT_KEYS, HASH_BASE_KEYS, JOIN_KEYS -> List.of();
      case CHECK_KEYS -> List.of(BatchDescription.EMPTY);
      case COUNT_MATCHES -> divideSearch(staged.candidates());
      case REWRITE_FILES -> divideRewrite(steps, 0);
    };
  }

  private List<BatchDescription> divideWithExchanges(
      CorrectionStages steps, Step step, StagedResult staged, int partitionCount) {
    return switch (step) {
      case HASH_RESULT_KEYS ->
          divideFiles(CorrectionStages.RESULT_NAME, staged.files(), SEARCH_BATCH_BYTES, 1);
      case HASH_BASE_KEYS -> divideSearch(staged.candidates());
      case CHECK_KEYS, JOIN_KEYS ->
          dividePartitions(steps.getStageIndex(step), partitionCount, List.of());
      case COUNT_MATCHES ->
          dividePartitions(steps.getStageIndex(step), partitionCount, staged.candidates());
      case REWRITE_FILES -> divideRewrite(steps, partitionCount);
    };
  }

  private int countPartitions(StagedResult staged) {
    long rowCount =
        staged.rowCount() + staged.candidates().stream().mapToLong(BaseFile::rowCount).sum();
    return (int)
        Math.min(
            CorrectionStages.MAXIMUM_BATCH_COUNT,
            1
                + Math.max(
                    rowCount / PARTITION_ROW_COUNT,
                    Math.min(sizing.slotCount() - 1, staged.candidates().size())));
  }

  /**
   * Returns a batch for each exchange partition. It names, but does not read, the {@code files}
   * whose ids it has.
   */
  private List<BatchDescription> dividePartitions(
      int stageIndex, int partitionCount, List<BaseFile> files) {
    Map<Integer, List<InputFile>> filesByPartition =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    base -> getPartition(base, partitionCount),
                    Collectors.mapping(
                        base ->
                            new InputFile(base.file().location(), 0, null)
                                .withPartitionValues(base.file().partitionValues()),
                        Collectors.toList())));
    List<BatchDescription> batches = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      batches.add(
          new BatchDescription(
              filesByPartition.containsKey(partition)
                  ? Map.of(BaseVersion.INPUT_NAME, BatchInput.of(filesByPartition.get(partition)))
                  : Map.of(),
              selectRanges(stageIndex, partition, partition, partitionCount)));
    }
    return batches;
  }

  private Map<String, ExchangeRange> selectRanges(
      int stageIndex, int firstPartition, int lastPartition, int partitionCount) {
    Map<String, ExchangeRange> ranges = new TreeMap<>();
    for (ExchangeSource source : stages.getPlan().stages().get(stageIndex).listExchanges()) {
      int producerCount = stages.readBatchCount(source.producerStage());
      if (producerCount > 0) {
        ranges.put(
            source.viewName(),
            new ExchangeRange(
                0, producerCount, firstPartition, lastPartition + 1, partitionCount, 0));
      }
    }
    return ranges;
  }

  private static int getPartition(BaseFile file, int partitionCount) {
    return (int) ((file.idHash() * partitionCount) >>> 32);
  }

  /** A search copies no value, so it verifies no checksum. */
  private List<BatchDescription> divideSearch(List<BaseFile> files) {
    return divideFiles(
        BaseVersion.INPUT_NAME,
        files.stream().map(base -> base.file().withRowCount(null)).toList(),
        SEARCH_BATCH_BYTES,
        1);
  }

  /**
   * Divides the removed files that keep a row. With a {@code partitionCount}, each batch also reads
   * its files' matching keys.
   */
  private List<BatchDescription> divideRewrite(CorrectionStages steps, int partitionCount) {
    Map<Location, Long> matchedRowCounts = new HashMap<>();
    readFragments(steps.getStageIndex(Step.COUNT_MATCHES), Fragment::removedFiles)
        .forEach(
            removed ->
                matchedRowCounts.merge(removed.location(), removed.matchedRowCount(), Long::sum));
    List<BaseFile> files =
        steps.correction().files().stream()
            .filter(
                base ->
                    matchedRowCounts.getOrDefault(base.file().location(), Long.MAX_VALUE)
                        < base.rowCount())
            .toList();
    List<BatchDescription> batches = new ArrayList<>();
    int fileIndex = 0;
    for (BatchDescription batch :
        divideFiles(BaseVersion.INPUT_NAME, BaseFile.toInputFiles(files), REWRITE_BATCH_BYTES, 2)) {
      int firstPartition = getPartition(files.get(fileIndex), partitionCount);
      fileIndex += requireNonNull(batch.splits().get(BaseVersion.INPUT_NAME)).files().size();
      batches.add(
          partitionCount == 0
              ? batch
              : new BatchDescription(
                  batch.splits(),
                  selectRanges(
                      steps.getStageIndex(Step.REWRITE_FILES),
                      firstPartition,
                      getPartition(files.get(fileIndex - 1), partitionCount),
                      partitionCount)));
    }
    return batches;
  }

  private List<BatchDescription> divideFiles(
      String viewName, List<InputFile> files, long maximumBytes, int batchCountPerSlot) {
    long totalBytes = BatchInput.of(files).sumSizeBytes();
    long batchBytes =
        Math.max(
            chooseBatchBytes(sizing, totalBytes, maximumBytes, batchCountPerSlot),
            viewName.equals(BaseVersion.INPUT_NAME)
                ? 1
                : totalBytes / CorrectionStages.MAXIMUM_BATCH_COUNT + 1);
    // A file belongs to the batch in whose share of all bytes it starts, so no small batch is left
    // over.
    Map<Long, List<InputFile>> groups = new TreeMap<>();
    long offset = 0;
    for (InputFile file : files) {
      groups.computeIfAbsent(offset / batchBytes, index -> new ArrayList<>()).add(file);
      offset += file.sizeBytes();
    }
    return groups.values().stream()
        .map(group -> BatchDescription.of(viewName, BatchInput.of(group)))
        .toList();
  }

  /** Returns the size of a batch that rewrites some of {@code totalBytes}. */
  static long chooseRewriteBytes(SizingSettings sizing, long totalBytes) {
    return chooseBatchBytes(sizing, totalBytes, REWRITE_BATCH_BYTES, 4);
  }

  private static long chooseBatchBytes(
      SizingSettings sizing, long totalBytes, long maximumBytes, int batchCountPerSlot) {
    return Objects.requireNonNullElse(
        sizing.batchSizeBytes(),
        Math.max(
            MINIMUM_BATCH_BYTES,
            Math.min(maximumBytes, totalBytes / sizing.slotCount() / batchCountPerSlot + 1)));
  }

  private StagedResult getResult(Correction upsert) {
    if (result == null) {
      List<Types.NestedField> keys =
          upsert.keys().stream()
              .map(key -> job.getSpec().schema().asStruct().field(key.name()))
              .toList();
      List<ResultFile> files =
          IntStream.range(0, upsert.firstStage())
              .filter(index -> job.getPlan().stages().get(index).isPublished())
              .mapToObj(
                  index ->
                      readFragments(
                          index,
                          fragment ->
                              fragment.files().stream()
                                  .map(file -> describeFile(file, keys))
                                  .toList()))
              .flatMap(List::stream)
              .toList();
      List<List<ColumnBounds>> ranges = mergeKeyBounds(files);
      result =
          new StagedResult(
              files.stream().map(ResultFile::file).toList(),
              files.stream().mapToLong(ResultFile::rowCount).sum(),
              upsert.files().stream()
                  .filter(
                      base -> {
                        List<ColumnBounds> bounds =
                            IntStream.range(0, keys.size())
                                .mapToObj(
                                    index ->
                                        ColumnBounds.decode(
                                            keys.get(index).type(),
                                            base.bounds().get(index).lower(),
                                            base.bounds().get(index).upper()))
                                .toList();
                        return ranges.stream()
                            .anyMatch(range -> ColumnBounds.mayOverlap(range, bounds));
                      })
                  .toList());
    }
    return result;
  }

  private static ResultFile describeFile(StagedFile file, List<Types.NestedField> keys) {
    return new ResultFile(
        new InputFile(file.location(), file.sizeBytes(), null),
        file.metrics().rowCount(),
        keys.stream()
            .map(
                key ->
                    file.metrics().columns().stream()
                        .filter(column -> column.fieldId() == key.fieldId())
                        .findFirst()
                        .map(
                            column ->
                                ColumnBounds.decode(
                                    key.type(), column.lowerBound(), column.upperBound()))
                        .orElseGet(() -> new ColumnBounds(key.type(), null, null)))
            .toList());
  }

  /** Merges the bounds of adjacent files, which limits the comparisons for each base file. */
  private static List<List<ColumnBounds>> mergeKeyBounds(List<ResultFile> files) {
    int groupSize = files.size() / 256 + 1;
    List<List<ColumnBounds>> ranges = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      List<ColumnBounds> bounds = files.get(index).keyBounds();
      if (index % groupSize == 0) {
        ranges.add(new ArrayList<>(bounds));
      }
      List<ColumnBounds> range = ranges.get(ranges.size() - 1);
      for (int keyIndex = 0; keyIndex < bounds.size(); keyIndex++) {
        range.set(keyIndex, range.get(keyIndex).mergeBounds(bounds.get(keyIndex)));
      }
    }
    return ranges;
  }

  /** Reads every record of a stage by key, and keeps only what {@code extractValues} returns. */
  private <T> List<T> readFragments(int stageIndex, Function<Fragment, List<T>> extractValues) {
    int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
    return job
        .getTable()
        .getEnvironment()
        .parallelism()
        .map(
            IntStream.range(firstIndex, firstIndex + stages.readBatchCount(stageIndex))
                .boxed()
                .toList(),
            batchIndex ->
                extractValues.apply(
                    job.findFragment(batchIndex, null)
                        .orElseThrow(
                            () ->
                                StagewriteException.of(
                                    ErrorCode.FRAGMENTS_MISSING,
                                    "Batch %d of job '%s' is not staged",
                                    batchIndex,
                                    job.getId()))))
        .stream()
        .flatMap(List::stream)
        .toList();
  }
}
