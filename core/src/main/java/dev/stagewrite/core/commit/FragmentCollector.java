package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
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
    final BatchRange batches;
    final Map<Location, byte[]> unwrittenFiles = new ConcurrentSkipListMap<>();
    final Map<Location, Long> uncheckedSizes = new ConcurrentSkipListMap<>();
    final AtomicBoolean isRecordStarted = new AtomicBoolean();
    final AtomicBoolean isFlushedBeforeEnd = new AtomicBoolean();
    final AtomicBoolean isWritingEarly = new AtomicBoolean();
    volatile @Nullable RangeBuilder builder;
    volatile @Nullable RangeRecord record;

    volatile StagedTotals totals = StagedTotals.ZERO;

    Range(BatchRange batches) {
      this.batches = batches;
      builder = new RangeBuilder(job, batches, unwrittenFiles, bufferedBytes);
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
  private final StagedFileChecker fileChecker;
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final NavigableMap<Integer, Range> rangesByFirstIndex = new ConcurrentSkipListMap<>();
  private final Collection<Range> ranges = rangesByFirstIndex.values();

  /** The stages whose batches are not yet in {@code ranges}, for lack of their stage records. */
  private final BitSet undecidedStages = new BitSet();

  private final BitSet missingIndexes = new BitSet();
  private int missingBatchCount;

  FragmentCollector(Job job) {
    this.job = job;
    this.table = job.getTable();
    this.plan = job.getPlan();
    this.fileChecker = new StagedFileChecker(job);
    undecidedStages.set(0, plan.stages().size());
  }

  synchronized BitSet getMissingIndexes() {
    addDecidedStages();
    return (BitSet) missingIndexes.clone();
  }

  synchronized BitSet getUndecidedStages() {
    addDecidedStages();
    return (BitSet) undecidedStages.clone();
  }

  /** Returns the number of missing records: of batches, and of stages. */
  synchronized int getMissingCount() {
    addDecidedStages();
    return missingBatchCount + undecidedStages.cardinality();
  }

  synchronized boolean isStageComplete(int stageIndex) {
    addDecidedStages();
    Stage stage = plan.stages().get(stageIndex);
    int missingIndex = missingIndexes.nextSetBit(stage.firstBatchIndex());
    return !undecidedStages.get(stageIndex)
        && (missingIndex < 0
            || missingIndex >= stage.firstBatchIndex() + stage.reservedBatchCount());
  }

  /** Extends the expected set by the stage records that the job has read. It sends no request. */
  private synchronized void addDecidedStages() {
    for (int index = undecidedStages.nextSetBit(0);
        index >= 0;
        index = undecidedStages.nextSetBit(index + 1)) {
      OptionalInt batchCount = job.getKnownBatchCount(index);
      if (batchCount.isPresent()) {
        for (BatchRange batches : BatchRange.listRanges(job, index, batchCount.getAsInt())) {
          rangesByFirstIndex.put(batches.firstBatchIndex(), new Range(batches));
          missingIndexes.set(batches.firstBatchIndex(), batches.endBatchIndex());
          missingBatchCount += batches.countBatches();
        }
        undecidedStages.clear(index);
      }
    }
  }

  StagedTotals getTotals() {
    return sumTotals(firstBatchIndex -> true);
  }

  /** Sums the ranges whose first batch index satisfies {@code filter}. */
  synchronized StagedTotals sumTotals(IntPredicate filter) {
    return ranges.stream()
        .filter(range -> filter.test(range.batches.firstBatchIndex()))
        .map(range -> range.totals)
        .reduce(StagedTotals.ZERO, StagedTotals::addTotals);
  }

  int countRanges() {
    return ranges.size();
  }

  List<BatchRange> getUnfinishedRanges() {
    addDecidedStages();
    return ranges.stream()
        .filter(range -> range.record == null)
        .map(range -> range.batches)
        .toList();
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
    if (fileChecker.hasUncheckedManifests()) {
      requests.add(fileChecker::checkAdoptedFiles);
    }
    return requests;
  }

  /** Starts checking the files of adopted ranges, unless the commit is about to do so. */
  void checkAdoptedFiles() {
    if (getMissingCount() > 0 && fileChecker.hasUncheckedManifests()) {
      fileChecker.startChecking();
    }
  }

  /** Checks the files of a registered fragment, and writes the manifests that are ready. */
  void checkFiles(Fragment fragment) {
    Range range = getRange(fragment);
    int missingCount = getMissingCount();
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
    if (missingCount <= plan.rangeSize() && job.getSpec().isPartitioned()) {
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

  /**
   * Takes a stored record instead of the fragments of an unfinished range. Throws CORRUPT_DATA or
   * OBJECT_CHANGED, and changes nothing, unless its manifests are intact.
   */
  void adoptRange(BatchRange batches, RangeRecord record) {
    getParallelism().limitTo(4).forEach(record.manifests(), this::checkManifest);
    Range range = requireNonNull(rangesByFirstIndex.get(batches.firstBatchIndex()));
    synchronized (range) {
      if (range.record == null) {
        bufferedBytes.addAndGet(-range.getBufferedBytes());
        range.unwrittenFiles.clear();
        range.uncheckedSizes.clear();
        range.isRecordStarted.set(true);
        record.manifests().forEach(fileChecker::addAdoptedManifest);
        finishRange(range, record);
      }
    }
  }

  /**
   * Near the end of a job, encodes the sorted entries of a range that is 90% complete, so that they
   * do not delay the commit.
   */
  private void flushNearlyFinishedRange() {
    if (ranges.stream().filter(range -> plan.isPublished(range.batches.endBatchIndex() - 1)).count()
        < 2) {
      return;
    }
    for (Range range : ranges) {
      if (range.record == null
          && 10L * range.totals.batchCount() >= 9L * range.batches.countBatches()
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
    addDecidedStages();
    return requireNonNull(rangesByFirstIndex.floorEntry(fragment.batchIndex())).getValue();
  }

  /** Encodes a fragment, and adds its file checks to the pending requests. It sends no request. */
  void registerFragment(Fragment fragment) {
    Range range = getRange(fragment);
    synchronized (range) {
      RangeBuilder builder = range.builder;
      if (builder == null || !builder.addFragment(fragment)) {
        return;
      }
      // Exchange data may have been released (rule 15).
      if (plan.isPublished(fragment.batchIndex())) {
        fragment
            .files()
            .forEach(file -> range.uncheckedSizes.put(file.location(), file.sizeBytes()));
      }
      builder
          .finishIfComplete()
          .ifPresentOrElse(
              record -> finishRange(range, record), () -> countFragment(range, fragment));
    }
  }

  private synchronized void countFragment(Range range, Fragment fragment) {
    range.totals = range.totals.addTotals(StagedTotals.of(plan, fragment));
    missingIndexes.clear(fragment.batchIndex());
    missingBatchCount--;
  }

  private synchronized void finishRange(Range range, RangeRecord record) {
    range.record = record;
    range.builder = null;
    missingIndexes.clear(range.batches.firstBatchIndex(), range.batches.endBatchIndex());
    missingBatchCount -= record.totals().batchCount() - range.totals.batchCount();
    range.totals = record.totals();
  }

  private void checkFile(Range range, Location location) {
    Long sizeBytes = range.uncheckedSizes.get(location);
    if (sizeBytes != null) {
      fileChecker.checkFile(location, sizeBytes);
    }
    range.uncheckedSizes.remove(location);
  }

  private void checkManifest(ManifestDescriptor manifest) {
    if (table
        .getLayout()
        .getManifestPrefix(job.getId())
        .relativize(manifest.location())
        .isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Manifest %s is not in table %s",
          manifest.location(),
          table.getLocation());
    }
    SnapshotFiles.checkManifest(manifest, table.getStore().readObject(manifest.location()));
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
        RangeRecord.FORMAT.createRecord(
            table.getStore(), range.batches.recordLocation(), requireNonNull(range.record));
      }
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} range={} was not stored early; the commit writes it: {}",
          job.getId(),
          range.batches.recordLocation(),
          e.getMessage());
    }
  }

  private Parallelism getParallelism() {
    return table.getEnvironment().parallelism();
  }
}
