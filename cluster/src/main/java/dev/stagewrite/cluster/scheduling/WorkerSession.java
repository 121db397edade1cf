package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.PlanKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A registered worker: what it holds, and the directives that have yet to be sent to it. */
final class WorkerSession {
  private static final double SLOW_FACTOR = 2.5;
  final String name;
  final int slotCount;

  /** Every delivery that has not been reported or cancelled, by assignment id. */
  final Map<Long, Delivery> deliveries = new LinkedHashMap<>();

  long silenceNanos;
  boolean isUnresponsive;
  boolean isDraining;
  long stagedBatchCount;
  long failureCount;
  private final Consumer<CoordinatorMessage> sender;

  /** The deliveries that are presumed to occupy a slot. */
  private final Set<Delivery> computing = new HashSet<>();

  /** The prefetched deliveries, oldest first. */
  private final Deque<Delivery> waiting = new ArrayDeque<>();

  private final List<Assignment> unsentAssignments = new ArrayList<>();
  private final List<Long> unsentCancellations = new ArrayList<>();
  private long load;
  private double slowdown = 1;

  WorkerSession(String name, int slotCount, Consumer<CoordinatorMessage> sender) {
    this.name = name;
    this.slotCount = slotCount;
    this.sender = sender;
  }

  boolean isAvailable() {
    return !isUnresponsive && !isDraining;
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

  boolean isComputing(Delivery delivery) {
    return computing.contains(delivery);
  }

  int countWaiting() {
    return waiting.size();
  }

  /** Returns the prefetched delivery that would start last. */
  Delivery getLastWaiting() {
    return waiting.getLast();
  }

  /** Adds a delivery that has yet to compute. */
  void addPending(Delivery delivery, long nowNanos) {
    deliveries.put(delivery.assignment.id(), delivery);
    waiting.add(delivery);
    load += delivery.load;
    startWaiting(nowNanos);
  }

  /** Frees the slot or the prefetch capacity of a delivery. Idempotent. */
  void releaseSlot(Delivery delivery, long nowNanos) {
    if (computing.remove(delivery) || waiting.remove(delivery)) {
      delivery.hasStarted = true;
      load -= delivery.load;
      if (delivery.job != null) {
        delivery.job.load -= delivery.load;
      }
      startWaiting(nowNanos);
    }
  }

  boolean isPending(Delivery delivery) {
    return computing.contains(delivery) || waiting.contains(delivery);
  }

  private void startWaiting(long nowNanos) {
    while (computing.size() < slotCount && !waiting.isEmpty()) {
      Delivery next = waiting.remove();
      next.hasStarted = true;
      next.startedAtNanos = nowNanos;
      computing.add(next);
    }
  }

  void enqueueAssignment(Assignment assignment) {
    unsentAssignments.add(assignment);
  }

  void enqueueCancellation(long assignmentId) {
    unsentCancellations.add(assignmentId);
  }

  /** Sends the enqueued directives and {@code endedPlans} in one message. */
  void sendDirectives(long epoch, List<PlanKey> endedPlans) {
    sender.accept(
        new CoordinatorMessage(
            epoch, List.copyOf(unsentAssignments), List.copyOf(unsentCancellations), endedPlans));
    unsentAssignments.clear();
    unsentCancellations.clear();
  }

  WorkerStatus getStatus() {
    String state =
        isUnresponsive ? "unresponsive" : isDraining ? "draining" : isSlow() ? "slow" : "active";
    return new WorkerStatus(
        name, state, slotCount, deliveries.size(), stagedBatchCount, failureCount);
  }
}
