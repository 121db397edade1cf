package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.WorkerVersions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Divides slot time between jobs: by priority, and max-min fairly among equals. Workers start their
 * deliveries in order, so a job's slot time is set through the number of its pending deliveries.
 */
final class SlotAllocator {
  /** A job keeps its share this long after its demand fell, which covers a barrier. */
  private static final long DEMAND_RETENTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Longer for a job that had to preempt, because it would have to do so again. */
  private static final long PREEMPTOR_DEMAND_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private SlotAllocator() {}

  static void allocateSlots(
      List<JobSchedule> jobs, Collection<WorkerSession> workers, long nowNanos) {
    Map<WorkerSession, Integer> slotCounts = countSlotsByVersions(workers);
    double slotCount = sumSlots(slotCounts, worker -> true);
    jobs.forEach(job -> updateDemand(job, sumSlots(slotCounts, job::isCompatible), nowNanos));
    Map<Integer, List<SlotShare>> sharesByPriority = new TreeMap<>(Comparator.reverseOrder());
    jobs.forEach(
        job ->
            sharesByPriority
                .computeIfAbsent(job.priority, priority -> new ArrayList<>())
                .add(job.share));
    double freeSlotCount = slotCount;
    for (List<SlotShare> shares : sharesByPriority.values()) {
      freeSlotCount = divideSlots(shares, freeSlotCount);
    }
    List<SlotShare> activeShares =
        jobs.stream().map(job -> job.share).filter(share -> share.peakDemand > 0).toList();
    double queueNanos =
        activeShares.stream()
            .filter(share -> share.slotCount > 0)
            .mapToDouble(share -> share.timings.getComputeNanos())
            .min()
            .orElse(0);
    for (JobSchedule job : jobs) {
      SlotShare share = job.share;
      if (!jobs.contains(share.preemptedBy)) {
        share.preemptedBy = null;
      }
      share.isContended = activeShares.size() > 1 && share.slotCount < slotCount;
      share.pendingLimit = computePendingLimit(share, queueNanos);
    }
  }

  /** Groups the available slots under one worker for each interned instance of versions. */
  private static Map<WorkerSession, Integer> countSlotsByVersions(
      Collection<WorkerSession> workers) {
    IdentityHashMap<WorkerVersions, WorkerSession> representatives = new IdentityHashMap<>();
    Map<WorkerSession, Integer> slotCounts = new HashMap<>();
    for (WorkerSession worker : workers) {
      if (worker.isAvailable()) {
        slotCounts.merge(
            representatives.computeIfAbsent(worker.versions, versions -> worker),
            worker.slotCount,
            Integer::sum);
      }
    }
    return slotCounts;
  }

  private static int sumSlots(
      Map<WorkerSession, Integer> slotCounts, Predicate<WorkerSession> filter) {
    return slotCounts.entrySet().stream()
        .filter(group -> filter.test(group.getKey()))
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  private static void updateDemand(JobSchedule job, int usableSlotCount, long nowNanos) {
    SlotShare share = job.share;
    int demand = Math.min(usableSlotCount, share.pendingCount + job.countAssignable());
    if (demand >= share.peakDemand
        || nowNanos - share.peakDemandAtNanos
            > (share.hasPreempted ? PREEMPTOR_DEMAND_RETENTION_NANOS : DEMAND_RETENTION_NANOS)) {
      share.peakDemand = demand;
      share.peakDemandAtNanos = nowNanos;
    }
  }

  /** Returns the slots that remain. */
  private static double divideSlots(List<SlotShare> shares, double slotCount) {
    shares.sort(Comparator.comparingInt(share -> share.peakDemand));
    double freeSlotCount = slotCount;
    for (int index = 0; index < shares.size(); index++) {
      SlotShare share = shares.get(index);
      share.slotCount = Math.min(share.peakDemand, freeSlotCount / (shares.size() - index));
      freeSlotCount -= share.slotCount;
    }
    return freeSlotCount;
  }

  /**
   * Applies Little's law. Every job may queue for {@code queueNanos}, the shortest compute time of
   * any job, so long batches do not queue in front of short ones.
   */
  private static long computePendingLimit(SlotShare share, double queueNanos) {
    if (share.slotCount == 0 || share.preemptedBy != null) {
      // A prefetched batch would take back the slot that preemption freed.
      return (long) share.slotCount;
    }
    double computeNanos = share.timings.getComputeNanos();
    double pendingPerSlot =
        Double.isInfinite(computeNanos)
            ? 1
            : 1 + (share.timings.getLatencyNanos() + queueNanos) / computeNanos;
    return Math.max(
        (long) Math.ceil(share.slotCount), Math.round(share.slotCount * pendingPerSlot));
  }
}
