package dev.stagewrite.engine;

import dev.stagewrite.core.Parallelism;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/**
 * DuckDB recurses on the caller's stack, and a native overflow ends the process. This runs the work
 * on a long query in a thread with a stack of {@link Parallelism#STACK_SIZE_BYTES}.
 */
public final class DeepQueries {
  /** A shorter text cannot nest deeply enough to fill the JVM's default stack. */
  private static final int MINIMUM_SQL_LENGTH = 500;

  private static final String THREAD_PREFIX = "stagewrite-query";
  private static final ThreadFactory THREAD_FACTORY =
      Parallelism.createThreadFactory(THREAD_PREFIX);

  private DeepQueries() {}

  /**
   * Returns the result of {@code task}, which works on {@code sql}, or throws its failure. An
   * interrupt of the caller is passed to the task, which has ended when this returns.
   */
  public static <T> T runTask(String sql, Supplier<T> task) {
    if (sql.length() < MINIMUM_SQL_LENGTH
        || Thread.currentThread().getName().startsWith(THREAD_PREFIX)) {
      return task.get();
    }
    FutureTask<T> result = new FutureTask<>(task::get);
    Thread thread = THREAD_FACTORY.newThread(result);
    thread.start();
    boolean isInterrupted = false;
    try {
      while (true) {
        try {
          return result.get();
        } catch (InterruptedException e) {
          isInterrupted = true;
          thread.interrupt();
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
