package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts coordinators whose store requests a test can block. */
abstract class SubmissionTestBase {
  @TempDir Path directory;
  ClusterFixture cluster;
  final List<RequestGate> gates = new CopyOnWriteArrayList<>();

  /** Blocks the first request of one kind until it is opened. */
  final class RequestGate {
    final CompletableFuture<Void> reached = new CompletableFuture<>();
    final CompletableFuture<Void> opened = new CompletableFuture<>();
    final Operation operation;
    final String path;

    RequestGate(Operation operation, String path) {
      this.operation = operation;
      this.path = path;
      gates.add(this);
    }
  }

  void passGates(Operation operation, Location location) {
    for (RequestGate gate : gates) {
      if (operation == gate.operation
          && location.uri().contains(gate.path)
          && gate.reached.complete(null)) {
        gate.opened.join();
      }
    }
  }

  @BeforeEach
  void createCluster() {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    gates.forEach(gate -> gate.opened.complete(null));
    cluster.close();
  }

  Coordinator startCoordinator() {
    return cluster.startCoordinator("_cluster", this::passGates);
  }

  /** Returns once the coordinator has answered the submission. */
  CompletableFuture<JobProgress> startClient(JobSubmission submission) {
    AtomicBoolean isAnswered = new AtomicBoolean();
    CompletableFuture<JobProgress> client =
        CompletableFuture.supplyAsync(
            () -> cluster.createClient().runJob(submission, progress -> isAnswered.set(true)),
            cluster.getEnvironment().parallelism().executor());
    waitUntil(() -> isAnswered.get() || client.isDone());
    return client;
  }
}
