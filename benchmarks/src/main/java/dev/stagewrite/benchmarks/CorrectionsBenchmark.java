package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.benchmarks.suite.CorrectionRunner;
import dev.stagewrite.benchmarks.suite.Dataset;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times upserts and compaction beside Spark, alternating engines on the same cores and store. */
@Command(name = "corrections", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CorrectionsBenchmark implements Callable<Integer> {
  @Option(names = "--scenarios", split = ",")
  private List<CorrectionRunner.Scenario> scenarios = List.of(CorrectionRunner.Scenario.values());

  @Option(names = "--methods", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<CorrectionRunner.Method> methods = List.of(CorrectionRunner.Method.UPSERT);

  @Option(
      names = "--peers",
      split = ",",
      arity = "0..1",
      description = "Any of comet and spark, with +SETTING=VALUE suffixes.")
  private List<String> peerNames = List.of("comet");

  @Option(names = "--scale", description = "1 is a table of 5 GB.")
  private double scale = 0.2;

  @Option(names = "--data", description = "Where generated inputs are kept.")
  private Path dataDirectory = Path.of(".cache/suites");

  @Option(names = "--work-directory")
  private Path workDirectory = Path.of(".cache");

  @Option(names = "--cores")
  private int coreCount = 8;

  @Option(names = "--first-cpu")
  private int firstCpuIndex;

  @Option(names = "--stores")
  private int storeCount = 3;

  @Option(names = "--runs", description = "Timed runs, after one warm-up.")
  private int runCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CorrectionsBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Location dataRoot = Location.of(dataDirectory).resolve("scale-" + scale);
    Dataset.NIGHTLY.generateFiles(Environment.of(new LocalObjectStore()), dataRoot, scale, 0, 1);
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(workDirectory).toRealPath(), "stagewrite-benchmark-");
    BenchmarkProcesses.releaseAtExit(directory);
    String cpus = firstCpuIndex + "-" + (firstCpuIndex + coreCount - 1);
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(storeCount, 1, 1, coreCount))) {
      BenchmarkProcesses.pinWorkers(cluster, List.of(cpus));
      List<ProcessHandle> nodes =
          cluster.getNodes().stream()
              .filter(node -> !node.role().equals("store"))
              .flatMap(node -> node.findProcess().stream())
              .toList();
      CoordinatorClient client =
          CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
      Environment environment = Environment.fromVariables(cluster.getVariables());
      Map<String, SparkPeer> peers = new LinkedHashMap<>();
      for (String name : peerNames) {
        peers.put(name, new SparkPeer(name, cpus, cluster.getVariables(), directory));
      }
      for (CorrectionRunner.Scenario scenario : scenarios) {
        CorrectionRunner runner =
            new CorrectionRunner(
                environment,
                scenario,
                dataRoot.toPath().resolve("nightly/current_events"),
                Location.parse("s3://warehouse/corrections"),
                directory);
        for (int runIndex = -1; runIndex < runCount; runIndex++) {
          String suffix = runIndex < 0 ? " warm-up" : "";
          for (CorrectionRunner.Method method :
              scenario.isCompaction() ? methods.subList(0, 1) : methods) {
            runner.timeStagewrite("stagewrite " + method + suffix, method, client, nodes);
          }
          for (Map.Entry<String, SparkPeer> peer : peers.entrySet()) {
            runner.timePeer(peer.getKey() + suffix, peer.getValue(), client, coreCount);
          }
        }
      }
    }
    return 0;
  }
}
