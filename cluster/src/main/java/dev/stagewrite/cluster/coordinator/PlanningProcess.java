package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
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
    @JsonSubTypes.Type(RunLocally.class),
    @JsonSubTypes.Type(ReadStagedRows.class)
  })
  sealed interface Request {
    Object callBackend(QueryBackend backend, Environment environment);
  }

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
          job != null && environment.store() instanceof RecordCache cache
              ? cache.listRecords(job)
              : List.of());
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
      return backend.explainQuery(query, slotCount);
    }
  }

  record Compare(QueryRequest query) implements Request {
    @Override
    public Object callBackend(QueryBackend backend, Environment environment) {
      return backend.compareJob(query);
    }
  }

  record RunLocally(QueryRequest query, long sizeLimitBytes) implements Request {
    @Override
    public List<QueryResult> callBackend(QueryBackend backend, Environment environment) {
      return new TableQuery(environment).runLocally(query, sizeLimitBytes).stream().toList();
    }
  }

  record ReadStagedRows(QueryRequest query) implements Request {
    @Override
    public QueryResult callBackend(QueryBackend backend, Environment environment) {
      return new TableQuery(environment).readStagedRows(query);
    }
  }

  private PlanningProcess() {}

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
        Request.class,
        request -> {
          warmUp.stopSamples();
          return request.callBackend(backend, environment);
        });
  }
}
