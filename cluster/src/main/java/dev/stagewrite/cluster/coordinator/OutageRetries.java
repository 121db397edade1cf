package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the steps of a job through a store outage that outlasts the retries of single requests.
 *
 * @param isStopped ends the retries
 * @param failureListener receives the failure of a step that is not retried
 */
record OutageRetries(
    TaskRunner tasks, JobKey key, BooleanSupplier isStopped, Consumer<Failure> failureListener) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutageRetries.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Runs the idempotent {@code step} in the calling thread, and its retries in the background. */
  void runStep(Runnable step) {
    runStep(step, tasks.getNanos());
  }

  private void runStep(Runnable step, long startNanos) {
    try {
      if (!isStopped.getAsBoolean()) {
        step.run();
      }
    } catch (RuntimeException | Error e) {
      Failure failure = Failure.of(e);
      boolean isOutage =
          failure.code() == ErrorCode.STORE_UNAVAILABLE
              || (failure.code() == ErrorCode.OUTCOME_UNKNOWN
                  && e.getCause() != null
                  && StagewriteException.getCodeOf(e.getCause()) == ErrorCode.STORE_UNAVAILABLE);
      if (isOutage && tasks.getNanos() - startNanos < TIMEOUT.toNanos()) {
        LOGGER.warn("{} waits for the store: {}", key.formatLogFields(), failure.toSingleLine());
        tasks.scheduleOnce(RETRY_DELAY, () -> runStep(step, startNanos));
      } else {
        failureListener.accept(failure);
      }
    }
  }
}
