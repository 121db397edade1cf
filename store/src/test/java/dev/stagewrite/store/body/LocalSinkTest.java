package dev.stagewrite.store.body;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The queue's only thread is blocked, as on a stalled disk. */
class LocalSinkTest {
  private final Vertx vertx = Vertx.vertx();
  private final Context context = vertx.getOrCreateContext();
  private final WriteQueue queue = new WriteQueue(1, 2);
  private DataDirectory directory;
  private BodyFiles files;

  @BeforeEach
  void stallDisk(@TempDir Path root) throws IOException {
    directory = new DataDirectory(root, Topology.SINGLE_NODE, 0);
    files = new BodyFiles(root);
    queue.submitTask(() -> new CountDownLatch(1).await(1, TimeUnit.HOURS));
  }

  @AfterEach
  void closeResources() throws IOException {
    queue.close();
    vertx.close().await();
    directory.close();
  }

  private void assertFails(String expectedCause, Function<BodySink, Future<?>> action) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    context.runOnContext(
        unused ->
            action
                .apply(
                    new LocalSink(
                        queue,
                        directory,
                        files,
                        new BodyId(0, 1, 0, 100_000, 7),
                        WriteHints.DEFAULT))
                .onSuccess(result::complete)
                .onFailure(result::completeExceptionally));
    assertThatThrownBy(() -> result.get(60, TimeUnit.SECONDS)).hasMessageContaining(expectedCause);
  }

  private static List<Future<Void>> writeChunks(BodySink sink, int chunkCount) {
    return Stream.generate(() -> sink.writeChunk(ByteBuffer.allocate(1)))
        .limit(chunkCount)
        .toList();
  }

  @Test
  void refusesChunksBeyondBound() {
    assertFails("2 chunks are waiting for the disk", sink -> Future.all(writeChunks(sink, 3)));
  }

  @Test
  void abortReleasesQueuedChunks() {
    assertFails(
        "the upload was aborted",
        sink -> {
          Future<?> writes = Future.join(writeChunks(sink, 2));
          sink.abortFile();
          return writes;
        });
    assertThat(queue.isCongested()).isFalse();
  }
}
