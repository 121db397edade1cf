package dev.stagewrite.cluster.concurrent;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and uses pools of daemon threads. A task's {@link Error} goes to the uncaught exception
 * handler.
 */
public final class ThreadPools {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPools.class);

  private ThreadPools() {}

  /**
   * Returns an executor that runs at most {@code limit} tasks at a time and queues the others. It
   * reuses idle threads, and needs no shutdown.
   */
  public static Executor createBoundedExecutor(String name, int limit) {
    return createBoundedExecutor(name, limit, new ArrayDeque<>());
  }

  /**
   * As {@link #createBoundedExecutor(String, int)}; the waiting tasks start in {@code queue}'s
   * order.
   */
  public static Executor createBoundedExecutor(String name, int limit, Queue<Runnable> queue) {
    Executor threads = Executors.newCachedThreadPool(Parallelism.createThreadFactory(name));
    return new Executor() {
      private int runningCount;

      @Override
      public void execute(Runnable task) {
        synchronized (this) {
          if (runningCount == limit) {
            queue.add(task);
            return;
          }
          runningCount++;
        }
        threads.execute(
            () -> {
              for (Runnable next = task; next != null; next = pollTask()) {
                runLogged(next);
              }
            });
      }

      private synchronized @Nullable Runnable pollTask() {
        runningCount -= queue.isEmpty() ? 1 : 0;
        return queue.poll();
      }
    };
  }

  /**
   * Runs {@code task} now and then with {@code delay} between runs. A failure is logged and does
   * not end the repetition.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // runLogged handles failures.
  public static void scheduleRepeatedly(
      ScheduledExecutorService timer, Duration delay, Runnable task) {
    timer.scheduleWithFixedDelay(() -> runLogged(task), 0, delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs {@code task} after {@code delay}, unless {@code timer} is shut down. */
  @SuppressWarnings("FutureReturnValueIgnored") // runLogged handles failures.
  public static void scheduleOnce(ScheduledExecutorService timer, Duration delay, Runnable task) {
    try {
      timer.schedule(() -> runLogged(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("A task was dropped, because its timer is shut down");
    }
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (StagewriteException e) {
      LOGGER.warn("{}", Failure.of(e).toSingleLine());
    } catch (RuntimeException e) {
      LOGGER.error("A background task failed", e);
    } catch (Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}
