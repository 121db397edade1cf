package dev.stagewrite.store.body;

import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.chunk.ChunkPool;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.WorkerExecutor;
import io.vertx.core.http.HttpServerResponse;
import java.nio.ByteBuffer;

/** Sends a range of a local copy with direct I/O, and reads each chunk while the last is sent. */
final class DirectTransfer {
  private final WorkerExecutor executor;
  private final BodyFiles files;
  private final RangeReader reader;
  private final HttpServerResponse response;
  private final Promise<BodyRange> result = Promise.promise();

  private DirectTransfer(
      WorkerExecutor executor, BodyFiles files, RangeReader reader, HttpServerResponse response) {
    this.executor = executor;
    this.files = files;
    this.reader = reader;
    this.response = response;
  }

  /**
   * Writes {@code range} up to its first unreadable chunk, and returns the rest, whose length is
   * normally 0. Fails only if {@code response} does, and does not end it.
   */
  static Future<BodyRange> sendRange(
      WorkerExecutor executor, BodyFiles files, BodyRange range, HttpServerResponse response) {
    return executor
        .executeBlocking(() -> files.openReader(range, true), false)
        .compose(
            reader -> {
              DirectTransfer transfer = new DirectTransfer(executor, files, reader, response);
              transfer.sendNextChunk(Future.succeededFuture());
              return transfer.result.future().andThen(unused -> reader.close());
            },
            failure -> Future.succeededFuture(range));
  }

  private void sendNextChunk(Future<Void> previousWrite) {
    BodyRange remainder = reader.getRemainder();
    if (remainder.length() == 0) {
      previousWrite.map(remainder).onComplete(result);
      return;
    }
    executor
        .executeBlocking(
            () -> files.readNext(reader, ChunkPool.takeChunk(remainder.length())), false)
        .onSuccess(chunk -> writeChunk(previousWrite, chunk))
        .onFailure(failure -> previousWrite.map(remainder).onComplete(result));
  }

  private void writeChunk(Future<Void> previousWrite, ByteBuffer chunk) {
    // A write fails only once the connection has discarded its buffer.
    Future<Void> write =
        previousWrite
            .compose(unused -> response.write(ByteBuffers.wrapBytes(chunk)))
            .andThen(unused -> ChunkPool.releaseChunk(chunk));
    previousWrite.onComplete(unused -> sendNextChunk(write), result::fail);
  }
}
