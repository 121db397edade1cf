package dev.stagewrite.query.execution;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.ScratchSpace;
import dev.stagewrite.query.exchange.BucketFetcher;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.plan.BatchInput;
import dev.stagewrite.query.plan.QueryPlanV1;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Runs batches of one job. Thread-safe: each batch that computes takes a single-threaded engine
 * from a pool, so the caller bounds the number of engines by bounding the concurrent calls of
 * {@link Batch#computeResult}.
 */
public final class BatchRunner implements AutoCloseable {
  private final Job job;
  private final QueryPlanV1 plan;
  private final EngineSettings settings;
  private final Function<EngineSettings, Engine> engineFactory;
  private final InputFetcher fetcher;
  private final BucketFetcher bucketFetcher;
  private final ScratchSpace scratchSpace;
  private final Deque<BatchEngine> idleEngines = new ConcurrentLinkedDeque<>();
  private final SmallInputs smallInputs;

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
    this.plan = QueryPlanV1.of(job);
    this.settings = settings;
    this.engineFactory = engineFactory;
    this.fetcher =
        new InputFetcher(
            job.getTable().getEnvironment(), settings.scratchRoot(), job::getAttachment);
    this.smallInputs = new SmallInputs(plan, fetcher);
    this.bucketFetcher = new BucketFetcher(job, settings.scratchRoot());
    this.scratchSpace = ScratchSpace.open(settings.scratchRoot());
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
    return createBatch(batchIndex, job.readBatchInput(batchIndex, JsonNode.class));
  }

  /**
   * Starts a new attempt without reading the plan's chunk; {@code storedInput} is what {@link
   * Job#readBatchInput} returns.
   */
  public Batch createBatch(int batchIndex, JsonNode storedInput) {
    BatchInput input = Json.MAPPER.convertValue(storedInput, BatchInput.class);
    Attempt attempt = job.startAttempt(batchIndex);
    if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot start batch %d: the runner of job '%s' is closed",
          batchIndex,
          job.getId());
    }
    return new Batch(this, attempt, input);
  }

  Job getJob() {
    return job;
  }

  QueryPlanV1 getPlan() {
    return plan;
  }

  InputFetcher getFetcher() {
    return fetcher;
  }

  BucketFetcher getBucketFetcher() {
    return bucketFetcher;
  }

  ScratchSpace getScratchSpace() {
    return scratchSpace;
  }

  SmallInputs getSmallInputs() {
    return smallInputs;
  }

  /** Returns an engine in which the small inputs are visible. The caller releases or closes it. */
  BatchEngine acquireEngine() {
    BatchEngine idleEngine = idleEngines.poll();
    if (idleEngine != null) {
      return idleEngine;
    }
    Engine engine = plan.session().openEngine(settings, engineFactory);
    try {
      smallInputs.formatViews(null).forEach(engine::execute);
      return new BatchEngine(engine);
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  void releaseEngine(BatchEngine engine) {
    idleEngines.push(engine);
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      try (scratchSpace) {
        idleEngines.forEach(BatchEngine::close);
        smallInputs.close();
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
