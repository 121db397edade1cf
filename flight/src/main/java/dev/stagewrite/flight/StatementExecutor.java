package dev.stagewrite.flight;

import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.process.SupervisedProcess;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.OutdatedPlanException;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementDescriber;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Placeholders;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs the statements of SQL clients: a small query in the {@link QueryProcess}, and everything
 * that needs a job on the active coordinator. Thread-safe.
 *
 * @param clientFactory returns a client of the active coordinator that has a token; for a standby
 * @param sizeLimitBytes the input size above which a query is a job
 */
record StatementExecutor(
    SupervisedProcess process,
    Function<String, CoordinatorClient> clientFactory,
    long sizeLimitBytes) {
  private static final List<Column> EXPLAIN_COLUMNS = List.of(new Column("plan", SqlType.VARCHAR));

  /** The failures of a commit that prove that it did not happen. */
  private static final Set<ErrorCode> DEFINITE_CODES =
      Set.of(
          ErrorCode.INVALID_INPUT,
          ErrorCode.CONFLICT,
          ErrorCode.VERIFICATION_MISMATCH,
          ErrorCode.DATA_ERROR,
          ErrorCode.JOB_ABORTED);

  /** Returns the one statement of {@code text}. */
  static String selectStatement(String text) {
    SelectStatement.checkText(text);
    List<String> statements = SqlLexer.splitScript(text);
    if (statements.size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "The SQL has %d statements; expected one", statements.size());
    }
    return statements.get(0);
  }

  StatementDescriber.Description describeStatement(
      ClientCall call, String sql, BooleanSupplier isCancelled) {
    if (new Placeholders(sql).countParameters() > 0) {
      call.getKind().checkSupport("parameters");
    } else if (StatementParser.isWrite(sql)) {
      call.getKind().checkSupport("writes");
      return new StatementDescriber.Description(List.of(), List.of());
    }
    StatementDescriber.Description description =
        sendRequest(
            call,
            new QueryProcess.Describe(call.createRequest(sql)),
            StatementDescriber.Description.class,
            isCancelled,
            chunk -> {});
    call.getKind().checkColumns(description.columns());
    return isExplain(sql)
        ? new StatementDescriber.Description(EXPLAIN_COLUMNS, description.parameterTypes())
        : description;
  }

  /** Returns the result of a SHOW, or of a DESCRIBE of a table. */
  QueryResult readListing(ClientCall call, String sql, BooleanSupplier isCancelled) {
    QueryResult rows = runLocally(call, sql, isCancelled, chunk -> {}).rows();
    if (rows == null) {
      throw StagewriteException.ofInvalidInput("%s found no table", sql);
    }
    return rows;
  }

  void streamRows(ClientCall call, String sql, ResultSender sender) {
    if (isExplain(sql)) {
      String plan =
          Json.MAPPER
              .valueToTree(
                  runScript(call, SqlSubmission.of(call.createRequest(sql)), sender::isCancelled)
                      .explanation())
              .toPrettyString();
      sender.sendRows(ArrowTypes.toSchema(EXPLAIN_COLUMNS), List.of(List.of(plan)));
      return;
    }
    QueryProcess.Remainder remainder =
        runLocally(call, sql, sender::isCancelled, sender::relayChunk);
    QueryResult rows = remainder.rows();
    if (rows != null) {
      sender.sendRows(
          ArrowTypes.toSchema(rows.columns()),
          rows.rows().stream()
              .map(row -> rows.columns().stream().map(column -> row.get(column.name())).toList())
              .toList());
    }
    QueryRequest job = remainder.job();
    if (job != null) {
      new InspectionJobs(
              new ActiveCoordinator(call, clientFactory),
              0,
              progress -> checkNotCancelled(sender::isCancelled))
          .runJob(
              job,
              () ->
                  sendRequest(
                      call,
                      new QueryProcess.StreamStagedRows(job),
                      Long.class,
                      sender::isCancelled,
                      sender::relayChunk));
    }
  }

  /**
   * Stages a write, and commits it only if its client is still connected. Nothing else would stop
   * it, since a successor continues the jobs of a coordinator that has ended. A job whose view or
   * input was replaced meanwhile is staged a second time.
   */
  long runUpdate(ClientCall call, String sql, BooleanSupplier isCancelled) {
    for (boolean canRestart = true; ; canRestart = false) {
      SqlRequest script = call.createRequest(sql);
      stageUpdate(call, script, isCancelled);
      try {
        return commitUpdate(call, script, isCancelled);
      } catch (StagewriteException e) {
        if (!canRestart || !OutdatedPlanException.isOutdatedPlan(e)) {
          throw e;
        }
      }
    }
  }

  /** Stages the job of a write, if it needs one. That changes nothing that readers see. */
  void stageUpdate(ClientCall call, SqlRequest script, BooleanSupplier isCancelled) {
    if (!StatementParser.isWrite(script.sql())) {
      throw StagewriteException.ofInvalidInput("The statement changes nothing; run it as a query");
    }
    try {
      JobProgress staged =
          runScript(
                  call, SqlSubmission.of(script).withAbortOnFailure().withoutCommit(), isCancelled)
              .job();
      if (staged != null && isCancelled.getAsBoolean()) {
        new ActiveCoordinator(call, clientFactory).abortJob(staged.key());
      }
      checkNotCancelled(isCancelled);
    } catch (StagewriteException e) {
      throw describeUnpublishedJob(script, e);
    }
  }

  /**
   * Completes a staged write, and returns the rows that it added, changed or deleted. It plans no
   * job, because {@code job abort} can decide only a stored one.
   */
  long commitUpdate(ClientCall call, SqlRequest script, BooleanSupplier isCancelled) {
    JobProgress job;
    try {
      job =
          runScript(call, SqlSubmission.of(script).withAbortOnFailure().toResumeOnly(), isCancelled)
              .job();
    } catch (StagewriteException e) {
      throw DEFINITE_CODES.contains(e.getCode())
          ? describeUnpublishedJob(script, e)
          : new StagewriteException(
              ErrorCode.OUTCOME_UNKNOWN,
              "Job '%s' may have committed: %s".formatted(script.formatJobId(1), e.getMessage()),
              e);
    }
    CommitResult commit = job == null ? null : job.result();
    if (commit == null) {
      return 0;
    }
    TokenReader reader = new TokenReader(script.sql());
    reader.readWithClause();
    return reader.isAt("UPDATE", "DELETE", "TRUNCATE", "MERGE")
        ? requireNonNullElse(commit.removedRowCount(), 0L)
        : commit.rowCount();
  }

  /** Stagewrite's driver reports an unknown outcome unless it finds this phrase. */
  private static StagewriteException describeUnpublishedJob(
      SqlRequest script, StagewriteException failure) {
    return new StagewriteException(
        failure.getCode(),
        "Job '%s' published nothing: %s".formatted(script.formatJobId(1), failure.getMessage()),
        failure);
  }

  /** A cancelled write is aborted as soon as its job exists, unless it has committed. */
  private StatementResult runScript(
      ClientCall call, SqlSubmission submission, BooleanSupplier isCancelled) {
    ActiveCoordinator coordinator = new ActiveCoordinator(call, clientFactory);
    checkNotCancelled(isCancelled);
    return coordinator.runScript(
        submission,
        state -> {
          JobProgress job = state.job();
          if (!state.isFinished() && job != null && isCancelled.getAsBoolean()) {
            coordinator.abortJob(job.key());
          }
        });
  }

  private QueryProcess.Remainder runLocally(
      ClientCall call, String sql, BooleanSupplier isCancelled, Consumer<byte[]> chunkConsumer) {
    return sendRequest(
        call,
        new QueryProcess.RunQuery(call.createRequest(sql), sizeLimitBytes),
        QueryProcess.Remainder.class,
        isCancelled,
        chunkConsumer);
  }

  private <T> T sendRequest(
      ClientCall call,
      QueryProcess.Request request,
      Class<T> resultType,
      BooleanSupplier isCancelled,
      Consumer<byte[]> chunkConsumer) {
    return process.sendRequest(
        new QueryProcess.Call(request, call.getSession().getRights(), call.getKind()),
        resultType,
        isCancelled,
        chunkConsumer);
  }

  private static boolean isExplain(String sql) {
    return new TokenReader(sql).isAt("EXPLAIN");
  }

  private static void checkNotCancelled(BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      throw CallableProcess.createCancellationFailure();
    }
  }
}
