package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** What the tables know of a script's jobs. Its record alone never proves that rows are there. */
record PublishedStatements(Environment environment, SqlRequest script) {

  /** Returns the state of a statement's job, after completing a commit that it has begun. */
  Optional<JobState> findState(Location table, int number) {
    JobStateMachine states = new JobStateMachine(openTable(table), script.formatJobId(number));
    return states
        .findState()
        .map(
            found ->
                found.state().status() == JobState.Status.COMMITTING
                    ? states.resolveState().state()
                    : found.state());
  }

  /**
   * Returns a job of a statement after {@code number} that has begun its commit to {@code table}.
   */
  Optional<String> findLaterJob(Location table, int number) {
    List<String> jobIds =
        IntStream.rangeClosed(number + 1, script.listStatements().size())
            .mapToObj(script::formatJobId)
            .toList();
    return JobStateMachine.findStates(openTable(table), jobIds).entrySet().stream()
        .filter(job -> job.getValue().result() != null || job.getValue().intent() != null)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * Returns the outcome of a statement that published a version of {@code location} earlier.
   *
   * @param writtenTables those of the script, whose changes are no changes of its inputs
   * @param refusesChangedInput otherwise a replaced input file only gives a warning
   * @throws StagewriteException JOB_UNDONE if the table no longer has that version's changes
   */
  JobProgress confirmCommit(
      Location location, int number, Set<Location> writtenTables, boolean refusesChangedInput) {
    JobKey key = new JobKey(location, script.formatJobId(number));
    Table table = openTable(location);
    // The state stays COMMITTING for a moment after the version is published.
    findState(location, number);
    StateReconciler reconciler = new StateReconciler(table, key.jobId());
    StateReconciler.Reconciled found = reconciler.reconcileState();
    JobState state = found.observation().map(JobStateMachine.Observation::state).orElse(null);
    CommitResult commit = state == null ? null : state.result();
    if (commit == null) {
      throw describeUndoneJob(
          key,
          "the table was dropped or restored since, and %s"
              .formatted(state == null ? "has no such job" : "the job is " + state.status()));
    }
    TableHead head = found.head().orElseThrow();
    reconciler.checkAncestryKnown(head, commit);
    if (head.isRolledBack(commit.version())) {
      throw describeRollback(key, commit);
    }
    List<String> warnings;
    try {
      warnings =
          InputChanges.checkCommittedJob(
              table,
              requireNonNull(state),
              script.inputs(),
              name -> isOutsideInput(name, writtenTables));
    } catch (StagewriteException e) {
      if (refusesChangedInput || e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      warnings = List.of(StagewriteException.describeFailure(e));
    }
    return JobProgress.ofEmpty(key, JobProgress.Phase.COMMITTED, null)
        .withResult(commit, 0)
        .withEarlierOutcome()
        .withWarnings(warnings);
  }

  static StagewriteException describeRollback(JobKey key, CommitResult commit) {
    return describeUndoneJob(
        key, "it is ROLLED_BACK: a rollback has undone its version " + commit.version());
  }

  private static StagewriteException describeUndoneJob(JobKey key, String reason) {
    return StagewriteException.of(
        ErrorCode.JOB_UNDONE,
        "Job '%s' was published in table %s earlier, but %s. This run wrote nothing. To publish the statement again, run it under another job id, without the statements whose changes remain",
        key.jobId(),
        key.table(),
        reason);
  }

  /** Returns false for a table that the SQL names, and for an input that the script writes. */
  private boolean isOutsideInput(String name, Set<Location> writtenTables) {
    return script.inputs().getOrDefault(name, List.of()).stream()
        .anyMatch(location -> !writtenTables.contains(location.removeTrailingSlash()));
  }

  private Table openTable(Location location) {
    return Table.at(environment.openScope(), location);
  }
}
