package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.InputLoader;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.ResultWriter;
import dev.stagewrite.query.plan.BatchInput;
import dev.stagewrite.query.plan.QueryPlan;
import java.nio.file.Path;
import java.util.Optional;

/** Runs batches of one job, one at a time, on a reused single-threaded engine. Not thread-safe. */
public final class BatchRunner implements AutoCloseable {
  private final Job job;
  private final QueryPlan plan;
  private final Engine engine;
  private boolean hasLoadedSmallInputs;

  /** Starts an engine with a scratch directory below {@code scratchRoot}. */
  public BatchRunner(Job job, Path scratchRoot) {
    this.job = job;
    this.plan = QueryPlan.of(job);
    this.engine = new Engine(scratchRoot, 1);
  }

  /**
   * Runs a batch as a new attempt, and stages it.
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
    return new Batch(this, job.startAttempt(batchIndex));
  }

  synchronized void computeResult(Attempt attempt) {
    int batchIndex = attempt.getBatchIndex();
    BatchInput input = job.readBatchInput(batchIndex, BatchInput.class);
    Path inputDirectory = engine.getDirectory().resolve("batch");
    try {
      for (int index = 0; !hasLoadedSmallInputs && index < plan.smallInputs().size(); index++) {
        loadInput(plan.smallInputs().get(index), engine.getDirectory().resolve("small-" + index));
      }
      hasLoadedSmallInputs = true;
      loadInput(plan.splitInput().withFiles(input.files()), inputDirectory);
      ResultWriter.writeResult(engine, plan.sql(), job.getSpec(), attempt);
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(),
          "Batch " + batchIndex + " (" + input.describeInput() + ") failed: " + e.getMessage(),
          e);
    } finally {
      Engine.deleteRecursively(inputDirectory);
    }
  }

  private void loadInput(PinnedInput input, Path directory) {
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
    engine.close();
  }
}
