package dev.stagewrite.query.warmup;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.adaptive.StageResolver;
import dev.stagewrite.planner.request.QueryRequest;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sample jobs on scratch files in one thread, while the machine has idle processors and until
 * the process gets its first real work (journal/start-up.md). Thread-safe.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final double MAXIMUM_CPU_LOAD = 0.75;
  private static final Duration LOAD_POLL_INTERVAL = Duration.ofMillis(250);
  private static final int SLOT_COUNT = 4;
  private static final long MEMORY_LIMIT_BYTES = 128L << 20;
  private static final int PLANNING_ROUND_COUNT = 8;
  private static final int PLANNING_ROWS_PER_FILE = 1000;
  private static final int EXECUTION_ROUND_COUNT = 2;
  private static final int EXECUTION_ROWS_PER_FILE = 120_000;

  private final Path scratchRoot;
  private final DoubleSupplier cpuLoad;
  private volatile boolean isStopped;

  /** Keeps its files below {@code scratchRoot}. */
  public WarmUp(Path scratchRoot) {
    this(
        scratchRoot,
        () -> ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad());
  }

  WarmUp(Path scratchRoot, DoubleSupplier cpuLoad) {
    this.scratchRoot = scratchRoot;
    this.cpuLoad = cpuLoad;
  }

  /** Plans one query, which initializes DuckDB and leaves an engine in {@code planningEngines}. */
  public static void planWithoutInputs(PlanningEngineCache planningEngines) {
    QueryRequest request =
        QueryRequest.of(
            "warm-up",
            Location.of(ScratchDirectory.getDefaultRoot()),
            "SELECT range % 2 AS k, count(*) AS n FROM range(4) JOIN range(2) b USING (range) GROUP BY 1",
            Map.of());
    new QueryPlanner(Environment.of(new LocalObjectStore()), 1, planningEngines)
        .defineQuery(request, new Session(request.timeZone(), 0), Map.of());
  }

  /** Starts {@link #planWithoutInputs} in the background, for a command that is about to plan. */
  public static void preloadPlanner() {
    NativeLibraries.startLoader(
        () ->
            runLogged(
                () -> {
                  try (PlanningEngineCache engines = new PlanningEngineCache()) {
                    planWithoutInputs(engines);
                  }
                }));
  }

  /** Starts to plan the samples. */
  public void startPlanning() {
    startThread(() -> openJobs(PLANNING_ROWS_PER_FILE, PLANNING_ROUND_COUNT, job -> {}));
  }

  /** Starts to plan the samples and to run their batches. */
  public void startExecution() {
    startThread(
        () -> {
          openJobs(EXECUTION_ROWS_PER_FILE, EXECUTION_ROUND_COUNT, this::runBatches);
          openJobs(PLANNING_ROWS_PER_FILE, PLANNING_ROUND_COUNT, this::runBatches);
        });
  }

  /** Ends the warm-up after its current plan or batch, without waiting for that. */
  public void stopSamples() {
    isStopped = true;
  }

  private static void startThread(Runnable task) {
    Parallelism.createThreadFactory("stagewrite-warm-up").newThread(() -> runLogged(task)).start();
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      // The real job reports any failure that concerns it too.
      LOGGER.debug("The warm-up ended early", e);
    }
  }

  void openJobs(int rowsPerFile, int roundCount, Consumer<Job> consumer) {
    awaitIdleProcessor();
    try (SampleQueries samples = new SampleQueries(scratchRoot, rowsPerFile);
        PlanningEngineCache engines = new PlanningEngineCache()) {
      QueryPlanner planner =
          new QueryPlanner(Environment.of(new LocalObjectStore()), SLOT_COUNT, engines);
      for (int round = 0; round < roundCount; round++) {
        for (String sql : SampleQueries.QUERIES) {
          awaitIdleProcessor();
          consumer.accept(requireNonNull(planner.openJob(samples.createRequest(sql)).job()));
        }
      }
    }
  }

  void runBatches(Job job) {
    StageResolver resolver = new StageResolver(job);
    try (BatchRunner runner = new BatchRunner(job, scratchRoot, MEMORY_LIMIT_BYTES)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
        int batchCount = resolver.resolveStage(stageIndex);
        for (int offset = 0; offset < batchCount; offset++) {
          awaitIdleProcessor();
          runner.runBatch(firstIndex + offset, () -> {});
        }
      }
    }
  }

  /** Throws a {@link CancellationException} once the warm-up is stopped. */
  private void awaitIdleProcessor() {
    while (!isStopped && cpuLoad.getAsDouble() > MAXIMUM_CPU_LOAD) {
      Sleeper.SYSTEM.sleep(LOAD_POLL_INTERVAL);
    }
    if (isStopped) {
      throw new CancellationException("The process has received its first request");
    }
  }
}
