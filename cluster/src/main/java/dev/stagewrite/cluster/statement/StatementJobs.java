package dev.stagewrite.cluster.statement;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.query.statement.SqlRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The jobs of a statement in its {@code table}: {@code ID-N}, {@code ID-N.attempt2} and so on. One
 * is opened only after its predecessor is ABORTED, which is final, so at most one commits. The id
 * of a script with a single statement names one job, as that of {@code run} does.
 */
record StatementJobs(Table table, SqlRequest script, int number) {
  /** A published job is found after the loss of this many states, including its own. */
  private static final int LOST_STATE_LIMIT = 8;

  /** Returns the id of the last job that was opened, or that of the first. */
  String findCurrentId() {
    return formatId(findCurrentAttempt());
  }

  /** As {@link #findCurrentId}, but also finds a published job whose state is lost. */
  String resolveCurrentId() {
    return formatId(resolveCurrentAttempt());
  }

  /**
   * Returns the current job's id, or the next id if it is ABORTED and in {@code replacedJobIds}.
   */
  String chooseId(List<String> replacedJobIds) {
    int attempt = resolveCurrentAttempt();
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

  /** The head and the second copies of states show a commit without its state (rule 26). */
  private int resolveCurrentAttempt() {
    int attempt = findCurrentAttempt();
    if (!hasOtherStatements()
        || findState(attempt).filter(state -> state.result() != null).isPresent()) {
      return attempt;
    }
    return table.findHead().stream()
        .flatMap(
            head ->
                table
                    .getEnvironment()
                    .parallelism()
                    .map(
                        IntStream.rangeClosed(attempt + 1, attempt + LOST_STATE_LIMIT)
                            .boxed()
                            .toList(),
                        later -> isPublished(head, formatId(later)) ? later : attempt)
                    .stream())
        .reduce(attempt, Math::max);
  }

  private boolean isPublished(TableHead head, String jobId) {
    return head.hasPublished(jobId)
        || StateReconciler.findExpiredState(table, head, table.getLayout().getExpiredState(jobId))
            .isPresent();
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
