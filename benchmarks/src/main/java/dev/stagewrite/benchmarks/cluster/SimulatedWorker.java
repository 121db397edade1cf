package dev.stagewrite.benchmarks.cluster;

import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.EngineVersion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * A worker of one slot with tiny batches. An attempt waits for three requests in the store's queue:
 * its input, its file and its record.
 */
public final class SimulatedWorker {
  private static final long INPUT_SIZE_BYTES = 20_000;
  private static final Duration REPORTED_COMPUTE_TIME = Duration.ofMillis(3);
  private final Job job;
  private final SimulatedStore store;
  private final ScheduledExecutorService thread;
  private final CompletableFuture<MessageEndpoint.Receiver<WorkerMessage>> connection =
      new CompletableFuture<>();
  private long epoch;

  /** Creates a worker whose events run on the single {@code thread}. */
  public SimulatedWorker(Job job, SimulatedStore store, ScheduledExecutorService thread) {
    this.job = job;
    this.store = store;
    this.thread = thread;
  }

  /** Registers with an active coordinator. */
  public void connectCoordinator(Coordinator coordinator) {
    connection.complete(
        coordinator.acceptConnection(message -> thread.execute(() -> applyMessage(message))));
  }

  private void applyMessage(CoordinatorMessage message) {
    if (epoch != message.epoch()) {
      epoch = message.epoch();
      sendMessage(
          new WorkerMessage.Registration(
              "worker",
              1,
              List.of(),
              List.of(),
              new WorkerVersions(Job.SUPPORTED_FORMAT_VERSIONS, EngineVersion.COMPATIBLE_VERSIONS)),
          List.of(),
          List.of());
    } else if (message.assignments().isEmpty()) {
      sendMessage(null, List.of(), List.of());
    }
    message.assignments().forEach(assignment -> sendRequest(() -> computeBatch(assignment)));
  }

  private void computeBatch(Assignment assignment) {
    WorkerMessage.Computed computed =
        new WorkerMessage.Computed(
            assignment.id(), INPUT_SIZE_BYTES, REPORTED_COMPUTE_TIME.toNanos(), 0, 0);
    sendMessage(null, List.of(computed), List.of());
    sendRequest(() -> sendRequest(() -> reportBatch(assignment)));
  }

  private void reportBatch(Assignment assignment) {
    WorkerMessage.Report report =
        new WorkerMessage.Report(
            assignment.id(),
            SyntheticJob.createFragment(job, assignment.batchIndex()),
            null,
            false);
    sendMessage(null, List.of(), List.of(report));
  }

  private void sendRequest(Runnable responseHandler) {
    ThreadPools.scheduleOnce(thread, store.enqueueRequest(), responseHandler);
  }

  private void sendMessage(
      WorkerMessage.@Nullable Registration registration,
      List<WorkerMessage.Computed> computed,
      List<WorkerMessage.Report> reports) {
    connection
        .join()
        .receiveMessage(
            new WorkerMessage(epoch, registration, List.of(), computed, reports, List.of(), false));
  }
}
