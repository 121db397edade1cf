package dev.stagewrite.benchmarks;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.InputLoader;
import dev.stagewrite.query.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the reference workload on a local multi-process cluster, and checks each result. */
@Command(name = "reference", mixinStandardHelpOptions = true)
public final class ReferenceBenchmark implements Callable<Integer> {
  private static final int REFERENCE_FILE_COUNT = 32;
  private static final String EXPECTED_TOTALS = "44029389 43197990325.84";

  @Option(names = "--data", description = "Where generated inputs are cached.")
  private Path dataDirectory = Path.of(".cache/reference");

  @Option(names = "--runs", description = "Timed runs, after one warm-up run.")
  private int runCount = 3;

  @Option(names = "--worker-cpus", description = "The CPUs of the workers, in taskset's list form.")
  private String workerCpus = "0-7";

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ReferenceBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("stagewrite-benchmark-");
    try (LocalCluster cluster = LocalCluster.start(directory, new ClusterSize(1, 1, 1, 8))) {
      Environment environment = Environment.fromVariables(cluster.getVariables());
      Location root = Location.parse("s3://warehouse/input");
      Location localRoot = Location.of(dataDirectory);
      Workload.generateInputs(
          environment, localRoot, REFERENCE_FILE_COUNT, Workload.REFERENCE_ROWS_PER_FILE);
      environment
          .store()
          .forEachPage(
              localRoot,
              ObjectStore.Depth.DESCENDANTS,
              page ->
                  environment
                      .parallelism()
                      .withLimit(4)
                      .forEach(
                          page.objects(),
                          file ->
                              environment
                                  .store()
                                  .putObject(
                                      root.resolve(
                                          localRoot.relativize(file.location()).orElseThrow()),
                                      Payload.ofFile(file.location().toPath()),
                                      WriteCondition.NONE)));
      for (Node node : cluster.getNodes()) {
        if (node.role().equals("worker")) {
          new ProcessBuilder("taskset", "-a", "-p", "-c", workerCpus, String.valueOf(node.pid()))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start()
              .waitFor();
        }
      }
      for (int run = 0; run <= runCount; run++) {
        timeRun(cluster, environment, root, run);
      }
    } finally {
      Engine.deleteRecursively(directory);
    }
    return 0;
  }

  private static void timeRun(
      LocalCluster cluster, Environment environment, Location root, int run) {
    Location table = Location.parse("s3://warehouse/invoice_lines");
    JobSubmission submission =
        new JobSubmission(
            QueryRequest.of(
                "run-" + run, table, Workload.readInvoiceQuery(), Workload.getInputs(root)),
            0.04,
            0);
    Map<String, Double> cpuBefore = readCpuSeconds(cluster);
    long startNanos = System.nanoTime();
    JobProgress progress =
        CoordinatorClient.fromVariables(cluster.getVariables())
            .orElseThrow()
            .runJob(submission, update -> {});
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> cpuSeconds = readCpuSeconds(cluster);
    cpuBefore.forEach((role, seconds) -> cpuSeconds.merge(role, -seconds, Double::sum));
    try (Engine engine = new Engine(Engine.getDefaultScratchRoot(), 8)) {
      TableMetadata metadata = Table.at(environment, table).loadHead().metadata();
      List<InputFile> files =
          SnapshotFiles.mapDataFiles(
              environment,
              metadata,
              metadata.currentSnapshot(),
              file -> new InputFile(Location.parse(file.location()), file.fileSizeInBytes(), null));
      InputLoader.loadInput(
          environment,
          engine,
          new PinnedInput("result", List.of(), files),
          Set.of("total_charge"),
          engine.getDirectory().resolve("result"));
      String totals =
          engine
              .query(
                  "SELECT count(*) || ' ' || sum(total_charge) FROM result",
                  row -> row.getString(1))
              .get(0);
      if (!totals.equals(EXPECTED_TOTALS)) {
        throw new IllegalStateException(
            "Row count and sum are " + totals + "; expected " + EXPECTED_TOTALS);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s wall=%.2f s, CPU worker=%.1f store=%.1f coordinator=%.1f s, commit=%.0f ms, output=%d MB, batches=%d, replays=%d, rows and sum=%s%n",
        run == 0 ? "warm-up" : "run " + run,
        wallSeconds,
        cpuSeconds.get("worker"),
        cpuSeconds.get("store"),
        cpuSeconds.get("coordinator"),
        progress.commitLatencyMillis(),
        progress.sizeBytes() / 1_000_000,
        progress.batchCount(),
        progress.replayCount(),
        EXPECTED_TOTALS);
  }

  private static Map<String, Double> readCpuSeconds(LocalCluster cluster) {
    return cluster.getNodes().stream()
        .collect(
            Collectors.toMap(
                Node::role,
                node ->
                    node.findProcess()
                            .orElseThrow()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toMillis()
                        / 1000.0,
                Double::sum));
  }
}
