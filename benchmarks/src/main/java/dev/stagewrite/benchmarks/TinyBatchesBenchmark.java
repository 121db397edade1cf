package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures how many batches of ten rows pass through one coordinator with a 512 MB heap. */
@Command(
    name = "tiny-batches",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark tiny-batches --batches 250000 --runs 1")
public final class TinyBatchesBenchmark implements Callable<Integer> {
  private static final List<String> ROLES = List.of("worker", "store", "coordinator");

  @Option(names = "--batches", description = "Batches in each run.")
  private int batchCount = 30_000;

  @Option(names = "--runs", description = "Runs; the first one includes the JVMs' warm-up.")
  private int runCount = 4;

  @Option(names = "--stores", description = "Store nodes.")
  private int storeCount = 3;

  @Option(names = "--workers", description = "Worker processes.")
  private int workerCount = 1;

  @Option(names = "--slots", description = "The slots of each worker.")
  private int slotCount = Runtime.getRuntime().availableProcessors();

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TinyBatchesBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (SyntheticCluster cluster =
        new SyntheticCluster(new ClusterSize(storeCount, 1, workerCount, slotCount))) {
      cluster.generateInput(batchCount, 10);
      for (int runIndex = 0; runIndex < runCount; runIndex++) {
        QueryRequest request =
            cluster.createRequest("tiny", "SELECT id, amount * 2 AS amount FROM events");
        List<Double> cpuBefore = ROLES.stream().map(cluster::sumCpuSeconds).toList();
        long startNanos = System.nanoTime();
        AtomicLong plannedAtNanos = new AtomicLong(startNanos);
        JobProgress progress =
            cluster
                .createClient()
                .runJob(
                    JobSubmission.of(request),
                    update -> {
                      if (update.batchCount() == 0) {
                        plannedAtNanos.set(System.nanoTime());
                      }
                    });
        long endNanos = System.nanoTime();
        StringJoiner cpu = new StringJoiner(" ");
        for (int index = 0; index < ROLES.size(); index++) {
          cpu.add(
              String.format(
                  Locale.ROOT,
                  "%s=%.2f",
                  ROLES.get(index),
                  (cluster.sumCpuSeconds(ROLES.get(index)) - cpuBefore.get(index))
                      * 1000
                      / progress.batchCount()));
        }
        cluster.checkResult(request);
        System.out.printf(
            Locale.ROOT,
            "run %d: batches=%d, planning=%.1f s, commit=%.0f ms, replays=%d, CPU ms for each batch %s, after planning %.0f batches/s%n",
            runIndex,
            progress.batchCount(),
            (plannedAtNanos.get() - startNanos) / 1e9,
            progress.commitLatencyMillis(),
            progress.replayCount(),
            cpu,
            progress.batchCount() * 1e9 / (double) (endNanos - plannedAtNanos.get()));
      }
    }
    return 0;
  }
}
