package dev.stagewrite.cluster.scheduling;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The slots that one job uses, and those that {@link SlotAllocator} grants to it. */
final class SlotShare {
  /** Bounds the wait of a job that has used idle slots, to that for one long batch. */
  private static final double CREDIT_LIMIT_NANOS = 10e9;

  /** The job's deliveries on responsive workers that have yet to release a slot. */
  int pendingCount;

  /** Those of them that are presumed to occupy one. */
  int computingCount;

  /** The job's max-min fair share of the cluster's slots. */
  double slotCount;

  /** Whether other jobs have a share too. Otherwise {@code pendingLimit} does not apply. */
  boolean isContended;

  long pendingLimit;

  /** The timings of the stage of the latest assignment. */
  BatchTimings timings = new BatchTimings();

  /** The recent maximum of the slots that the job could use, and when it was last reached. */
  int peakDemand;

  long peakDemandAtNanos;

  /**
   * The slot time that the job was granted, minus what it has used. It orders the jobs whose share
   * is too small to be set through their pending deliveries.
   */
  double creditNanos;

  /** How long the job has continuously had less than its share. */
  long starvedNanos;

  /** How often a job of equal priority has preempted its only attempt. */
  int evictionCount;

  /** How often a job of equal priority has preempted a batch, by batch index. */
  final Map<Integer, Integer> preemptionCounts = new HashMap<>();

  boolean hasPreempted;

  /** The scheduled job that last preempted it. */
  @Nullable JobSchedule preemptedBy;

  void updateCredit(long elapsedNanos) {
    double credit = creditNanos + (slotCount - computingCount) * (double) elapsedNanos;
    creditNanos =
        isContended ? Math.max(-CREDIT_LIMIT_NANOS, Math.min(CREDIT_LIMIT_NANOS, credit)) : 0;
  }

  boolean isBelowLimit() {
    return !isContended || pendingCount < pendingLimit;
  }

  /** Returns whether another delivery may take a slot before the prefetched ones of other jobs. */
  boolean isBelowShare() {
    return isContended && pendingCount < Math.min(slotCount, (double) pendingLimit);
  }

  /** Returns the slots that preemption guarantees. */
  int getGuaranteedSlotCount() {
    return slotCount > 0 ? Math.max(1, (int) slotCount) : 0;
  }
}
