package dev.stagewrite.query.execution;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.plan.BatchDescription;
import dev.stagewrite.query.plan.ReadMode;
import dev.stagewrite.query.plan.StagePlan;
import dev.stagewrite.query.plan.StageSource;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one batch, in three phases that the caller runs in order: fetch, compute and
 * stage. Each phase may run on another thread. Only the compute phase needs a processor, and only
 * the other two wait for the store.
 */
public final class Batch implements AutoCloseable {
  private final BatchRunner runner;
  private final Attempt attempt;
  private final StagePlan stage;
  private final BatchDescription description;
  private final boolean isOnlyBatch;
  private final BatchSink sink;
  private final AtomicReference<@Nullable Engine> runningEngine = new AtomicReference<>();

  /** The sources that no other batch shares. */
  private final Queue<BatchSource> ownedSources = new ConcurrentLinkedQueue<>();

  private List<BatchSource> sources = List.of();
  private Phase nextPhase = Phase.FETCH;
  private ScanReader scanReader = ScanReader.DUCKDB;
  private @Nullable JsonNode outputDescription;
  private boolean isClosed;
  private volatile boolean isCancelled;

  private enum Phase {
    FETCH,
    COMPUTE,
    STAGE,
    NONE
  }

  Batch(
      BatchRunner runner,
      Attempt attempt,
      StagePlan stage,
      BatchDescription description,
      boolean isOnlyBatch) {
    this.runner = runner;
    this.attempt = attempt;
    this.stage = stage;
    this.description = description;
    this.isOnlyBatch = isOnlyBatch;
    this.sink = runner.createSink(attempt, stage, this::checkNotCancelled);
  }

  /**
   * Returns the stored size of the rows that only this batch of its stage reads, or an estimate.
   */
  public long getInputSizeBytes() {
    return description.equals(BatchDescription.EMPTY)
        ? stage.estimatedInputBytes()
        : description.sumSizeBytes();
  }

  /** Returns the size of the files that the compute phase produced. */
  public long getOutputSizeBytes() {
    return sink.getSizeBytes();
  }

  /** Returns what read the batch's largest SPLIT scan in the compute phase. */
  public synchronized ScanReader getScanReader() {
    return scanReader;
  }

  /** Names the batch's input, for error messages. */
  public String describeInput() {
    StringJoiner names = new StringJoiner(", ").setEmptyValue("the only batch of its query stage");
    description.splits().values().forEach(split -> names.add(split.describeInput()));
    stage.listExchanges().stream()
        .filter(source -> description.ranges().containsKey(source.viewName()))
        .forEach(source -> names.add("rows of query stage " + source.producerStage()));
    return names.toString();
  }

  /**
   * Copies the batch's input to local files. Throws FRAGMENTS_MISSING unless the batches that it
   * reads are staged.
   */
  public synchronized void fetchInput() {
    runPhase(
        Phase.FETCH,
        () -> sources = runner.getParallelism().map(stage.sources(), this::fetchSource));
  }

  private BatchSource fetchSource(StageSource source) {
    if (source.mode() == ReadMode.WHOLE && !isOnlyBatch) {
      return runner.getFetcher().fetchShared(source, this::checkNotCancelled);
    }
    BatchSource fetched =
        runner.getFetcher().fetchSource(source, description, this::checkNotCancelled);
    ownedSources.add(fetched);
    return fetched;
  }

  /** Runs the stage's query, encodes its rows, and frees the fetched input. */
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
    List<BatchSource> orderedSources = new ArrayList<>(sources);
    // A stage of one batch does not recover the time that compiling the scan function takes.
    selectSources(SplitScan.class)
        .filter(scan -> !isOnlyBatch)
        .max(Comparator.comparingLong(SplitScan::getSizeBytes))
        .ifPresent(
            scan -> {
              scanReader =
                  scan.chooseReader(
                      stage.hints().firstRankWindow(), () -> listLabels(engine.getEngine()));
              // Its view decides the ENUM type of the others.
              Collections.swap(orderedSources, 0, orderedSources.indexOf(scan));
            });
    engine.disableOptimizers(stage.hints().disabledOptimizers());
    BatchQuery query = new BatchQuery(engine);
    query.runWithViews(orderedSources, () -> sink.computeOutput(query));
  }

  private Set<String> listLabels(Engine engine) {
    return selectSources(WholeScan.class)
        .flatMap(scan -> scan.listLabels(engine).stream())
        .collect(Collectors.toSet());
  }

  private <T> Stream<T> selectSources(Class<T> type) {
    return sources.stream().filter(type::isInstance).map(type::cast);
  }

  private StagewriteException explainFailure(StagewriteException failure) {
    StagewriteException explained = failure;
    for (BatchSource fetched : sources) {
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
    runPhase(Phase.STAGE, () -> outputDescription = sink.uploadFiles());
    beforeStaging.run();
    checkNotCancelled();
    return attempt.stageFragment(outputDescription);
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
      ErrorCode code =
          e instanceof StagewriteException failure ? failure.getCode() : ErrorCode.FAILURE;
      throw new StagewriteException(
          code == ErrorCode.INVALID_INPUT ? ErrorCode.DATA_ERROR : code,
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
    while (!ownedSources.isEmpty()) {
      ownedSources.remove().close();
    }
    sources = List.of();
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
        closeInput();
        sink.close();
      } finally {
        runner.releaseReference();
      }
    }
  }
}
