package dev.stagewrite.executor;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Lets a cancelled attempt stop waiting for work that runs on another thread. */
final class CancellableWait {
  private static final long POLL_INTERVAL_MILLIS = 50;

  private CancellableWait() {}

  /** Returns {@code result}, or throws its failure or that of {@code checkCancellation}. */
  static <T> T awaitResult(CompletableFuture<T> result, Runnable checkCancellation) {
    try {
      while (!result.isDone()) {
        checkCancellation.run();
        result
            .thenApply(unused -> true)
            .completeOnTimeout(false, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
            .join();
      }
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
