package dev.stagewrite.cluster.scheduling;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/** The missing batches of one opened query stage, in one bit for each batch. */
final class StageSchedule {
  /** How far beyond the last batch known to be staged a resumed job looks for records. */
  private static final int LOOKUP_MARGIN = 4096;

  /**
   * A batch needs only what was lost before its fetch. Under steady losses, a slot that waited with
   * one batch at a time would wait for a recomputation before each (journal/steady-losses.md).
   */
  private static final long BLOCKED_BYTES_PER_SLOT = 400_000_000;

  /** A recomputation takes about this many batches' time: its wait, its fetch and its own. */
  private static final int MINIMUM_BLOCKED_BATCHES_PER_SLOT = 3;

  /** Bounds the failed attempts of small batches. */
  private static final int BLOCKED_BATCHES_PER_SLOT = 8;

  final int stageIndex;
  final boolean isPublished;
  final BatchInputs inputs;
  final BatchTimings timings = new BatchTimings();

  /**
   * The size of its batches that wait for lost data, by the worker that keeps their other input.
   */
  private final Map<WorkerSession, Long> blockedBytes = new HashMap<>();

  private final int firstBatchIndex;
  private final int endOffset;
  private final BitSet missingOffsets;

  /** Every missing batch below this offset has been assigned. */
  private int cursor;

  private int lookupLimit;

  StageSchedule(OpenedStage stage) {
    this.stageIndex = stage.stageIndex();
    this.isPublished = stage.isPublished();
    this.inputs = stage.inputs();
    this.firstBatchIndex = stage.firstBatchIndex();
    this.missingOffsets = (BitSet) stage.missingOffsets().clone();
    this.endOffset = missingOffsets.length();
    this.lookupLimit =
        stage.dispatchedCount() == null ? 0 : stage.dispatchedCount() + LOOKUP_MARGIN;
  }

  /** Removes and returns the next batch that was never assigned, unless its input is being read. */
  OptionalInt pollBatch() {
    int offset = missingOffsets.nextSetBit(cursor);
    if (offset < 0 || offset >= endOffset || !inputs.prepareInput(firstBatchIndex + offset)) {

      return OptionalInt.empty();
    }
    cursor = offset + 1;
    return OptionalInt.of(firstBatchIndex + offset);
  }

  /** Returns an upper bound of the batches that were never assigned. */
  int countUnassigned() {
    return Math.max(0, Math.min(endOffset, missingOffsets.length()) - cursor);
  }

  int getDispatchedCount() {
    return cursor;
  }

  /** Returns whether a batch may have run under an earlier coordinator. */
  boolean mayBeStaged(int batchIndex) {
    return batchIndex - firstBatchIndex < lookupLimit;
  }

  boolean isMissing(int batchIndex) {
    return missingOffsets.get(batchIndex - firstBatchIndex);
  }

  void markStaged(int batchIndex, boolean wasAlreadyStaged) {
    missingOffsets.clear(batchIndex - firstBatchIndex);
    if (wasAlreadyStaged && lookupLimit > 0) {
      lookupLimit = Math.max(lookupLimit, batchIndex - firstBatchIndex + LOOKUP_MARGIN);
    }
  }

  void markMissing(int batchIndex) {
    missingOffsets.set(batchIndex - firstBatchIndex);
  }

  boolean hasMissingBatch() {
    return !missingOffsets.isEmpty();
  }

  boolean hasMissingBatch(int firstIndex, int endIndex) {
    int offset = missingOffsets.nextSetBit(firstIndex - firstBatchIndex);
    return offset >= 0 && offset < endIndex - firstBatchIndex;
  }

  /**
   * Returns what the input that a blocked attempt has fetched counts towards its worker's limit.
   */
  static long getBlockedBytes(Delivery attempt) {
    Long sizeBytes = attempt.inputSizeBytes;
    return sizeBytes == null
        ? BLOCKED_BYTES_PER_SLOT
        : Math.min(
            BLOCKED_BYTES_PER_SLOT / MINIMUM_BLOCKED_BATCHES_PER_SLOT + 1,
            Math.max(sizeBytes, BLOCKED_BYTES_PER_SLOT / BLOCKED_BATCHES_PER_SLOT));
  }

  void addBlockedBytes(WorkerSession worker, long incrementBytes) {
    if (blockedBytes.merge(worker, incrementBytes, Long::sum) == 0) {
      blockedBytes.remove(worker);
    }
  }

  /** Returns whether a worker keeps as many incomplete inputs as it may. */
  boolean isBlockedOn(WorkerSession worker) {
    return blockedBytes.getOrDefault(worker, 0L) >= worker.slotCount * BLOCKED_BYTES_PER_SLOT;
  }
}
