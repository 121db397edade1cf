package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the record of every batch of a job into manifests, in bounded memory. Thread-safe; no
 * lock is held during a request.
 */
final class FragmentCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FragmentCollector.class);

  /**
   * Above this estimate of buffered entries, the largest unfinished range writes its manifests
   * early.
   */
  private static final long BUFFER_LIMIT_BYTES = 48L << 20;

  /**
   * One range, with the work that must be acknowledged before anything may refer to its manifests.
   */
  private final class Range {
    final int index;
    final int firstBatchIndex;
    final int endBatchIndex;
    final Map<Location, byte[]> unwrittenFiles = new ConcurrentSkipListMap<>();
    final Map<Location, Long> uncheckedSizes = new ConcurrentSkipListMap<>();
    final AtomicBoolean isRecordStarted = new AtomicBoolean();
    final AtomicBoolean isFlushedBeforeEnd = new AtomicBoolean();
    final AtomicBoolean isWritingEarly = new AtomicBoolean();
    volatile @Nullable RangeBuilder builder;
    volatile @Nullable RangeRecord record;

    volatile StagedTotals totals = StagedTotals.ZERO;

    Range(int index) {
      this.index = index;
      firstBatchIndex = index * plan.rangeSize();
      endBatchIndex = Math.min(plan.batchCount(), firstBatchIndex + plan.rangeSize());
      builder =
          new RangeBuilder(job, endBatchIndex - firstBatchIndex, unwrittenFiles, bufferedBytes);
    }

    long getBufferedBytes() {
      RangeBuilder current = builder;
      return current == null ? 0 : current.getBufferedBytes();
    }

    void flushEntries() {
      RangeBuilder current = builder;
      if (current != null) {
        current.flushEntries();
      }
    }
  }

  private final Job job;
  private final Table table;
  private final JobPlan plan;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final List<Range> ranges;
  private final BitSet missingIndexes = new BitSet();
  private volatile int missingCount;

  FragmentCollector(Job job) {
    this.job = job;
    this.table = job.getTable();
    this.plan = job.getPlan();
    this.ranges = IntStream.range(0, plan.countRanges()).mapToObj(Range::new).toList();
    missingIndexes.set(0, plan.batchCount());
    missingCount = plan.batchCount();
  }

  synchronized BitSet getMissingIndexes() {
    return (BitSet) missingIndexes.clone();
  }

  int getMissingCount() {
    return missingCount;
  }

  synchronized StagedTotals getTotals() {
    return ranges.stream()
        .map(range -> range.totals)
        .reduce(StagedTotals.ZERO, StagedTotals::addTotals);
  }

  int[] getUnfinishedRangeIndexes() {
    return ranges.stream()
        .filter(range -> range.record == null)
        .mapToInt(range -> range.index)
        .toArray();
  }

  /**
   * Returns the records of a job with no missing batch. They are valid once {@link
   * #getPendingRequests} have succeeded.
   */
  List<RangeRecord> getRecords() {
    return ranges.stream().map(range -> requireNonNull(range.record)).toList();
  }

  /** Returns the file checks and manifest writes that have not yet succeeded. */
  List<Runnable> getPendingRequests() {
    List<Runnable> requests = new ArrayList<>();
    ranges.forEach(
        range ->
            range
                .unwrittenFiles
                .keySet()
                .forEach(location -> requests.add(() -> writeFile(range, location))));
    ranges.forEach(
        range ->
            range
                .uncheckedSizes
                .keySet()
                .forEach(location -> requests.add(() -> checkFile(range, location))));
    return requests;
  }

  /** Checks the files of a registered fragment, and writes the manifests that are ready. */
  void checkFiles(Fragment fragment) {
    Range range = getRange(fragment);
    // After the last batch, the commit sends the pending requests together with its own.
    if (missingCount == 0) {
      return;
    }
    getParallelism().forEach(fragment.files(), file -> checkFile(range, file.location()));
    if (range.record == null) {
      writeFilesEarly(range);
    } else if (missingCount > 0
        && range.uncheckedSizes.isEmpty()
        && range.isRecordStarted.compareAndSet(false, true)) {
      getParallelism().executor().execute(() -> storeRange(range));
    }
    if (missingCount <= plan.rangeSize() && ranges.size() > 1 && job.getSpec().isPartitioned()) {
      flushNearlyFinishedRange();
    }
    if (bufferedBytes.get() > BUFFER_LIMIT_BYTES) {
      Range largest = Collections.max(ranges, Comparator.comparingLong(Range::getBufferedBytes));
      synchronized (largest) {
        if (bufferedBytes.get() <= BUFFER_LIMIT_BYTES) {
          return;
        }
        largest.flushEntries();
      }
      writeFilesEarly(largest);
    }
  }

  /** Takes a stored record in place of the fragments of an unfinished range. */
  void adoptRange(int rangeIndex, RangeRecord record) {
    Range range = ranges.get(rangeIndex);
    synchronized (range) {
      if (range.record == null) {
        bufferedBytes.addAndGet(-range.getBufferedBytes());
        range.unwrittenFiles.clear();
        range.uncheckedSizes.clear();
        range.isRecordStarted.set(true);
        finishRange(range, record);
      }
    }
  }

  /**
   * Near the end of a job, encodes the sorted entries of a range that is 90% complete, so that they
   * do not delay the commit.
   */
  private void flushNearlyFinishedRange() {
    for (Range range : ranges) {
      if (range.record == null
          && 10L * range.totals.batchCount() >= 9L * (range.endBatchIndex - range.firstBatchIndex)
          && range.isFlushedBeforeEnd.compareAndSet(false, true)) {
        synchronized (range) {
          range.flushEntries();
        }
        writeFilesEarly(range);
        return;
      }
    }
  }

  private Range getRange(Fragment fragment) {
    return ranges.get(fragment.batchIndex() / plan.rangeSize());
  }

  /** Encodes a fragment, and adds its file checks to the pending requests. It sends no request. */
  void registerFragment(Fragment fragment) {
    Range range = getRange(fragment);
    synchronized (range) {
      RangeBuilder builder = range.builder;
      if (builder == null || !builder.addFragment(fragment)) {
        return;
      }
      fragment.files().forEach(file -> range.uncheckedSizes.put(file.location(), file.sizeBytes()));
      builder
          .finishIfComplete()
          .ifPresentOrElse(
              record -> finishRange(range, record), () -> countFragment(range, fragment));
    }
  }

  private synchronized void countFragment(Range range, Fragment fragment) {
    range.totals = range.totals.addTotals(StagedTotals.of(plan, fragment));
    missingIndexes.clear(fragment.batchIndex());
    missingCount--;
  }

  private synchronized void finishRange(Range range, RangeRecord record) {
    range.record = record;
    range.builder = null;
    missingIndexes.clear(range.firstBatchIndex, range.endBatchIndex);
    missingCount -= record.totals().batchCount() - range.totals.batchCount();
    range.totals = record.totals();
  }

  private void checkFile(Range range, Location location) {
    Long sizeBytes = range.uncheckedSizes.get(location);
    if (sizeBytes != null
        && table
            .getStore()
            .headObject(location)
            .filter(info -> info.sizeBytes() == sizeBytes)
            .isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.OBJECT_CHANGED,
          "Staged file %s is missing or does not have sizeBytes=%d, so job '%s' cannot commit",
          location,
          sizeBytes,
          job.getId());
    }
    range.uncheckedSizes.remove(location);
  }

  /** Writes the manifests of an unfinished range, unless another thread is doing so. */
  private void writeFilesEarly(Range range) {
    if (!range.unwrittenFiles.isEmpty() && range.isWritingEarly.compareAndSet(false, true)) {
      try {
        writeFiles(range);
      } finally {
        range.isWritingEarly.set(false);
      }
    }
  }

  private void writeFiles(Range range) {
    getParallelism()
        .forEach(
            List.copyOf(range.unwrittenFiles.keySet()), location -> writeFile(range, location));
  }

  private void writeFile(Range range, Location location) {
    byte[] content = range.unwrittenFiles.get(location);
    if (content != null) {
      table.writeFile(location, content);
      range.unwrittenFiles.remove(location);
    }
  }

  private void storeRange(Range range) {
    try {
      writeFiles(range);
      if (plan.isDeterministic()) {
        // A record that another committer wrote first describes the same files, so the result does
        // not matter.
        table
            .getStore()
            .putObject(
                table.getLayout().getRangeRecord(job.getId(), range.index),
                Payload.of(Json.encodeRecord(requireNonNull(range.record))),
                WriteCondition.IF_ABSENT);
      }
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} range={} was not stored early; the commit writes it: {}",
          job.getId(),
          range.index,
          e.getMessage());
    }
  }

  private Parallelism getParallelism() {
    return table.getEnvironment().parallelism();
  }
}
