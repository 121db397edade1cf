package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times a job of small batches alone, and beside a job of large batches. */
@Command(
    name = "sharing",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark sharing --workers 4 --slots 2")
public final class SharingBenchmark implements Callable<Integer> {
  private static final int WARM_UP_RUN_COUNT = 2;

  @Option(names = "--runs", description = "Timed runs of each kind, after two warm-up runs.")
  private int runCount = 5;

  @Option(names = "--workers", description = "Worker processes.")
  private int workerCount = 1;

  @Option(names = "--slots", description = "Slots of each worker.")
  private int slotCount = 8;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SharingBenchmark()).execute(arguments));
  }

  /** Returns a query whose time for each row grows with the square of {@code textLength}. */
  private static String formatQuery(int textLength) {
    return "SELECT id, levenshtein(lpad(id::VARCHAR, "
        + textLength
        + ", 'a'), repeat('b', "
        + textLength
        + ")) AS distance FROM events";
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (SyntheticCluster cluster =
        new SyntheticCluster(new ClusterSize(1, 1, workerCount, slotCount))) {
      cluster.generateInput(1000, 200);
      CoordinatorClient client = cluster.createClient();
      List<Double> aloneSeconds = new ArrayList<>();
      List<Double> sharedSeconds = new ArrayList<>();
      for (int runIndex = -WARM_UP_RUN_COUNT; runIndex < runCount; runIndex++) {
        aloneSeconds.add(timeSmallBatches(cluster));
        JobSubmission large = JobSubmission.of(cluster.createRequest("large", formatQuery(2000)));
        JobProgress progress = client.submitJob(large);
        while (!progress.hasEnded() && progress.stagedBatchCount() < workerCount * slotCount) {
          progress = client.awaitProgress(large.toKey());
        }
        sharedSeconds.add(timeSmallBatches(cluster));
        if (client.abortJob(large.toKey()).result() != null) {
          throw new IllegalStateException("The job of large batches ended before the other");
        }
      }
      System.out.println(
          "alone: "
              + SyntheticCluster.formatSeconds(
                  aloneSeconds.subList(WARM_UP_RUN_COUNT, aloneSeconds.size())));
      System.out.println(
          "beside large batches: "
              + SyntheticCluster.formatSeconds(
                  sharedSeconds.subList(WARM_UP_RUN_COUNT, sharedSeconds.size())));
    }
    return 0;
  }

  private static double timeSmallBatches(SyntheticCluster cluster) throws SQLException {
    QueryRequest request = cluster.createRequest("small", formatQuery(200));
    long startNanos = System.nanoTime();
    cluster.createClient().runJob(JobSubmission.of(request), progress -> {});
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    cluster.checkResult(request);
    return seconds;
  }
}
