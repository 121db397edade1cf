package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times jobs of 1,000 rows with one and with many query stages, from a running client. */
@Command(
    name = "fixed-cost",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark fixed-cost --runs 50")
public final class FixedCostBenchmark implements Callable<Integer> {
  private static final int AGGREGATION_COUNT = 8;

  @Option(names = "--runs", description = "Timed runs of each job, after as many warm-up runs.")
  private int runCount = 30;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FixedCostBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    String chain = "SELECT id, amount FROM events";
    for (int index = 0; index < AGGREGATION_COUNT; index++) {
      chain =
          "SELECT (id + amount) % 1009 AS id, max(id) AS amount FROM (" + chain + ") GROUP BY 1";
    }
    try (SyntheticCluster cluster = new SyntheticCluster(new ClusterSize(3, 2, 1, 8))) {
      cluster.generateInput(2, 500);
      CoordinatorClient client = cluster.createClient();
      NavigableMap<Integer, List<Double>> secondsByStageCount = new TreeMap<>();
      for (int runIndex = -runCount; runIndex < runCount; runIndex++) {
        for (String sql : List.of("SELECT id, amount * 2 AS amount FROM events", chain)) {
          QueryRequest request = cluster.createRequest("small", sql);
          long startNanos = System.nanoTime();
          int stageCount = client.runJob(JobSubmission.of(request), progress -> {}).stages().size();
          double seconds = (System.nanoTime() - startNanos) / 1e9;
          cluster.checkResult(request);
          if (runIndex >= 0) {
            secondsByStageCount
                .computeIfAbsent(stageCount, count -> new ArrayList<>())
                .add(seconds);
          }
        }
      }
      secondsByStageCount.forEach(
          (count, samples) ->
              System.out.println(
                  "stageCount=" + count + ": " + SyntheticCluster.formatSeconds(samples)));
      double addedSeconds =
          SyntheticCluster.getQuantile(secondsByStageCount.lastEntry().getValue(), 0.5)
              - SyntheticCluster.getQuantile(secondsByStageCount.firstEntry().getValue(), 0.5);
      System.out.printf(
          Locale.ROOT,
          "one more stage: %.1f ms%n",
          1000 * addedSeconds / (secondsByStageCount.lastKey() - secondsByStageCount.firstKey()));
    }
    return 0;
  }
}
