package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.store.s3.FaultSettings;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a job of one batch for each file on a local cluster, from submit until its first batch is
 * staged. The input is a listed prefix, and then an Iceberg table with as many files.
 */
@Command(
    name = "first-batch",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark first-batch --files 250000")
public final class FirstBatchBenchmark implements Callable<Integer> {
  private static final String SQL = "SELECT id, amount * 2 AS amount FROM events";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  @Option(names = "--files", description = "Files in the input.")
  private int fileCount = 250_000;

  @Option(names = "--rows", description = "Rows in each file.")
  private int rowsPerFile = 200;

  @Option(names = "--stores", description = "Store nodes.")
  private int storeCount = 3;

  @Option(names = "--runs", description = "Timed runs for each input, after one warm-up run.")
  private int runCount = 3;

  @Option(
      names = "--request-latency",
      description = "Milliseconds added to each request of a timed run.")
  private int requestLatencyMillis;

  @Option(
      names = "--listing-latency",
      description = "Further milliseconds added to each listing page.")
  private int listingLatencyMillis;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FirstBatchBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    FaultSettings latencies =
        new FaultSettings(0, requestLatencyMillis, listingLatencyMillis, 0, 0, 0, 0, 0, 0, 0, 0);
    try (SyntheticCluster cluster = new SyntheticCluster(new ClusterSize(storeCount, 1, 2, 8))) {
      cluster.generateInput(fileCount, rowsPerFile);
      setFaults(cluster, latencies);
      timeRuns(cluster, "listed prefix", () -> cluster.createRequest("output", SQL));
      setFaults(cluster, FaultSettings.NONE);
      QueryRequest source = cluster.createRequest("source", SQL);
      JobProgress progress = cluster.createClient().runJob(JobSubmission.of(source), update -> {});
      // Otherwise the coordinator's cleanup of that job would run during the timed runs.
      new GarbageCollector(Table.at(cluster.getEnvironment(), source.table())).collectTable(false);
      setFaults(cluster, latencies);
      timeRuns(
          cluster,
          "Iceberg table of " + progress.fileCount() + " files",
          () -> {
            QueryRequest request = cluster.createRequest("output", SQL);
            return QueryRequest.of(
                    request.jobId(),
                    request.table(),
                    SQL,
                    Map.of("events", List.of(source.table())))
                .withBatchSizeBytes(0L);
          });
    }
    return 0;
  }

  private static void setFaults(SyntheticCluster cluster, FaultSettings settings)
      throws IOException {
    for (Node node : cluster.getCluster().getNodes("store")) {
      cluster.getCluster().getAdminClient().setFaults(node, settings);
    }
  }

  private void timeRuns(SyntheticCluster cluster, String label, Supplier<QueryRequest> requests) {
    double warmUpSeconds = timeFirstBatch(cluster, requests.get());
    List<Double> seconds = new ArrayList<>();
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      seconds.add(timeFirstBatch(cluster, requests.get()));
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %s, warm-up %.3f s%n",
        label,
        SyntheticCluster.formatSeconds(seconds),
        warmUpSeconds);
  }

  /** Returns the seconds until batch 0 is staged, and aborts the job. */
  private static double timeFirstBatch(SyntheticCluster cluster, QueryRequest request) {
    Environment environment = cluster.getEnvironment();
    Table table = Table.at(environment, request.table());
    Location fragment = table.getLayout().getFragmentRecord(request.jobId(), 0, null);
    long startNanos = System.nanoTime();
    CompletableFuture<JobProgress> job =
        CompletableFuture.supplyAsync(
            () -> cluster.createClient().runJob(JobSubmission.of(request), update -> {}),
            environment.parallelism().executor());
    while (!job.isDone() && environment.store().headObject(fragment).isEmpty()) {
      environment.sleeper().sleep(POLL_INTERVAL);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (job.isDone()) {
      job.join();
    } else {
      new JobStateMachine(table, request.jobId())
          .abortJob("the benchmark needs only the first batch");
      job.handle((progress, abort) -> true).join();
      new GarbageCollector(table).collectTable(false);
    }
    return seconds;
  }
}
