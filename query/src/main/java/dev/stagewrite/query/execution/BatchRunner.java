package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.input.InputLoader;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.ResultWriter;
import dev.stagewrite.query.plan.BatchInput;
import dev.stagewrite.query.plan.QueryPlan;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs batches of one job. Thread-safe: each batch that computes takes a single-threaded engine
 * from a pool.
 */
public final class BatchRunner implements AutoCloseable {
  private final Job job;
  private final QueryPlan plan;
  private final EngineSettings settings;
  private final Queue<Engine> idleEngines = new LinkedBlockingQueue<>();
  private volatile boolean isClosed;

  /**
   * Keeps local files below {@code scratchRoot}, and gives each engine the default memory limit.
   */
  public BatchRunner(Job job, Path scratchRoot) {
    this(job, scratchRoot, EngineSettings.of(scratchRoot, 1).memoryLimitBytes());
  }

  /**
   * Keeps local files below {@code scratchRoot}; an engine spills above {@code memoryLimitBytes}.
   */
  public BatchRunner(Job job, Path scratchRoot, long memoryLimitBytes) {
    this.job = job;
    this.plan = QueryPlan.of(job);
    this.settings = EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(memoryLimitBytes);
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
    return new Batch(
        this, job.startAttempt(batchIndex), job.readBatchInput(batchIndex, BatchInput.class));
  }

  void computeResult(Attempt attempt, BatchInput input) {
    int batchIndex = attempt.getBatchIndex();
    Engine idleEngine = idleEngines.poll();
    Engine engine = idleEngine != null ? idleEngine : new Engine(settings);

    try {
      for (int index = 0; idleEngine == null && index < plan.smallInputs().size(); index++) {
        loadInput(engine, plan.smallInputs().get(index), "small-" + index);
      }
      loadInput(engine, plan.splitInput().withFiles(input.files()), "batch");
      ResultWriter.writeResult(engine, plan.sql(), job.getSpec(), attempt);
    } catch (StagewriteException e) {
      engine.close();
      throw new StagewriteException(
          e.getCode(),
          "Batch " + batchIndex + " (" + input.describeInput() + ") failed: " + e.getMessage(),
          e);
    }
    idleEngines.add(engine);
    if (isClosed) {
      close();
    }
  }

  private void loadInput(Engine engine, PinnedInput input, String directoryName) {
    Path directory = engine.getDirectory().resolve(directoryName);
    Engine.deleteRecursively(directory);
    InputLoader.loadInput(
        job.getTable().getEnvironment(),
        engine,
        input,
        requireNonNull(plan.columnsRead().get(input.name())),
        directory);
  }

  @Override
  public void close() {
    isClosed = true;
    for (Engine engine = idleEngines.poll(); engine != null; engine = idleEngines.poll()) {
      engine.close();
    }
  }
}
