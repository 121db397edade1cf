package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.CommitModeConflictException;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.WarehouseChange;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one statement of a script. It only divides the text; {@code evaluator} does all that needs
 * an engine.
 *
 * @param cluster runs large queries; null runs every query on one engine
 * @param listener gets the progress of a job that writes
 */
record StatementRunner(
    Environment environment,
    JobService jobs,
    StatementEvaluator evaluator,
    @Nullable InspectionCluster cluster,
    Consumer<JobProgress> listener) {

  StatementResult runStatement(SqlSubmission submission) {
    List<String> statements = submission.script().listStatements();
    int number = submission.statementNumber();
    if (number < 1 || number > statements.size()) {
      throw StagewriteException.ofInvalidInput(
          "The SQL has %d statements, and so no statement %d", statements.size(), number);
    }
    TableLayout.checkJobId(submission.script().formatJobId(statements.size()));
    ScriptProgress progress = new ScriptProgress(environment, submission.script());
    IntStream.range(1, number)
        .filter(
            earlier ->
                !progress.mayHaveFinished(earlier)
                    && StatementParser.isWrite(statements.get(earlier - 1)))
        .findFirst()
        .ifPresent(
            earlier -> {
              throw StagewriteException.ofInvalidInput(
                  "Statement %d must finish before statement %d starts", earlier, number);
            });
    try {
      return runWithRetries(submission, statements.get(number - 1), progress)
          .withLast(number == statements.size());
    } catch (StagewriteException e) {
      throw statements.size() == 1 || e.getCode() == ErrorCode.STORE_UNAVAILABLE
          ? e
          : new StagewriteException(
              e.getCode(),
              "Statement %d of %d failed: %s%s"
                  .formatted(
                      number,
                      statements.size(),
                      e.getMessage(),
                      e.getCode() == ErrorCode.JOB_ABORTED && !submission.shouldAbortOnFailure()
                          ? ". To run the statement as a new job, repeat the script with --restart"
                          : ""),
              e);
    }
  }

  /**
   * Returns the id of the statement's job. It replaces only an aborted job that the submission
   * names, because a poll that is resent after an abort equals the first request.
   */
  private String chooseJobId(SqlSubmission submission) {
    SqlRequest script = submission.script();
    int number = submission.statementNumber();
    return new ScriptTargets(environment, script)
        .findWrittenTable(number)
        .map(table -> new PublishedStatements(environment, script).getJobs(table, number))
        .map(attempts -> attempts.chooseId(submission.replacedJobIds()))
        .orElse(script.formatJobId(number));
  }

  /** Starts again after a failure that another runner of the script may have caused. */
  private StatementResult runWithRetries(
      SqlSubmission submission, String text, ScriptProgress progress) {
    int number = submission.statementNumber();
    while (true) {
      boolean wasDecided = progress.isDecided(number);
      boolean wasFinished = progress.hasFinished(number);
      try {
        return runText(submission, text, progress);
      } catch (CommitModeConflictException e) {
        awaitJobEnd(e.getKey());
        progress.readState();
      } catch (StagewriteException e) {
        if (wasFinished
            || e.getCode() == ErrorCode.STORE_UNAVAILABLE
            || !refreshProgress(progress, e)
            || !(wasDecided ? progress.hasFinished(number) : progress.isDecided(number))) {
          throw e;
        }
      }
    }
  }

  /** Waits until the running submission of a job has ended, with any outcome. */
  private void awaitJobEnd(JobKey key) {
    for (JobProgress job = jobs.awaitProgress(key);
        !job.hasEnded();
        job = jobs.awaitProgress(key)) {
      listener.accept(job);
    }
  }

  /** Returns false if the record could not be read, which must not hide {@code failure}. */
  private static boolean refreshProgress(ScriptProgress progress, StagewriteException failure) {
    try {
      progress.readState();
      return true;
    } catch (StagewriteException e) {
      failure.addSuppressed(e);
      return false;
    }
  }

  private StatementResult runText(SqlSubmission submission, String text, ScriptProgress progress) {
    int number = submission.statementNumber();
    if (progress.hasFinished(number)) {
      return describeEarlierRun(submission, progress);
    }
    SqlRequest request = submission.script().selectStatement(chooseJobId(submission), text);
    WarehouseChange startedChange =
        progress.getState().statementNumber() == number ? progress.findChange() : null;
    StatementPlan plan =
        startedChange == null
            ? planStatement(submission, request)
            : new StatementPlan.ApplyChange(startedChange);
    if (plan instanceof StatementPlan.ReturnRows rows) {
      return StatementResult.ofRows(rows.result());
    }
    if (plan instanceof StatementPlan.RunQuery query) {
      return StatementResult.ofRows(evaluator.runQuery(query.request(), cluster));
    }
    if (plan instanceof StatementPlan.ExplainJob explain) {
      return StatementResult.ofExplanation(
          jobs.explainQuery(applyIncremental(submission, explain.request())));
    }
    if (submission.shouldOnlyStage()) {
      return plan instanceof StatementPlan.RunJob
          ? applyPlan(submission, request, plan, progress)
          : StatementResult.ofMessage("The statement has nothing to stage");
    }
    progress.recordStart(
        number, plan instanceof StatementPlan.ApplyChange apply ? apply.change() : null);
    if (progress.hasFinished(number)) {
      return describeEarlierRun(submission, progress);
    }
    StatementResult result = applyPlan(submission, request, plan, progress);
    progress.recordEnd(number, result.job() != null);
    return result;
  }

  private StatementResult applyPlan(
      SqlSubmission submission, SqlRequest request, StatementPlan plan, ScriptProgress progress) {
    // Another runner of the script may have planned the recorded change.
    WarehouseChange change = progress.findChange();
    if (change != null) {
      return StatementResult.ofMessage(change.applyChange(environment));
    }
    if (plan instanceof StatementPlan.RunJob job) {
      try {
        return runJob(submission, job, progress);
      } catch (CommitModeConflictException e) {
        // The job has not failed, so it must not be aborted.
        throw e;
      } catch (StagewriteException e) {
        Optional<StatementResult> skipped = skipAfterRival(request, e);
        if (skipped.isPresent()) {
          abortJob(job.request(), e);
          return skipped.get();
        }
        throw submission.shouldAbortOnFailure() ? abortFailedJob(job.request(), e) : e;
      }
    }
    return StatementResult.ofMessage(
        plan instanceof StatementPlan.ChangeNothing nothing
            ? nothing.reason()
            : "An earlier run of the statement found nothing to change");
  }

  /** A DROP TABLE whose record was lost must spare the table that its script wrote afterwards. */
  private StatementPlan planStatement(SqlSubmission submission, SqlRequest request) {
    StatementPlan plan = evaluator.planStatement(request);
    if (!(plan instanceof StatementPlan.ApplyChange apply)
        || apply.change().kind() != ObjectKind.TABLE) {
      return plan;
    }
    PublishedStatements published = new PublishedStatements(environment, submission.script());
    Location table = apply.change().location();
    Optional<Integer> later = published.findLaterCommit(table, submission.statementNumber());
    if (later.isEmpty()) {
      return plan;
    }
    String jobId = published.getJobs(table, later.get()).findCurrentId();
    if (published
        .findState(table, jobId)
        .filter(state -> hasOtherOptions(submission, later.get(), jobId, state))
        .isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s is not dropped: its job '%s' has the id of statement %d, but other options. Use another job id",
          apply.change().name(), jobId, later.get());
    }
    return new StatementPlan.ChangeNothing(
        "Table %s is kept, because it has job '%s' of a later statement"
            .formatted(apply.change().name(), jobId));
  }

  /** Returns whether {@code state} is known not to be the job of the statement {@code number}. */
  private boolean hasOtherOptions(
      SqlSubmission submission, int number, String jobId, JobState state) {
    SqlRequest script = submission.script();
    return !state.optionsHash().equals(StateReconciler.UNKNOWN)
        && evaluator.planStatement(
                script.selectStatement(jobId, script.listStatements().get(number - 1)))
            instanceof StatementPlan.RunJob job
        && job.alternatives().stream()
            .noneMatch(request -> hasOptionsOf(state, applyIncremental(submission, request)));
  }

  /** Returns the result of a statement whose IF [NOT] EXISTS has ceased to hold while it ran. */
  private Optional<StatementResult> skipAfterRival(
      SqlRequest request, StagewriteException failure) {
    if (failure.getCode() == ErrorCode.CONFLICT || failure.getCode() == ErrorCode.INVALID_INPUT) {
      try {
        if (evaluator.planStatement(request) instanceof StatementPlan.ChangeNothing nothing) {
          return Optional.of(StatementResult.ofMessage(nothing.reason()));
        }
      } catch (StagewriteException e) {
        failure.addSuppressed(e);
      }
    }
    return Optional.empty();
  }

  private StatementResult runJob(
      SqlSubmission submission, StatementPlan.RunJob plan, ScriptProgress progress) {
    int number = submission.statementNumber();
    Location table = plan.request().table();
    PublishedStatements published = new PublishedStatements(environment, submission.script());
    Optional<JobState> state = published.findState(table, plan.request().jobId());
    Optional<QueryRequest> resumed =
        plan.alternatives().stream()
            .map(request -> applyIncremental(submission, request))
            .filter(request -> state.filter(found -> hasOptionsOf(found, request)).isPresent())
            .findFirst();
    state.ifPresent(found -> published.checkUser(table, plan.request().jobId(), found));
    if (resumed.isPresent() && state.orElseThrow().result() != null) {
      progress.recordEnd(number, /* hasPublished= */ true);
      return describeEarlierRun(submission, progress);
    }
    JobSubmission job =
        JobSubmission.of(resumed.orElse(applyIncremental(submission, plan.request())))
            .withRestart(submission.shouldRestart())
            .withPriority(submission.priority())
            .withCommit(!submission.shouldOnlyStage());
    if (submission.isResumeOnly()) {
      job = job.toResumeOnly();
    }
    if (submission.shouldOnlyStage()
        || submission.script().listStatements().stream()
            .skip(number)
            .noneMatch(sql -> new TokenReader(sql).skipPhrase("DROP TABLE"))) {
      return describeJob(jobs.runJob(job, listener));
    }
    return runJobBeforeDrop(submission, job, resumed.isPresent(), progress);
  }

  /**
   * A job's id is stored in its table, so it protects nothing after another runner has reached a
   * later DROP TABLE. Before one, the job therefore commits only if it was open while its statement
   * was still unfinished: that DROP then ends it.
   */
  private StatementResult runJobBeforeDrop(
      SqlSubmission submission, JobSubmission job, boolean isOpen, ScriptProgress progress) {
    int number = submission.statementNumber();
    PublishedStatements published = new PublishedStatements(environment, submission.script());
    Optional<String> laterJob =
        published
            .findLaterCommit(job.query().table(), number)
            .map(later -> published.getJobs(job.query().table(), later).findCurrentId());
    // An open job may be committing, and its coordinator would then refuse to only stage it.
    boolean shouldStage = laterJob.isEmpty() && (!isOpen || submission.shouldRestart());
    if (shouldStage) {
      JobProgress staged = jobs.runJob(job.withCommit(false), listener);
      if (staged.result() != null) {
        return describeJob(staged);
      }
    }
    progress.readState();
    if (progress.hasFinished(number)) {
      if (shouldStage) {
        jobs.abortJob(job.toKey());
      }
      return describeEarlierRun(submission, progress);
    }
    if (laterJob.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Table %s has job '%s' of a later statement, so the script's record was lost or restored. Run the statements that remain under another job id",
          job.query().table(), laterJob.get());
    }
    return describeJob(jobs.runJob(job.toResumeOnly(), listener));
  }

  private static boolean hasOptionsOf(JobState state, QueryRequest request) {
    return state.optionsHash().equals(JobOpener.hashOptions(request.toOptions()));
  }

  private static StatementResult describeJob(JobProgress job) {
    if (job.phase() == JobProgress.Phase.ROLLED_BACK) {
      throw PublishedStatements.describeRollback(job.key(), requireNonNull(job.result()));
    }
    return StatementResult.ofJob(job);
  }

  private void abortJob(QueryRequest request, StagewriteException failure) {
    try {
      // The job of another user with this id is not the one that failed.
      if (new JobStateMachine(Table.at(environment, request.table()), request.jobId())
          .findState()
          .filter(found -> found.state().isForeignTo(environment.getRights()))
          .isEmpty()) {
        jobs.abortJob(new JobKey(request.table(), request.jobId()));
      }
    } catch (StagewriteException e) {
      // A job that was refused during planning is not stored.
      failure.addSuppressed(e);
    }
  }

  /** Returns the failure to report. A job that may still commit is left to the resend. */
  private StagewriteException abortFailedJob(QueryRequest request, StagewriteException failure) {
    if (failure.getCode() == ErrorCode.STORE_UNAVAILABLE
        || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return failure;
    }
    abortJob(request, failure);
    return new StagewriteException(
        failure.getCode(),
        String.valueOf(failure.getMessage()).replace(Job.RESTART_ADVICE, "Run the statement again"),
        failure);
  }

  private static QueryRequest applyIncremental(SqlSubmission submission, QueryRequest job) {
    return job.mode() == WriteMode.OVERWRITE ? job.withIncremental(submission.incremental()) : job;
  }

  /** Succeeds only if the statement's table, if it has one, agrees with the script's record. */
  private StatementResult describeEarlierRun(SqlSubmission submission, ScriptProgress progress) {
    int number = submission.statementNumber();
    String message = "Statement " + number + " has finished in an earlier run";
    Optional<Location> table = progress.findTable(number);
    if (table.isEmpty()) {
      return StatementResult.ofMessage(message);
    }
    PublishedStatements published = new PublishedStatements(environment, submission.script());
    try {
      if (!progress.isTableDropped(number)) {
        return StatementResult.ofJob(
            published.confirmCommit(
                table.get(),
                number,
                progress.listTables(),
                isFinished(submission, progress),
                submission.shouldRestart(),
                progress.mayHaveBeenSkipped(number)));
      }
    } catch (StagewriteException e) {
      // Another runner may have reached the script's own DROP TABLE meanwhile.
      progress.readState();
      if (!progress.isTableDropped(number)) {
        throw e;
      }
    }
    return StatementResult.ofMessage(
        published
            .checkDroppedJob(
                table.get(), number, progress.listTables(), isFinished(submission, progress))
            .stream()
            .map(warning -> ". Warning: " + warning)
            .collect(Collectors.joining("", message, "")));
  }

  /** Without a record, only {@code shouldRestart} tells that later statements remain. */
  private static boolean isFinished(SqlSubmission submission, ScriptProgress progress) {
    List<String> statements = submission.script().listStatements();
    return (!progress.isStored() && !submission.shouldRestart())
        || statements.stream()
            .skip(
                progress.getState().statementNumber() - (progress.getState().isFinished() ? 0 : 1))
            .noneMatch(StatementParser::isWrite);
  }
}
