package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many jobs of mixed sizes at once, and reports their latencies and the slots' use. */
@Command(
    name = "many-jobs",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark many-jobs --jobs 1000 --concurrency 200")
public final class ManyJobsBenchmark implements Callable<Integer> {
  private static final int FILE_COUNT = 16;
  private static final int ROWS_PER_FILE = 100_000;

  /** Of 20 consecutive jobs, one is large, three are medium, and the others are small. */
  private enum Kind {
    SMALL("SELECT id FROM events WHERE id < 1000"),
    MEDIUM("SELECT min(id) AS id FROM events GROUP BY hash(id) % 400000 HAVING min(id) % 100 = 0"),
    LARGE("SELECT id FROM events WHERE levenshtein(md5(id::VARCHAR), sha256(id::VARCHAR)) < 46");

    private final String sql;

    Kind(String sql) {
      this.sql = sql;
    }

    static Kind of(int jobIndex) {
      return jobIndex % 20 == 0 ? LARGE : jobIndex % 5 == 0 ? MEDIUM : SMALL;
    }
  }

  private record Run(Kind kind, QueryRequest request, double seconds, JobProfile profile) {}

  @Option(names = "--jobs", description = "Jobs in all.")
  private int jobCount = 1000;

  @Option(names = "--concurrency", description = "Clients, each of which runs one job at a time.")
  private int clientCount = 200;

  @Option(names = "--workers", description = "Worker processes.")
  private int workerCount = 2;

  @Option(names = "--slots", description = "Slots of each worker.")
  private int slotCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ManyJobsBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    ExecutorService clients = Executors.newFixedThreadPool(clientCount);
    try (SyntheticCluster cluster =
        new SyntheticCluster(new ClusterSize(1, 1, workerCount, slotCount))) {
      cluster.generateInput(FILE_COUNT, ROWS_PER_FILE);
      CoordinatorClient client = cluster.createClient();
      long startNanos = System.nanoTime();
      List<CompletableFuture<Run>> pending =
          IntStream.range(0, jobCount)
              .mapToObj(
                  index ->
                      CompletableFuture.supplyAsync(() -> runJob(cluster, client, index), clients))
              .toList();
      List<Run> runs = pending.stream().map(CompletableFuture::join).toList();
      printTotals(cluster, runs, (System.nanoTime() - startNanos) / 1e9);
      for (Kind kind : Kind.values()) {
        List<Run> selected = runs.stream().filter(run -> run.kind() == kind).toList();
        System.out.printf(
            "%s: submit to commit %s; planning %s; commit %s%n",
            kind,
            formatQuantiles(selected, Run::seconds),
            formatQuantiles(selected, run -> run.profile().planningMillis() / 1e3),
            formatQuantiles(selected, run -> run.profile().commitMillis() / 1e3));
      }
      for (Run run : runs) {
        cluster.checkResult(run.request());
      }
    } finally {
      clients.shutdownNow();
    }
    return 0;
  }

  private static Run runJob(SyntheticCluster cluster, CoordinatorClient client, int jobIndex) {
    Kind kind = Kind.of(jobIndex);
    QueryRequest request = cluster.createRequest("table" + jobIndex, kind.sql);
    long startNanos = System.nanoTime();
    JobProgress outcome = client.runJob(JobSubmission.of(request), progress -> {});
    return new Run(
        kind, request, (System.nanoTime() - startNanos) / 1e9, client.getProfile(outcome.key()));
  }

  private void printTotals(SyntheticCluster cluster, List<Run> runs, double wallSeconds) {
    List<StageProfile> stages =
        runs.stream().flatMap(run -> run.profile().stages().stream()).toList();
    double computeSeconds =
        stages.stream().mapToDouble(stage -> stage.batchTimes().computeMillis() / 1e3).sum();
    System.out.printf(
        Locale.ROOT,
        "wall=%.1f s, slots busy with winning attempts=%.0f%%, retries=%d, CPU s: workers=%.0f coordinator=%.0f store=%.0f%n",
        wallSeconds,
        100 * computeSeconds / (wallSeconds * workerCount * slotCount),
        stages.stream().mapToInt(StageProfile::retryCount).sum(),
        cluster.sumCpuSeconds("worker"),
        cluster.sumCpuSeconds("coordinator"),
        cluster.sumCpuSeconds("store"));
  }

  private static String formatQuantiles(List<Run> runs, ToDoubleFunction<Run> getSeconds) {
    List<Double> samples = runs.stream().map(getSeconds::applyAsDouble).toList();
    return String.format(
        Locale.ROOT,
        "p50=%.1f p99=%.1f max=%.1f s",
        SyntheticCluster.getQuantile(samples, 0.5),
        SyntheticCluster.getQuantile(samples, 0.99),
        SyntheticCluster.getQuantile(samples, 1));
  }
}
