package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.suite.Engine;
import dev.stagewrite.benchmarks.suite.EngineSpec;
import dev.stagewrite.benchmarks.suite.ResultChecker;
import dev.stagewrite.benchmarks.suite.SparkEngine;
import dev.stagewrite.benchmarks.suite.StagewriteEngine;
import dev.stagewrite.benchmarks.suite.SuiteQuery;
import dev.stagewrite.benchmarks.suite.SuiteReport;
import dev.stagewrite.benchmarks.suite.SuiteRunner;
import dev.stagewrite.benchmarks.suite.TrinoEngine;
import dev.stagewrite.benchmarks.suite.UploadedInputs;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      description =
          "Suites (nightly, tpch, unordered, window, output, layout) or queries, such as q5.")
  private List<String> queryNames = List.of("nightly", "tpch");

  @Option(
      names = "--engines",
      split = ",",
      description =
          "Any of stagewrite, comet, spark and trino. A peer takes /VARIANT suffixes, and then +SETTING=VALUE; Spark also +@FILE.")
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
      description =
          "Holds the store's data and the peers' shuffles during the run, and a failed peer's log afterwards.")
  private Path workDirectory = Path.of(".cache");

  @Option(names = "--cores", description = "The cores of all workers together, and of each peer.")
  private int coreCount = 8;

  @Option(names = "--first-cpu", description = "The index of the first of these cores.")
  private int firstCpuIndex;

  @Option(
      names = "--workers",
      split = ",",
      description =
          "Worker processes, which divide the cores. Each count is a cluster, and the clusters alternate.")
  private List<Integer> workerCounts = List.of(1);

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
    for (int workerCount : workerCounts) {
      if (workerCount < 1 || coreCount % workerCount != 0) {
        throw StagewriteException.ofInvalidInput(
            "--workers %d does not divide --cores %d", workerCount, coreCount);
      }
    }
    if (isDataInStore() && !isDeployed) {
      throw StagewriteException.ofInvalidInput("--data %s requires --deployed", dataLocation);
    }
    List<EngineSpec> specs = engines.stream().map(EngineSpec::parse).toList();
    List<SuiteQuery> queries = SuiteQuery.selectQueries(queryNames);
    Environment environment = Environment.fromVariables(System.getenv());
    queries.stream()
        .map(SuiteQuery::dataset)
        .distinct()
        .forEach(
            dataset ->
                dataset.generateFiles(environment, getDataRoot(), scale, shardIndex, shardCount));
    if (!isDataInStore() && shardCount == 1) {
      // Caches the expected results while no engine holds memory.
      for (SuiteQuery query : queries) {
        createChecker(environment, query, getDataRoot().toPath());
      }
    }
    if (isGenerateOnly) {
      return 0;
    }
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(workDirectory).toRealPath(), "stagewrite-benchmark-");
    BenchmarkProcesses.releaseAtExit(directory);
    if (isDeployed) {
      Map<String, Engine> clusters = new LinkedHashMap<>();
      if (engines.contains(SuiteReport.STAGEWRITE)) {
        clusters.put(SuiteReport.STAGEWRITE, connectToCluster(System.getenv(), List.of()));
      }
      return runQueries(
          queries,
          createEngines(specs, clusters, System.getenv(), directory),
          environment,
          directory);
    }
    // The shutdown hook ends the processes.
    Map<String, Engine> clusters = new LinkedHashMap<>();
    LocalCluster firstCluster =
        LocalCluster.start(directory.resolve("cluster"), getClusterSize(workerCounts.get(0)));
    for (int workerCount : workerCounts) {
      LocalCluster cluster =
          clusters.isEmpty()
              ? firstCluster
              : BenchmarkProcesses.startOnSameStore(
                  firstCluster,
                  directory.resolve("cluster-" + clusters.size()),
                  getClusterSize(workerCount));
      int slotCount = coreCount / workerCount;
      BenchmarkProcesses.pinNodes(cluster, "coordinator", List.of(formatCpus(0, coreCount)));
      BenchmarkProcesses.pinWorkers(
          cluster,
          IntStream.range(0, workerCount)
              .mapToObj(index -> formatCpus(index * slotCount, slotCount))
              .toList());
      clusters.put(
          SuiteReport.STAGEWRITE + (workerCounts.size() == 1 ? "" : "-" + workerCount),
          connectToCluster(cluster.getVariables(), cluster.getNodes()));
    }
    Map<String, String> variables = firstCluster.getVariables();
    return runQueries(
        queries,
        createEngines(specs, clusters, variables, directory),
        Environment.fromVariables(variables),
        directory);
  }

  private ClusterSize getClusterSize(int workerCount) {
    return new ClusterSize(storeCount, 1, workerCount, coreCount / workerCount);
  }

  private static Engine connectToCluster(Map<String, String> variables, List<Node> localNodes) {
    return new StagewriteEngine(
        Environment.fromVariables(variables),
        CoordinatorClient.fromVariables(variables).orElseThrow(),
        localNodes.stream()
            .filter(node -> !node.role().equals("store"))
            .flatMap(node -> node.findProcess().stream())
            .toList());
  }

  /** The variants of a peer share one process. */
  private Map<EngineSpec, Engine> createEngines(
      List<EngineSpec> specs,
      Map<String, Engine> clusters,
      Map<String, String> variables,
      Path directory) {
    Map<EngineSpec, Engine> enginesBySpec = new LinkedHashMap<>();
    Map<String, Engine> peers = new HashMap<>();
    String cpus = formatCpus(0, coreCount);
    for (EngineSpec spec : specs) {
      if (spec.kind().equals(SuiteReport.STAGEWRITE)) {
        clusters.forEach(
            (name, engine) ->
                enginesBySpec.put(new EngineSpec(name, List.of(), List.of()), engine));
      } else {
        enginesBySpec.put(
            spec,
            peers.computeIfAbsent(
                spec.describeProcess(),
                description ->
                    spec.kind().equals("trino")
                        ? new TrinoEngine(spec.processSettings(), cpus, variables, directory)
                        : new SparkEngine(description, cpus, variables, directory)));
      }
    }
    return enginesBySpec;
  }

  private ResultChecker createChecker(Environment environment, SuiteQuery query, Path localRoot)
      throws IOException {
    return new ResultChecker(
        environment, query.sql(), query.getInputs(getDataRoot()), localRoot.resolve("expected"));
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
      Map<EngineSpec, Engine> enginesBySpec,
      Environment environment,
      Path directory)
      throws IOException, InterruptedException {
    Location inputRoot = isDataInStore() ? getDataRoot() : Location.parse(prefix).resolve("input");
    SuiteRunner runner =
        new SuiteRunner(
            environment,
            inputRoot,
            Location.parse(prefix).resolve("output"),
            coreCount,
            warmUpCount,
            runCount,
            new SuiteReport());
    Path localRoot = isDataInStore() ? directory : getDataRoot().toPath();
    UploadedInputs uploads = new UploadedInputs(environment, localRoot, inputRoot);
    for (int index = 0; index < queries.size(); index++) {
      SuiteQuery query = queries.get(index);
      if (!isDataInStore()) {
        uploads.prepareInputs(queries.subList(index, queries.size()));
      }
      runner.timeQuery(query, createChecker(environment, query, localRoot), enginesBySpec);
    }
    runner.report().printSummary();
    return runner.report().hasFailures() ? 1 : 0;
  }
}
