package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;

import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the data files that a worker writes, and blocks those beyond a limit. */
final class UploadGate implements ClusterFixture.RequestHook {
  final AtomicInteger startedCount = new AtomicInteger();
  volatile int limit;

  UploadGate(int limit) {
    this.limit = limit;
  }

  @Override
  public void beforeRequest(Operation operation, Location location) {
    if (operation == Operation.PUT && location.uri().endsWith(".parquet")) {
      int count = startedCount.incrementAndGet();
      waitUntil(() -> count <= limit);
    }
  }
}
