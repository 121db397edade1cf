package dev.stagewrite.query.execution;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.EngineVersion;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.plan.BatchDescription;
import dev.stagewrite.query.plan.JobStages;
import dev.stagewrite.query.plan.QueryPlan;
import dev.stagewrite.query.plan.StagePlan;
import dev.stagewrite.query.plan.TableSink;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of one job. Thread-safe: each batch that computes takes a single-threaded engine
 * from a pool, so the caller bounds the number of engines by bounding the concurrent calls of
 * {@link Batch#computeResult}.
 */
public final class BatchRunner implements AutoCloseable {
  private static final long EXCHANGE_HEAP_BYTES =
      Math.min(
          384L << 20,
          Runtime.getRuntime().maxMemory() / 5 * 2 / Runtime.getRuntime().availableProcessors());

  private final Job job;
  private final JobStages stages;
  private final QueryPlan plan;
  private final EngineSettings settings;
  private final Function<EngineSettings, Engine> engineFactory;
  private final SourceFetcher fetcher;
  private final ScratchSpace scratchSpace;
  private final Deque<BatchEngine> idleEngines = new ConcurrentLinkedDeque<>();

  /**
   * Counts the runner itself and each open batch. The last one to close frees the shared resources.
   */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /**
   * Keeps local files below {@code scratchRoot}, and gives each engine the default memory limit.
   */
  public BatchRunner(Job job, Path scratchRoot) {
    this(job, EngineSettings.of(scratchRoot, 1), Engine::new);
  }

  /**
   * Keeps local files below {@code scratchRoot}; an engine spills above {@code memoryLimitBytes}.
   */
  public BatchRunner(Job job, Path scratchRoot, long memoryLimitBytes) {
    this(
        job, EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(memoryLimitBytes), Engine::new);
  }

  /** Takes each new engine from the thread-safe {@code engineFactory}. */
  public BatchRunner(
      Job job, EngineSettings settings, Function<EngineSettings, Engine> engineFactory) {
    this.job = job;
    this.stages = new JobStages(job);
    this.plan = stages.getPlan();
    String engineVersion = plan.engineVersion();
    if (engineVersion != null && !EngineVersion.isCompatible(engineVersion)) {
      throw StagewriteException.of(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The job was planned for DuckDB %s, but this process has %s, which may hash keys differently. %s",
          engineVersion,
          EngineVersion.CURRENT,
          Job.RESTART_ADVICE);
    }
    this.settings = settings;
    this.engineFactory = engineFactory;
    this.scratchSpace = ScratchSpace.open(settings.scratchRoot());
    this.fetcher = new SourceFetcher(stages, settings.scratchRoot(), scratchSpace);
  }

  /**
   * Runs all phases of a new attempt of a batch.
   *
   * @param beforeStaging runs after the files are written and before the record is
   * @return the record that won; empty if the job has ended
   */
  public Optional<Fragment> runBatch(int batchIndex, Runnable beforeStaging) {
    try (Batch batch = createBatch(batchIndex)) {
      batch.fetchInput();
      batch.computeResult();
      return batch.stageResult(beforeStaging);
    }
  }

  /** Starts a new attempt, whose phases the caller runs. */
  public Batch createBatch(int batchIndex) {
    return createBatch(batchIndex, null);
  }

  /**
   * Starts a new attempt. {@code storedInput}, unless null, is the batch's description in the plan,
   * which then need not be read.
   */
  public Batch createBatch(int batchIndex, @Nullable JsonNode storedInput) {
    Attempt attempt = job.startAttempt(batchIndex);
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    BatchDescription description = stages.readBatch(batchIndex, storedInput);
    if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot start batch %d: the runner of job '%s' is closed",
          batchIndex,
          job.getId());
    }
    return new Batch(
        this,
        attempt,
        stages.readDecision(stageIndex).plan(),
        description,
        stages.readBatchCount(stageIndex) == 1);
  }

  Parallelism getParallelism() {
    return job.getTable().getEnvironment().parallelism();
  }

  SourceFetcher getFetcher() {
    return fetcher;
  }

  BatchSink createSink(Attempt attempt, StagePlan stage, Runnable checkCancellation) {
    return stage.sink() instanceof TableSink
        ? new TableOutput(job, attempt, stage.sql(), plan.targetFileSizeBytes(), checkCancellation)
        : new ExchangeUpload(attempt, stage, scratchSpace, EXCHANGE_HEAP_BYTES);
  }

  /** Returns an engine, which the caller releases or closes. */
  BatchEngine acquireEngine() {
    BatchEngine idleEngine = idleEngines.poll();
    if (idleEngine != null) {
      return idleEngine;
    }
    return new BatchEngine(
        plan.session().openEngine(settings, engineFactory), settings.threadCount());
  }

  void releaseEngine(BatchEngine engine) {
    idleEngines.push(engine);
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      try (scratchSpace) {
        idleEngines.forEach(BatchEngine::close);
        fetcher.close();
      }
    }
  }

  /** Frees the engines and the local files, as soon as no batch is open. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      releaseReference();
    }
  }
}
