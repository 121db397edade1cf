package dev.stagewrite.cluster.messages;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker sends to the active coordinator: all events since its previous message. A message
 * with empty lists is a heartbeat, and standbys get only those.
 *
 * @param epoch the epoch of the coordinator that the worker follows; {@link
 *     CoordinatorMessage#STANDBY_EPOCH} without one
 * @param registration present in the first message of each connection and epoch
 * @param isDraining whether the worker accepts no further assignments
 * @param storedObjects the keys to which it has uploaded exchange objects of its disk
 * @param unreachableIds the instance ids of the workers whose exchange port it could not reach
 */
public record WorkerMessage(
    long epoch,
    @Nullable Registration registration,
    List<InputSize> inputSizes,
    List<Computed> computed,
    List<Report> reports,
    List<OutputSize> outputSizes,
    boolean isDraining,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Location> storedObjects,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> unreachableIds) {
  /** Creates a message without stored objects or unreachable workers. */
  public WorkerMessage(
      long epoch,
      @Nullable Registration registration,
      List<InputSize> inputSizes,
      List<Computed> computed,
      List<Report> reports,
      List<OutputSize> outputSizes,
      boolean isDraining) {
    this(
        epoch,
        registration,
        inputSizes,
        computed,
        reports,
        outputSizes,
        isDraining,
        List.of(),
        List.of());
  }

  /**
   * The whole state of a worker, from which a coordinator adopts the attempts that its predecessor
   * assigned.
   *
   * @param pending the attempts that have yet to release a slot, oldest first
   * @param uploading the other attempts that have not been reported
   * @param instanceId ends the names of the exchange objects on the worker's disk; null if it
   *     serves none
   * @param adopter where it serves stored objects; null if it keeps no exchange data on its disk
   */
  public record Registration(
      String name,
      int slotCount,
      List<Assignment> pending,
      List<Assignment> uploading,
      WorkerVersions versions,
      @Nullable String instanceId,
      @Nullable WorkerAddress adopter) {
    /** Creates the registration of a worker that serves no stored objects. */
    public Registration(
        String name,
        int slotCount,
        List<Assignment> pending,
        List<Assignment> uploading,
        WorkerVersions versions,
        @Nullable String instanceId) {
      this(name, slotCount, pending, uploading, versions, instanceId, null);
    }

    /** Creates the registration of a worker that serves no exchange data. */
    public Registration(
        String name,
        int slotCount,
        List<Assignment> pending,
        List<Assignment> uploading,
        WorkerVersions versions) {
      this(name, slotCount, pending, uploading, versions, null, null);
    }
  }

  /** The bytes that an unfinished attempt has written, which count toward its job's size limit. */
  public record OutputSize(long assignmentId, long sizeBytes) {}

  /** The size of an attempt's input, from which the coordinator derives its expected duration. */
  public record InputSize(long assignmentId, long sizeBytes) {}

  /**
   * An attempt has released its slot, and is uploading.
   *
   * @param waitNanos the time that it waited for a slot or for upload capacity
   * @param spilledBytes what its engine wrote to disk for lack of memory
   * @param scanReader what decoded its scan; null without one
   */
  public record Computed(
      long assignmentId,
      long inputSizeBytes,
      long computeNanos,
      long waitNanos,
      long spilledBytes,
      @Nullable String scanReader) {
    /** Creates the event of a batch without a scan. */
    public Computed(
        long assignmentId,
        long inputSizeBytes,
        long computeNanos,
        long waitNanos,
        long spilledBytes) {
      this(assignmentId, inputSizeBytes, computeNanos, waitNanos, spilledBytes, null);
    }
  }

  /**
   * The end of an attempt. If {@code fragment} and {@code failure} are both null, the worker gave
   * the batch back or the job had ended.
   *
   * @param fragment the record that won
   * @param wasAlreadyStaged whether the worker found the record and did not run the batch
   * @param replacement the object that a recovery wrote
   */
  public record Report(
      long assignmentId,
      @Nullable Fragment fragment,
      @Nullable Failure failure,
      boolean wasAlreadyStaged,
      @Nullable Replacement replacement) {
    /** Creates a report without a replacement. */
    public Report(
        long assignmentId,
        @Nullable Fragment fragment,
        @Nullable Failure failure,
        boolean wasAlreadyStaged) {
      this(assignmentId, fragment, failure, wasAlreadyStaged, null);
    }

    /** Returns a report without a result. */
    public static Report ofReturned(long assignmentId) {
      return new Report(assignmentId, null, null, false);
    }
  }
}
