package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the error code of a job that cannot be opened or loaded. Thread-safe. */
public record LoadFailureClassifier(Environment environment, Location tableLocation, String jobId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadFailureClassifier.class);

  /**
   * Returns OUTCOME_UNKNOWN for a job that may be published in a catalog that refuses requests,
   * because INVALID_INPUT would say that nothing was published. Otherwise returns {@code failure}.
   *
   * @param isOwnState whether the stored state is that of the caller's job
   */
  public StagewriteException classifyFailure(
      StagewriteException failure, Predicate<JobState> isOwnState) {
    return failure.getCode() == ErrorCode.INVALID_INPUT && hasUnknownOutcome(isOwnState)
        ? new StagewriteException(
            ErrorCode.OUTCOME_UNKNOWN,
            Committer.describeUnknownOutcome(
                tableLocation, jobId, StagewriteException.describeFailure(failure)),
            failure)
        : failure;
  }

  private boolean hasUnknownOutcome(Predicate<JobState> isOwnState) {
    boolean mayBePublished = false;
    try {
      Table table = Table.at(environment, tableLocation);
      JobState state =
          table.isInCatalog() ? JobStateMachine.findStates(table, List.of(jobId)).get(jobId) : null;
      if (state == null || !isOwnState.test(state)) {
        return false;
      }
      boolean isCommitted = state.status() == JobState.Status.COMMITTED;
      mayBePublished = isCommitted || state.status() == JobState.Status.COMMITTING;
      if (isCommitted) {
        // With a readable head, the failure has another cause, such as a replaced table.
        table.findHead();
        return false;
      }
    } catch (RuntimeException e) {
      LOGGER.debug(
          "table={} job={} has no readable outcome: {}", tableLocation, jobId, e.toString());
    }
    return mayBePublished;
  }
}
