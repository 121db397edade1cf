package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.statement.StatementEvaluator;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.inspect.InspectionPlanner;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.StatementPlanner;
import dev.stagewrite.query.warmup.WarmUp;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Produces jobs from SQL queries. */
final class QueryBackend implements JobBackend {
  private final Environment nodeEnvironment;
  private final PlanningEngineCache planningEngines = new PlanningEngineCache();

  QueryBackend(Environment environment) {
    this.nodeEnvironment = environment;
  }

  /** Each request has its user's rights, and only the credentials that catalogs vend to it. */
  private Environment openScope(@Nullable UserRights rights) {
    return nodeEnvironment.withRights(rights).openScope();
  }

  @Override
  public QueryJobOpener.Result openJob(
      JobSubmission submission,
      @Nullable String replacedPlanId,
      int slotCount,
      BooleanSupplier isCancelled) {
    Environment environment = openScope(submission.rights());
    if (submission.isResumeOnly()) {
      return resumeJob(environment, submission);
    }
    QueryRequest request = submission.query();
    JobOpener.Planner planner =
        request.inspection() != null
            ? head -> InspectionPlanner.defineJob(environment, request, slotCount)
            : new QueryPlanner(environment, slotCount, planningEngines).startPlanning(request);

    return QueryJobOpener.openJob(
        environment,
        request,
        submission.shouldRestart(),
        head -> {
          // The opener has read the state on which its write is conditional. Plan ids never repeat.
          if (submission.shouldRestart()
              && !Objects.equals(
                  replacedPlanId, new OutcomeReader(environment).findPlanId(submission.toKey()))) {
            throw REPLACED_PLAN_FAILURE.toException();
          }
          return planner.defineJob(head);
        });
  }

  /** Reports an ended job whatever its inputs are now: the first request has compared them. */
  private static QueryJobOpener.Result resumeJob(
      Environment environment, JobSubmission submission) {
    QueryRequest request = submission.query();
    JobOpener.Planner refusingPlanner =
        head -> {
          throw OutcomeReader.describeDeletion(submission.toKey()).toException();
        };
    JobOpener.OpenedJob opened =
        new JobOpener(Table.at(environment, request.table()))
            .openDerivedJob(request.jobId(), request.toOptions(), refusingPlanner);
    return opened.state().hasEnded()
        ? new QueryJobOpener.Result(opened, false, List.of())
        : QueryJobOpener.openPinnedJob(environment, request, false, refusingPlanner);
  }

  /** Returns the records of {@code job} that this process has written lately. */
  List<RecordCache.CachedRecord> listCachedRecords(Job job) {
    return nodeEnvironment.store() instanceof RecordCache cache
        ? cache.listRecords(job)
        : List.of();
  }

  /** Plans a query without inputs, so that the first job finds an engine and loaded classes. */
  void warmUpPlanner() {
    WarmUp.planWithoutInputs(planningEngines);
  }

  @Override
  public QueryExplanation explainQuery(
      QueryRequest request, int slotCount, @Nullable UserRights rights) {
    return new QueryPlanner(openScope(rights), slotCount, planningEngines).explainQuery(request);
  }

  @Override
  public JobComparison compareJob(QueryRequest request, @Nullable UserRights rights) {
    return JobComparator.compareJob(openScope(rights), request);
  }

  @Override
  public void enableChecks(
      Job job, Committer committer, InspectionCluster cluster, BooleanSupplier isCancelled) {
    CheckRunner.enableChecks(
        job, committer, new TableQuery(openScope(job.getPlan().rights())), cluster);
  }

  @Override
  public StatementEvaluator createEvaluator(
      @Nullable UserRights rights, BooleanSupplier isCancelled) {
    Environment environment = openScope(rights);
    TableQuery queries = new TableQuery(environment);
    return new StatementEvaluator() {
      @Override
      public StatementPlan planStatement(SqlRequest request) {
        return StatementPlanner.planStatement(environment, planningEngines, request);
      }

      @Override
      public Optional<QueryResult> runLocally(QueryRequest request, long sizeLimitBytes) {
        return queries.runLocally(request, sizeLimitBytes);
      }

      @Override
      public QueryResult readStagedRows(QueryRequest request) {
        return queries.readStagedRows(request);
      }
    };
  }

  @Override
  public void close() {
    planningEngines.close();
  }
}
