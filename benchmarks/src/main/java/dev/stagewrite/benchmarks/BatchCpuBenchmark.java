package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.ResultWriter;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Compares this process's CPU time for one reference batch with that of bare tuned DuckDB on local
 * files. The variants alternate.
 */
@Command(
    name = "batch-cpu",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark batch-cpu --runs 9")
public final class BatchCpuBenchmark implements Callable<Integer> {
  private static final String TUNED_OPTIONS =
      "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1, DICTIONARY_SIZE_LIMIT 2048, WRITE_BLOOM_FILTER false";
  private static final String BASELINE = "DuckDB COPY, local";
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  @Option(names = "--data", description = "Where generated inputs are cached.")
  private Path dataDirectory = Path.of(".cache/reference");

  @Option(names = "--runs", description = "Timed runs.")
  private int runCount = 7;

  @Option(names = "--warm-up-runs", description = "Untimed runs, in which the JIT compiles.")
  private int warmUpCount = 5;

  private final String sql = Workload.readInvoiceQuery();
  private final Map<String, List<Double>> secondsByVariant = new LinkedHashMap<>();
  private final Map<String, Long> sizeByVariant = new HashMap<>();

  private record Output(long rowCount, long sizeBytes) {}

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BatchCpuBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("stagewrite-benchmark-");
    try (LocalCluster cluster = LocalCluster.start(directory, new ClusterSize(1, 1, 1, 1));
        Engine engine = new Engine(directory, 1)) {
      Job job = openJob(Environment.fromVariables(cluster.getVariables()), engine);
      long expectedRowCount =
          engine.query("SELECT count(*) FROM (" + sql + "\n)", row -> row.getLong(1)).get(0);
      try (BatchRunner runner = new BatchRunner(job, ScratchDirectory.getDefaultRoot())) {
        for (int run = 0; run < warmUpCount + runCount; run++) {
          int batchIndex = run;
          timeVariant(BASELINE, expectedRowCount, () -> copyResult(engine));
          timeVariant(
              "query only, local",
              expectedRowCount,
              () -> {
                engine.execute("EXPLAIN ANALYZE " + sql);
                return new Output(expectedRowCount, 0);
              });
          timeVariant(
              "query and encoder, local",
              expectedRowCount,
              () -> encodeResult(engine, job.getSpec()));
          timeVariant(
              "whole batch, through S3",
              expectedRowCount,
              () -> {
                List<StagedFile> files =
                    runner.runBatch(batchIndex, () -> {}).orElseThrow().files();
                return new Output(
                    files.stream().mapToLong(file -> file.metrics().rowCount()).sum(),
                    files.stream().mapToLong(StagedFile::sizeBytes).sum());
              });
        }
      }
    } finally {
      ScratchDirectory.deleteRecursively(directory);
    }
    printSummary();
    return 0;
  }

  /**
   * Gives the engine views of local copies, and opens a job on the store with one equal batch for
   * each run.
   */
  private Job openJob(Environment environment, Engine engine) throws IOException {
    Location cache = Location.of(dataDirectory);
    Location root = Location.parse("s3://warehouse/input");
    Workload.generateInputs(environment, cache, 1, Workload.REFERENCE_ROWS_PER_FILE);
    Path events = Workload.getEventsFile(cache, 0).toPath();
    Path rates = dataDirectory.resolve("rates.parquet");
    for (Map.Entry<String, Path> input : Map.of("events", events, "rates", rates).entrySet()) {
      Path copy =
          Files.copy(input.getValue(), engine.getDirectory().resolve(input.getKey() + ".parquet"));
      engine.execute(
          "CREATE VIEW "
              + input.getKey()
              + " AS FROM read_parquet("
              + Sql.quoteLiteral(copy)
              + ")");
    }
    environment
        .store()
        .putObject(root.resolve("rates.parquet"), Payload.ofFile(rates), WriteCondition.NONE);
    for (int index = 0; index < warmUpCount + runCount; index++) {
      environment
          .store()
          .putObject(
              Workload.getEventsFile(root, index), Payload.ofFile(events), WriteCondition.NONE);
    }
    QueryRequest request =
        QueryRequest.of(
                "job", Location.parse("s3://warehouse/table"), sql, Workload.getInputs(root))
            .withBatchSizeBytes(0L);
    return requireNonNull(new QueryPlanner(environment).openJob(request).job());
  }

  private Output copyResult(Engine engine) {
    String path = Sql.quoteLiteral(engine.getDirectory().resolve("output.parquet"));
    return engine
        .query(
            "COPY (" + sql + "\n) TO " + path + " (" + TUNED_OPTIONS + ", RETURN_STATS)",
            row -> new Output(row.getLong("count"), row.getLong("file_size_bytes")))
        .get(0);
  }

  private Output encodeResult(Engine engine, PartitionSpec spec) {
    LongAdder rowCount = new LongAdder();
    LongAdder sizeBytes = new LongAdder();
    ResultWriter.encodeResult(
        engine,
        sql,
        FileOptions.of(spec, ResultWriter.DEFAULT_TARGET_FILE_SIZE_BYTES),
        file -> {
          rowCount.add(file.metrics().rowCount());
          sizeBytes.add(file.payload().getSizeBytes());
        });
    return new Output(rowCount.sum(), sizeBytes.sum());
  }

  private void timeVariant(String name, long expectedRowCount, Supplier<Output> variant) {
    long startNanoseconds = SYSTEM.getProcessCpuTime();
    Output output = variant.get();
    secondsByVariant
        .computeIfAbsent(name, unused -> new ArrayList<>())
        .add((SYSTEM.getProcessCpuTime() - startNanoseconds) / 1e9);
    sizeByVariant.put(name, output.sizeBytes());
    if (output.rowCount() != expectedRowCount) {
      throw new IllegalStateException(
          name + " wrote " + output.rowCount() + " rows; expected " + expectedRowCount);
    }
  }

  private List<Double> sortTimedRuns(String name) {
    return requireNonNull(secondsByVariant.get(name)).stream().skip(warmUpCount).sorted().toList();
  }

  private void printSummary() {
    double baselineSeconds = sortTimedRuns(BASELINE).get(runCount / 2);
    secondsByVariant.forEach(
        (name, allSeconds) -> {
          List<Double> seconds = sortTimedRuns(name);
          System.out.printf(
              Locale.ROOT,
              "%-25s median %.2f CPU s (%.2f to %.2f, first run %.2f), ratio %.2f, %d bytes%n",
              name,
              seconds.get(runCount / 2),
              seconds.get(0),
              seconds.get(runCount - 1),
              allSeconds.get(0),
              seconds.get(runCount / 2) / baselineSeconds,
              sizeByVariant.get(name));
        });
  }
}
