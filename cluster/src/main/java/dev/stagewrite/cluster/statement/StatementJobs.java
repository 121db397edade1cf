package dev.stagewrite.cluster.statement;

import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.List;
import java.util.Optional;

/**
 * The jobs of a statement in its {@code table}: {@code ID-N}, {@code ID-N.attempt-2} and so on. One
 * is opened only after its predecessor is ABORTED, which is final, so at most one commits.
 */
record StatementJobs(Table table, SqlRequest script, int number) {

  /** Returns the id of the last job that was opened, or that of the first. */
  String findCurrentId() {
    int attempt = findFirstUnabortedAttempt();
    return formatId(attempt == 1 || findState(attempt).isPresent() ? attempt : attempt - 1);
  }

  /** Returns the first id whose job is not ABORTED. It may have no job yet. */
  String findUnabortedId() {
    return formatId(findFirstUnabortedAttempt());
  }

  private int findFirstUnabortedAttempt() {
    int attempt = 1;
    while (findState(attempt)
        .filter(state -> state.status() == JobState.Status.ABORTED)
        .isPresent()) {
      attempt++;
    }
    return attempt;
  }

  private Optional<JobState> findState(int attempt) {
    return JobStateMachine.findStates(table, List.of(formatId(attempt))).values().stream()
        .findAny();
  }

  private String formatId(int attempt) {
    return script.formatJobId(number) + (attempt == 1 ? "" : ".attempt-" + attempt);
  }
}
