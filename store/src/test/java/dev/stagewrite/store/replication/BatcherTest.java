package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests queue behind a first batch, which ends when the test says so. Two fill a batch. */
class BatcherTest {
  private final Vertx vertx = Vertx.vertx();
  private final AtomicLong clock = new AtomicLong();
  private final List<List<String>> batches = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Promise<List<String>>> firstBatch = new CompletableFuture<>();
  private final Batcher<String, String> batcher =
      new Batcher<>(
          vertx.getOrCreateContext(),
          clock::get,
          request -> 1,
          2,
          (first, next) -> true,
          this::sendBatch);

  private Future<List<String>> sendBatch(List<String> requests) {
    Promise<List<String>> response = Promise.promise();
    if (!firstBatch.complete(response)) {
      batches.add(requests);
      response.complete(requests);
    }
    return response.future();
  }

  @BeforeEach
  void startFirstBatch() {
    batcher.submitRequest("first");
    firstBatch.join();
  }

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void sendsUrgentRequestFirstAndAbandonedOneNever() {
    Future<String> abandoned = batcher.submitRequest("abandoned", false, () -> true);
    batcher.submitRequest("a");
    Future<String> last = batcher.submitRequest("b");
    batcher.submitRequest("lease", true, () -> false);
    firstBatch.join().complete(List.of("first"));

    assertThat(last.await()).isEqualTo("b");
    assertThat(batches).containsExactly(List.of("lease", "a"), List.of("b"));
    TestCluster.assertFails(503, abandoned);
  }

  @Test
  void backlogCountsFullBatchesAtCurrentSpeed() {
    clock.set(700);
    batcher.submitRequest("a");
    assertThat(batcher.estimateBacklogMillis()).isZero();
    List<Future<String>> results = Stream.of("b", "c", "d").map(batcher::submitRequest).toList();
    assertThat(batcher.estimateBacklogMillis()).isEqualTo(1400);

    firstBatch.join().complete(List.of("first"));
    Future.all(results).await();
    assertThat(batcher.estimateBacklogMillis()).isZero();
  }
}
