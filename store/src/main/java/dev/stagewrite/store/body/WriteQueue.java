package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.chunk.ChunkPool;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The blocking writes of a node's bodies, and the bound on the chunks that wait for them.
 * Thread-safe.
 */
public final class WriteQueue implements AutoCloseable {
  /** A blocking call, which can be cancelled until it starts. */
  final class Task<T> implements Runnable {
    private final Callable<T> action;
    private final CompletableFuture<T> result = new CompletableFuture<>();

    private Task(Callable<T> action) {
      this.action = action;
    }

    @Override
    public void run() {
      try {
        result.complete(action.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    }

    /** Completes on the calling context. */
    Future<T> getResult() {
      return Future.fromCompletionStage(result, Vertx.currentContext());
    }

    void cancelTask(Throwable cause) {
      if (!result.isDone() && executor.remove(this)) {
        result.completeExceptionally(cause);
      }
    }
  }

  private final ThreadPoolExecutor executor;
  private final int maximumChunkCount;
  private final Semaphore chunkPermits;

  /** Lets the chunks take half of the direct memory, whose default limit is that of the heap. */
  public WriteQueue(int threadCount) {
    this(threadCount, (int) (Runtime.getRuntime().maxMemory() / 2 / ChunkPool.SMALL_CHUNK_BYTES));
  }

  WriteQueue(int threadCount, int maximumChunkCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("store-write", true));
    this.maximumChunkCount = maximumChunkCount;
    chunkPermits = new Semaphore(maximumChunkCount);
  }

  <T> Task<T> submitTask(Callable<T> action) {
    Task<T> task = new Task<>(action);
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      task.result.completeExceptionally(e);
    }
    return task;
  }

  /**
   * Counts one chunk until {@code write} completes. At the bound, fails with 503 and does not start
   * it.
   */
  Future<Void> admitChunk(Supplier<Future<Void>> write) {
    return chunkPermits.tryAcquire()
        ? write.get().andThen(unused -> chunkPermits.release())
        : Future.failedFuture(
            Failures.createOverloaded(maximumChunkCount + " chunks are waiting for the disk"));
  }

  /** Returns whether more than a quarter of the bound is in use. */
  boolean isCongested() {
    return maximumChunkCount - chunkPermits.availablePermits() > maximumChunkCount / 4;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
