package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.store.HotGroupLoad;
import dev.stagewrite.benchmarks.store.StoreCluster;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Overloads one group of a store of six nodes, whose three replicas share their cores. */
@Command(name = "store-overload", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StoreOverloadBenchmark implements Callable<Integer> {
  private static final int NODE_COUNT = 6;
  private static final int REPLICA_COUNT = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  @Option(names = "--directory", required = true, description = "Receives the data and the logs.")
  private Path directory = Path.of("");

  @Option(names = "--replica-cpus", description = "The cores of the group's three nodes.")
  private String replicaCpus = "0";

  @Option(names = "--forwarder-cpus", description = "The cores of the other three nodes.")
  private String forwarderCpus = "1-2";

  @Option(names = "--open-files", description = "Each node's limit on open files.")
  private int descriptorLimit = 1024;

  @Option(names = "--base-port", description = "The first of 60 free ports.")
  private int basePort = 7300;

  @Option(names = "--threads", split = ",", description = "The concurrent requests of each run.")
  private List<Integer> threadCounts = List.of(32, 32, 320, 3200, 32);

  @Option(names = "--seconds", description = "The duration of each run.")
  private int seconds = 20;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreOverloadBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    StoreCluster cluster = new StoreCluster(NODE_COUNT, basePort, node -> "127.0.0.1");
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    cluster.startNodes(
        Files.createDirectories(directory),
        directory,
        node ->
            List.of(
                "prlimit",
                "--nofile=" + descriptorLimit,
                "taskset",
                "-c",
                node < REPLICA_COUNT ? replicaCpus : forwarderCpus));
    HotGroupLoad load = new HotGroupLoad(cluster, HotGroupLoad.Workload.MIXED);
    for (int threadCount : threadCounts) {
      String figures = load.measureLoad(threadCount, Duration.ofSeconds(seconds));
      System.out.println(figures + " secondsUntilReady=" + measureRecovery(cluster));
    }
    return 0;
  }

  static String measureRecovery(StoreCluster cluster) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!cluster.getEndpoints().stream().allMatch(StoreOverloadBenchmark::isReady)) {
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        return "over " + RECOVERY_TIMEOUT.toSeconds();
      }
      Thread.sleep(200);
    }
    return Long.toString(Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
  }

  private static boolean isReady(String endpoint) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(endpoint + "/healthz").toURL().openConnection();
      connection.setConnectTimeout(2000);
      connection.setReadTimeout(2000);
      return connection.getResponseCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }
}
