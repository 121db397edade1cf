package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.benchmarks.cluster.SimulatedWorker;
import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.CoordinatorSettings;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs a real coordinator with simulated workers on a simulated store, and measures its rate, its
 * commit latency and its heap.
 */
@Command(
    name = "coordinator-scale",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: JAVA_TOOL_OPTIONS=-Xmx1g bin/benchmark coordinator-scale")
public final class CoordinatorScaleBenchmark implements Callable<Integer> {
  /**
   * Only these final batches and the commit have S3's latency and a limited request rate; the
   * others run as fast as they can.
   */
  private static final int FINAL_BATCH_COUNT = 100_000;

  private static final int WORKER_THREAD_COUNT = 4;

  @Option(names = "--batches", description = "Batches of one file with statistics for 14 columns.")
  private int batchCount = 2_500_000;

  @Option(names = "--workers", description = "Workers with one slot each.")
  private int workerCount = 6000;

  @Option(
      names = "--store-rate",
      description = "Requests per second that the store serves; a batch needs four.")
  private int storeRequestRate = 24_000;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CoordinatorScaleBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    SimulatedStore store = new SimulatedStore(true);
    store.setLatency(Duration.ZERO);
    Environment environment = Environment.of(store);
    Table table = Table.at(environment, SyntheticJob.LOCATION);
    QueryRequest request = QueryRequest.of("scale", SyntheticJob.LOCATION, "SELECT 1", Map.of());
    JobDefinition query =
        new QueryPlanner(environment, workerCount).defineJob(request, Optional.empty());
    Job job =
        requireNonNull(
            new JobOpener(table)
                .openJob(
                    request.jobId(),
                    request.toOptions(),
                    head ->
                        new JobDefinition(
                            WriteMode.OVERWRITE,
                            SchemaAssigner.assignDefinition(
                                SyntheticJob.SCHEMA, List.of(), WriteMode.OVERWRITE, head),
                            false,
                            true,
                            0,
                            query.producer(),
                            Collections.nCopies(batchCount, Map.of()),
                            query.attachments()))
                .job());
    try (Coordinator coordinator =
        new Coordinator(
            environment,
            new CoordinatorSettings(
                environment.store(),
                Location.parse("s3://warehouse/_cluster"),
                "coordinator",
                JobLimits.NONE))) {
      coordinator.startElection();
      while (!coordinator.isActive()) {
        Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
      }
      List<ScheduledExecutorService> threads =
          Stream.generate(
                  () ->
                      Executors.newSingleThreadScheduledExecutor(
                          Parallelism.createThreadFactory("worker")))
              .limit(WORKER_THREAD_COUNT)
              .toList();
      for (int index = 0; index < workerCount; index++) {
        new SimulatedWorker(job, store, threads.get(index % WORKER_THREAD_COUNT))
            .connectCoordinator(coordinator);
      }
      long startNanos = System.nanoTime();
      AtomicLong peakHeapBytes = new AtomicLong();
      JobProgress result =
          coordinator.runJob(
              new JobSubmission(request, 0.04, 0),
              progress -> {
                if (progress.stagedBatchCount() > batchCount - FINAL_BATCH_COUNT) {
                  store.setLatency(SimulatedStore.LATENCY);
                  store.setServiceTime(Duration.ofSeconds(1).dividedBy(storeRequestRate));
                }
                peakHeapBytes.accumulateAndGet(measureHeapAfterCollection(), Math::max);
              });
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      SyntheticJob.checkTable(table, batchCount);
      System.out.printf(
          Locale.ROOT,
          "batches=%d, slots=%d, wall=%.1f s, %.0f batches/s, commit=%.0f ms, heap after a collection at most %d MB of %d MB%n",
          batchCount,
          workerCount,
          seconds,
          batchCount / seconds,
          result.commitLatencyMillis(),
          peakHeapBytes.get() >> 20,
          Runtime.getRuntime().maxMemory() >> 20);
    }
    return 0;
  }

  private static long measureHeapAfterCollection() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(
            pool ->
                pool.getType() == java.lang.management.MemoryType.HEAP
                    && pool.getCollectionUsage() != null)
        .mapToLong(
            pool ->
                (pool.isUsageThresholdSupported() ? pool.getUsage() : pool.getCollectionUsage())
                    .getUsed())
        .sum();
  }
}
