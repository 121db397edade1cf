package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.warmup.WarmUp;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entry point of a coordinator's child process, which runs a {@link QueryBackend}. */
final class PlanningProcess {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Open.class),
    @JsonSubTypes.Type(Explain.class),
    @JsonSubTypes.Type(Compare.class),
    @JsonSubTypes.Type(PlanStatement.class),
    @JsonSubTypes.Type(RunLocally.class),
    @JsonSubTypes.Type(ReadStagedRows.class)
  })
  sealed interface Request {
    Object callBackend(QueryBackend backend, Environment environment);
  }

  /** A request, with the rights of its user. */
  record Call(Request request, @Nullable UserRights rights) {}

  /** The plan goes to the store, so its size does not matter to the coordinator. */
  record Open(JobSubmission submission, @Nullable String replacedPlanId, int slotCount)
      implements Request {
    @Override
    public Opened callBackend(QueryBackend backend, Environment environment) {
      QueryJobOpener.Result result =
          backend.openJob(submission, replacedPlanId, slotCount, () -> false);
      Job job = result.opened().job();
      return new Opened(
          result.opened().state(),
          job != null,
          result.isNew(),
          result.warnings(),
          job == null ? List.of() : backend.listCachedRecords(job));
    }
  }

  record Opened(
      JobState state,
      boolean hasJob,
      boolean isNew,
      List<String> warnings,
      List<RecordCache.CachedRecord> records) {}

  record Explain(QueryRequest query, int slotCount) implements Request {
    @Override
    public Object callBackend(QueryBackend backend, Environment environment) {
      return backend.explainQuery(query, slotCount, environment.getRights());
    }
  }

  record Compare(QueryRequest query) implements Request {
    @Override
    public Object callBackend(QueryBackend backend, Environment environment) {
      return backend.compareJob(query, environment.getRights());
    }
  }

  record PlanStatement(SqlRequest statement) implements Request {
    @Override
    public Object callBackend(QueryBackend backend, Environment environment) {
      return backend.createEvaluator(environment.getRights(), () -> false).planStatement(statement);
    }
  }

  record RunLocally(QueryRequest query, long sizeLimitBytes) implements Request {
    @Override
    public List<QueryResult> callBackend(QueryBackend backend, Environment environment) {
      return new TableQuery(environment)
          .runLocally(query, sizeLimitBytes).stream().map(PlanningProcess::checkSize).toList();
    }
  }

  record ReadStagedRows(QueryRequest query) implements Request {
    @Override
    public QueryResult callBackend(QueryBackend backend, Environment environment) {
      return checkSize(new TableQuery(environment).readStagedRows(query));
    }
  }

  /** The coordinator holds a result in its heap, several times, until it has sent it. */
  private static final long RESULT_LIMIT_BYTES = 32_000_000;

  private PlanningProcess() {}

  private static QueryResult checkSize(QueryResult result) {
    long sizeBytes = Json.encodeValue(result).length;
    if (sizeBytes > RESULT_LIMIT_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "The result has %d bytes as JSON, and a coordinator returns at most %d. Select fewer rows or columns, or write them to a table",
          sizeBytes, RESULT_LIMIT_BYTES);
    }
    return result;
  }

  /** Takes the scratch directory. */
  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
    NativeLibraries.startLoading();
    Environment uncached = Environment.fromVariables(System.getenv());
    Environment environment = uncached.withStore(new RecordCache(uncached.store()));
    QueryBackend backend = new QueryBackend(environment);
    SystemTaskRunner.INSTANCE.scheduleOnce(Duration.ZERO, backend::warmUpPlanner);
    WarmUp warmUp = new WarmUp(Path.of(arguments[0]));
    warmUp.startPlanning();
    CallableProcess.serveCalls(
        Call.class,
        call -> {
          warmUp.stopSamples();
          return call.request()
              .callBackend(backend, environment.withRights(call.rights()).openScope());
        });
  }
}
