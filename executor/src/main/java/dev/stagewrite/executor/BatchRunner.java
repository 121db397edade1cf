package dev.stagewrite.executor;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.DeepQueries;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.EngineVersion;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.exchange.ExchangeLostException;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.IndexAccess;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.PositionSink;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.RemovalSink;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.plan.TableSink;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs batches of one job. Thread-safe: the {@link MemoryPool} bounds the number that compute at
 * once.
 */
public final class BatchRunner implements AutoCloseable {

  private final Job job;
  private final JobStages stages;
  private final QueryPlan plan;
  private final EnginePool engines;
  private final MemoryPool memoryPool;
  private final SourceFetcher fetcher;
  private final Path scratchRoot;
  private final ScratchSpace scratchSpace;
  private final ReductionTracker reductions;

  /** Takes the whole disk once a batch has run out of space, because the next ones would too. */
  private final DiskReservation diskReservation;

  /**
   * Counts the runner itself and each open batch. The last one to close frees the shared resources.
   */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean isClosed = new AtomicBoolean();

  /**
   * Keeps local files below {@code scratchRoot}, and gives each engine the default memory limit.
   */
  public BatchRunner(Job job, Path scratchRoot) {
    this(job, EngineSettings.of(scratchRoot, 1));
  }

  /**
   * Keeps local files below {@code scratchRoot}; an engine spills above {@code memoryLimitBytes}.
   */
  public BatchRunner(Job job, Path scratchRoot, long memoryLimitBytes) {
    this(job, EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(memoryLimitBytes));
  }

  /** Has a slot with {@code settings} for each processor. */
  private BatchRunner(Job job, EngineSettings settings) {
    this(
        job,
        settings,
        new EngineCache(0, Engine::new),
        new MemoryPool(Runtime.getRuntime().availableProcessors()));
  }

  /** Creates a runner without a coordinator, which stores missing exchange indexes itself. */
  public BatchRunner(
      Job job, EngineSettings settings, EngineCache engineCache, MemoryPool memoryPool) {
    this(job, settings, engineCache, memoryPool, IndexAccess.READ_WRITE);
  }

  /**
   * Creates a runner.
   *
   * @param settings those of one slot's engine
   * @param engineCache provides the engines, and gets them back when the runner is closed
   * @param memoryPool is shared by all runners of the process
   */
  public BatchRunner(
      Job job,
      EngineSettings settings,
      EngineCache engineCache,
      MemoryPool memoryPool,
      IndexAccess indexAccess) {
    job.checkPlanVersion();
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
    this.engines = new EnginePool(plan.session(), settings, engineCache);
    this.memoryPool = memoryPool;
    this.diskReservation = new DiskReservation(job.getTable().getEnvironment());
    this.reductions = new ReductionTracker(plan.sizing().slotCount());
    this.scratchRoot = settings.scratchRoot();
    this.scratchSpace = ScratchSpace.open(scratchRoot);
    this.fetcher =
        new SourceFetcher(
            stages,
            engines,
            settings.scratchRoot(),
            memoryPool.getEncoderHeapBytes() / 3,
            indexAccess);
  }

  /**
   * Runs all phases of a new attempt of a batch. It first recomputes any lost exchange data that
   * the batch reads, and restarts the stage of data that it cannot reproduce (rule 16).
   *
   * @param beforeStaging runs after the files are written and before the record is
   * @return the record that won; empty if the job has ended
   */
  public Optional<Fragment> runBatch(int batchIndex, Runnable beforeStaging) {
    try {
      return DeepQueries.runTask(
          plan.sql(), () -> runWithRecovery(() -> createBatch(batchIndex), beforeStaging));
    } catch (ExchangeLostException e) {
      if (e.isRecoverable()) {
        throw e;
      }
      int stageIndex = job.getPlan().getStageIndex(e.getBatchIndexes().get(0));
      if (job.isStageCurrent(stageIndex, job.restartStage(stageIndex, batchIndex))) {
        return Optional.of(job.findFragment(batchIndex, null).orElseThrow(() -> e));
      }
      throw new StagewriteException(
          ErrorCode.FRAGMENTS_MISSING,
          e.getMessage()
              + ". Stage "
              + stageIndex
              + " was restarted; run the batches that 'job status' reports as missing",
          e);
    }
  }

  private Optional<Fragment> runWithRecovery(Supplier<Batch> batchFactory, Runnable beforeStaging) {
    Set<Integer> recoveredIndexes = new HashSet<>();
    while (true) {
      try (Batch batch = batchFactory.get()) {
        batch.fetchInput();
        batch.computeResult();
        return batch.stageResult(beforeStaging);
      } catch (ExchangeLostException e) {
        if (!e.isRecoverable() || !recoveredIndexes.addAll(e.getBatchIndexes())) {
          throw e;
        }
        e.getBatchIndexes()
            .forEach(index -> runWithRecovery(() -> createRecovery(index, null), () -> {}));
      }
    }
  }

  /** Starts a new attempt, whose phases the caller runs. */
  public Batch createBatch(int batchIndex) {
    return createBatch(batchIndex, null, /* isRepetition= */ false);
  }

  /**
   * Starts a new attempt. {@code storedInput}, unless null, is the batch's description in the plan,
   * which then need not be read.
   */
  public Batch createBatch(int batchIndex, @Nullable JsonNode storedInput, boolean isRepetition) {
    return startBatch(batchIndex, storedInput, null, isRepetition);
  }

  /**
   * Starts an attempt that replaces the lost exchange data of a staged batch. Its stage phase
   * throws an {@link ExchangeLostException} that is not recoverable if its rows differ from the
   * recorded ones.
   */
  public Batch createRecovery(int batchIndex, @Nullable JsonNode storedInput) {
    return startBatch(
        batchIndex,
        storedInput,
        job.findFragment(batchIndex, null).orElse(null),
        /* isRepetition= */ true);
  }

  private Batch startBatch(
      int batchIndex,
      @Nullable JsonNode storedInput,
      @Nullable Fragment lostRecord,
      boolean isRepetition) {
    job.checkBatchIndex(batchIndex);
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    Batch batch =
        new Batch(
            this,
            new BatchTask(
                stageIndex,
                batchIndex,
                stages.readDecision(stageIndex),
                stages.readBatch(batchIndex, storedInput),
                stages.readBatchCount(stageIndex) == 1,
                stages.readsSingleCopies(stageIndex),
                lostRecord,
                isRepetition));
    if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Cannot start batch %d: the runner of job '%s' is closed",
          batchIndex,
          job.getId());
    }
    return batch;
  }

  Job getJob() {
    return job;
  }

  DiskReservation getDiskReservation() {
    return diskReservation;
  }

  SourceFetcher getFetcher() {
    return fetcher;
  }

  BatchComputation createComputation(BatchTask task, Runnable checkCancellation) {
    return new BatchComputation(
        task,
        engines,
        memoryPool,
        diskReservation,
        () -> createSink(task, checkCancellation),
        checkCancellation);
  }

  private BatchSink createSink(BatchTask task, Runnable checkCancellation) {
    StagePlan stage = task.getStage();
    if (stage.sink() instanceof RemovalSink) {
      return new RemovalOutput(
          task.startAttempt(job),
          task,
          plan,
          new InputFetcher(job.getTable().getEnvironment(), scratchRoot)
              .withCancellationCheck(checkCancellation));
    }
    if (stage.sink() instanceof StateSink) {
      return new StateOutput(job, task.startAttempt(job), stage);
    }
    if (stage.sink() instanceof PositionSink) {
      return new PositionOutput(task.startAttempt(job), stage);
    }
    return stage.sink() instanceof TableSink
        ? new TableOutput(
            job, task.startAttempt(job), stage, plan.targetFileSizeBytes(), checkCancellation)
        : new ExchangeUpload(
            job,
            task,
            new ExchangeWriter(
                stage,
                task.description(),
                scratchSpace,
                memoryPool.getEncoderHeapBytes(),
                job.getTable().getEnvironment().exchange().isConfinedToMachine()),
            reductions);
  }

  void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      try (scratchSpace;
          diskReservation) {
        engines.close();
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
