package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.process.CallableProcess.ProcessEndedException;
import dev.stagewrite.cluster.statement.StatementEvaluator;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does everything that evaluates users' SQL in one long-lived {@link PlanningProcess}. When that
 * crashes, each of its requests is repeated in a process of its own, so only the culprit fails. If
 * it was killed because of one request, the others are repeated together in its replacement.
 */
final class ProcessBackend implements JobBackend {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessBackend.class);
  private static final int ISOLATED_PROCESS_LIMIT = 2;

  /** Later repetitions are isolated, so that a series of cancellations cannot starve a request. */
  private static final int SHARED_REPETITION_LIMIT = 2;

  private final Environment environment;
  private final RecordCache cache;
  private final CallableProcess.Limits limits;
  private final Map<String, String> variables;
  private final Semaphore isolatedProcesses = new Semaphore(ISOLATED_PROCESS_LIMIT, true);
  private CallableProcess sharedProcess;
  private boolean isClosed;

  ProcessBackend(
      Environment environment,
      RecordCache cache,
      CallableProcess.Limits limits,
      Map<String, String> variables) {
    this.variables = variables;
    this.cache = cache;
    this.environment = environment;
    this.limits = limits;
    sharedProcess = new CallableProcess(PlanningProcess.class, limits, variables);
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
      PlanningProcess.Request body,
      @Nullable UserRights rights,
      Class<T> resultType,
      BooleanSupplier isCancelled) {
    PlanningProcess.Call request = new PlanningProcess.Call(body, rights);
    try {
      for (int repetitionCount = 0; ; repetitionCount++) {
        try {
          return getSharedProcess().callHandler(request, resultType, isCancelled);
        } catch (ProcessEndedException e) {
          getSharedProcess();
          LOGGER.warn("The planning process {}", e.getMessage());
          if (!e.hasKnownCause() || repetitionCount == SHARED_REPETITION_LIMIT) {
            return sendIsolatedRequest(request, resultType, isCancelled);
          }
          checkNotCancelled(isCancelled);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Planning was interrupted", e);
    }
  }

  private <T> T sendIsolatedRequest(
      PlanningProcess.Call request, Class<T> resultType, BooleanSupplier isCancelled)
      throws InterruptedException {
    do {
      checkNotCancelled(isCancelled);
    } while (!isolatedProcesses.tryAcquire(1, TimeUnit.SECONDS));
    try (CallableProcess process = new CallableProcess(PlanningProcess.class, limits, variables)) {
      return process.callHandler(request, resultType, isCancelled);
    } catch (ProcessEndedException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "The process that handled only this query " + e.getMessage(), e);
    } finally {
      isolatedProcesses.release();
    }
  }

  private static void checkNotCancelled(BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The request was cancelled");
    }
  }

  /** Replaces a process that has ended. */
  private synchronized CallableProcess getSharedProcess() {
    if (isClosed) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The coordinator is stopping");
    }
    if (sharedProcess.hasEnded()) {
      sharedProcess = new CallableProcess(PlanningProcess.class, limits, variables);
    }
    return sharedProcess;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sharedProcess.close();
  }
}
