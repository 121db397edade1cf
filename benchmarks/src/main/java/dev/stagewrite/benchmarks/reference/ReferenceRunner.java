package dev.stagewrite.benchmarks.reference;

import dev.stagewrite.benchmarks.suite.ResultChecker;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.TableMetadata;

/**
 * Times, checks and prints the runs of one query. Run 0 is the warm-up. Each run writes a new
 * table.
 */
public final class ReferenceRunner {
  private final LocalCluster cluster;
  private final Environment environment;
  private final ReferenceQuery query;
  private final Location root;
  private final ResultChecker checker;
  private final Map<String, List<Run>> runsByEngine = new LinkedHashMap<>();

  private record Run(double wallSeconds, double cpuSeconds, long sizeBytes) {}

  /** Reads the inputs below {@code root/input} and writes below {@code root/output}. */
  public ReferenceRunner(
      LocalCluster cluster,
      Environment environment,
      ReferenceQuery query,
      Location root,
      ResultChecker checker) {
    this.cluster = cluster;
    this.environment = environment;
    this.query = query;
    this.root = root;
    this.checker = checker;
  }

  /** Times the cluster from submit to visible version. */
  public void timeCluster(int runIndex, String name, double replayRate) throws IOException {
    Location table = createTableLocation();
    QueryRequest request =
        QueryRequest.of(
                "run-" + runIndex, table, query.readSql(), query.getInputs(root.resolve("input")))
            .withPartitionBy(query.getPartitionBy());
    CoordinatorClient client =
        CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
    double workerStart = readCpuSeconds("worker");
    double storeStart = readCpuSeconds("store");
    double coordinatorStart = readCpuSeconds("coordinator");
    long startNanos = System.nanoTime();
    JobProgress progress = client.runJob(new JobSubmission(request, replayRate, 0), update -> {});
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double workerSeconds = readCpuSeconds("worker") - workerStart;
    double coordinatorSeconds = readCpuSeconds("coordinator") - coordinatorStart;
    String details =
        String.format(
            Locale.ROOT,
            "%s %s wall=%.2f s, CPU worker=%.1f store=%.1f coordinator=%.1f s, commit=%.0f ms, batches=%d, replays=%d",
            name,
            formatRun(runIndex),
            wallSeconds,
            workerSeconds,
            readCpuSeconds("store") - storeStart,
            coordinatorSeconds,
            progress.commitLatencyMillis(),
            progress.batchCount(),
            progress.replayCount());
    recordRun(
        name,
        runIndex,
        wallSeconds,
        workerSeconds + coordinatorSeconds,
        details,
        Table.at(environment, table).loadHead().metadata());
  }

  /** Times a peer from listing the inputs to its commit. */
  public void timePeer(int runIndex, String name, SparkPeer peer) throws IOException {
    Location table = createTableLocation();
    double peerStart = readCpuSeconds(peer.getProcess());
    double storeStart = readCpuSeconds("store");
    SparkPeer.Result result =
        peer.runWrite(
            query.readSql(),
            query.getInputs(root.resolve("input")),
            query.getPartitionBy(),
            table,
            /* isHeapSampled= */ false);
    double peerSeconds = readCpuSeconds(peer.getProcess()) - peerStart;
    String details =
        String.format(
            Locale.ROOT,
            "%s %s: %.2f s, CPU peer=%.1f store=%.1f s",
            name,
            formatRun(runIndex),
            result.wallSeconds(),
            peerSeconds,
            readCpuSeconds("store") - storeStart);
    recordRun(
        name,
        runIndex,
        result.wallSeconds(),
        peerSeconds,
        details,
        result.readMetadata(environment, table));
  }

  /** Prints each engine's median run, by wall time, and its range. */
  public void printSummary() {
    runsByEngine.forEach(
        (engine, runs) -> {
          runs.sort(Comparator.comparingDouble(Run::wallSeconds));
          Run median = runs.get(runs.size() / 2);
          System.out.printf(
              Locale.ROOT,
              "median %s %s: %.2f s (%.2f to %.2f), CPU %.0f s, %d MB%n",
              query,
              engine,
              median.wallSeconds(),
              runs.get(0).wallSeconds(),
              runs.get(runs.size() - 1).wallSeconds(),
              median.cpuSeconds(),
              median.sizeBytes() / 1_000_000);
        });
  }

  private void recordRun(
      String engine,
      int runIndex,
      double wallSeconds,
      double cpuSeconds,
      String details,
      TableMetadata metadata)
      throws IOException {
    ResultChecker.Output output = checker.checkAndDeleteFiles(metadata);
    System.out.printf(
        Locale.ROOT,
        "%s, output=%d MB, files=%d, checked rows=%d%n",
        details,
        output.sizeBytes() / 1_000_000,
        output.fileCount(),
        output.rowCount());
    if (runIndex > 0) {
      runsByEngine
          .computeIfAbsent(engine, name -> new ArrayList<>())
          .add(new Run(wallSeconds, cpuSeconds, output.sizeBytes()));
    }
  }

  private Location createTableLocation() {
    return root.resolve("output/" + environment.generateUuid());
  }

  private static String formatRun(int runIndex) {
    return runIndex == 0 ? "warm-up" : "run " + runIndex;
  }

  private double readCpuSeconds(String role) {
    return cluster.getNodes().stream()
        .filter(node -> node.role().equals(role))
        .mapToDouble(node -> readCpuSeconds(node.findProcess().orElseThrow()))
        .sum();
  }

  private static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0
        + process.children().mapToDouble(ReferenceRunner::readCpuSeconds).sum();
  }
}
