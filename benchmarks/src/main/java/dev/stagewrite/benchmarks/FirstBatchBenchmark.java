package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StageLayout;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a job of one batch for each file on a local cluster, from submit until its first batch is
 * staged. The input is an Iceberg table or a listed prefix.
 */
@Command(
    name = "first-batch",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark first-batch --files 250000")
public final class FirstBatchBenchmark implements Callable<Integer> {
  private static final String SQL = "SELECT id, amount * 2 AS amount FROM events";
  private static final int SOURCE_BATCH_COUNT = 250;
  private static final int SOURCE_COLUMN_COUNT = 14;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  @Option(names = "--files", description = "Files in the input.")
  private int fileCount = 250_000;

  @Option(names = "--prefix", description = "Reads a listed prefix instead of an Iceberg table.")
  private boolean isPrefix;

  @Option(names = "--rows", description = "Rows in each file of a prefix.")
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
      cluster.generateInput(
          isPrefix ? fileCount : SOURCE_BATCH_COUNT,
          isPrefix ? rowsPerFile : fileCount / SOURCE_BATCH_COUNT);
      Map<String, List<Location>> inputs =
          isPrefix
              ? cluster.createRequest("output", SQL).inputs()
              : Map.of("events", List.of(writeTable(cluster)));
      for (Node node : cluster.getCluster().getNodes("store")) {
        cluster.getCluster().getAdminClient().setFaults(node, latencies);
      }
      timeRuns(cluster, inputs);
    }
    return 0;
  }

  /** Writes a table with one file for each row of the generated input. */
  private static Location writeTable(SyntheticCluster cluster) {
    String sql =
        IntStream.range(2, SOURCE_COLUMN_COUNT)
            .mapToObj(index -> "id * " + index + " AS column_" + index)
            .collect(Collectors.joining(", ", "SELECT id, amount, ", " FROM events"));
    QueryRequest request = cluster.createRequest("source", sql).withTargetFileSizeBytes(1);
    JobProgress progress = cluster.createClient().runJob(JobSubmission.of(request), update -> {});
    System.out.println("Iceberg table of " + progress.fileCount() + " files");
    // Otherwise the coordinator's cleanup of that job would run during the timed runs.
    new GarbageCollector(Table.at(cluster.getEnvironment(), request.table())).collectTable(false);
    return request.table();
  }

  private void timeRuns(SyntheticCluster cluster, Map<String, List<Location>> inputs) {
    double warmUpSeconds = timeFirstBatch(cluster, inputs);
    List<Double> seconds = new ArrayList<>();
    for (int runIndex = 0; runIndex < runCount; runIndex++) {
      seconds.add(timeFirstBatch(cluster, inputs));
    }
    System.out.printf(
        Locale.ROOT,
        "submit to first staged batch: %s, warm-up %.3f s%n",
        SyntheticCluster.formatSeconds(seconds),
        warmUpSeconds);
  }

  /** Returns the seconds until batch 0 is staged, and aborts the job. */
  private static double timeFirstBatch(
      SyntheticCluster cluster, Map<String, List<Location>> inputs) {
    QueryRequest request =
        QueryRequest.of(
                JobOpener.generateJobId(), Location.parse("s3://warehouse/output"), SQL, inputs)
            .withBatchSizeBytes(0L);
    Environment environment = cluster.getEnvironment();
    Table table = Table.at(environment, request.table());

    long startNanos = System.nanoTime();
    CompletableFuture<JobProgress> job =
        CompletableFuture.supplyAsync(
            () -> cluster.createClient().runJob(JobSubmission.of(request), update -> {}),
            environment.parallelism().executor());
    while (!job.isDone() && !isFirstBatchStaged(table, request.jobId())) {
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

  private static boolean isFirstBatchStaged(Table table, String jobId) {
    return new JobStateMachine(table, jobId)
        .findState()
        .map(
            found ->
                new StageLayout(table.getLayout(), jobId, 0, found.state().getGeneration(0), true))
        .flatMap(layout -> table.getStore().headObject(layout.getFragmentRecord(0, null)))
        .isPresent();
  }
}
