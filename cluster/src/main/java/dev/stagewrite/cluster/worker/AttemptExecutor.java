package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.WorkerMessage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a worker's attempts, and passes their events to a listener. Every attempt ends with one
 * report, even if it was cancelled. No method blocks or calls the listener, except {@link #close}.
 */
interface AttemptExecutor extends AutoCloseable {
  /** An attempt has taken a slot. */
  record Started(long assignmentId, String inputDescription) {}

  /**
   * What the attempts occupy.
   *
   * @param slotHolders the attempts that hold a slot, with the bytes that they have written
   * @param filteringIds the attempts that run the query of a join filter, which takes no slot
   * @param loadedJobCount the jobs whose plan and engines are loaded
   */
  record Usage(
      List<WorkerMessage.OutputSize> slotHolders, List<Long> filteringIds, int loadedJobCount) {}

  /** Exactly one component is present. */
  record Event(
      WorkerMessage.@Nullable InputSize inputSize,
      @Nullable Started started,
      WorkerMessage.@Nullable Computed computed,
      WorkerMessage.@Nullable Report report,
      @Nullable Usage usage,
      @Nullable String unreachableId) {
    static Event of(WorkerMessage.InputSize inputSize) {
      return new Event(inputSize, null, null, null, null, null);
    }

    static Event of(Started started) {
      return new Event(null, started, null, null, null, null);
    }

    static Event of(WorkerMessage.Computed computed) {
      return new Event(null, null, computed, null, null, null);
    }

    static Event of(WorkerMessage.Report report) {
      return new Event(null, null, null, report, null, null);
    }

    static Event of(Usage usage) {
      return new Event(null, null, null, null, usage, null);
    }

    static Event ofUnreachableWorker(String instanceId) {
      return new Event(null, null, null, null, null, instanceId);
    }
  }

  /** Starts and cancels attempts, and releases ended jobs. The epoch is ignored. */
  void applyMessage(CoordinatorMessage message);

  Usage getUsage();

  /** Returns why attempts are expected to fail, whatever their job. */
  default Optional<String> findProblem() {
    return Optional.empty();
  }

  /** Ends all attempts, and deletes their local files. */
  @Override
  void close();
}
