package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Detects a committed job that the table's history lacks, as after a store accepted a stale write
 * of the pointer.
 */
final class CommitHistory {
  private CommitHistory() {}

  /**
   * Reads all job states. A damaged one is a problem, but a denied request says nothing about the
   * table.
   */
  static Map<String, JobState> listStates(Table table, Consumer<String> problems) {
    try {
      return new JobInspector(table).listStates();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA && e.getCode() != ErrorCode.UNSUPPORTED_FORMAT) {
        throw e;
      }
      problems.accept(StagewriteException.describeFailure(e));
      return Map.of();
    }
  }

  /** Reads the head; a pointer that was lost or restored is a verification mismatch. */
  static TableHead loadHead(Table table) {
    try {
      return table.loadHead();
    } catch (StagewriteException e) {
      throw e.getCode() == ErrorCode.CORRUPT_DATA
          ? new StagewriteException(
              ErrorCode.VERIFICATION_MISMATCH, StagewriteException.describeFailure(e), e)
          : e;
    }
  }

  /**
   * Reports each version that is missing or has two jobs. {@code head} must have been read after
   * {@code states}.
   */
  static void checkHistory(
      Table table, Map<String, JobState> states, TableHead head, Consumer<String> problems) {
    Map<Long, String> jobIdsByVersion = new HashMap<>();
    states.forEach(
        (jobId, state) -> {
          CommitResult result = state.result();
          if (result == null
              || (table.isInCatalog()
                  && !StateReconciler.belongsToTable(state, Optional.of(head)))) {
            return;
          }
          Optional<StagewriteException> failure =
              new StateReconciler(table, jobId).findCommitFailure(state, Optional.of(head));
          if (failure.isPresent()) {
            problems.accept(StagewriteException.describeFailure(failure.get()));
            return;
          }
          String owner = jobIdsByVersion.putIfAbsent(result.version(), jobId);
          if (owner != null) {
            problems.accept(
                "Jobs '"
                    + owner
                    + "' and '"
                    + jobId
                    + "' both committed version "
                    + result.version());
          }
        });
  }
}
