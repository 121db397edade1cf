package dev.stagewrite.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerResourcesTest {
  @TempDir Path directory;

  private WorkerResources createResources(int slotCount) {
    return WorkerResources.of(
        Environment.of(new InMemoryObjectStore()),
        WorkerSettings.of("worker", slotCount, directory));
  }

  @Test
  void runsWaitingAttemptsInTheOrderOfTheirAssignment() throws InterruptedException {
    WorkerResources resources = createResources(1);
    CompletableFuture<Boolean> firstResult = new CompletableFuture<>();
    resources.getSlotExecutor(0).execute(firstResult::join);
    BlockingQueue<Integer> order = new LinkedBlockingQueue<>();
    for (int sequenceNumber : List.of(3, 1, 2)) {
      resources.getSlotExecutor(sequenceNumber).execute(() -> order.add(sequenceNumber));
    }
    firstResult.complete(true);
    assertThat(List.of(order.take(), order.take(), order.take())).containsExactly(1, 2, 3);
  }

  @Test
  void reservesOneFetchForEachSlot() {
    WorkerResources resources = createResources(2);
    assertThat(resources.reserveFetchPermits()).isPositive();
    assertThat(resources.reserveFetchPermits()).isPositive();
    assertThat(resources.reserveFetchPermits()).isZero();
  }
}
