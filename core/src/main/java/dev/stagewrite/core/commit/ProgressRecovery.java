package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes a job's stored records to its {@link FragmentCollector}. Thread-safe. */
final class ProgressRecovery {
  /**
   * Batches that {@link #recoverStartedRanges} reads of each range to see whether it has started.
   */
  private static final int SAMPLE_COUNT = 4;

  /** The number of missing batches that is cheap to read whole. */
  private static final int FULL_READ_LIMIT = 4096;

  private final Job job;
  private final FragmentCollector collector;
  private final StagingReader reader;
  private final IntFunction<@Nullable String> generationOfIndex;

  ProgressRecovery(
      Job job, FragmentCollector collector, IntFunction<@Nullable String> generationOfIndex) {
    this.job = job;
    this.collector = collector;
    this.reader = new StagingReader(job);
    this.generationOfIndex = generationOfIndex;
  }

  /** Reads every record that the collector lacks. */
  void recoverProgress() {
    recoverRanges();
    recoverFragments(collector.getMissingIndexes());
  }

  /** Reads the range records, and the fragment records of the ranges whose samples exist. */
  void recoverStartedRanges() {
    recoverRanges();
    BitSet indexes = collector.getMissingIndexes();
    if (indexes.cardinality() > FULL_READ_LIMIT) {
      int sampleStride = job.getPlan().rangeSize() / (SAMPLE_COUNT * SAMPLE_COUNT);
      List<BatchRange> ranges = collector.getUnfinishedRanges();
      BitSet samples = new BitSet();
      for (BatchRange range : ranges) {
        IntStream.range(0, SAMPLE_COUNT)
            .forEach(
                sample -> samples.set(range.firstBatchIndex() + sample * sample * sampleStride));
      }
      samples.and(indexes);
      recoverFragments(samples);
      BitSet missingIndexes = collector.getMissingIndexes();
      samples.andNot(missingIndexes);
      indexes.clear();
      // The following range is read as well, because it may have started with other batches than
      // the sampled ones.
      ranges.stream()
          .filter(range -> !samples.get(range.firstBatchIndex(), range.endBatchIndex()).isEmpty())
          .forEach(
              range ->
                  indexes.set(
                      range.firstBatchIndex(), range.endBatchIndex() + range.countBatches()));
      indexes.and(missingIndexes);
    }
    recoverFragments(indexes);
  }

  /**
   * Returns the records of all ranges.
   *
   * @throws StagewriteException FRAGMENTS_MISSING unless every batch is staged
   */
  List<RangeRecord> recoverAllRanges() {
    if (collector.getMissingCount() != 0) {
      recoverProgress();
    }
    // Read first: a stage that is decided between these two calls adds missing batches.
    BitSet undecidedStages = collector.getUndecidedStages();
    BitSet missingIndexes = collector.getMissingIndexes();
    if (!missingIndexes.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FRAGMENTS_MISSING,
          "Commit of job '%s' refused: %d of %d batches are not staged: %s",
          job.getId(),
          missingIndexes.cardinality(),
          missingIndexes.cardinality() + collector.getTotals().batchCount(),
          Committer.formatIndexes(missingIndexes));
    }
    if (!undecidedStages.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FRAGMENTS_MISSING,
          "Commit of job '%s' refused: the batches of these stages are not decided yet: %s",
          job.getId(),
          Committer.formatIndexes(undecidedStages));
    }
    return collector.getRecords();
  }

  private void recoverRanges() {
    reader.readStageRecords();
    if (job.getPlan().isDeterministic()) {
      reader.readRanges(collector.getUnfinishedRanges(), collector::adoptRange);
      collector.checkAdoptedFiles();
    }
  }

  private void recoverFragments(BitSet indexes) {
    reader.readFragments(indexes, generationOfIndex, this::collectFragment);
  }

  private void collectFragment(Fragment fragment) {
    job.checkFragment(fragment, generationOfIndex);
    collector.registerFragment(fragment);
    collector.checkFiles(fragment);
  }
}
