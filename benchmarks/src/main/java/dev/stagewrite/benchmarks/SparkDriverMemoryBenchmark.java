package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the Spark driver's live heap in a write of many tasks, each with one row of 14 columns,
 * to local files.
 */
@Command(name = "spark-driver-memory", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SparkDriverMemoryBenchmark implements Callable<Integer> {
  /** Tasks run in another process, so that their write buffers do not count as the driver's. */
  private static final String EXECUTOR_SETTINGS =
      "+spark.master=local-cluster[1,8,4096]+spark.executor.memory=4g+spark.master.rest.enabled=false";

  @Option(names = "--tasks", description = "Tasks of the write stage.")
  private int taskCount = 250_000;

  @Option(
      names = "--peers",
      split = ",",
      description = "noop is Spark without a writer; spark is Iceberg's writer.")
  private List<String> peerDescriptions = List.of("noop", "connector", "spark");

  @Option(names = "--cpus", description = "The CPUs of Spark, in taskset's list form.")
  private String cpus = "0-" + (Runtime.getRuntime().availableProcessors() - 1);

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SparkDriverMemoryBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    String columns =
        IntStream.range(0, 7)
            .mapToObj(
                index ->
                    "id + "
                        + index
                        + " AS number_"
                        + index
                        + ", md5(STRING(id + "
                        + index
                        + ")) AS text_"
                        + index)
            .collect(Collectors.joining(", "));
    String sql = "SELECT " + columns + " FROM range(0, " + taskCount + ", 1, " + taskCount + ")";
    for (String description : peerDescriptions) {
      Path directory = Files.createTempDirectory("stagewrite-benchmark-");
      try (SparkPeer peer =
          new SparkPeer(description + EXECUTOR_SETTINGS, cpus, Map.of(), directory)) {
        Location table = Location.of(directory.resolve("table"));
        SparkPeer.Result result =
            peer.runWrite(sql, Map.of(), List.of(), table, /* isHeapSampled= */ true);
        if (!description.startsWith("noop")) {
          checkRowCount(result.readMetadata(Environment.fromVariables(Map.of()), table));
        }
        System.out.printf(
            Locale.ROOT,
            "%s: %d tasks, peak live heap=%d MB, wall=%.0f s including the forced collections%n",
            description,
            taskCount,
            result.peakLiveHeapBytes() / 1_000_000,
            result.wallSeconds());
      } finally {
        ScratchDirectory.deleteRecursively(directory);
      }
    }
    return 0;
  }

  private void checkRowCount(TableMetadata metadata) {
    String rowCount = metadata.currentSnapshot().summary().get("total-records");
    if (!String.valueOf(taskCount).equals(rowCount)) {
      throw new IllegalStateException(
          "The table has rowCount=" + rowCount + "; expected " + taskCount);
    }
  }
}
