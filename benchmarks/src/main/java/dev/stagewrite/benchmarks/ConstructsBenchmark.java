package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.benchmarks.suite.ConstructRunner;
import dev.stagewrite.benchmarks.suite.ConstructRunner.Comparison;
import dev.stagewrite.benchmarks.suite.ConstructRunner.Timing;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times each SQL construct at two sizes, with and without a hot key, beside plain DuckDB. It exits
 * 1 if a job fails, has other rows, or exceeds a limit.
 */
@Command(
    name = "constructs",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark constructs --queries exists,medians")
public final class ConstructsBenchmark implements Callable<Integer> {
  private static final int SIZE_FACTOR = 10;
  private static final double MAXIMUM_RATIO = 2;

  @Option(names = "--queries", split = ",", description = "Names in constructs.sql; all if absent.")
  private List<String> queryNames = List.of();

  @Option(
      names = "--rows",
      description = "The rows of the small input. The large has ten times as many.")
  private long rowCount = 1_000_000;

  @Option(names = "--hot-percent", split = ",", description = "The shares of the rows in one key.")
  private List<Integer> hotPercents = List.of(0, 45);

  @Option(names = "--timeout-seconds", description = "The time after which a run is aborted.")
  private int timeoutSeconds = 60;

  private boolean hasFailures;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ConstructsBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> queries = ConstructRunner.readQueries();
    if (!queries.keySet().containsAll(queryNames)) {
      throw StagewriteException.ofInvalidInput(
          "--queries %s must be among %s", queryNames, queries.keySet());
    }
    queries.keySet().removeIf(name -> !queryNames.isEmpty() && !queryNames.contains(name));
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    try (SyntheticCluster cluster =
        new SyntheticCluster(
            new ClusterSize(1, 1, 1, Runtime.getRuntime().availableProcessors()))) {
      System.out.println(
          "| Query | Hot key, % | Small: job, s (CPU) | Plain | Large: job | Plain | Exceeded limits |\n|---|---|---|---|---|---|---|");
      for (int hotPercent : hotPercents) {
        ConstructRunner small = new ConstructRunner(cluster, rowCount, hotPercent, timeout);
        ConstructRunner large =
            new ConstructRunner(cluster, rowCount * SIZE_FACTOR, hotPercent, timeout);
        for (Map.Entry<String, String> query : queries.entrySet()) {
          System.out.printf(
              "| `%s` | %d | %s |%n",
              query.getKey(),
              hotPercent,
              measureQuery(small, large, query.getValue(), query.getKey().startsWith("refresh")));
        }
      }
    }
    return hasFailures ? 1 : 0;
  }

  private String measureQuery(
      ConstructRunner smallRunner, ConstructRunner largeRunner, String sql, boolean isRefresh)
      throws InterruptedException {
    try {
      // The first run loads and compiles the code.
      smallRunner.compareQuery(sql, isRefresh);
      Comparison small = smallRunner.compareQuery(sql, isRefresh);
      Comparison large = largeRunner.compareQuery(sql, isRefresh);
      List<String> violations = listViolations(small, large);
      hasFailures |= !violations.isEmpty();
      return String.join(
          " | ",
          formatTiming(small.job()),
          formatTiming(small.plain()),
          formatTiming(large.job()),
          formatTiming(large.plain()),
          String.join(", ", violations));
    } catch (IOException | IllegalStateException e) {
      hasFailures = true;
      return "| | | | " + e.getMessage();
    }
  }

  /** Compares CPU times. The ratio is that of the added time, which omits a job's fixed cost. */
  private List<String> listViolations(Comparison small, Comparison large) {
    List<String> violations = new ArrayList<>();
    double ratio =
        (large.job().cpuSeconds() - small.job().cpuSeconds())
            / (large.plain().cpuSeconds() - small.plain().cpuSeconds());
    if (ratio > MAXIMUM_RATIO) {
      violations.add(String.format(Locale.ROOT, "%.1f times plain", ratio));
    }
    double growth = large.job().cpuSeconds() / small.job().cpuSeconds();
    if (growth
        > SIZE_FACTOR * Math.log((double) rowCount * SIZE_FACTOR) / Math.log((double) rowCount)) {
      violations.add(String.format(Locale.ROOT, "grows %.0f times", growth));
    }
    return violations;
  }

  private static String formatTiming(Timing timing) {
    return String.format(Locale.ROOT, "%.1f (%.1f)", timing.wallSeconds(), timing.cpuSeconds());
  }
}
