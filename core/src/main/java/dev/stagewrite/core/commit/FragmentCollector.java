package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers the record of every batch of a job into manifests. Memory is bounded by the unfinished
 * ranges. Thread-safe.
 */
final class FragmentCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FragmentCollector.class);
  private static final int RECOVERY_CONCURRENCY = 512;
  private final Job job;
  private final Table table;
  private final JobPlan plan;
  private final int rangeCount;
  private final BitSet collectedIndexes = new BitSet();
  private final Map<Integer, RangeBuilder> builders = new HashMap<>();
  private final Map<Integer, EncodedRange> finishedRanges = new TreeMap<>();

  FragmentCollector(Job job) {
    this.job = job;
    this.table = job.getTable();
    this.plan = job.getPlan();
    this.rangeCount = (plan.batchCount() + plan.rangeSize() - 1) / plan.rangeSize();
  }

  synchronized BitSet getMissingIndexes() {
    BitSet missingIndexes = (BitSet) collectedIndexes.clone();
    missingIndexes.flip(0, plan.batchCount());
    return missingIndexes;
  }

  synchronized boolean isComplete() {
    return finishedRanges.size() == rangeCount;
  }

  synchronized List<EncodedRange> getFinishedRanges() {
    return List.copyOf(finishedRanges.values());
  }

  void addFragment(Fragment fragment) {
    int batchIndex = fragment.batchIndex();
    job.checkBatchIndex(batchIndex);
    int rangeIndex = batchIndex / plan.rangeSize();
    RangeBuilder builder;
    synchronized (this) {
      if (collectedIndexes.get(batchIndex) || finishedRanges.containsKey(rangeIndex)) {
        return;
      }
      builder = builders.computeIfAbsent(rangeIndex, index -> new RangeBuilder(job, index));
    }
    table.getEnvironment().parallelism().forEach(fragment.files(), this::checkFile);
    EncodedRange range;
    // Held until the range is registered, so that a duplicate call cannot return before that.
    synchronized (builder) {
      range = builder.addFragment(fragment).orElse(null);
      synchronized (this) {
        collectedIndexes.set(batchIndex);
        if (range != null) {
          setFinishedRange(rangeIndex, range);
        }
      }
    }
    // The last range is left to the commit, which writes it in parallel with the metadata.
    if (range != null && !isComplete()) {
      table.getEnvironment().parallelism().executor().execute(() -> storeRange(rangeIndex, range));
    }
  }

  /** Adopts the range records that earlier committers wrote. */
  void recoverRanges() {
    getRecoveryParallelism()
        .forEachIndex(
            rangeCount,
            rangeIndex -> {
              if (!isFinished(rangeIndex)) {
                Location location = table.getLayout().getRangeRecord(job.getId(), rangeIndex);
                table
                    .getStore()
                    .getObject(location)
                    .ifPresent(
                        object ->
                            setFinishedRange(
                                rangeIndex,
                                new EncodedRange(
                                    Json.decodeRecord(
                                        object.content(), RangeRecord.class, location),
                                    Map.of())));
              }
            });
  }

  /** Reads by key the record of each batch that is still missing. */
  void recoverFragments(IntFunction<@Nullable String> generationOfIndex) {
    int[] missingIndexes = getMissingIndexes().stream().toArray();
    getRecoveryParallelism()
        .forEachIndex(
            missingIndexes.length,
            offset ->
                job.findFragment(
                        missingIndexes[offset], generationOfIndex.apply(missingIndexes[offset]))
                    .ifPresent(this::addFragment));
  }

  private Parallelism getRecoveryParallelism() {
    Parallelism parallelism = table.getEnvironment().parallelism();
    return parallelism.limit() == 1 ? parallelism : parallelism.withLimit(RECOVERY_CONCURRENCY);
  }

  private void checkFile(StagedFile file) {
    if (table
        .getStore()
        .headObject(file.location())
        .filter(info -> info.sizeBytes() == file.sizeBytes())
        .isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.OBJECT_CHANGED,
          "Staged file %s is missing or does not have sizeBytes=%d",
          file.location(),
          file.sizeBytes());
    }
  }

  private void storeRange(int rangeIndex, EncodedRange range) {
    try {
      range.unwrittenFiles().forEach(table::writeFile);
      setFinishedRange(rangeIndex, new EncodedRange(range.record(), Map.of()));
      if (plan.isDeterministic()) {
        // A record that another committer wrote first describes the same files, so the result does
        // not matter.
        table
            .getStore()
            .putObject(
                table.getLayout().getRangeRecord(job.getId(), rangeIndex),
                Payload.of(Json.encodeRecord(range.record())),
                WriteCondition.IF_ABSENT);
      }
    } catch (StagewriteException e) {
      LOGGER.warn(
          "job={} range={} was not stored early; the commit writes it: {}",
          job.getId(),
          rangeIndex,
          e.getMessage());
    }
  }

  private synchronized boolean isFinished(int rangeIndex) {
    return finishedRanges.containsKey(rangeIndex);
  }

  private synchronized void setFinishedRange(int rangeIndex, EncodedRange range) {
    finishedRanges.put(rangeIndex, range);
    builders.remove(rangeIndex);
    collectedIndexes.set(
        rangeIndex * plan.rangeSize(),
        Math.min(plan.batchCount(), (rangeIndex + 1) * plan.rangeSize()));
  }
}
