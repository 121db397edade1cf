package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An assignment that a worker holds. */
final class Delivery {
  /** The load of a slot that holds as many batches as its prefetch depth. */
  static final long SLOT_LOAD = 1 << 20;

  /**
   * A slow fetch sends the same events as a hung one, so a short timeout would stop healthy jobs.
   */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A computation that writes nothing for so long is not expected to succeed any more. */
  private static final long COMPUTATION_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  final Assignment assignment;
  final WorkerSession worker;
  final long assignedAtNanos;

  /** The share of a slot's prefetch capacity that it takes until it is computed. */
  final long load;

  /** When it stopped waiting behind other deliveries of the worker. */
  long startedAtNanos;

  boolean hasStarted;

  /** Whether a predecessor assigned it, so that its times are no samples. */
  boolean isAdopted;

  /** Whether it is the attempt that the statistics count for its batch. */
  boolean isMeasured;

  /** Whether it duplicates a straggler. */
  boolean isSpeculative;

  /** Whether the worker has reported it in a slot, so that its fetch has ended. */
  boolean hasReportedSlot;

  /** Null until the worker has reported it. */
  @Nullable Long inputSizeBytes;

  /** Null until it has released its slot. */
  WorkerMessage.@Nullable Computed computed;

  long computedAtNanos;

  /** The bytes that it has written so far. */
  long outputSizeBytes;

  /** When its fetch ended, or {@link #outputSizeBytes} last changed. */
  private long progressAtNanos;

  /** Null while the stage of a predecessor's delivery is not open. */
  @Nullable JobSchedule job;

  Delivery(Assignment assignment, WorkerSession worker, int depth, long nowNanos) {
    this.assignment = assignment;
    this.worker = worker;
    this.load = (SLOT_LOAD + depth - 1) / depth;
    this.assignedAtNanos = nowNanos;
    this.startedAtNanos = nowNanos;
  }

  /** Returns the stage of a delivery that has a job. */
  StageSchedule getStage() {
    return requireNonNull(job).getStage(assignment.batchIndex());
  }

  /**
   * Returns whether no attempt of its batch that started earlier may still succeed. Only then does
   * its failure or loss count against the batch.
   */
  boolean isOldestAttempt(long nowNanos) {
    return requireNonNull(job).getAttempts(assignment.batchIndex()).stream()
        .noneMatch(
            other ->
                other.hasStarted
                    && other.startedAtNanos - startedAtNanos < 0
                    && !other.hasTimedOut(nowNanos));
  }

  /**
   * Returns whether it is uploading, or is probably held up by an upload of its worker that began
   * before it started.
   */
  boolean isWaitingForStore() {
    return computed != null
        || worker.deliveries.values().stream()
            .anyMatch(
                other ->
                    other.computed != null
                        && other.assignment.kind() != Assignment.Kind.ZOMBIE
                        && other.computedAtNanos - startedAtNanos <= 0);
  }

  /** Returns how long it has been uploading, without injected waits; not positive before that. */
  long getUploadNanos(long nowNanos) {
    return computed == null || assignment.kind() == Assignment.Kind.ZOMBIE
        ? 0
        : nowNanos - computedAtNanos - TimeUnit.MILLISECONDS.toNanos(assignment.delayMillis());
  }

  /** Records that the worker has reported it in a slot, with {@code sizeBytes} of output. */
  void updateOutputSize(long sizeBytes, long nowNanos) {
    if (!hasReportedSlot || sizeBytes != outputSizeBytes) {
      progressAtNanos = nowNanos;
    }
    outputSizeBytes = sizeBytes;
    hasReportedSlot = true;
  }

  private boolean hasTimedOut(long nowNanos) {
    return worker.isComputing(this)
        && (hasReportedSlot
            ? nowNanos - progressAtNanos > COMPUTATION_TIMEOUT_NANOS
            : nowNanos - startedAtNanos > FETCH_TIMEOUT_NANOS);
  }

  /** Returns whether its batch is suspected of crashing workers. */
  boolean isSuspect() {
    return job != null && job.crashes.isSuspect(assignment.batchIndex());
  }

  /** Returns whether its job expects a record from it. */
  boolean isNeeded() {
    return job != null
        && assignment.kind() != Assignment.Kind.ZOMBIE
        && job.isMissing(assignment.batchIndex());
  }
}
