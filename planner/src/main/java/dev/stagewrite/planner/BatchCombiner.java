package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.ExchangeSizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Combines consecutive scan batches of a large job, so that each writes enough. */
record BatchCombiner(SizingSettings sizing, StagePlan stage, List<BatchDescription> batches) {
  /** Bounds a batch's scratch space, and the work that a replay repeats. */
  private static final long MAXIMUM_BATCH_BYTES = 8 * BatchSizer.LARGE_BATCH_BYTES;

  /** With fewer batches for each slot, one replay would lengthen the job by over a quarter. */
  private static final int MINIMUM_ROUND_COUNT = 4;

  /**
   * A stage of this input runs long enough to lose workers, so short batches matter more than full
   * files.
   */
  private static final long LARGE_STAGE_BYTES = 1_000_000_000_000L;

  /** Returns batches that each write about one file, unless the user chose a batch size. */
  List<BatchDescription> combineForFileSize(long fileSizeBytes) {
    double goalBytes = chooseBatchBytes(fileSizeBytes);
    if (sumInputBytes() >= LARGE_STAGE_BYTES) {
      goalBytes = limitGoal(goalBytes);
    }
    // If the other batches write half a file, the small ones at the job's ends are combined too.
    return goalBytes >= estimateInputBytes(fileSizeBytes / 2)
        ? combineBatches(goalBytes)
        : enlargeBatches(goalBytes);
  }

  /** Returns batches whose output is large enough for large reads. */
  List<BatchDescription> combineForExchange() {
    return enlargeBatches(
        limitGoal(
            chooseBatchBytes(
                ExchangeSizer.chooseProducerOutputBytes(stage.estimatedOutputBytes()))));
  }

  /** A combined batch exceeds its goal by up to half of its last part. */
  private double limitGoal(double goalBytes) {
    long largestBytes = batches.stream().mapToLong(BatchDescription::sumSizeBytes).max().orElse(0);
    return Math.min(goalBytes, (double) BatchSizer.MAXIMUM_BATCH_BYTES - largestBytes / 2.0);
  }

  /** Returns whether even batches of the maximum size would write less than half a file. */
  boolean isTooSelective(long fileSizeBytes) {
    return sizing.batchSizeBytes() == null
        && stage.estimatedOutputBytes() >= fileSizeBytes
        && estimateInputBytes(fileSizeBytes / 2) > MAXIMUM_BATCH_BYTES;
  }

  private double chooseBatchBytes(long outputBytes) {
    return sizing.batchSizeBytes() != null
        ? 0
        : Math.min(
            estimateInputBytes(outputBytes),
            (double)
                Math.min(
                    MAXIMUM_BATCH_BYTES,
                    sumInputBytes() / MINIMUM_ROUND_COUNT / sizing.slotCount()));
  }

  private double estimateInputBytes(long outputBytes) {
    return (double) outputBytes * sumInputBytes() / Math.max(1, stage.estimatedOutputBytes());
  }

  private long sumInputBytes() {
    return batches.stream().mapToLong(BatchDescription::sumSizeBytes).sum();
  }

  private List<BatchDescription> enlargeBatches(double goalBytes) {
    return batches.stream().allMatch(batch -> 1.5 * batch.sumSizeBytes() <= goalBytes)
        ? combineBatches(goalBytes)
        : batches;
  }

  private List<BatchDescription> combineBatches(double goalBytes) {
    List<BatchDescription> combined = new ArrayList<>();
    int start = 0;
    long sizeBytes = 0;
    for (int end = 1; end <= batches.size(); end++) {
      sizeBytes += batches.get(end - 1).sumSizeBytes();
      if (end == batches.size()
          || !canCombine(batches.get(end - 1), batches.get(end))
          || sizeBytes + batches.get(end).sumSizeBytes() / 2.0 > goalBytes) {
        combined.add(
            end - start == 1 ? batches.get(start) : mergeBatches(batches.subList(start, end)));
        start = end;
        sizeBytes = 0;
      }
    }
    return combined;
  }

  /**
   * The files of merged key ranges are no longer in input order, and the rows of merged splits have
   * other positions.
   */
  private boolean canCombine(BatchDescription first, BatchDescription second) {
    return first.splits().keySet().equals(second.splits().keySet())
        && first.splits().values().stream().allMatch(split -> split.splitId() == null)
        && first.splits().entrySet().stream()
            .allMatch(
                entry ->
                    canMergeRanges(
                        entry.getValue(), requireNonNull(second.splits().get(entry.getKey()))));
  }

  /** The last key ranges of a stage are ordered by size, so neighbours need not be adjacent. */
  private boolean canMergeRanges(BatchInput first, BatchInput second) {
    KeyRange firstRange = first.keyRange();
    KeyRange secondRange = second.keyRange();
    if (firstRange == null || secondRange == null) {
      return firstRange == null && secondRange == null;
    }
    return !stage.isOrderSensitive()
        && firstRange.upperBound() != null
        && firstRange.upperBound().equals(secondRange.lowerBound())
        && !hasRepeatedPart(first)
        && !hasRepeatedPart(second);
  }

  /** An Iceberg table can list a file twice, which {@link #mergeParts} would read once. */
  private static boolean hasRepeatedPart(BatchInput input) {
    return input.files().stream()
            .map(file -> Arrays.asList(file.location(), file.rowGroupRange()))
            .distinct()
            .count()
        < input.files().size();
  }

  private static BatchDescription mergeBatches(List<BatchDescription> group) {
    Map<String, BatchInput> splits = new TreeMap<>();
    for (String view : group.get(0).splits().keySet()) {
      List<BatchInput> inputs =
          group.stream().map(batch -> requireNonNull(batch.splits().get(view))).toList();
      List<InputFile> files = inputs.stream().flatMap(input -> input.files().stream()).toList();
      KeyRange first = inputs.get(0).keyRange();
      KeyRange last = inputs.get(inputs.size() - 1).keyRange();
      splits.put(
          view,
          first == null || last == null
              ? BatchInput.of(files)
              : new BatchInput(
                  mergeParts(files),
                  new KeyRange(first.column(), first.lowerBound(), last.upperBound())));
    }
    return new BatchDescription(splits);
  }

  /** Adjacent key ranges share files or row groups, which the merged range must read once. */
  private static List<InputFile> mergeParts(List<InputFile> files) {
    return files.stream()
        .collect(
            Collectors.groupingBy(InputFile::location, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(
            parts -> {
              if (parts.get(0).byteRange() == null) {
                return parts.get(0);
              }
              InputFile.Range bytes = coverRanges(parts, InputFile::byteRange);
              InputFile.Range rowGroups = coverRanges(parts, InputFile::rowGroupRange);
              return parts
                  .get(0)
                  .withByteRange(bytes.start(), bytes.length())
                  .withRowGroups((int) rowGroups.start(), (int) rowGroups.length());
            })
        .toList();
  }

  private static InputFile.Range coverRanges(
      List<InputFile> parts, Function<InputFile, InputFile.@Nullable Range> getter) {
    List<InputFile.Range> ranges =
        parts.stream().map(part -> requireNonNull(getter.apply(part))).toList();
    long start = ranges.stream().mapToLong(InputFile.Range::start).min().orElseThrow();
    return new InputFile.Range(
        start,
        ranges.stream().mapToLong(range -> range.start() + range.length()).max().orElseThrow()
            - start);
  }
}
