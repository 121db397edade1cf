package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.StageRetention;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.exchange.WorkerAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A registered worker: what it holds, and the directives that have yet to be sent to it. */
final class WorkerSession {
  private static final double SLOW_FACTOR = 2.5;

  /** An attempt that took longer may have hung, and must not postpone its worker's timeouts. */
  private static final double MAXIMUM_PRESUMED_SLOWDOWN = 10;

  /**
   * From this {@code faultCount}, a worker gets one batch of a job at a time until one succeeds.
   */
  private static final int SUSPECT_FAULT_COUNT = 3;

  final String name;
  final int slotCount;
  final WorkerVersions versions;
  final long registeredAtNanos;

  /** Null if the worker neither serves nor reads exchange data on workers. */
  final @Nullable String instanceId;

  /** Null if the worker serves no stored objects. */
  @Nullable WorkerAddress adopter;

  /** Whether it has yet to be told that another worker cannot reach its exchange port. */
  boolean hasUnreachableReport;

  /** Every delivery that has not been reported or cancelled, by assignment id. */
  final Map<Long, Delivery> deliveries = new LinkedHashMap<>();

  long silenceNanos;

  /** Changed only by {@link #setUnresponsive}. */
  boolean isUnresponsive;

  boolean isDraining;
  long stagedBatchCount;
  long failureCount;

  /**
   * The batches of any job, since its last success, that failed or hung here and succeeded
   * elsewhere.
   */
  int faultCount;

  private final Consumer<CoordinatorMessage> sender;

  /** The deliveries that are presumed to occupy a slot. */
  private final Set<Delivery> computing = new LinkedHashSet<>();

  /** The prefetched deliveries, in the order in which they start. */
  private final List<Delivery> waiting = new ArrayList<>();

  private final List<Assignment> unsentAssignments = new ArrayList<>();
  private final List<Long> unsentCancellations = new ArrayList<>();
  private final List<Replacement> unsentReplacements = new ArrayList<>();
  private final List<StageRetention> unsentRetentions = new ArrayList<>();
  private @Nullable Set<String> unsentLostInstanceIds;
  private @Nullable List<WorkerAddress> unsentAdopters;
  private long load;
  private double slowdown = 1;

  WorkerSession(
      String name,
      int slotCount,
      WorkerVersions versions,
      @Nullable String instanceId,
      Consumer<CoordinatorMessage> sender,
      long registeredAtNanos) {
    this.registeredAtNanos = registeredAtNanos;
    this.instanceId = instanceId;
    this.versions = versions;
    this.name = name;
    this.slotCount = slotCount;
    this.sender = sender;
  }

  boolean isAvailable() {
    return !isUnresponsive && !isDraining;
  }

  boolean acceptsBatchOf(JobSchedule job) {
    return isAvailable()
        && (faultCount < SUSPECT_FAULT_COUNT
            || deliveries.values().stream()
                .noneMatch(delivery -> job.equals(delivery.job) && isPending(delivery)));
  }

  /** Returns the pending deliveries for each slot. */
  double getUtilization() {
    return (double) (computing.size() + waiting.size()) / slotCount;
  }

  boolean hasIdleSlot() {
    return isAvailable() && computing.size() < slotCount;
  }

  boolean hasPrefetchCapacity() {
    return isAvailable() && load < slotCount * Delivery.SLOT_LOAD;
  }

  /** Returns when one more attempt would have computed, in median compute times. */
  double estimateFinishTime() {
    return Math.max(1, slowdown) * (hasIdleSlot() ? 1 : 1 + (waiting.size() + 1.0) / slotCount);
  }

  double getSlowdown() {
    return slowdown;
  }

  boolean isSlow() {
    return slowdown > SLOW_FACTOR;
  }

  /**
   * Records how many times slower than its job's median a batch was. One fast batch ends the status
   * of a slow worker.
   */
  void addSlowdown(double factor) {
    slowdown = Math.min(factor, (slowdown + factor) / 2);
  }

  /** Takes a lower bound from an overtaken attempt, since a slow worker may never finish one. */
  void raiseSlowdown(double factor) {
    slowdown = Math.max(slowdown, Math.min(MAXIMUM_PRESUMED_SLOWDOWN, factor));
  }

  boolean isComputing(Delivery delivery) {
    return computing.contains(delivery);
  }

  Stream<Delivery> streamComputing() {
    return computing.stream();
  }

  List<Delivery> listWaiting() {
    return List.copyOf(waiting);
  }

  int countWaiting() {
    return waiting.size();
  }

  /** Returns the prefetched delivery that would start last. */
  Delivery getLastWaiting() {
    return waiting.get(waiting.size() - 1);
  }

  /** Adds a delivery that has yet to compute. */
  void addPending(Delivery delivery, long nowNanos) {
    deliveries.put(delivery.assignment.id(), delivery);
    int index = waiting.size();
    while (delivery.assignment.isUrgent()
        && index > 0
        && !waiting.get(index - 1).assignment.isUrgent()) {
      index--;
    }
    waiting.add(index, delivery);
    load += delivery.load;
    updateShare(delivery, 1, 0);
    startWaiting(nowNanos);
  }

  /** Frees the slot or the prefetch capacity of a delivery. Idempotent. */
  void releaseSlot(Delivery delivery, long nowNanos) {
    boolean wasComputing = computing.remove(delivery);
    if (wasComputing || waiting.remove(delivery)) {
      delivery.hasStarted = true;
      load -= delivery.load;
      updateShare(delivery, -1, wasComputing ? -1 : 0);
      startWaiting(nowNanos);
    }
  }

  /**
   * Corrects the presumed order of starts from the deliveries that the worker reports in its slots.
   * Otherwise a job could wait behind an endless batch while it seems to have its share.
   */
  void confirmSlotHolders(List<Delivery> holders, long nowNanos) {
    for (Delivery holder : holders) {
      Optional<Delivery> overtaken =
          holder.hasStarted
              ? Optional.empty()
              : computing.stream()
                  .filter(
                      other -> !Objects.equals(other.job, holder.job) && !holders.contains(other))
                  .reduce((earlier, later) -> later);
      overtaken.ifPresent(
          delivery -> {
            computing.remove(delivery);
            delivery.hasStarted = false;
            updateShare(delivery, 0, -1);
            waiting.remove(holder);
            waiting.addAll(0, List.of(holder, delivery));
            startWaiting(nowNanos);
          });
    }
  }

  boolean isPending(Delivery delivery) {
    return computing.contains(delivery) || waiting.contains(delivery);
  }

  private void startWaiting(long nowNanos) {
    while (computing.size() < slotCount && !waiting.isEmpty()) {
      Delivery next = waiting.remove(0);
      next.hasStarted = true;
      next.startedAtNanos = nowNanos;
      computing.add(next);
      updateShare(next, 0, 1);
    }
  }

  /**
   * The slots of an unresponsive worker are not shared out, so its deliveries count in no share.
   * They would otherwise keep their jobs from the other workers.
   */
  void setUnresponsive(boolean value) {
    deliveries.values().forEach(delivery -> countInShare(delivery, -1));
    isUnresponsive = value;
    deliveries.values().forEach(delivery -> countInShare(delivery, 1));
  }

  /** Adds a delivery to its job's share if {@code sign} is 1, and removes it if that is -1. */
  void countInShare(Delivery delivery, int sign) {
    updateShare(delivery, isPending(delivery) ? sign : 0, isComputing(delivery) ? sign : 0);
  }

  private void updateShare(Delivery delivery, int pendingChange, int computingChange) {
    if (delivery.job != null && !isUnresponsive) {
      delivery.job.share.pendingCount += pendingChange;
      delivery.job.share.computingCount += computingChange;
    }
  }

  void enqueueAssignment(Assignment assignment) {
    unsentAssignments.add(assignment);
  }

  void enqueueCancellation(long assignmentId) {
    unsentCancellations.add(assignmentId);
  }

  /** The update precedes every assignment that is enqueued later. */
  void enqueueLossUpdate(LossUpdate update) {
    if (instanceId != null) {
      unsentReplacements.addAll(update.replacements());
      if (update.lostInstanceIds() != null) {
        unsentLostInstanceIds = update.lostInstanceIds();
      }
      if (update.adopters() != null) {
        unsentAdopters = update.adopters();
      }
    }
  }

  void enqueueRetentions(List<StageRetention> retentions) {
    if (instanceId != null) {
      unsentRetentions.addAll(retentions);
    }
  }

  boolean hasRetentions() {
    return !unsentRetentions.isEmpty();
  }

  boolean hasLossUpdate() {
    return unsentLostInstanceIds != null || unsentAdopters != null || !unsentReplacements.isEmpty();
  }

  long countPendingRecoveries() {
    return Stream.concat(computing.stream(), waiting.stream())
        .filter(delivery -> delivery.assignment.kind() == Assignment.Kind.RECOVERY)
        .count();
  }

  /** Sends the enqueued directives and {@code endedPlans} in one message. */
  void sendDirectives(long epoch, List<PlanKey> endedPlans) {
    sender.accept(
        new CoordinatorMessage(
            epoch,
            List.copyOf(unsentAssignments),
            List.copyOf(unsentCancellations),
            endedPlans,
            hasLossUpdate()
                ? new LossUpdate(
                    unsentLostInstanceIds, List.copyOf(unsentReplacements), unsentAdopters)
                : null,
            List.copyOf(unsentRetentions),
            hasUnreachableReport ? true : null));
    hasUnreachableReport = false;
    unsentAdopters = null;
    unsentRetentions.clear();
    unsentLostInstanceIds = null;
    unsentReplacements.clear();
    unsentAssignments.clear();
    unsentCancellations.clear();
  }

  private String describeState() {
    if (!isAvailable()) {
      return isUnresponsive ? "unresponsive" : "draining";
    }
    return faultCount >= SUSPECT_FAULT_COUNT ? "suspect" : isSlow() ? "slow" : "active";
  }

  WorkerStatus getStatus() {

    return new WorkerStatus(
        name, describeState(), slotCount, deliveries.size(), stagedBatchCount, failureCount);
  }
}
