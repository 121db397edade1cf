package dev.stagewrite.cluster.statement;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.query.statement.SqlRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * The jobs of a statement in its {@code table}: {@code ID-N}, {@code ID-N.attempt2} and so on. One
 * is opened only after its predecessor is ABORTED, which is final, so at most one commits. The id
 * of a script with a single statement names one job, as that of {@code run} does.
 */
record StatementJobs(Table table, SqlRequest script, int number) {

  /** Returns the id of the last job that was opened, or that of the first. */
  String findCurrentId() {
    return formatId(findCurrentAttempt());
  }

  /**
   * Returns the current job's id, or the next id if it is ABORTED and in {@code replacedJobIds}.
   */
  String chooseId(List<String> replacedJobIds) {
    int attempt = findCurrentAttempt();
    return formatId(
        replacedJobIds.contains(formatId(attempt)) && isReplaceable(attempt)
            ? attempt + 1
            : attempt);
  }

  /** Returns the current job's id if a restart could replace that job. */
  Optional<String> findAbortedId() {
    return Optional.of(findCurrentAttempt()).filter(this::isReplaceable).map(this::formatId);
  }

  /** Reads only the successors, so that a lost state of the first job does not hide them. */
  private int findCurrentAttempt() {
    int attempt = 1;
    while (hasOtherStatements() && findState(attempt + 1).isPresent()) {
      attempt++;
    }
    return attempt;
  }

  private boolean isReplaceable(int attempt) {
    return hasOtherStatements()
        && findState(attempt)
            .filter(state -> state.status() == JobState.Status.ABORTED)
            .isPresent();
  }

  private boolean hasOtherStatements() {
    return number > 1 || script.listStatements().size() > 1;
  }

  private Optional<JobState> findState(int attempt) {
    return JobStateMachine.findStates(table, List.of(formatId(attempt))).values().stream()
        .findAny();
  }

  /** A digest stands for a first id that is too long for the suffix. */
  private String formatId(int attempt) {
    String firstId = script.formatJobId(number);
    if (attempt == 1) {
      return firstId;
    }
    String suffix = ".attempt" + attempt;
    return TableLayout.isJobId(firstId + suffix)
        ? firstId + suffix
        : Digests.computeSha256(firstId.getBytes(StandardCharsets.UTF_8)) + suffix;
  }
}
