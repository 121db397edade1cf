package dev.stagewrite.flight;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.RowSink;
import dev.stagewrite.query.inspect.SpareEngine;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementDescriber;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.StatementPlanner;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the child process that runs the queries of SQL clients. It is not the planning
 * process, so that no query can delay or end the planning of a job.
 */
final class QueryProcess {
  /** A request, with the rights of its user. */
  record Call(Request request, @Nullable UserRights rights, ClientKind client) {}

  /** {@code environment} has the user's rights. */
  record Context(
      Environment environment, PlanningEngineCache engines, SpareEngine spareEngine, RowSink sink) {
    TableQuery createQueries() {
      return new TableQuery(environment, spareEngine);
    }

    StatementPlan planStatement(SqlRequest statement) {
      return StatementPlanner.planStatement(environment, engines, statement);
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Describe.class),
    @JsonSubTypes.Type(RunQuery.class),
    @JsonSubTypes.Type(StreamStagedRows.class)
  })
  sealed interface Request {
    Object handleRequest(Context context);
  }

  record Describe(SqlRequest statement) implements Request {
    @Override
    public StatementDescriber.Description handleRequest(Context context) {
      return new StatementDescriber(context.environment(), context.engines())
          .describeStatement(statement);
    }
  }

  /**
   * What remains of a query; nothing if its rows were streamed.
   *
   * @param rows the result of SHOW or DESCRIBE
   * @param job the query, if it is too large for one engine
   */
  record Remainder(@Nullable QueryResult rows, @Nullable QueryRequest job) {}

  record RunQuery(SqlRequest statement, long sizeLimitBytes) implements Request {
    @Override
    public Remainder handleRequest(Context context) {
      StatementPlan plan = context.planStatement(statement);
      if (plan instanceof StatementPlan.ReturnRows rows) {
        return new Remainder(rows.result(), null);
      }
      if (!(plan instanceof StatementPlan.RunQuery run)) {
        throw StagewriteException.ofInvalidInput("The ticket's statement returns no rows");
      }
      QueryRequest query =
          run.request().withInspection(Inspection.ofInputs(Inspection.NO_ROW_LIMIT));
      return new Remainder(
          null,
          context.createQueries().streamLocally(query, sizeLimitBytes, context.sink())
              ? null
              : query);
    }
  }

  record StreamStagedRows(QueryRequest job) implements Request {
    @Override
    public Long handleRequest(Context context) {
      context.createQueries().streamStagedRows(job, context.sink());
      return context.sink().getRowCount();
    }
  }

  private QueryProcess() {}

  /** Answers calls until the coordinator exits. */
  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    NativeLibraries.startLoading();
    Environment environment = Environment.fromVariables(System.getenv());
    PlanningEngineCache engines = new PlanningEngineCache();
    SpareEngine spareEngine = new SpareEngine();
    BufferAllocator allocator = new RootAllocator();
    CallableProcess.serveCalls(
        Call.class,
        (call, channel) ->
            call.request()
                .handleRequest(
                    new Context(
                        environment.withRights(call.rights()).openScope(),
                        engines,
                        spareEngine,
                        new BatchEncoder(allocator, channel, call.client()))));
  }
}
