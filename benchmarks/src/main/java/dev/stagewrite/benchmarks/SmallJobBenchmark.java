package dev.stagewrite.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a job of 1,000 rows: through a running client, with {@code bin/stagewrite} on a running
 * cluster, and with {@code bin/stagewrite} alone.
 */
@Command(
    name = "small-job",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark small-job --runs 20")
public final class SmallJobBenchmark implements Callable<Integer> {
  private static final int WARM_UP_RUN_COUNT = 3;
  private static final int ROW_COUNT = 1000;
  private static final String SQL = "SELECT id, amount * 2 AS amount FROM events";

  @Option(names = "--runs", description = "Timed runs of each kind, after three warm-up runs.")
  private int runCount = 10;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SmallJobBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    try (SyntheticCluster cluster = new SyntheticCluster(new ClusterSize(3, 2, 1, 4))) {
      cluster.generateInput(1, ROW_COUNT);
      Map<String, List<Double>> seconds = new LinkedHashMap<>();
      for (int runIndex = -WARM_UP_RUN_COUNT; runIndex < runCount; runIndex++) {
        Map<String, Double> run = new LinkedHashMap<>();
        QueryRequest request = cluster.createRequest("small", SQL);
        long startNanos = System.nanoTime();
        cluster.createClient().runJob(JobSubmission.of(request), progress -> {});
        run.put("running client, running cluster", (System.nanoTime() - startNanos) / 1e9);
        cluster.checkResult(request);
        run.put(
            "command, running cluster",
            timeCommand(
                cluster.getCluster().getVariables(), "s3://warehouse/input", request.table()));
        cluster.checkResult(request);
        Location localTable = Location.of(cluster.getDirectory().resolve("local"));
        run.put(
            "command, in process, local files",
            timeCommand(Map.of(), cluster.getLocalFile(0).toString(), localTable));
        cluster.checkResult(QueryRequest.of("check", localTable, SQL, Map.of()));
        if (runIndex >= 0) {
          run.forEach(
              (kind, value) ->
                  seconds.computeIfAbsent(kind, unused -> new ArrayList<>()).add(value));
        }
      }
      seconds.forEach(
          (kind, samples) ->
              System.out.println(kind + ": " + SyntheticCluster.formatSeconds(samples)));
    }
    return 0;
  }

  private static double timeCommand(Map<String, String> variables, String input, Location table)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bin/stagewrite",
                "run",
                "--sql",
                SQL,
                "--input",
                "events=" + input,
                "--table",
                table.uri())
            .redirectErrorStream(true);
    builder.environment().remove("STAGEWRITE_COORDINATORS");
    builder.environment().putAll(variables);
    long startNanos = System.nanoTime();
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("The command failed: " + output);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
