package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.reference.ReferenceQuery;
import dev.stagewrite.benchmarks.reference.ReferenceRunner;
import dev.stagewrite.benchmarks.reference.SkewedInput;
import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.benchmarks.suite.ResultChecker;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times the reference queries on a local multi-process cluster, alternating with the peers on the
 * same CPUs, inputs and store. Every result is checked.
 */
@Command(
    name = "reference",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark reference --query invoice_lines --peers spark,comet")
public final class ReferenceBenchmark implements Callable<Integer> {
  private static final double REPLAY_RATE = 0.04;

  @Option(names = "--query", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<ReferenceQuery> queries = List.of(ReferenceQuery.INVOICE_LINES);

  @Option(
      names = "--peers",
      split = ",",
      description =
          "Any of spark, comet and connector (Spark with Stagewrite's writer), each with optional +SETTING=VALUE suffixes. They are fetched from Maven Central.")
  private List<String> peerDescriptions = List.of();

  @Option(names = "--peers-only", description = "Do not time the Stagewrite cluster.")
  private boolean isPeersOnly;

  @Option(names = "--local", description = "Read and write local files instead of the store.")
  private boolean isLocal;

  @Option(
      names = "--skewed",
      description = "Also time the cluster on the same rows, with half of them in one file.")
  private boolean hasSkewedRuns;

  @Option(names = "--data", description = "Where generated inputs are cached.")
  private Path dataDirectory = Path.of(".cache/reference");

  @Option(names = "--files", description = "Input files of 160 MB.")
  private int fileCount = 32;

  @Option(names = "--stores", description = "Store nodes.")
  private int storeCount = 3;

  @Option(names = "--runs", description = "Timed runs, after one warm-up run.")
  private int runCount = 3;

  @Option(
      names = "--worker-cpus",
      description = "The CPUs of the worker and of each peer, in taskset's list form.")
  private String workerCpus = "0-7";

  @Option(names = "--slots", description = "The worker's slots.")
  private int slotCount = 8;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ReferenceBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Beside the cache, because hard links cannot cross file systems.
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(dataDirectory).toRealPath().getParent(),
            "stagewrite-benchmark-");
    BenchmarkProcesses.releaseAtExit(directory);
    Map<String, SparkPeer> peers = new LinkedHashMap<>();
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new ClusterSize(isLocal ? 1 : storeCount, 1, 1, slotCount))) {
      BenchmarkProcesses.pinWorkers(cluster, List.of(workerCpus));
      for (String description : peerDescriptions) {
        peers.put(
            description, new SparkPeer(description, workerCpus, cluster.getVariables(), directory));
      }
      Environment environment = Environment.fromVariables(cluster.getVariables());
      Location root = isLocal ? Location.of(directory) : Location.parse("s3://warehouse/benchmark");
      Location localInputs = Location.of(directory.resolve("input"));
      loadInputs(environment, localInputs, root.resolve("input"));
      Location skewedRoot = root.resolve("skewed");
      if (hasSkewedRuns) {
        SkewedInput.writeInputs(environment, localInputs, fileCount, skewedRoot.resolve("input"));
      }
      for (ReferenceQuery query : queries) {
        System.out.printf(
            "query %s, %d files, %s%n",
            query, fileCount, isLocal ? "local files" : storeCount + " store nodes");
        ResultChecker checker =
            new ResultChecker(
                environment,
                query.readSql(),
                query.getInputs(localInputs),
                directory.resolve("check"));
        ReferenceRunner runner = new ReferenceRunner(cluster, environment, query, root, checker);
        ReferenceRunner skewedRunner =
            new ReferenceRunner(cluster, environment, query, skewedRoot, checker);
        for (int runIndex = 0; runIndex <= runCount; runIndex++) {
          if (!isPeersOnly) {
            runner.timeCluster(runIndex, "stagewrite", REPLAY_RATE);
          }
          if (hasSkewedRuns) {
            skewedRunner.timeCluster(runIndex, "stagewrite, skewed input", REPLAY_RATE);
          }
          for (Map.Entry<String, SparkPeer> peer : peers.entrySet()) {
            runner.timePeer(runIndex, peer.getKey(), peer.getValue());
          }
        }
        runner.printSummary();
        skewedRunner.printSummary();
      }
    }
    return 0;
  }

  /**
   * Links the first {@code fileCount} cached files below {@code localInputs}, and uploads them
   * unless the benchmark is local.
   */
  private void loadInputs(Environment environment, Location localInputs, Location inputs)
      throws IOException {
    Location cache = Location.of(dataDirectory);
    Workload.generateInputs(environment, cache, fileCount, Workload.REFERENCE_ROWS_PER_FILE);
    List<String> names =
        Stream.concat(
                Stream.of("rates.parquet"),
                IntStream.range(0, fileCount)
                    .mapToObj(
                        index ->
                            cache.relativize(Workload.getEventsFile(cache, index)).orElseThrow()))
            .toList();
    Files.createDirectories(localInputs.resolve("events").toPath());
    for (String name : names) {
      Files.createLink(localInputs.resolve(name).toPath(), cache.resolve(name).toPath());
    }
    if (!isLocal) {
      environment
          .parallelism()
          .withLimit(4)
          .forEach(
              names,
              name ->
                  environment
                      .store()
                      .putObject(
                          inputs.resolve(name),
                          Payload.ofFile(cache.resolve(name).toPath()),
                          WriteCondition.NONE));
    }
  }
}
