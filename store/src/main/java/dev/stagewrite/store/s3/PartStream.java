package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.streams.WriteStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the values of several entries, in order, to one sink, with backpressure. */
final class PartStream implements WriteStream<Buffer> {
  private final Function<Buffer, Future<Void>> sink;
  private final Promise<Void> result = Promise.promise();
  private long pendingLimitBytes = 4 << 20;
  private long pendingBytes;
  private @Nullable Handler<Void> drainHandler;

  PartStream(Function<Buffer, Future<Void>> sink) {
    this.sink = sink;
  }

  Future<Void> copyParts(KeyValueStore store, List<Entry> parts) {
    copyNextPart(store, parts.stream().filter(part -> part.sizeBytes() > 0).iterator());
    return result.future();
  }

  private void copyNextPart(KeyValueStore store, Iterator<Entry> parts) {
    if (!parts.hasNext() || result.future().isComplete()) {
      result.tryComplete();
      return;
    }
    Entry part = parts.next();
    store
        .sendValue(part, 0, part.sizeBytes(), this)
        .onFailure(result::tryFail)
        .onSuccess(
            unused -> Vertx.currentContext().runOnContext(event -> copyNextPart(store, parts)));
  }

  @Override
  public Future<Void> write(Buffer data) {
    if (result.future().isComplete()) {
      return result.future();
    }
    int length = data.length();
    pendingBytes += length;
    return sink.apply(data)
        .onFailure(result::tryFail)
        .onComplete(
            unused -> {
              boolean wasFull = writeQueueFull();
              pendingBytes -= length;
              if (wasFull && !writeQueueFull() && drainHandler != null) {
                drainHandler.handle(null);
              }
            });
  }

  /** Ends one part; the sink stays open for the next. */
  @Override
  public Future<Void> end() {
    return Future.succeededFuture();
  }

  /** Ignores the handler, because each write reports its own failure. */
  @Override
  public PartStream exceptionHandler(@Nullable Handler<Throwable> handler) {
    return this;
  }

  @Override
  public PartStream setWriteQueueMaxSize(int maximumBytes) {
    pendingLimitBytes = maximumBytes;
    return this;
  }

  @Override
  public boolean writeQueueFull() {
    return pendingBytes >= pendingLimitBytes;
  }

  @Override
  public PartStream drainHandler(@Nullable Handler<Void> handler) {
    drainHandler = handler;
    return this;
  }
}
