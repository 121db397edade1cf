package dev.stagewrite.store.body;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.KeyValueStore.UploadLoad;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ArrivalMonitorTest {
  private static final int CHUNK_BYTES = 1_000_000;
  private static final long SIZE_BYTES = 100_000_000;

  private final AtomicLong clock = new AtomicLong();
  private final ArrivalMonitor monitor = new ArrivalMonitor(clock::get);
  private final Promise<Void> write = Promise.promise();

  private BodySink startUpload(boolean isLocal) {
    return monitor.monitorSink(
        new BodySink() {
          @Override
          public Future<Void> writeChunk(ByteBuffer chunk) {
            return write.future();
          }

          @Override
          public Future<Void> finishFile() {
            return write.future();
          }

          @Override
          public void abortFile() {}
        },
        SIZE_BYTES,
        isLocal);
  }

  @Test
  void bytesAreBacklogUntilTheyAreWrittenOrAborted() {
    BodySink local = startUpload(true);
    BodySink remote = startUpload(false);
    remote.writeChunk(ByteBuffer.allocate(CHUNK_BYTES));
    assertThat(monitor.getLoad(7)).isEqualTo(new UploadLoad(SIZE_BYTES + 7, SIZE_BYTES, 0));
    write.complete();
    assertThat(monitor.getLoad(0).outgoingBytes()).isEqualTo(SIZE_BYTES - CHUNK_BYTES);

    local.finishFile();
    local.abortFile();
    remote.abortFile();
    remote.writeChunk(ByteBuffer.allocate(CHUNK_BYTES));
    assertThat(monitor.getLoad(0)).isEqualTo(new UploadLoad(0, 0, 0));
  }

  @Test
  void reportsRateOfOneUploadUntilNodeHasBeenIdle() {
    write.complete();
    List<BodySink> sinks = List.of(startUpload(true), startUpload(true), startUpload(false));
    for (int step = 0; step < SIZE_BYTES / CHUNK_BYTES; step++) {
      clock.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
      sinks.forEach(sink -> sink.writeChunk(ByteBuffer.allocate(CHUNK_BYTES)));
    }
    clock.addAndGet(TimeUnit.SECONDS.toNanos(2));
    assertThat(monitor.getLoad(0).bytesPerSecond()).isBetween(9_500_000L, 10_500_000L);
    clock.addAndGet(TimeUnit.MINUTES.toNanos(1));
    assertThat(monitor.getLoad(0).bytesPerSecond()).isZero();
  }
}
