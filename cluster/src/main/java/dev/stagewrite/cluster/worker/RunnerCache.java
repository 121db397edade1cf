package dev.stagewrite.cluster.worker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.exchange.ExchangeFetcher;
import dev.stagewrite.exchange.IndexAccess;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.EngineCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The loaded plans and the engines of the jobs that a worker runs. Those of ended and idle jobs are
 * released. Thread-safe.
 */
final class RunnerCache {
  private static final int IDLE_ENTRY_LIMIT = 8;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Duration ENGINE_IDLE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The idle engines with several threads, for stages of one batch, that fit beside the slots' own.
   */
  private static final int PARALLEL_ENGINE_COUNT = 2;

  private final Environment environment;
  private final RecordCache recordCache;
  private final EngineSettings engineSettings;
  private final int slotCount;
  private final EngineCache engineCache;
  private final MemoryPool memoryPool;

  /** Least recently used first. */
  private final Map<PlanKey, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  RunnerCache(Environment environment, Path scratchDirectory, long slotMemoryBytes, int slotCount) {
    this.slotCount = slotCount;
    this.engineCache = new EngineCache(slotCount + PARALLEL_ENGINE_COUNT, Engine::new);
    this.memoryPool = new MemoryPool(slotCount);
    this.recordCache = new RecordCache(environment.store());
    this.environment = environment.withStore(recordCache);
    this.engineSettings =
        EngineSettings.of(scratchDirectory, 1).withMemoryLimitBytes(slotMemoryBytes);
  }

  /** A job and its runner, which are loaded on first use. Closing it ends one use. */
  final class Entry implements AutoCloseable {
    private final PlanKey plan;
    private volatile @Nullable JobState receivedState;
    private @Nullable Job job;
    private @Nullable BatchRunner runner;
    private int useCount;
    private long lastUseNanos;
    private boolean hasEnded;
    private long retainedUntilNanos = System.nanoTime();

    private Entry(PlanKey plan) {
      this.plan = plan;
    }

    synchronized Job loadJob() {
      if (job == null) {
        Table table = Table.at(environment, plan.job().table());
        JobState state =
            Objects.requireNonNullElseGet(
                receivedState,
                () -> new JobStateMachine(table, plan.job().jobId()).readState().state());
        if (!state.formatExecutionId().equals(plan.planId())) {
          throw StagewriteException.of(
              ErrorCode.FAILURE,
              "Job '%s' of table %s has planId=%s; expected %s",
              plan.job().jobId(),
              plan.job().table(),
              state.formatExecutionId(),
              plan.planId());
        }
        job = Job.load(table, plan.job().jobId(), state);
      }
      return job;
    }

    synchronized BatchRunner loadRunner() {
      if (runner == null) {
        // Assignments of such a plan carry no input, so all first attempts would read its chunk.
        if (loadJob().getPlan().chunkHashes().size() == 1) {
          loadJob().readBatchInput(0, JsonNode.class);
        }
        runner =
            new BatchRunner(
                loadJob(), engineSettings, engineCache, memoryPool, IndexAccess.READ_ONLY);
      }
      return runner;
    }

    /** Keeps the runner, and the input that it has fetched for a batch that waits for lost data. */
    void retainRunner() {
      synchronized (RunnerCache.this) {
        retainedUntilNanos = System.nanoTime() + ExchangeFetcher.RETENTION.toNanos();
      }
    }

    private synchronized void closeRunner() {
      if (runner != null) {
        runner.close();
      }
    }

    @Override
    public void close() {
      synchronized (RunnerCache.this) {
        useCount--;
        lastUseNanos = System.nanoTime();
      }
    }
  }

  void prestartEngines() {
    for (int index = 0; index < slotCount; index++) {
      engineCache.startEngine(engineSettings);
    }
  }

  EngineSettings getEngineSettings() {
    return engineSettings;
  }

  synchronized Entry acquireEntry(PlanKey plan) {
    Entry entry = entries.computeIfAbsent(plan, Entry::new);
    entry.useCount++;
    entry.hasEnded = false;
    return entry;
  }

  synchronized void addRecords(PlanKey plan, Assignment.JobRecords records) {
    recordCache.addRecords(records.records());
    Entry entry = entries.computeIfAbsent(plan, Entry::new);
    entry.receivedState = records.state();
    entry.lastUseNanos = System.nanoTime();
  }

  synchronized void markEnded(PlanKey plan) {
    Entry entry = entries.get(plan);
    if (entry != null) {
      entry.hasEnded = true;
    }
  }

  synchronized int countEntries() {
    return entries.size();
  }

  /**
   * Closes the unused runners that are ended, old or in excess; all unused ones if {@code
   * isStopping}.
   */
  void releaseIdleRunners(boolean isStopping) {
    List<Entry> released = new ArrayList<>();
    synchronized (this) {
      List<Entry> idleEntries =
          entries.values().stream().filter(entry -> entry.useCount == 0).toList();
      for (Entry entry : idleEntries) {
        if (isStopping
            || entry.hasEnded
            || idleEntries.size() - released.size() > IDLE_ENTRY_LIMIT
            || (System.nanoTime() - entry.lastUseNanos > IDLE_TIMEOUT_NANOS
                && System.nanoTime() - entry.retainedUntilNanos > 0)) {
          entries.remove(entry.plan);
          released.add(entry);
        }
      }
    }
    released.forEach(Entry::closeRunner);
    if (isStopping) {
      engineCache.close();
    } else {
      engineCache.replaceIdleEngines(ENGINE_IDLE_TIMEOUT);
    }
  }
}
