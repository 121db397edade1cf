package dev.stagewrite.cluster.concurrent;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The system's clock, and daemon threads that need no shutdown. */
public final class SystemTaskRunner implements TaskRunner {
  public static final TaskRunner INSTANCE = new SystemTaskRunner();

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-timer"));
  private final Executor threads =
      ThreadPools.createBoundedExecutor("stagewrite-task", Integer.MAX_VALUE);

  private SystemTaskRunner() {}

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public Executor createExecutor(String name, int limit) {
    return ThreadPools.createBoundedExecutor(name, limit);
  }

  @Override
  public void scheduleOnce(Duration delay, Runnable task) {
    if (delay.isZero()) {
      threads.execute(task);
    } else {
      ThreadPools.scheduleOnce(timer, delay, () -> threads.execute(task));
    }
  }

  @Override
  public void awaitLatch(CountDownLatch latch, Duration timeout) {
    try {
      latch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Interrupted while waiting for a job", e);
    }
  }
}
