package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryJobOpener;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.engine.NativeLibraries;
import java.util.List;

/** The entry point of a coordinator's child process, which runs a {@link QueryBackend}. */
final class PlanningProcess {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Open.class),
    @JsonSubTypes.Type(Explain.class),
    @JsonSubTypes.Type(Check.class)
  })
  sealed interface Request {
    Object callBackend(QueryBackend backend, Environment environment);
  }

  /** The plan goes to the store, so its size does not matter to the coordinator. */
  record Open(JobSubmission submission, int slotCount) implements Request {
    @Override
    public Opened callBackend(QueryBackend backend, Environment environment) {
      QueryJobOpener.Result result = backend.openJob(submission, slotCount);
      return new Opened(
          result.opened().state(),
          result.opened().job() != null,
          result.isNew(),
          result.warnings());
    }
  }

  record Opened(JobState state, boolean hasJob, boolean isNew, List<String> warnings) {}

  record Explain(QueryRequest query, int slotCount) implements Request {
    @Override
    public Object callBackend(QueryBackend backend, Environment environment) {
      return backend.explainQuery(query, slotCount);
    }
  }

  record Check(JobKey key) implements Request {
    @Override
    public Boolean callBackend(QueryBackend backend, Environment environment) {
      Job job = Job.load(Table.at(environment, key.table()), key.jobId());
      backend.checkStagedResult(job, new Committer(job));
      return true;
    }
  }

  private PlanningProcess() {}

  /** Ignores its arguments. */
  public static void main(String[] arguments) {
    NativeLibraries.startLoading();
    Environment environment = Environment.fromVariables(System.getenv());
    QueryBackend backend = new QueryBackend(environment);
    CallableProcess.serveCalls(Request.class, request -> request.callBackend(backend, environment));
  }
}
