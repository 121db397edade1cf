package dev.stagewrite.cluster.catalog;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares reads of one value between concurrent callers, without ever returning a stale one: each
 * caller gets the result of a read that started after its call. Thread-safe.
 */
public final class CoalescingReader<T> {
  /**
   * More than one, so that a read that is stuck on a failed store node does not stall the following
   * callers.
   */
  private static final int CONCURRENT_READ_LIMIT = 8;

  private final Supplier<T> read;
  private final Executor executor;
  private @Nullable CompletableFuture<T> nextResult;
  private int runningCount;

  public CoalescingReader(Supplier<T> read, Executor executor) {
    this.read = read;
    this.executor = executor;
  }

  public synchronized CompletableFuture<T> readValue() {
    if (nextResult != null) {
      return nextResult;
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    nextResult = result;
    if (runningCount < CONCURRENT_READ_LIMIT) {
      runningCount++;
      executor.execute(this::runReads);
    }
    return result;
  }

  private void runReads() {
    for (CompletableFuture<T> result = takeNextResult();
        result != null;
        result = takeNextResult()) {
      try {
        result.complete(read.get());
      } catch (RuntimeException | Error e) {
        result.completeExceptionally(e);
      }
    }
  }

  private synchronized @Nullable CompletableFuture<T> takeNextResult() {
    CompletableFuture<T> result = nextResult;
    nextResult = null;
    runningCount -= result == null ? 1 : 0;
    return result;
  }
}
