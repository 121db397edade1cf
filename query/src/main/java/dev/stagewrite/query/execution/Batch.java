package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.exchange.Exchange;
import dev.stagewrite.query.exchange.MapOutput;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.output.EncodedFile;
import dev.stagewrite.query.output.ResultWriter;
import dev.stagewrite.query.plan.BatchInput;
import dev.stagewrite.query.plan.BatchSizer;
import dev.stagewrite.query.plan.QueryPlanV1;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one batch, in three phases that the caller runs in order: fetch, compute and
 * stage. Each phase may run on another thread. Only the compute phase needs a processor, and only
 * the other two wait for the store.
 */
public final class Batch implements AutoCloseable {
  private static final long MAXIMUM_WAITING_BYTES = 64_000_000;

  /** The buffers of a tiny file take several times its size. */
  private static final int MAXIMUM_WAITING_FILE_COUNT = 256;

  private final BatchRunner runner;
  private final QueryPlanV1 plan;
  private final Attempt attempt;
  private final BatchInput input;

  /** Negative for a map batch; otherwise a reducer's bucket, if the job has an exchange. */
  private final int bucket;

  /** The job's exchange if this batch is a reducer. */
  private final @Nullable Exchange sourceExchange;

  private final AtomicReference<@Nullable Engine> runningEngine = new AtomicReference<>();
  private final List<EncodedFile> resultFiles = new ArrayList<>();
  private long waitingBytes;
  private Phase nextPhase = Phase.FETCH;
  private List<FetchedInput> fetchedInputs = List.of();
  private @Nullable FetchedInput fetchedFiles;
  private @Nullable MapOutput mapOutput;
  private boolean isClosed;
  private final AtomicLong outputSizeBytes = new AtomicLong();
  private volatile boolean isCancelled;

  private enum Phase {
    FETCH,
    COMPUTE,
    STAGE,
    NONE
  }

  Batch(BatchRunner runner, Attempt attempt, BatchInput input) {
    this.runner = runner;
    this.plan = runner.getPlan();
    this.attempt = attempt;
    this.input = input;
    this.bucket = attempt.getBatchIndex() - runner.getJob().getPlan().intermediateBatchCount();
    this.sourceExchange = bucket >= 0 ? plan.exchange() : null;
  }

  /**
   * Returns the bytes of the split input that the batch covers. A bucket's size is unknown before
   * its fetch, so a reducer counts as a large batch.
   */
  public long getInputSizeBytes() {
    return sourceExchange != null ? BatchSizer.LARGE_BATCH_BYTES : input.sumSizeBytes();
  }

  /** Returns the size of the files that the compute phase produced. */
  public long getOutputSizeBytes() {
    return outputSizeBytes.get();
  }

  /** Names the batch's input, for error messages. */
  public String describeInput() {
    return sourceExchange != null ? "bucket " + bucket + " of the exchange" : input.describeInput();
  }

  /**
   * Copies the batch's input to local files. A reducer throws FRAGMENTS_MISSING unless all map
   * batches are staged.
   */
  public synchronized void fetchInput() {
    runPhase(
        Phase.FETCH,
        () -> {
          PinnedInput splitInput = plan.splitInput();
          fetchedInputs = new ArrayList<>(runner.getSmallInputs().fetchInputs());
          if (sourceExchange != null) {
            fetchedFiles =
                runner
                    .getBucketFetcher()
                    .fetchBucket(sourceExchange, bucket, this::checkNotCancelled);
          } else if (splitInput != null) {
            fetchedFiles =
                InputViews.fetchColumns(
                    runner.getFetcher(),
                    splitInput.withFiles(input.files()),
                    plan.getColumnsRead(splitInput));
            fetchedInputs.add(fetchedFiles);
          }
        });
  }

  /** Runs the query, or partitions the rows if this is a map batch, and frees the fetched input. */
  public synchronized void computeResult() {
    runPhase(
        Phase.COMPUTE,
        () -> {
          BatchEngine engine = runner.acquireEngine();
          boolean hasSucceeded = false;
          try {
            runningEngine.set(engine.getEngine());
            checkNotCancelled();
            runQuery(engine);
            hasSucceeded = true;
          } catch (StagewriteException e) {
            throw explainFailure(e);
          } finally {
            // Whoever takes the engine out of the reference owns it, so cancel() never hits a later
            // batch.
            if (runningEngine.getAndSet(null) != null && hasSucceeded) {
              runner.releaseEngine(engine);
            } else {
              engine.close();
            }
          }
          closeInput();
        });
  }

  private void runQuery(BatchEngine engine) {
    if (fetchedFiles == null) {
      computeOutput(engine);
    } else {
      new SplitInputView(plan, runner.getSmallInputs(), input, sourceExchange, fetchedFiles)
          .runWithView(
              engine,
              getInputSizeBytes(),
              runner.getJob().getPlan().batchCount(),
              () -> computeOutput(engine));
    }
  }

  private void computeOutput(BatchEngine engine) {
    if (bucket < 0) {
      mapOutput =
          MapOutput.computeOutput(
              engine.getEngine(),
              runner.getScratchSpace(),
              requireNonNull(plan.exchange()),
              requireNonNull(plan.splitInput()));
      outputSizeBytes.set(mapOutput.getSizeBytes());
    } else {
      ResultWriter.encodeResult(
          engine.prepareQuery(plan.sql()),
          runner.getJob().getSpec(),
          plan.targetFileSizeBytes(),
          this::addResultFile);
    }
  }

  /** Keeps a file for the stage phase, unless so much is waiting that the heap could run out. */
  private void addResultFile(EncodedFile file) {
    outputSizeBytes.addAndGet(file.payload().getSizeBytes());
    waitingBytes += file.payload().getSizeBytes();
    resultFiles.add(file);
    if (resultFiles.size() == MAXIMUM_WAITING_FILE_COUNT || waitingBytes > MAXIMUM_WAITING_BYTES) {
      uploadResultFiles();
    }
  }

  private void uploadResultFiles() {
    runner
        .getJob()
        .getTable()
        .getEnvironment()
        .parallelism()
        .forEach(
            resultFiles,
            file -> {
              checkNotCancelled();
              file.upload(attempt);
            });
    resultFiles.clear();
    waitingBytes = 0;
  }

  private StagewriteException explainFailure(StagewriteException failure) {
    StagewriteException explained = failure;
    for (FetchedInput fetched : fetchedInputs) {
      explained = fetched.explainFailure(explained);
    }
    return explained;
  }

  /**
   * Uploads the files and creates the fragment record.
   *
   * @param beforeStaging runs after the files are written and before the record is
   * @return the record that won; empty if the job has ended
   */
  public synchronized Optional<Fragment> stageResult(Runnable beforeStaging) {
    runPhase(
        Phase.STAGE,
        () -> {
          uploadResultFiles();
          if (mapOutput != null) {
            mapOutput.uploadFile(attempt);
          }
        });
    beforeStaging.run();
    checkNotCancelled();
    return attempt.stageFragment(mapOutput == null ? null : mapOutput.describeSegments());
  }

  /**
   * Runs a phase at most once, and only after the one before it succeeded, so that a partial result
   * is never staged.
   */
  private void runPhase(Phase phase, Runnable action) {
    checkNotCancelled();
    if (nextPhase != phase) {
      throw new IllegalStateException(
          "Batch "
              + attempt.getBatchIndex()
              + " cannot run phase "
              + phase
              + "; the next phase is "
              + nextPhase);
    }
    nextPhase = Phase.NONE;
    try {
      action.run();
    } catch (StagewriteException | UncheckedIOException e) {
      checkNotCancelled();
      throw new StagewriteException(
          e instanceof StagewriteException failure ? failure.getCode() : ErrorCode.FAILURE,
          "Batch "
              + attempt.getBatchIndex()
              + " ("
              + describeInput()
              + ") failed: "
              + e.getMessage(),
          e);
    }
    nextPhase =
        switch (phase) {
          case FETCH -> Phase.COMPUTE;
          case COMPUTE -> Phase.STAGE;
          default -> Phase.NONE;
        };
  }

  /** Interrupts the query and makes all later phases fail. Any thread may call it. */
  public void cancel() {
    isCancelled = true;
    Engine engine = runningEngine.getAndSet(null);
    if (engine != null) {
      engine.cancel();
    }
  }

  private void checkNotCancelled() {
    if (isCancelled) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "Batch %d was cancelled", attempt.getBatchIndex());
    }
  }

  private void closeInput() {
    if (fetchedFiles != null) {
      fetchedFiles.close();
      fetchedFiles = null;
    }
  }

  /** Cancels a running phase, waits for it, and deletes the local files. */
  @Override
  public void close() {
    cancel();
    synchronized (this) {
      if (isClosed) {
        return;
      }
      isClosed = true;
      try {
        resultFiles.clear();
        closeInput();
        if (mapOutput != null) {
          mapOutput.close();
        }
      } finally {
        runner.releaseReference();
      }
    }
  }
}
