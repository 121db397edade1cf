package dev.stagewrite.core.simulation;

import dev.stagewrite.core.Parallelism;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs actors one at a time in simulated time. Each actor is a thread that gives up control only in
 * {@link #pause}, so the seed alone decides the interleaving.
 */
final class Scheduler {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("simulation"));
  private static final int STEP_LIMIT = 200_000;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::order));
  private final Semaphore idle = new Semaphore(0);
  private long nowMillis;
  private long eventCount;
  private @Nullable Throwable failure;

  private record Event(long timeMillis, long order, Runnable resumption) {}

  /** Ends an actor as SIGKILL would. */
  static final class Crash extends Error {
    private static final long serialVersionUID = 1L;

    Crash() {
      super(null, null, false, false);
    }
  }

  long getNowMillis() {
    return nowMillis;
  }

  /**
   * Starts an actor after {@code delayMillis}. Anything that it throws, except a crash, fails the
   * run.
   */
  void startActor(long delayMillis, Runnable actor) {
    addEvent(
        delayMillis,
        () ->
            THREADS.execute(
                () -> {
                  try {
                    actor.run();
                  } catch (RuntimeException | Error e) {
                    // Iceberg's scans wrap an error.
                    if (!(e instanceof Crash || e.getCause() instanceof Crash)) {
                      recordFailure(e);
                    }
                  } finally {
                    resumeNextActor();
                  }
                }));
  }

  /** Suspends the calling actor for {@code delayMillis}, while other actors run. */
  void pause(long delayMillis) {
    Semaphore turn = new Semaphore(0);
    addEvent(delayMillis, turn::release);
    resumeNextActor();
    turn.acquireUninterruptibly();
    if (eventCount > STEP_LIMIT) {
      recordFailure(new AssertionError("No termination within " + STEP_LIMIT + " steps"));
    }
    if (failure != null) {
      throw new Crash();
    }
  }

  /** Fails the run; every actor ends at its next step. */
  void recordFailure(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Runs until no actor is left, and throws the first failure. */
  void runUntilIdle() {
    resumeNextActor();
    idle.acquireUninterruptibly();
    if (failure != null) {
      throw new AssertionError(failure.toString(), failure);
    }
  }

  private void addEvent(long delayMillis, Runnable resumption) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, resumption));
  }

  private void resumeNextActor() {
    Event event = events.poll();
    if (event == null) {
      idle.release();
    } else {
      nowMillis = event.timeMillis();
      event.resumption().run();
    }
  }
}
