package dev.stagewrite.core;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Suspends the calling thread. A simulation substitutes its own time. */
@FunctionalInterface
public interface Sleeper {
  /** Sleeps in real time; an interrupt fails the current operation. */
  Sleeper SYSTEM =
      duration -> {
        try {
          TimeUnit.NANOSECONDS.sleep(duration.toNanos());
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new StagewriteException(ErrorCode.FAILURE, "Interrupted while waiting", e);
        }
      };

  /** Returns after {@code duration}. */
  void sleep(Duration duration);
}
