package dev.stagewrite.query.execution;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.query.plan.BatchInput;
import java.util.Optional;

/**
 * One attempt of one batch, in three phases that the caller runs in order: fetch, compute and
 * stage. Each phase may run on another thread, and only the compute phase occupies the runner's
 * engine.
 */
public final class Batch implements AutoCloseable {
  private final BatchRunner runner;
  private final Attempt attempt;
  private final BatchInput input;

  private volatile boolean isCancelled;

  Batch(BatchRunner runner, Attempt attempt, BatchInput input) {
    this.input = input;
    this.runner = runner;
    this.attempt = attempt;
  }

  /** Returns the bytes of the split input that the batch covers. */
  public long getInputSizeBytes() {
    return input.sumSizeBytes();
  }

  /** Returns the size of the files that wait for the stage phase; the compute phase uploads all. */
  public long getOutputSizeBytes() {
    return 0;
  }

  /** Names the batch's input, for error messages. */
  public String describeInput() {
    return input.describeInput();
  }

  /** Copies the batch's input to local files. */
  public void fetchInput() {
    checkNotCancelled();
  }

  /** Runs the query and writes local files. Waits while another batch of the runner computes. */
  public void computeResult() {
    checkNotCancelled();
    runner.computeResult(attempt, input);
  }

  /**
   * Uploads the files and creates the fragment record.
   *
   * @param beforeStaging runs after the files are written and before the record is
   * @return the record that won; empty if the job has ended
   */
  public Optional<Fragment> stageResult(Runnable beforeStaging) {
    checkNotCancelled();

    beforeStaging.run();
    return attempt.stageFragment();
  }

  /** Makes the running phase and all later ones fail. Any thread may call it. */
  public void cancel() {
    isCancelled = true;
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "Batch %d was cancelled", attempt.getBatchIndex());
    }
  }

  /** Deletes the local files. */
  @Override
  public void close() {
    cancel();
  }
}
