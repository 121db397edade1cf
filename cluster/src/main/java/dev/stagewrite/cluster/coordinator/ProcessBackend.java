package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.process.SupervisedProcess;
import dev.stagewrite.cluster.statement.StatementEvaluator;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does everything that evaluates users' SQL in a supervised {@link PlanningProcess}. */
final class ProcessBackend implements JobBackend {
  private final Environment environment;
  private final RecordCache cache;
  private final SupervisedProcess process;

  ProcessBackend(
      Environment environment,
      RecordCache cache,
      CallableProcess.Limits limits,
      Map<String, String> variables) {

    this.cache = cache;
    this.environment = environment;

    process =
        new SupervisedProcess(
            "planning", () -> new CallableProcess(PlanningProcess.class, limits, variables));
    process.startProcess();
  }

  @Override
  public QueryJobOpener.Result openJob(
      JobSubmission submission,
      @Nullable String replacedPlanId,
      int slotCount,
      BooleanSupplier isCancelled) {
    PlanningProcess.Opened opened =
        sendRequest(
            new PlanningProcess.Open(submission, replacedPlanId, slotCount),
            submission.rights(),
            PlanningProcess.Opened.class,
            isCancelled);
    cache.addRecords(opened.records());
    QueryRequest query = submission.query();
    Job job =
        opened.hasJob()
            ? Job.load(Table.at(environment, query.table()), query.jobId(), opened.state())
            : null;
    return new QueryJobOpener.Result(
        new JobOpener.OpenedJob(opened.state(), job, opened.isNew()),
        opened.isNew(),
        opened.warnings());
  }

  @Override
  public QueryExplanation explainQuery(
      QueryRequest request, int slotCount, @Nullable UserRights rights) {
    return sendRequest(
        new PlanningProcess.Explain(request, slotCount),
        rights,
        QueryExplanation.class,
        () -> false);
  }

  @Override
  public JobComparison compareJob(QueryRequest request, @Nullable UserRights rights) {
    return sendRequest(
        new PlanningProcess.Compare(request), rights, JobComparison.class, () -> false);
  }

  @Override
  public void enableChecks(
      Job job, Committer committer, InspectionCluster cluster, BooleanSupplier isCancelled) {
    CheckRunner.enableChecks(
        job, committer, createEvaluator(job.getPlan().rights(), isCancelled), cluster);
  }

  @Override
  public StatementEvaluator createEvaluator(
      @Nullable UserRights rights, BooleanSupplier isCancelled) {
    return new StatementEvaluator() {
      @Override
      public StatementPlan planStatement(SqlRequest request) {
        return sendRequest(
            new PlanningProcess.PlanStatement(request), rights, StatementPlan.class, isCancelled);
      }

      @Override
      public Optional<QueryResult> runLocally(QueryRequest request, long sizeLimitBytes) {
        return Stream.of(
                sendRequest(
                    new PlanningProcess.RunLocally(request, sizeLimitBytes),
                    rights,
                    QueryResult[].class,
                    isCancelled))
            .findAny();
      }

      @Override
      public QueryResult readStagedRows(QueryRequest request) {
        return sendRequest(
            new PlanningProcess.ReadStagedRows(request), rights, QueryResult.class, isCancelled);
      }
    };
  }

  private <T> T sendRequest(
      PlanningProcess.Request request,
      @Nullable UserRights rights,
      Class<T> resultType,
      BooleanSupplier isCancelled) {
    return process.sendRequest(new PlanningProcess.Call(request, rights), resultType, isCancelled);
  }

  @Override
  public void close() {
    process.close();
  }
}
