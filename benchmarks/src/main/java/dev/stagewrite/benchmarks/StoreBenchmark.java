package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.store.StoreCluster;
import dev.stagewrite.benchmarks.store.StoreCluster.Kind;
import dev.stagewrite.benchmarks.store.StoreLoad;
import dev.stagewrite.store.backend.CachePolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the bundled store, alternately with MinIO and SeaweedFS on the same cores. */
@Command(
    name = "store",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = {
      "",
      "Example:",
      "  micromamba create -y -p /tmp/peers -c conda-forge minio-server seaweedfs",
      "  bin/benchmark store --stores stagewrite,minio,minio_cluster,seaweedfs --peer-programs /tmp/peers/bin"
    })
public final class StoreBenchmark implements Callable<Integer> {
  private static final int PORTS_PER_STORE = 40;
  private static final long RECOVERY_MILLIS = 4000;

  @Option(
      names = "--stores",
      split = ",",
      description = "Any of stagewrite, minio, minio_cluster and seaweedfs.")
  private List<Kind> kinds = List.of(Kind.STAGEWRITE);

  @Option(names = "--peer-programs", description = "The directory of the programs minio and weed.")
  private Path peerPrograms = Path.of("/usr/local/bin");

  @Option(
      names = "--minio-host",
      description =
          "The local address of minio_cluster. In a container, MinIO requires one that is not a loopback address.")
  private String minioHost = "127.0.0.1";

  @Option(names = "--server-cpus", description = "The cores of all server processes.")
  private String serverCpus = "0-7";

  @Option(names = "--client-cpus", description = "The cores of this process.")
  private String clientCpus = "8-11";

  @Option(
      names = "--base-port",
      description = "The first of 160 free ports. SeaweedFS also uses ports that are 10000 higher.")
  private int basePort = 7100;

  @Option(names = "--threads", description = "The concurrent small requests.")
  private int threadCount = 192;

  @Option(names = "--seconds", description = "The duration of each load of small requests.")
  private int seconds = 4;

  @Option(names = "--warmups", description = "The runs before the measured ones.")
  private int warmupCount = 1;

  @Option(
      names = "--jit-seconds",
      description = "The further warm-up of the bundled store, whose JIT compiler needs it.")
  private int jitSeconds = 50;

  @Option(
      names = "--cache",
      description = "The hint on large objects: BYPASS, as on a job's data files, or KEEP.")
  private CachePolicy cachePolicy = CachePolicy.BYPASS;

  @Option(names = "--runs", description = "The measured runs.")
  private int runCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new StoreBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    new ProcessBuilder(
            "taskset", "-a", "-p", "-c", clientCpus, Long.toString(ProcessHandle.current().pid()))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
    Path directory = Files.createTempDirectory("stagewrite-store-benchmark");
    List<StoreCluster> clusters =
        kinds.stream()
            .map(
                kind ->
                    new StoreCluster(
                        kind, basePort + PORTS_PER_STORE * kinds.indexOf(kind), minioHost))
            .toList();
    // A hook, so that an interrupted benchmark leaves no processes or data either.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  clusters.forEach(StoreCluster::close);
                  try {
                    new ProcessBuilder("rm", "-rf", directory.toString()).start().onExit().join();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
    Map<Kind, StoreLoad> loads = new LinkedHashMap<>();
    for (StoreCluster cluster : clusters) {
      cluster.startNodes(directory.resolve(cluster.getKind().name()), peerPrograms, serverCpus);
      loads.put(
          cluster.getKind(), new StoreLoad(cluster, threadCount, Duration.ofSeconds(seconds)));
    }
    for (StoreCluster cluster : clusters) {
      if (cluster.getKind() == Kind.STAGEWRITE) {
        warmUpCompiler(cluster);
      }
    }
    for (int run = 1 - warmupCount; run <= runCount; run++) {
      for (Map.Entry<Kind, StoreLoad> load : loads.entrySet()) {
        String label =
            String.format(
                Locale.ROOT, "%-7s %-13s", run < 1 ? "warm-up" : "run " + run, load.getKey());
        System.out.println(label + " 1 KB: " + load.getValue().measureSmallObjects());
        clusters.get(kinds.indexOf(load.getKey())).waitUntilIdle();
        System.out.println(label + " 36 MB: " + load.getValue().measureLargeObjects(cachePolicy));
      }
    }
    for (StoreCluster cluster : clusters) {
      if (cluster.getKind() == Kind.STAGEWRITE) {
        measureFailover(cluster);
      }
    }
    return 0;
  }

  private void warmUpCompiler(StoreCluster cluster)
      throws InterruptedException, ExecutionException {
    StoreLoad load = new StoreLoad(cluster, threadCount, Duration.ofSeconds(seconds));
    for (long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(jitSeconds);
        System.nanoTime() < endNanos; ) {
      System.out.println(
          "JIT warm-up: "
              + load.measureSmallObjects()
              + "; "
              + load.measureLargeObjects(cachePolicy));
    }
  }

  /** Each node leads one group, so the loss of any node is the loss of a leader. */
  private void measureFailover(StoreCluster cluster)
      throws IOException, InterruptedException, ExecutionException {
    StoreLoad load = new StoreLoad(cluster, 16, Duration.ofSeconds(seconds));
    System.out.println(
        "longest write with a leader paused: "
            + load.measureFailover(cluster, 0, "STOP").toMillis()
            + " ms");
    cluster.sendSignal(0, "CONT");
    Thread.sleep(RECOVERY_MILLIS);
    System.out.println(
        "longest write with a leader killed: "
            + load.measureFailover(cluster, 1, "KILL").toMillis()
            + " ms");
  }
}
