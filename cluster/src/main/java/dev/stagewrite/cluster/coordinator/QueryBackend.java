package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.QueryJobOpener;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.adaptive.StageGraph;
import dev.stagewrite.query.inspect.StagedResultChecker;
import dev.stagewrite.query.planner.PlanningEngineCache;
import dev.stagewrite.query.planner.QueryExplanation;
import dev.stagewrite.query.planner.QueryPlanner;

/** Produces jobs from SQL queries. */
final class QueryBackend implements JobBackend {
  private final Environment environment;
  private final PlanningEngineCache planningEngines = new PlanningEngineCache();

  QueryBackend(Environment environment) {
    this.environment = environment;
  }

  @Override
  public QueryJobOpener.Result openJob(JobSubmission submission, int slotCount) {
    QueryRequest request = submission.query();
    return QueryJobOpener.openJob(
        environment,
        request,
        submission.shouldRestart(),
        head -> new QueryPlanner(environment, slotCount, planningEngines).defineJob(request, head));
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request, int slotCount) {
    return new QueryPlanner(environment, slotCount, planningEngines).explainQuery(request);
  }

  @Override
  public StageGraph loadGraph(Job job) {
    return new QueryStageGraph(job);
  }

  @Override
  public void checkStagedResult(Job job, Committer committer) {
    StagedResultChecker.checkStagedResult(job, committer);
  }

  @Override
  public void close() {
    planningEngines.close();
  }
}
