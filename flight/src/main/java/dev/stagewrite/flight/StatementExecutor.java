package dev.stagewrite.flight;

import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.process.SupervisedProcess;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.statement.StatementDescriber;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Placeholders;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.StatementParser;
import dev.stagewrite.sql.statement.TokenReader;
import java.util.List;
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
    if (StatementParser.isWrite(sql) && new Placeholders(sql).countParameters() == 0) {
      return new StatementDescriber.Description(List.of(), List.of());
    }
    StatementDescriber.Description description =
        sendRequest(
            call,
            new QueryProcess.Describe(call.createRequest(sql)),
            StatementDescriber.Description.class,
            isCancelled,
            chunk -> {});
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
              .valueToTree(runScript(call, sql, sender::isCancelled).explanation())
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

  /** Runs a statement that writes, and returns the rows that it added, changed or deleted. */
  long runUpdate(ClientCall call, String sql, BooleanSupplier isCancelled) {
    if (!StatementParser.isWrite(sql)) {
      throw StagewriteException.ofInvalidInput("The statement changes nothing; run it as a query");
    }
    JobProgress job = runScript(call, sql, isCancelled).job();
    CommitResult commit = job == null ? null : job.result();
    if (commit == null) {
      return 0;
    }
    TokenReader reader = new TokenReader(sql);
    reader.readWithClause();
    return reader.isAt("UPDATE", "DELETE", "TRUNCATE", "MERGE")
        ? requireNonNullElse(commit.removedRowCount(), 0L)
        : commit.rowCount();
  }

  /** A cancelled write is aborted as soon as its job exists, unless it has committed. */
  private StatementResult runScript(ClientCall call, String sql, BooleanSupplier isCancelled) {
    ActiveCoordinator coordinator = new ActiveCoordinator(call, clientFactory);
    checkNotCancelled(isCancelled);
    return coordinator.runScript(
        SqlSubmission.of(call.createRequest(sql)).withAbortOnFailure(),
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
        new QueryProcess.Call(request, call.getSession().getRights()),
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
