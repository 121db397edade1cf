package dev.stagewrite.core;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs independent store requests concurrently, with a bound on each call and on the process.
 *
 * @param executor must start tasks without waiting for other tasks, or run them in the caller
 * @param limit the maximum number of concurrent tasks of one call
 */
public record Parallelism(Executor executor, int limit) {
  /**
   * DuckDB recurses on the caller's stack, and a deeply nested query crashes the process on the
   * JVM's default of 1 MiB. Only the pages in use take memory.
   */
  public static final long STACK_SIZE_BYTES = 16 << 20;

  /** The threads that all calls of this process use beside their callers' own. */
  static final int HELPER_THREAD_LIMIT = 384;

  /** Calls that hang on one store leave these threads to the first helpers of other calls. */
  private static final int RESERVED_HELPER_COUNT = 64;

  static final int FIRST_HELPER_COUNT = 7;

  private static final Semaphore HELPER_PERMITS = new Semaphore(HELPER_THREAD_LIMIT);

  /** Runs every task in the calling thread, in order. */
  public static final Parallelism SEQUENTIAL = new Parallelism(Runnable::run, 1);

  /** Returns an instance on a new unbounded pool of daemon threads. */
  public static Parallelism ofThreads(int limit) {
    return new Parallelism(
        Executors.newCachedThreadPool(createThreadFactory("stagewrite-io")), limit);
  }

  /**
   * Returns a factory of daemon threads named {@code prefix-N}. A failure to start one also goes to
   * the default uncaught exception handler, since a pool drops the task.
   */
  public static ThreadFactory createThreadFactory(String prefix) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread =
          new Thread(null, task, prefix + "-" + threadCount.incrementAndGet(), STACK_SIZE_BYTES) {
            @Override
            public synchronized void start() {
              try {
                super.start();
              } catch (OutOfMemoryError e) {
                getUncaughtExceptionHandler().uncaughtException(this, e);
                throw e;
              }
            }
          };
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Returns an instance on the same executor with another limit. */
  public Parallelism withLimit(int newLimit) {
    return new Parallelism(executor, newLimit);
  }

  /**
   * Calls {@code action} for each index below {@code count}. After a failure no further call
   * starts; the first failure is thrown once the running calls have ended.
   */
  public void forEachIndex(int count, IntConsumer action) {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Consumer<Runnable> loop =
        beforeAction -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < count && firstFailure.get() == null;
                index = nextIndex.getAndIncrement()) {
              beforeAction.run();
              action.accept(index);
            }
          } catch (RuntimeException | Error e) {
            firstFailure.compareAndSet(null, e);
          }
        };
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    // The caller never waits for a permit, so nested calls cannot deadlock.
    loop.accept(
        () -> {
          while (tasks.size() + 1 < Math.min(limit, count)
              && nextIndex.get() < count
              && (tasks.size() < FIRST_HELPER_COUNT
                  || HELPER_PERMITS.availablePermits() > RESERVED_HELPER_COUNT)
              && HELPER_PERMITS.tryAcquire()) {
            tasks.add(startHelper(() -> loop.accept(() -> {})));
          }
        });
    tasks.forEach(CompletableFuture::join);
    Throwable failure = firstFailure.get();
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /** Runs {@code loop}, and then releases the permit that the caller has acquired. */
  private CompletableFuture<Void> startHelper(Runnable loop) {
    try {
      return CompletableFuture.runAsync(loop, executor)
          .whenComplete((unused, failure) -> HELPER_PERMITS.release());
    } catch (RuntimeException | Error e) {
      HELPER_PERMITS.release();
      throw e;
    }
  }

  /** Calls {@code action} for each item, as {@link #forEachIndex} does. */
  public <T> void forEach(List<T> items, Consumer<T> action) {
    forEachIndex(items.size(), index -> action.accept(items.get(index)));
  }

  /** Applies {@code function} to each item and returns the results in the order of the items. */
  public <T, R> List<R> map(List<T> items, Function<T, R> function) {
    List<R> results = new ArrayList<>(Collections.nCopies(items.size(), null));
    forEachIndex(items.size(), index -> results.set(index, function.apply(items.get(index))));
    return results;
  }

  /** Starts {@code task}. The returned supplier waits for its result, or throws its failure. */
  public <T> Supplier<T> startTask(Supplier<T> task) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(task, executor);
    return () -> {
      try {
        return result.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    };
  }

  /** Returns an instance whose limit is at most {@code maximum}. */
  public Parallelism limitTo(int maximum) {
    return withLimit(Math.min(limit, maximum));
  }
}
