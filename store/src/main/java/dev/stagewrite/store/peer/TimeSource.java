package dev.stagewrite.store.peer;

import io.vertx.core.Vertx;
import java.util.concurrent.TimeUnit;

/** The clock and the timers of the calls between nodes, which a simulation replaces. */
public interface TimeSource {
  /** Returns a monotonic time. */
  long getMillis();

  /** Runs {@code task} on the calling context after the delay, and returns the timer's id. */
  long setTimer(long delayMillis, Runnable task);

  void cancelTimer(long timerId);

  /** Returns real time. */
  static TimeSource of(Vertx vertx) {
    return new TimeSource() {
      @Override
      public long getMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }

      @Override
      public long setTimer(long delayMillis, Runnable task) {
        return vertx.setTimer(Math.max(1, delayMillis), unused -> task.run());
      }

      @Override
      public void cancelTimer(long timerId) {
        vertx.cancelTimer(timerId);
      }
    };
  }
}
