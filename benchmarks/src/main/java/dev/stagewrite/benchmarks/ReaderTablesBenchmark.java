package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.benchmarks.suite.Dataset;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Writes the nightly events by day with Stagewrite and with Spark, for benchmarks/read_tables.py.
 */
@Command(name = "reader-tables", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ReaderTablesBenchmark implements Callable<Integer> {
  /** Undoes the settings with which the peer writes faster. */
  private static final String ICEBERG_DEFAULTS =
      "'write.distribution-mode' = 'hash', 'write.parquet.compression-level' = '3', 'write.parquet.dict-size-bytes' = '2097152'";

  @Option(
      names = "--directory",
      required = true,
      description = "Receives the tables 'stagewrite' and 'spark'.")
  private Path directory;

  @Option(names = "--unsorted", description = "Do not sort the tables by customer_id.")
  private boolean isUnsorted;

  @Option(names = "--scale", description = "1 is a table of 5 GB.")
  private double scale = 0.4;

  @Option(names = "--data", description = "Where generated inputs are kept.")
  private Path dataDirectory = Path.of(".cache/suites");

  @Option(names = "--cores")
  private int coreCount = 8;

  @Option(names = "--first-cpu")
  private int firstCpuIndex;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ReaderTablesBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Environment environment = Environment.of(new LocalObjectStore());
    Location dataRoot = Location.of(dataDirectory).resolve("scale-" + scale);
    Dataset.NIGHTLY.generateFiles(environment, dataRoot, scale, 0, 1);
    Map<String, List<Location>> inputs =
        Map.of("events", List.of(dataRoot.resolve("nightly/current_events")));
    Path workDirectory =
        Files.createTempDirectory(
            Files.createDirectories(directory).toRealPath(), "stagewrite-benchmark-");
    BenchmarkProcesses.releaseAtExit(workDirectory);
    QueryRequest request =
        QueryRequest.of("load", Location.of(directory.resolve("stagewrite")), "FROM events", inputs)
            .withPartitionBy(List.of("ingest_date"));
    try (InProcessCluster cluster =
        new InProcessCluster(environment, WorkerSettings.of("worker", coreCount, workDirectory))) {
      cluster.runJob(
          new JobSubmission(isUnsorted ? request : request.withSortBy("customer_id"), 0, 0),
          update -> {});
    }
    String cpus = firstCpuIndex + "-" + (firstCpuIndex + coreCount - 1);
    try (SparkPeer peer = new SparkPeer("spark", cpus, Map.of(), workDirectory)) {
      peer.runStatements("peer.benchmark.events", listSparkStatements(), inputs);
    }
    return 0;
  }

  private List<String> listSparkStatements() {
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE peer.benchmark.events USING iceberg PARTITIONED BY (ingest_date) LOCATION '%s' TBLPROPERTIES ('write.target-file-size-bytes' = '%s', %s) AS SELECT * FROM events LIMIT 0"
            .formatted(
                Location.of(directory.resolve("spark")).uri(),
                QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES,
                ICEBERG_DEFAULTS));
    if (!isUnsorted) {
      statements.add("ALTER TABLE peer.benchmark.events WRITE ORDERED BY customer_id");
    }
    statements.add("INSERT INTO peer.benchmark.events SELECT * FROM events");
    return statements;
  }
}
