package dev.stagewrite.cluster.statement;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.statement.SqlRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs statements in the background while their clients poll. It keeps nothing that a successor
 * needs: a repeated submission resumes its statement from the store. Thread-safe.
 */
public final class StatementService implements SqlService {

  /** As for jobs, so that a client notices a failed coordinator within its first timeout. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

  /** A query whose client is silent for longer is cancelled. A write continues, as a job does. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  /** Each statement needs a thread. The limit is that of running jobs. */
  private static final int STATEMENT_LIMIT = 256;

  private final Environment environment;
  private final JobService jobs;
  private final Function<BooleanSupplier, StatementEvaluator> evaluatorFactory;
  private final boolean distributesQueries;
  private final Executor threads =
      ThreadPools.createBoundedExecutor("stagewrite-statement", STATEMENT_LIMIT);
  private final Cache<SqlSubmission, Execution> executions =
      Caffeine.newBuilder().expireAfterAccess(CLIENT_TIMEOUT).build();

  private static final class Execution {
    private final CompletableFuture<StatementResult> result = new CompletableFuture<>();
    private volatile long lastPollNanos = System.nanoTime();
    private volatile @Nullable JobProgress progress;

    boolean isAbandoned() {
      return System.nanoTime() - lastPollNanos > CLIENT_TIMEOUT.toNanos();
    }
  }

  /**
   * Creates the service of {@code jobs}.
   *
   * @param evaluatorFactory returns an evaluator that may fail once its argument holds
   * @param distributesQueries whether a large query runs as a job
   */
  public StatementService(
      Environment environment,
      JobService jobs,
      Function<BooleanSupplier, StatementEvaluator> evaluatorFactory,
      boolean distributesQueries) {
    this.environment = environment;
    this.jobs = jobs;
    this.evaluatorFactory = evaluatorFactory;
    this.distributesQueries = distributesQueries;
  }

  @Override
  public List<String> listAbortedJobIds(SqlRequest script) {
    return new PublishedStatements(environment, script).listAbortedJobIds();
  }

  @Override
  public StatementResult submitStatement(SqlSubmission submission) {
    Execution execution = executions.get(submission, this::startStatement);
    execution.lastPollNanos = System.nanoTime();
    try {
      StatementResult result = execution.result.get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      executions.asMap().remove(submission, execution);
      return result;
    } catch (TimeoutException e) {
      return StatementResult.ofProgress(execution.progress);
    } catch (ExecutionException e) {
      executions.asMap().remove(submission, execution);
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while waiting for a statement", e);
    }
  }

  private Execution startStatement(SqlSubmission submission) {
    Execution execution = new Execution();
    InspectionCluster cluster =
        new InspectionJobs(
            jobs,
            submission.priority(),
            progress -> {
              if (execution.isAbandoned()) {
                throw StagewriteException.of(
                    ErrorCode.FAILURE, "The client of the query has stopped polling");
              }
              execution.progress = progress;
            });
    StatementRunner runner =
        new StatementRunner(
            environment,
            jobs,
            evaluatorFactory.apply(execution::isAbandoned),
            distributesQueries ? cluster : null,
            progress -> execution.progress = progress);
    threads.execute(
        () -> {
          try {
            execution.result.complete(runner.runStatement(submission));
          } catch (RuntimeException | Error e) {
            execution.result.completeExceptionally(e);
          }
        });
    return execution;
  }
}
