package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the steps of a running job through a store outage that outlasts the retries of single
 * requests.
 */
final class OutageRetries {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutageRetries.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private OutageRetries() {}

  /**
   * Calls the idempotent {@code step} until the store lets it finish, the timeout passes or {@code
   * isStopped} holds.
   */
  static <T> T callThroughOutage(JobKey key, BooleanSupplier isStopped, Supplier<T> step) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return step.get();
      } catch (StagewriteException e) {
        boolean isOutage =
            e.getCode() == ErrorCode.STORE_UNAVAILABLE
                || (e.getCode() == ErrorCode.OUTCOME_UNKNOWN
                    && e.getCause() != null
                    && StagewriteException.getCodeOf(e.getCause()) == ErrorCode.STORE_UNAVAILABLE);
        if (!isOutage
            || isStopped.getAsBoolean()
            || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw e;
        }
        LOGGER.warn("job={} waits for the store: {}", key.jobId(), Failure.of(e).toSingleLine());
        Sleeper.SYSTEM.sleep(RETRY_DELAY);
      }
    }
  }
}
