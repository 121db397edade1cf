package dev.stagewrite.store.peer;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs timers in the calling thread, in the order of their times. */
public final class SimulatedTime implements TimeSource {
  private record Timer(long dueMillis, long id, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::id));
  private long nowMillis;
  private long nextId = 1;

  @Override
  public long getMillis() {
    return nowMillis;
  }

  @Override
  public long setTimer(long delayMillis, Runnable task) {
    timers.add(new Timer(nowMillis + Math.max(1, delayMillis), nextId, task));
    return nextId++;
  }

  @Override
  public void cancelTimer(long timerId) {
    timers.removeIf(timer -> timer.id() == timerId);
  }

  /** Returns a future that succeeds with {@code value} after the delay. */
  public <T> Future<T> delayValue(long delayMillis, T value) {
    Promise<T> result = Promise.promise();
    setTimer(delayMillis, () -> result.complete(value));
    return result.future();
  }

  /** Runs timers until {@code result} completes, and returns the elapsed milliseconds. */
  public long runUntil(Future<?> result) {
    long startMillis = nowMillis;
    while (!result.isComplete()) {
      Timer timer = timers.remove();
      nowMillis = timer.dueMillis();
      timer.task().run();
    }
    return nowMillis - startMillis;
  }
}
