package dev.stagewrite.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.output.OutputTypes;
import dev.stagewrite.query.output.ResultWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.iceberg.PartitionSpec;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Compares the process CPU time of one reference batch with that of bare tuned DuckDB on local
 * files.
 */
@Command(name = "batch-cpu", mixinStandardHelpOptions = true)
public final class BatchCpuBenchmark implements Callable<Integer> {
  private static final String TUNED_OPTIONS =
      "FORMAT parquet, PARQUET_VERSION v2, COMPRESSION zstd, COMPRESSION_LEVEL 1, DICTIONARY_SIZE_LIMIT 2048, WRITE_BLOOM_FILTER false";

  @Option(names = "--data", description = "Where generated inputs are cached.")
  private Path dataDirectory = Path.of(".cache/reference");

  @Option(names = "--runs", description = "Timed runs, after the warm-up runs.")
  private int runCount = 5;

  @Option(names = "--warm-up-runs", description = "Untimed runs.")
  private int warmUpCount = 3;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BatchCpuBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (Engine engine = new Engine(Engine.getDefaultScratchRoot(), 1)) {
      for (String[] input :
          List.of(
              new String[] {"events", "events/000000.parquet"},
              new String[] {"rates", "rates.parquet"})) {
        Path copy =
            Files.copy(
                dataDirectory.resolve(input[1]),
                engine.getDirectory().resolve(input[0] + ".parquet"));
        engine.execute(
            "CREATE VIEW " + input[0] + " AS FROM read_parquet(" + Sql.quoteLiteral(copy) + ")");
      }
      String sql = Workload.readInvoiceQuery();
      PartitionSpec spec = PartitionSpec.builderFor(OutputTypes.toSchema(engine, sql)).build();
      Path output = engine.getDirectory().resolve("output.parquet");
      Map<String, LongSupplier> variants = new LinkedHashMap<>();
      variants.put(
          "duckdb",
          () -> {
            engine.execute(
                "COPY (" + sql + "\n) TO " + Sql.quoteLiteral(output) + " (" + TUNED_OPTIONS + ")");
            return output.toFile().length();
          });
      variants.put(
          "encoder",
          () -> {
            LongAdder size = new LongAdder();
            ResultWriter.encodeResult(
                engine,
                sql,
                spec,
                ResultWriter.DEFAULT_TARGET_FILE_SIZE_BYTES,
                file -> size.add(file.payload().getSizeBytes()));
            return size.sum();
          });
      OperatingSystemMXBean system =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      for (int run = -warmUpCount; run < runCount; run++) {
        variants.forEach(
            (name, variant) -> {
              long start = system.getProcessCpuTime();
              long size = variant.getAsLong();
              System.out.printf(
                  Locale.ROOT,
                  "%s %.3f s %d bytes; ",
                  name,
                  (system.getProcessCpuTime() - start) / 1e9,
                  size);
            });
        System.out.println();
      }
    }
    return 0;
  }
}
