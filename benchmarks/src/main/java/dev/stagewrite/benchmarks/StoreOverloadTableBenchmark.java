package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.store.HotGroupLoad;
import dev.stagewrite.benchmarks.store.HotGroupLoad.Workload;
import dev.stagewrite.benchmarks.store.StoreCluster;
import dev.stagewrite.benchmarks.store.ThrottledMachines;
import dev.stagewrite.core.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures a store's goodput at multiples of the load that its links or disks can sustain. */
@Command(
    name = "store-overload-table",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nNeeds unshare, nsenter, ip, tc, prlimit and cc.")
public final class StoreOverloadTableBenchmark implements Callable<Integer> {
  private static final int BASE_PORT = 7300;
  private static final int SMALL_BYTES = 60_000;

  /** A bottleneck, and the number of threads that saturates it. */
  private enum Row {
    SMALL_WRITES_40_MBIT(3, 40, 0, 8, Workload.ofUploads(SMALL_BYTES)),
    SMALL_WRITES_200_MBIT(3, 200, 0, 16, Workload.ofUploads(SMALL_BYTES)),
    SMALL_WRITES_50_MS_SYNCS(3, 0, 50, 32, Workload.ofUploads(SMALL_BYTES)),
    SMALL_WRITES_500_MS_SYNCS(3, 0, 500, 48, Workload.ofUploads(SMALL_BYTES)),
    LARGE_WRITES(3, 100, 0, 6, Workload.ofUploads(4 << 20)),
    HOT_OBJECT(6, 100, 0, 8, Workload.ofHotObject(1 << 20, "")),
    LARGE_HOT_OBJECT(5, 100, 0, 4, Workload.ofHotObject(4 << 20, "")),
    HOT_SINGLE_COPY(3, 100, 0, 4, Workload.ofHotObject(4 << 20, ObjectStore.SINGLE_COPY_SUFFIX));

    private final int nodeCount;
    private final int linkMegabits;
    private final int syncMillis;
    private final int threadCount;
    private final Workload workload;

    Row(int nodeCount, int linkMegabits, int syncMillis, int threadCount, Workload workload) {
      this.nodeCount = nodeCount;
      this.linkMegabits = linkMegabits;
      this.syncMillis = syncMillis;
      this.threadCount = threadCount;
      this.workload = workload;
    }
  }

  @Option(names = "--directory", required = true, description = "Receives the data and the logs.")
  private Path directory = Path.of("");

  @Option(names = "--rows", split = ",", description = "The bottlenecks to measure.")
  private List<Row> rows = List.of(Row.values());

  @Option(names = "--factors", split = ",", description = "Multiples of the sustainable load.")
  private List<Integer> factors = List.of(1, 2, 10, 50);

  @Option(names = "--open-files", description = "Each node's limit on open files.")
  private int descriptorLimit = 20_000;

  @Option(names = "--seconds", description = "The duration of each run.")
  private int seconds = 60;

  @Option(names = "--isolated-row", hidden = true)
  private List<Row> isolatedRows = List.of();

  @CommandLine.Spec
  private CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreOverloadTableBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (!isolatedRows.isEmpty()) {
      measureRow(isolatedRows.get(0));
      return 0;
    }
    for (Row row : rows) {
      Stream<String> launcher =
          Stream.of(
              "unshare",
              "--map-root-user",
              "--net",
              "--mount",
              Path.of(System.getProperty("java.home"), "bin/java").toString(),
              "-Xmx1g",
              "-cp",
              System.getProperty("java.class.path"),
              getClass().getName(),
              "--isolated-row=" + row);
      Process process =
          new ProcessBuilder(
                  Stream.concat(
                          launcher, command.commandLine().getParseResult().originalArgs().stream())
                      .toList())
              .inheritIO()
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      if (process.waitFor() != 0) {
        return process.exitValue();
      }
    }
    return 0;
  }

  private void measureRow(Row row) throws IOException, InterruptedException, ExecutionException {
    Path rowDirectory =
        Files.createDirectory(Files.createDirectories(directory).resolve(row.name()));
    ThrottledMachines machines = new ThrottledMachines(row.nodeCount, row.linkMegabits);
    if (row.syncMillis > 0) {
      machines.delaySyncs(rowDirectory, row.syncMillis);
    }
    StoreCluster cluster = new StoreCluster(row.nodeCount, BASE_PORT, ThrottledMachines::getHost);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    cluster.startNodes(
        rowDirectory,
        rowDirectory,
        node ->
            Stream.concat(
                    machines.getCommandPrefix(node).stream(),
                    Stream.of("prlimit", "--nofile=" + descriptorLimit))
                .toList());
    HotGroupLoad load = new HotGroupLoad(cluster, row.workload);
    for (int factor : factors) {
      long earlierElectionCount = countElections(row, rowDirectory);
      String figures = load.measureLoad(factor * row.threadCount, Duration.ofSeconds(seconds));
      System.out.printf(
          "%s factor=%d %s secondsUntilReady=%s elections=%d%n",
          row,
          factor,
          figures,
          StoreOverloadBenchmark.measureRecovery(cluster),
          countElections(row, rowDirectory) - earlierElectionCount);
    }
  }

  private static long countElections(Row row, Path rowDirectory) throws IOException {
    long count = 0;
    for (int node = 0; node < row.nodeCount; node++) {
      count +=
          Files.readAllLines(rowDirectory.resolve("node-" + node + ".log")).stream()
              .filter(line -> line.contains("starts an election"))
              .count();
    }
    return count;
  }
}
