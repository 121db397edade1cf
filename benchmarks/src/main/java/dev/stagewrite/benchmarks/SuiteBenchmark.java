package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.benchmarks.suite.ResultChecker;
import dev.stagewrite.benchmarks.suite.SuiteQuery;
import dev.stagewrite.benchmarks.suite.SuiteReport;
import dev.stagewrite.benchmarks.suite.SuiteRunner;
import dev.stagewrite.benchmarks.suite.UploadedInputs;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times whole suites of queries, alternating engines on the same cores, inputs and store. */
@Command(
    name = "suite",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark suite --queries tpch --workers 4")
public final class SuiteBenchmark implements Callable<Integer> {
  @Option(
      names = "--queries",
      split = ",",
      description = "Suites (nightly, tpch, unordered, output, layout) or queries, such as q5.")
  private List<String> queryNames = List.of("nightly", "tpch");

  @Option(
      names = "--engines",
      split = ",",
      description =
          "Any of stagewrite, comet and spark. A peer takes +SETTING=VALUE and +@FILE suffixes.")
  private List<String> engines = List.of(SuiteReport.STAGEWRITE, "comet");

  @Option(
      names = "--scale",
      description = "1 is 5 GB of nightly events, TPC-H scale factor 10 and 32 reference files.")
  private double scale = 1;

  @Option(
      names = "--data",
      description = "Where generated inputs are kept. Local files are copied to the store.")
  private String dataLocation = ".cache/suites";

  @Option(
      names = "--work-directory",
      description = "Holds the store's data and the peers' shuffles during the run.")
  private Path workDirectory = Path.of(".cache");

  @Option(names = "--cores", description = "The cores of all workers together, and of each peer.")
  private int coreCount = 8;

  @Option(names = "--first-cpu", description = "The index of the first of these cores.")
  private int firstCpuIndex;

  @Option(names = "--workers", description = "Worker processes, which divide the cores.")
  private int workerCount = 1;

  @Option(names = "--stores", description = "Store nodes.")
  private int storeCount = 3;

  @Option(names = "--warm-ups", description = "Untimed runs of each query in each engine.")
  private int warmUpCount = 1;

  @Option(names = "--runs", description = "Timed runs of each query in each engine.")
  private int runCount = 3;

  @Option(
      names = "--deployed",
      description = "Use the store and coordinator that the environment variables name.")
  private boolean isDeployed;

  @Option(
      names = "--prefix",
      description = "The prefix in the store for copied inputs and for outputs.")
  private String prefix = "s3://warehouse/suite";

  @Option(
      names = "--generate-only",
      description = "Write this machine's shard of the inputs, and run nothing.")
  private boolean isGenerateOnly;

  @Option(names = "--shard-index", description = "This machine's shard, from 0.")
  private int shardIndex;

  @Option(names = "--shard-count", description = "The machines that generate inputs together.")
  private int shardCount = 1;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SuiteBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workerCount < 1 || coreCount % workerCount != 0) {
      throw StagewriteException.ofInvalidInput(
          "--workers %d does not divide --cores %d", workerCount, coreCount);
    }
    if (isDataInStore() && !isDeployed) {
      throw StagewriteException.ofInvalidInput("--data %s requires --deployed", dataLocation);
    }
    List<SuiteQuery> queries = SuiteQuery.selectQueries(queryNames);
    Environment environment = Environment.fromVariables(System.getenv());
    queries.stream()
        .map(SuiteQuery::dataset)
        .distinct()
        .forEach(
            dataset ->
                dataset.generateFiles(environment, getDataRoot(), scale, shardIndex, shardCount));
    if (isGenerateOnly) {
      return 0;
    }
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(workDirectory).toRealPath(), "stagewrite-benchmark-");
    BenchmarkProcesses.releaseAtExit(directory);
    if (isDeployed) {
      return runQueries(queries, System.getenv(), List.of(), directory);
    }
    int slotCount = coreCount / workerCount;
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(storeCount, 1, workerCount, slotCount))) {
      BenchmarkProcesses.pinWorkers(
          cluster,
          IntStream.range(0, workerCount)
              .mapToObj(index -> formatCpus(index * slotCount, slotCount))
              .toList());
      return runQueries(
          queries,
          cluster.getVariables(),
          cluster.getNodes().stream()
              .filter(node -> !node.role().equals("store"))
              .flatMap(node -> node.findProcess().stream())
              .toList(),
          directory);
    }
  }

  private boolean isDataInStore() {
    return dataLocation.startsWith("s3:");
  }

  private Location getDataRoot() {
    return Location.parse(dataLocation).resolve("scale-" + scale);
  }

  private String formatCpus(int offset, int count) {
    return (firstCpuIndex + offset) + "-" + (firstCpuIndex + offset + count - 1);
  }

  private int runQueries(
      List<SuiteQuery> queries,
      Map<String, String> variables,
      List<ProcessHandle> nodes,
      Path directory)
      throws IOException, InterruptedException {
    Map<String, SparkPeer> peers = new LinkedHashMap<>();
    Environment environment = Environment.fromVariables(variables);
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(variables);
    Location inputRoot = isDataInStore() ? getDataRoot() : Location.parse(prefix).resolve("input");
    SuiteRunner runner =
        new SuiteRunner(
            environment,
            inputRoot,
            Location.parse(prefix).resolve("output"),
            coreCount,
            new SuiteReport());
    Path localRoot = isDataInStore() ? directory : getDataRoot().toPath();
    UploadedInputs uploads = new UploadedInputs(environment, localRoot, inputRoot);
    for (int index = 0; index < queries.size(); index++) {
      SuiteQuery query = queries.get(index);
      for (String engine : engines) {
        // A failed write ends its peer.
        if (!engine.equals(SuiteReport.STAGEWRITE)
            && !(peers.containsKey(engine) && peers.get(engine).getProcess().isAlive())) {
          peers.put(engine, new SparkPeer(engine, formatCpus(0, coreCount), variables, directory));
        }
      }
      if (!isDataInStore()) {
        uploads.prepareInputs(queries.subList(index, queries.size()));
      }
      try {
        ResultChecker checker =
            new ResultChecker(
                environment,
                query.sql(),
                query.getInputs(getDataRoot()),
                localRoot.resolve("expected"));
        for (int runIndex = -warmUpCount; runIndex < runCount; runIndex++) {
          if (engines.contains(SuiteReport.STAGEWRITE)) {
            runner.timeStagewrite(query, checker, runIndex < 0, client.orElseThrow(), nodes);
          }
          for (Map.Entry<String, SparkPeer> peer : peers.entrySet()) {
            runner.timePeer(query, checker, runIndex < 0, peer.getKey(), peer.getValue());
          }
        }
      } catch (IOException | RuntimeException e) {
        runner.report().addFailure(query, e);
      }
    }
    runner.report().printSummary();
    return runner.report().hasFailures() ? 1 : 0;
  }
}
