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
import dev.stagewrite.core.table.Tombstone;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.sql.statement.TableReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the tables know of a script's jobs. Its record alone never proves that rows are there. */
record PublishedStatements(Environment environment, SqlRequest script) {

  StatementJobs getJobs(Location table, int number) {
    return new StatementJobs(openTable(table), script, number);
  }

  /** Returns the ids of the aborted jobs that keep the script from finishing. */
  List<String> listAbortedJobIds() {
    ScriptTargets targets = new ScriptTargets(environment, script);
    return environment
        .parallelism()
        .map(
            IntStream.rangeClosed(1, script.listStatements().size()).boxed().toList(),
            number ->
                targets.findWrittenTable(number).flatMap(table -> findAbortedId(table, number)))
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> findAbortedId(Location table, int number) {
    try {
      return getJobs(table, number).findAbortedId();
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      // Nothing is replaced, and the statement reports the failure when it runs.
      return Optional.empty();
    }
  }

  /** Returns the state of a statement's job, after completing a commit that it has begun. */
  Optional<JobState> findState(Location table, int number) {
    return findState(table, getJobs(table, number).findCurrentId());
  }

  Optional<JobState> findState(Location table, String jobId) {
    JobStateMachine states = new JobStateMachine(openTable(table), jobId);
    return states
        .findState()
        .map(
            found ->
                found.state().status() == JobState.Status.COMMITTING
                    ? states.resolveState().state()
                    : found.state());
  }

  /**
   * Returns a statement after {@code number} that writes {@code table} and has begun its commit.
   */
  Optional<Integer> findLaterCommit(Location table, int number) {
    Map<String, Integer> numbersByJobId =
        environment
            .parallelism()
            .map(
                new ScriptTargets(environment, script)
                    .streamLaterWrites(table, number)
                    .boxed()
                    .toList(),
                later -> Map.entry(getJobs(table, later).findCurrentId(), later))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return JobStateMachine.findStates(openTable(table), numbersByJobId.keySet()).entrySet().stream()
        .filter(job -> job.getValue().result() != null || job.getValue().intent() != null)
        .map(job -> requireNonNull(numbersByJobId.get(job.getKey())))
        .min(Integer::compare);
  }

  /** Refuses a named user other than the one who committed a statement's job with {@code state}. */
  void checkUser(Location table, String jobId, JobState state) {
    new StateReconciler(openTable(table), jobId).checkUser(state);
  }

  /**
   * Returns false if {@code location} shows why the IF [NOT] EXISTS of a statement without a job
   * failed: a creation found this same table, or an alteration found none.
   */
  boolean mayHaveLostJob(Location location, int number) {
    ScriptTargets targets = new ScriptTargets(environment, script);
    Table table = openTable(location);
    Optional<TableHead> head = table.findHead();
    List<Integer> laterJobs =
        targets
            .streamLaterWrites(location, number)
            .filter(later -> findState(location, later).isPresent())
            .boxed()
            .toList();
    if (!targets.isCreation(number)) {
      return head.isPresent() && laterJobs.stream().noneMatch(targets::isCreation);
    }
    return head.isEmpty()
        || (laterJobs.isEmpty()
            && !table.isInCatalog()
            && Tombstone.read(table).lastPointerNumber() > 0
            && !predatesJob(table, targets));
  }

  /**
   * Returns whether {@code table} has a committed job from before the script's first remaining job.
   * A drop deletes such a state, while an expiry keeps it.
   */
  private boolean predatesJob(Table table, ScriptTargets targets) {
    return IntStream.rangeClosed(1, script.listStatements().size())
        .boxed()
        .flatMap(
            number ->
                targets
                    .findWrittenTable(number)
                    .flatMap(location -> findState(location, number))
                    .stream())
        .findFirst()
        .filter(
            state ->
                JobStateMachine.findStates(table, JobStateMachine.listJobIds(table))
                    .values()
                    .stream()
                    .anyMatch(
                        other ->
                            other.result() != null
                                && other.openedAtMillis() < state.openedAtMillis()))
        .isPresent();
  }

  /** Stores the inventory of a statement's inputs outside its {@code table}. */
  void copyInventory(Location table, int number) {
    if (!script.inputs().isEmpty() && !table.isCatalogTable()) {
      String jobId = getJobs(table, number).findCurrentId();
      findState(table, jobId)
          .ifPresent(
              state ->
                  InputChanges.copyInventory(
                      openTable(table), jobId, state, locateInventory(number)));
    }
  }

  /** Returns the warnings about the inputs of a statement whose table the script has dropped. */
  List<String> checkDroppedJob(
      Location table, int number, Set<Location> writtenTables, boolean isScriptFinished) {
    return script.inputs().isEmpty()
        ? List.of()
        : checkInputs(
            isScriptFinished,
            () -> {
              requireInventory(number, writtenTables);
              return InputChanges.checkDroppedJob(
                  openTable(table),
                  script.formatJobId(number),
                  locateInventory(number),
                  script.inputs(),
                  name -> isOutsideInput(name, writtenTables));
            });
  }

  /** Release 0.4.0 dropped a table without copying the inventories of the script's jobs. */
  private void requireInventory(int number, Set<Location> writtenTables) {
    String sql = script.listStatements().get(number - 1);
    List<String> names =
        script.inputs().keySet().stream()
            .filter(name -> isOutsideInput(name, writtenTables))
            .filter(name -> TableReferences.containsWord(sql, name))
            .toList();
    if (!names.isEmpty() && environment.store().headObject(locateInventory(number)).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' was already published in a table that its script has dropped, and this run wrote nothing. An earlier release kept no inventory, so a change of the inputs %s cannot be ruled out. If they have changed, use another job id",
          script.formatJobId(number), names);
    }
  }

  /** The digest keeps apart the scripts that had one id before and after a loss of the record. */
  private Location locateInventory(int number) {
    return requireNonNull(environment.findRecordRoot())
        .resolve(
            "_scripts/_inventories/%s.%s"
                .formatted(script.formatJobId(number), script.computeDigest()));
  }

  /**
   * Returns the outcome of a statement that published a version of {@code location} earlier.
   *
   * @param writtenTables those of the script, whose changes are no changes of its inputs
   * @param isScriptFinished otherwise a replaced input file only gives a warning
   * @param shouldRestart lets an unfinished script continue if a rollback cannot be ruled out, or
   *     the version has a defect
   * @throws StagewriteException JOB_UNDONE if the table no longer has that version's changes
   */
  JobProgress confirmCommit(
      Location location,
      int number,
      Set<Location> writtenTables,
      boolean isScriptFinished,
      boolean shouldRestart,
      boolean mayHaveBeenSkipped) {
    JobKey key = new JobKey(location, getJobs(location, number).resolveCurrentId());
    Table table = openTable(location);
    // The state stays COMMITTING for a moment after the version is published.
    findState(location, key.jobId());
    StateReconciler reconciler = new StateReconciler(table, key.jobId());
    StateReconciler.Reconciled found = reconciler.reconcileState();
    JobState state = found.observation().map(JobStateMachine.Observation::state).orElse(null);
    CommitResult commit = state == null ? null : state.result();
    if (state == null && mayHaveBeenSkipped) {
      throw describeUndoneJob(
          key,
          "the table was dropped or restored since, and has no such job. The statement's IF [NOT] EXISTS may instead have skipped it: release 0.4.0, which ran it, did not record which");
    }
    if (commit == null) {
      throw describeUndoneJob(
          key,
          "the table was dropped or restored since, and %s"
              .formatted(state == null ? "has no such job" : "the job is " + state.status()));
    }
    TableHead head = found.head().orElseThrow();
    List<String> warnings = new ArrayList<>();
    try {
      reconciler.checkAncestryKnown(head, commit);
    } catch (StagewriteException e) {
      if (isScriptFinished) {
        throw e;
      }
      if (!shouldRestart) {
        throw new StagewriteException(
            e.getCode(),
            e.getMessage() + ". If they are present, add --restart to finish the script",
            e);
      }
      warnings.add(StagewriteException.describeFailure(e));
    }
    if (head.isRolledBack(commit.version())) {
      throw describeRollback(key, commit);
    }
    if (isScriptFinished || !shouldRestart) {
      commit.checkDefect();
    }
    commit.describeDefect().ifPresent(warnings::add);
    warnings.addAll(
        checkInputs(
            isScriptFinished,
            () ->
                InputChanges.checkCommittedJob(
                    table,
                    requireNonNull(state),
                    script.inputs(),
                    name -> isOutsideInput(name, writtenTables))));
    return JobProgress.ofEmpty(key, JobProgress.Phase.COMMITTED, null)
        .withResult(commit, 0)
        .withEarlierOutcome()
        .withWarnings(warnings);
  }

  /**
   * Returns the warnings of {@code check}. Its refusal is one, too, unless the script is finished.
   */
  private static List<String> checkInputs(boolean isScriptFinished, Supplier<List<String>> check) {
    try {
      return check.get();
    } catch (StagewriteException e) {
      if (isScriptFinished || e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return List.of(StagewriteException.describeFailure(e));
    }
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
