package dev.stagewrite.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the wall time that faults add to a CPU-bound job. Runs with and without the faults
 * alternate.
 */
@Command(
    name = "fault-overhead",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = {
      "%nExamples (the second is a job of about three minutes on four cores):",
      "  bin/benchmark fault-overhead --faults none,slow_worker",
      "  bin/benchmark fault-overhead --faults none,combined --workers 4 --batches 4000 --warm-ups 0"
    })
public final class FaultOverheadBenchmark implements Callable<Integer> {
  private static final String SQL = "SELECT id FROM events WHERE sha256(md5(id::VARCHAR)) < '01'";
  private static final String EXCHANGE_SQL =
      "SELECT id FROM (SELECT min(id) AS id, max(md5(id::VARCHAR)) AS digest FROM events GROUP BY amount) WHERE sha256(digest) < '01'";
  private static final int STORE_COUNT = 3;

  /** What happens during a run. */
  private enum Fault {
    NONE,
    /** One worker is stopped for 90 ms of every 100 ms. */
    SLOW_WORKER,
    /**
     * A tenth of the workers are killed when a third of the batches are staged, and started again
     * at once.
     */
    KILLED_WORKER,
    /**
     * A quarter of the workers leave one by one during the job, by SIGTERM and SIGKILL in turn.
     * Each starts again once it has exited.
     */
    PREEMPTION,
    /** The active coordinator is killed when a third of the batches are staged. */
    KILLED_COORDINATOR,
    /** One store node is killed when a third of the batches are staged. */
    KILLED_STORE,
    /** The three kills at once. Only the workers are started again during the job. */
    COMBINED
  }

  @Option(names = "--faults", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.values());

  @Option(names = "--workers", description = "Worker processes with one slot each.")
  private int workerCount = 16;

  @Option(names = "--batches", description = "Batches in each run.")
  private int batchCount = 2400;

  @Option(names = "--rows", description = "Rows in each batch; the default takes about 0.2 s.")
  private int rowsPerBatch = 300_000;

  @Option(
      names = "--exchange",
      description =
          "Run an aggregate with a large exchange, in default batches of at most 500 files.")
  private boolean hasExchange;

  @Option(names = "--runs", description = "Timed runs with each fault.")
  private int runCount = 3;

  @Option(names = "--warm-ups", description = "Untimed runs before them.")
  private int warmUpRunCount = 2;

  private int killedStoreCount;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultOverheadBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (SyntheticCluster cluster =
        new SyntheticCluster(new ClusterSize(STORE_COUNT, 2, workerCount, 1))) {
      if (hasExchange) {
        // Compressible files would be so small that the job would have one batch.
        cluster.generateInput(batchCount, rowsPerBatch, "(hash(range) >> 24)::BIGINT");
      } else {
        cluster.generateInput(batchCount, rowsPerBatch);
      }
      for (int runIndex = 0; runIndex < warmUpRunCount; runIndex++) {
        timeJob(cluster, Fault.NONE);
      }
      Map<Fault, List<Double>> seconds = new LinkedHashMap<>();
      List<Fault> order = new ArrayList<>(faults);
      for (int runIndex = 0; runIndex < runCount; runIndex++) {
        for (Fault fault : order) {
          seconds.computeIfAbsent(fault, unused -> new ArrayList<>()).add(timeJob(cluster, fault));
        }
        // The JVMs keep getting faster, which would favor the last fault of every round.
        Collections.reverse(order);
      }
      seconds.forEach(
          (fault, samples) ->
              System.out.println(fault + ": " + SyntheticCluster.formatSeconds(samples)));
      if (faults.contains(Fault.SLOW_WORKER)) {
        System.out.printf(
            Locale.ROOT,
            "The capacity that a slow worker loses adds %.1f%% if the others keep their speed.%n",
            100 * (workerCount / (workerCount - 0.9) - 1));
      }
    }
    return 0;
  }

  private double timeJob(SyntheticCluster cluster, Fault fault) throws IOException, SQLException {
    LocalCluster nodes = cluster.getCluster();
    QueryRequest request =
        hasExchange
            ? cluster.createRequest("result", EXCHANGE_SQL).withBatchSizeBytes(null)
            : cluster.createRequest("result", SQL);
    // The loop ends with its standard input, and always leaves the worker running.
    Process throttle =
        fault != Fault.SLOW_WORKER
            ? null
            : new ProcessBuilder(
                    "bash",
                    "-c",
                    "while kill -STOP $0; read -t 0.09; kill -CONT $0; read -t 0.01; (($? > 128)); do :; done",
                    String.valueOf(nodes.getNodes("worker").get(0).pid()))
                .start();
    long previousAttemptCount = countAttemptsOfFirstWorker(nodes);
    AtomicBoolean isInjected = new AtomicBoolean();
    List<CompletableFuture<?>> restarts = new ArrayList<>();
    long startNanos = System.nanoTime();
    double wallSeconds;
    try {
      JobProgress result =
          cluster
              .createClient()
              .runJob(
                  JobSubmission.of(request),
                  progress -> {
                    if (progress.stagedBatchCount() > batchCount / 3
                        && !isInjected.getAndSet(true)) {
                      killNodes(cluster, fault);
                    }
                    if (fault == Fault.PREEMPTION
                        && restarts.size() < workerCount / 4
                        && computeDoneFraction(progress) * (workerCount / 4 + 1)
                            > restarts.size() + 1) {
                      restarts.add(preemptWorker(nodes, restarts.size()));
                    }
                  });
      wallSeconds = (System.nanoTime() - startNanos) / 1e9;
      System.out.printf(
          Locale.ROOT,
          "%s: wall=%.2f s, extra attempts=%s, batches of the first worker=%d%n",
          fault,
          wallSeconds,
          result.replayCountsByCause(),
          countAttemptsOfFirstWorker(nodes) - previousAttemptCount);
    } finally {
      if (throttle != null) {
        throttle.getOutputStream().close();
        throttle.onExit().join();
      }
    }
    restarts.forEach(CompletableFuture::join);
    nodes.startMissingNodes();
    cluster.checkResult(request);
    return wallSeconds;
  }

  private static double computeDoneFraction(JobProgress progress) {
    return progress.stages().stream()
        .mapToDouble(
            stage ->
                (double) stage.stagedBatchCount()
                    / Math.max(1, Objects.requireNonNullElse(stage.batchCount(), 1)))
        .average()
        .orElse(0);
  }

  private static CompletableFuture<?> preemptWorker(LocalCluster nodes, int workerIndex) {
    Node worker = nodes.getNodes("worker").get(workerIndex);
    ProcessHandle process = worker.findProcess().orElseThrow();
    if (workerIndex % 2 == 0) {
      process.destroy();
    } else {
      process.destroyForcibly();
    }
    return process.onExit().thenRun(() -> launchNodes(nodes, worker::equals));
  }

  private static synchronized void launchNodes(LocalCluster nodes, Predicate<Node> isSelected) {
    try {
      nodes.launchMissingNodes(isSelected);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long countAttemptsOfFirstWorker(LocalCluster nodes) {
    JsonNode health = nodes.getAdminClient().readStatus(nodes.getNodes("worker").get(0)).health();
    return health == null ? 0 : health.at("/worker/stagedAttemptCount").asLong();
  }

  private void killNodes(SyntheticCluster cluster, Fault fault) {
    LocalCluster nodes = cluster.getCluster();
    boolean killsCoordinator = fault == Fault.KILLED_COORDINATOR || fault == Fault.COMBINED;
    List<Node> targetNodes = new ArrayList<>();
    if (killsCoordinator) {
      targetNodes.add(cluster.findActiveCoordinator().orElseThrow());
    }
    if (fault == Fault.KILLED_STORE || fault == Fault.COMBINED) {
      targetNodes.add(nodes.getNodes("store").get(killedStoreCount++ % STORE_COUNT));
    }
    if (fault == Fault.KILLED_WORKER || fault == Fault.COMBINED) {
      targetNodes.addAll(nodes.getNodes("worker").subList(workerCount * 9 / 10, workerCount));
    }
    List<ProcessHandle> processes =
        targetNodes.stream().map(node -> node.findProcess().orElseThrow()).toList();
    long killedAtNanos = System.nanoTime();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    launchNodes(nodes, node -> node.role().equals("worker"));
    if (killsCoordinator) {
      do {
        Sleeper.SYSTEM.sleep(Duration.ofMillis(20));
      } while (cluster.findActiveCoordinator().isEmpty());
      System.out.printf(
          Locale.ROOT, "takeover=%.2f s%n", (System.nanoTime() - killedAtNanos) / 1e9);
    }
  }
}
