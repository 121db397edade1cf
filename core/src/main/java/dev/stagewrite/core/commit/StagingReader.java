package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.storage.BoundedRead;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a job's stage records, range records and fragment records by key. It writes nothing. */
public final class StagingReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingReader.class);
  private static final int REQUEST_CONCURRENCY = 256;

  /** Bounds the stored size of the fragment records that are in memory at one time. */
  private static final int RECORD_BUDGET_BYTES = 16 << 20;

  /** The part of the budget that a read reserves unless records are known to be larger. */
  private static final int MINIMUM_RESERVATION_BYTES = RECORD_BUDGET_BYTES / REQUEST_CONCURRENCY;

  /**
   * Ranges that are read together. A range is encoded by one thread at a time, so this many cores
   * can encode.
   */
  private static final int INTERLEAVED_RANGE_COUNT = 16;

  private final Job job;

  /**
   * What is staged, and the batches that are not. A stage without its record has no batches yet.
   */
  public record Progress(StagedTotals totals, BitSet missingIndexes) {}

  public StagingReader(Job job) {
    this.job = job;
  }

  /** Reads the progress of a job whose producer is deterministic. */
  public Progress readProgress() {
    JobPlan plan = job.getPlan();
    BitSet missingIndexes = new BitSet();
    readStageRecords();
    List<BatchRange> ranges = new ArrayList<>();
    for (int index = 0; index < plan.stages().size(); index++) {
      ranges.addAll(BatchRange.listRanges(job, index, job.getKnownBatchCount(index).orElse(0)));
    }
    ranges.forEach(range -> missingIndexes.set(range.firstBatchIndex(), range.endBatchIndex()));
    AtomicReference<StagedTotals> totals = new AtomicReference<>(StagedTotals.ZERO);
    BiConsumer<Integer, StagedTotals> addBatches =
        (firstIndex, added) -> {
          totals.accumulateAndGet(added, StagedTotals::addTotals);
          synchronized (missingIndexes) {
            missingIndexes.clear(firstIndex, firstIndex + added.batchCount());
          }
        };
    readRanges(
        ranges, (range, record) -> addBatches.accept(range.firstBatchIndex(), record.totals()));
    readFragments(
        missingIndexes,
        index -> null,
        fragment -> addBatches.accept(fragment.batchIndex(), StagedTotals.of(plan, fragment)));
    return new Progress(requireNonNull(totals.get()), missingIndexes);
  }

  /** Reads the stage records that the job has not cached. */
  void readStageRecords() {
    getSmallRequestParallelism(job)
        .forEach(
            IntStream.range(0, job.getPlan().stages().size())
                .filter(index -> job.getKnownBatchCount(index).isEmpty())
                .boxed()
                .toList(),
            job::findStageRecord);
  }

  /**
   * Passes each existing record to {@code consumer}, concurrently. A range is skipped if its record
   * is damaged or {@code consumer} finds a damaged or missing file, because its fragment records
   * hold the same information (rule 24).
   */
  void readRanges(List<BatchRange> ranges, BiConsumer<BatchRange, RangeRecord> consumer) {
    getSmallRequestParallelism(job)
        .forEach(
            ranges,
            range -> {
              try {
                RangeRecord.FORMAT
                    .findRecord(job.getTable().getStore(), range.recordLocation())
                    .ifPresent(record -> consumer.accept(range, record));
              } catch (StagewriteException e) {
                if (e.getCode() != ErrorCode.CORRUPT_DATA
                    && e.getCode() != ErrorCode.OBJECT_CHANGED) {
                  throw e;
                }
                LOGGER.warn(
                    "job={} ignores the range record {}: {}",
                    job.getId(),
                    range.recordLocation(),
                    e.getMessage());
              }
            });
  }

  /** Passes each existing record to {@code consumer}, concurrently. */
  void readFragments(
      BitSet indexes,
      IntFunction<@Nullable String> generationOfIndex,
      Consumer<Fragment> consumer) {
    int[] batchIndexes = interleaveRanges(indexes);
    Semaphore budget = new Semaphore(RECORD_BUDGET_BYTES, true);
    AtomicInteger latestSizeBytes = new AtomicInteger();
    getSmallRequestParallelism(job)
        .forEachIndex(
            batchIndexes.length,
            offset -> {
              int batchIndex = batchIndexes[offset];
              String generation = generationOfIndex.apply(batchIndex);
              Location location =
                  job.getStageLayout(job.getPlan().getStageIndex(batchIndex))
                      .getFragmentRecord(batchIndex, generation);
              readFragment(location, budget, latestSizeBytes, consumer);
            });
  }

  /**
   * Reserves memory before a record's size is known, by an estimate from the latest record. A
   * record of many files and columns has megabytes; one that exceeds its reservation is read again.
   */
  private void readFragment(
      Location location,
      Semaphore budget,
      AtomicInteger latestSizeBytes,
      Consumer<Fragment> consumer) {
    ObjectStore store = job.getTable().getStore();
    long requiredBytes = Math.max(MINIMUM_RESERVATION_BYTES, latestSizeBytes.get() * 5L / 4);
    while (true) {
      int permitCount = (int) Math.min(RECORD_BUDGET_BYTES, requiredBytes);
      budget.acquireUninterruptibly(permitCount);
      try {
        // A read that holds the whole budget runs alone, and accepts any size.
        BoundedRead read =
            store
                .getBoundedObject(
                    location, permitCount < RECORD_BUDGET_BYTES ? permitCount : Integer.MAX_VALUE)
                .orElse(null);
        if (read == null) {
          // Otherwise one large record would limit the concurrency of all reads of absent ones.
          latestSizeBytes.set(0);
          return;
        }
        requiredBytes = read.sizeBytes();
        latestSizeBytes.set((int) Math.min(RECORD_BUDGET_BYTES, requiredBytes));
        byte[] content = read.content();
        if (content != null) {
          consumer.accept(Job.decodeFragment(content, location));
          return;
        }
      } finally {
        budget.release(permitCount);
      }
    }
  }

  private int[] interleaveRanges(BitSet indexes) {
    int[] sorted = indexes.stream().toArray();
    int rangeSize = Math.min(job.getPlan().rangeSize(), sorted.length);
    int groupSize = rangeSize * INTERLEAVED_RANGE_COUNT;
    IntStream.Builder order = IntStream.builder();
    for (int groupStart = 0; groupStart < sorted.length; groupStart += groupSize) {
      for (int position = 0; position < groupSize; position++) {
        order.add(
            groupStart
                + position % INTERLEAVED_RANGE_COUNT * rangeSize
                + position / INTERLEAVED_RANGE_COUNT);
      }
    }
    return order
        .build()
        .filter(position -> position < sorted.length)
        .map(position -> sorted[position])
        .toArray();
  }

  /** Returns the parallelism for many small requests, whose time is latency alone. */
  static Parallelism getSmallRequestParallelism(Job job) {
    Parallelism parallelism = job.getTable().getEnvironment().parallelism();
    return parallelism.limit() == 1 ? parallelism : parallelism.withLimit(REQUEST_CONCURRENCY);
  }
}
