package dev.stagewrite.cluster.concurrent;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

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
