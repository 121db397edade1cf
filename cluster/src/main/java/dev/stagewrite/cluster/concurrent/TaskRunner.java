package dev.stagewrite.cluster.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The clock and the threads of a coordinator, which a simulation replaces. Thread-safe. */
public interface TaskRunner {

  /** Returns a monotonic time. */
  long getNanos();

  /** Returns an executor that runs at most {@code limit} tasks at a time. */
  Executor createExecutor(String name, int limit);

  /** Runs {@code task}, which may block, after {@code delay}. */
  void scheduleOnce(Duration delay, Runnable task);

  /** Blocks until {@code latch} is open, for at most {@code timeout}. */
  void awaitLatch(CountDownLatch latch, Duration timeout);

  /**
   * Calls an idempotent {@code request}, and again beside it after each {@code delay} without a
   * result, up to {@code limit} calls. Returns or throws as the first call that ends.
   */
  default <T> T callHedged(Supplier<T> request, Duration delay, int limit) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CountDownLatch completion = new CountDownLatch(1);
    for (int callCount = 0; completion.getCount() > 0; callCount++) {
      if (callCount < limit) {
        scheduleOnce(
            Duration.ZERO,
            () -> {
              try {
                result.complete(request.get());
              } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
              }
              completion.countDown();
            });
      }
      awaitLatch(completion, delay);
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  /**
   * Runs {@code task} now and then with {@code delay} between runs, until {@code isStopped} holds.
   * A failure does not end the repetition.
   */
  default void scheduleRepeatedly(Duration delay, BooleanSupplier isStopped, Runnable task) {
    scheduleOnce(
        Duration.ZERO,
        new Runnable() {
          @Override
          public void run() {
            if (!isStopped.getAsBoolean()) {
              try {
                task.run();
              } finally {
                scheduleOnce(delay, this);
              }
            }
          }
        });
  }
}
