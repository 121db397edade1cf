package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.storage.Location;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a job's range records and fragment records by key. It writes nothing. */
public final class StagingReader {
  private static final int REQUEST_CONCURRENCY = 1024;

  /**
   * Ranges that are read together. A range is encoded by one thread at a time, so this many cores
   * can encode.
   */
  private static final int INTERLEAVED_RANGE_COUNT = 16;

  private final Job job;

  /** What is staged, and the batches that are not. */
  public record Progress(StagedTotals totals, BitSet missingIndexes) {}

  public StagingReader(Job job) {
    this.job = job;
  }

  /** Reads the progress of a job whose producer is deterministic. */
  public Progress readProgress() {
    JobPlan plan = job.getPlan();
    BitSet missingIndexes = new BitSet();
    missingIndexes.set(0, plan.batchCount());
    AtomicReference<StagedTotals> totals = new AtomicReference<>(StagedTotals.ZERO);
    BiConsumer<Integer, StagedTotals> addBatches =
        (firstIndex, added) -> {
          totals.accumulateAndGet(added, StagedTotals::addTotals);
          synchronized (missingIndexes) {
            missingIndexes.clear(firstIndex, firstIndex + added.batchCount());
          }
        };
    readRanges(
        IntStream.range(0, plan.countRanges()).toArray(),
        (rangeIndex, range) -> addBatches.accept(rangeIndex * plan.rangeSize(), range.totals()));
    readFragments(
        missingIndexes,
        index -> null,
        fragment -> addBatches.accept(fragment.batchIndex(), StagedTotals.of(plan, fragment)));
    return new Progress(requireNonNull(totals.get()), missingIndexes);
  }

  /** Passes each existing record to {@code consumer}, concurrently. */
  void readRanges(int[] rangeIndexes, BiConsumer<Integer, RangeRecord> consumer) {
    getWideParallelism(job)
        .forEachIndex(
            rangeIndexes.length,
            offset -> {
              Location location =
                  job.getTable().getLayout().getRangeRecord(job.getId(), rangeIndexes[offset]);
              job.getTable()
                  .getStore()
                  .getObject(location)
                  .ifPresent(
                      object ->
                          consumer.accept(
                              rangeIndexes[offset],
                              Json.decodeRecord(object.content(), RangeRecord.class, location)));
            });
  }

  /** Passes each existing record to {@code consumer}, concurrently. */
  void readFragments(
      BitSet indexes,
      IntFunction<@Nullable String> generationOfIndex,
      Consumer<Fragment> consumer) {
    int[] batchIndexes = interleaveRanges(indexes);
    getWideParallelism(job)
        .forEachIndex(
            batchIndexes.length,
            offset ->
                job.findFragment(
                        batchIndexes[offset], generationOfIndex.apply(batchIndexes[offset]))
                    .ifPresent(consumer));
  }

  private int[] interleaveRanges(BitSet indexes) {
    int rangeSize = Math.min(job.getPlan().rangeSize(), job.getPlan().batchCount());
    int groupSize = rangeSize * INTERLEAVED_RANGE_COUNT;
    IntStream.Builder order = IntStream.builder();
    for (int groupStart = 0; groupStart < indexes.length(); groupStart += groupSize) {
      for (int position = 0; position < groupSize; position++) {
        order.add(
            groupStart
                + position % INTERLEAVED_RANGE_COUNT * rangeSize
                + position / INTERLEAVED_RANGE_COUNT);
      }
    }
    return order.build().filter(indexes::get).toArray();
  }

  /** Returns the parallelism for many small requests, whose time is latency alone. */
  static Parallelism getWideParallelism(Job job) {
    Parallelism parallelism = job.getTable().getEnvironment().parallelism();
    return parallelism.limit() == 1 ? parallelism : parallelism.withLimit(REQUEST_CONCURRENCY);
  }
}
