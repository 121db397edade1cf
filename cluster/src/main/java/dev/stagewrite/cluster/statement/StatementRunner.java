package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.WarehouseChange;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
import java.util.function.Consumer;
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
      return runText(
              submission,
              submission.script().selectStatement(number, statements.get(number - 1)),
              progress)
          .withLast(number == statements.size());
    } catch (StagewriteException e) {
      throw statements.size() == 1 || e.getCode() == ErrorCode.STORE_UNAVAILABLE
          ? e
          : new StagewriteException(
              e.getCode(),
              "Statement %d of %d failed: %s".formatted(number, statements.size(), e.getMessage()),
              e);
    }
  }

  private StatementResult runText(
      SqlSubmission submission, SqlRequest request, ScriptProgress progress) {
    int number = submission.statementNumber();
    if (progress.hasFinished(number)) {
      return describeEarlierRun(number, progress.getState());
    }
    WarehouseChange startedChange =
        progress.getState().statementNumber() == number ? progress.getState().change() : null;
    StatementPlan plan =
        startedChange == null
            ? evaluator.planStatement(request)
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
    progress.recordStart(
        number, plan instanceof StatementPlan.ApplyChange apply ? apply.change() : null);
    if (progress.hasFinished(number)) {
      return describeEarlierRun(number, progress.getState());
    }
    StatementResult result = applyPlan(submission, plan, progress);
    progress.recordEnd(number, result.job());
    return result;
  }

  private StatementResult applyPlan(
      SqlSubmission submission, StatementPlan plan, ScriptProgress progress) {
    // Another runner of the script may have planned the recorded change.
    WarehouseChange change = progress.getState().change();
    if (change != null) {
      return StatementResult.ofMessage(change.applyChange(environment));
    }
    if (plan instanceof StatementPlan.RunJob job) {
      try {
        return runJob(submission, job.request(), progress);
      } catch (StagewriteException e) {
        throw submission.shouldAbortOnFailure() ? abortFailedJob(job.request(), e) : e;
      }
    }
    return StatementResult.ofMessage(
        plan instanceof StatementPlan.ChangeNothing nothing
            ? nothing.reason()
            : "An earlier run of the statement found nothing to change");
  }

  /**
   * A job's id is stored in its table, so it protects nothing after another runner has reached a
   * later DROP TABLE. Before one, the job therefore commits only if it was open while its statement
   * was still unfinished: that DROP then ends it.
   */
  private StatementResult runJob(
      SqlSubmission submission, QueryRequest request, ScriptProgress progress) {
    int number = submission.statementNumber();
    JobSubmission job =
        JobSubmission.of(applyIncremental(submission, request))
            .withRestart(submission.shouldRestart())
            .withPriority(submission.priority());
    if (submission.script().listStatements().stream()
        .skip(number)
        .noneMatch(sql -> new TokenReader(sql).skipPhrase("DROP TABLE"))) {
      return StatementResult.ofJob(jobs.runJob(job, listener));
    }
    JobProgress staged = jobs.runJob(job.withCommit(false), listener);
    if (staged.result() != null) {
      return StatementResult.ofJob(staged);
    }
    progress.readState();
    if (progress.hasFinished(number)) {
      jobs.abortJob(job.toKey());
      return describeEarlierRun(number, progress.getState());
    }
    return StatementResult.ofJob(jobs.runJob(job.toResumeOnly(), listener));
  }

  /** Returns the failure to report. A job that may still commit is left to the resend. */
  private StagewriteException abortFailedJob(QueryRequest request, StagewriteException failure) {
    if (failure.getCode() == ErrorCode.STORE_UNAVAILABLE
        || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return failure;
    }
    try {
      jobs.abortJob(new JobKey(request.table(), request.jobId()));
    } catch (StagewriteException e) {
      // A job that was refused during planning is not stored.
      failure.addSuppressed(e);
    }
    return new StagewriteException(
        failure.getCode(),
        String.valueOf(failure.getMessage()).replace(Job.RESTART_ADVICE, "Run the statement again"),
        failure);
  }

  private static QueryRequest applyIncremental(SqlSubmission submission, QueryRequest job) {
    return job.mode() == WriteMode.OVERWRITE ? job.withIncremental(submission.incremental()) : job;
  }

  private StatementResult describeEarlierRun(int number, ScriptProgress.State state) {
    CommitResult commit = state.commit();
    if (state.statementNumber() != number || commit == null) {
      return StatementResult.ofMessage("Statement " + number + " has finished in an earlier run");
    }
    JobKey key = new JobKey(requireNonNull(state.table()), commit.jobId());
    boolean isRolledBack =
        Table.at(environment, key.table())
            .findHead()
            .filter(head -> head.isRolledBack(commit.version()))
            .isPresent();
    return StatementResult.ofJob(
        JobProgress.ofEmpty(key, JobProgress.Phase.COMMITTED, null)
            .withResult(commit, 0)
            .withEarlierOutcome()
            .withPhase(
                isRolledBack ? JobProgress.Phase.ROLLED_BACK : JobProgress.Phase.COMMITTED, null));
  }
}
