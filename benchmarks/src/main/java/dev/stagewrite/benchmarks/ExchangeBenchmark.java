package dev.stagewrite.benchmarks;

import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.ScratchSpace;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.ExchangeFile;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.block.BlockFile;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the CPU time and size of exchanged rows on one thread, beside merely producing them. */
@Command(
    name = "exchange",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer =
        "%nExample: bin/benchmark exchange --input lineitem.parquet --sql 'FROM input LIMIT 1800000'")
public final class ExchangeBenchmark implements Callable<Integer> {
  private static final long HEAP_LIMIT_BYTES = 384L << 20;

  @Option(names = "--input", description = "A Parquet file, which --sql reads as 'input'.")
  private @Nullable Path inputFile;

  @Option(names = "--sql", description = "The rows. The first column is the key.")
  private String sql =
      "SELECT (hash(range) >> 38)::BIGINT AS id, ((hash(range, 1) >> 41) / 100)::DECIMAL(15, 2) AS amount, DATE '2020-01-01' + (hash(range, 2) >> 53)::INTEGER AS day FROM range(12000000)";

  @Option(names = "--partitions", split = ",", description = "The partition counts.")
  private List<Integer> partitionCounts = List.of(1, 64, 512, 4800);

  @Option(names = "--runs", description = "Runs of each measurement, of which the median is shown.")
  private int runCount = 5;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ExchangeBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Path root = ScratchDirectory.getDefaultRoot();
    try (Engine engine = new Engine(root, 1);
        ScratchSpace scratchSpace = ScratchSpace.open(root)) {
      if (inputFile != null) {
        engine.execute(
            Sql.formatView(
                "input",
                "FROM "
                    + Sql.quoteLiteral(
                        Files.copy(inputFile, engine.getDirectory().resolve("input.parquet")))));
      }
      engine.execute("CREATE TABLE t AS " + sql);
      BlockScanFunction function = new BlockScanFunction(engine, 0);
      System.out.println(
          "| Partitions | Query alone, ns a row | Query and write | Read | Stored bytes a row | Decoded |\n|---|---|---|---|---|---|");
      for (int partitionCount : partitionCounts) {
        measureExchange(engine, scratchSpace, function, partitionCount);
      }
    }
    return 0;
  }

  private void measureExchange(
      Engine engine, ScratchSpace scratchSpace, BlockScanFunction function, int partitionCount)
      throws IOException {
    List<ExchangeColumn> columns =
        engine.describeQuery("FROM t").stream().map(ExchangeColumn::of).toList();
    ExchangeSink sink =
        new ExchangeSink(columns, List.of(columns.get(0).name()))
            .withPartitionCount(partitionCount);
    StagePlan stage =
        new StagePlan(
            "FROM t", "", List.of(), sink, 0, 0, Reproducibility.SAME_ROWS, false, StageHints.NONE);
    Path path = engine.getDirectory().resolve("blocks-" + partitionCount);
    try (RowType rowType = new RowType(engine, columns);
        ResultStream query =
            new ResultStream(engine, ExchangeWriter.formatQuery(sink, stage.sql()));
        ExchangeWriter writer = new ExchangeWriter(stage, scratchSpace, HEAP_LIMIT_BYTES);
        FileChannel channel =
            FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      writer.writeRows(query, rowType, null);
      ExchangeFile file = writer.finishFile(false);
      for (ByteBuffer buffer : file.payload().getBuffers()) {
        RangeSink.of(channel).write(channel.size(), buffer);
      }
      double queryNanos = measureCpuNanos(() -> query.readChunks((vectors, size) -> {}));
      double writeNanos =
          measureCpuNanos(
              () -> {
                try (ExchangeWriter timed =
                    new ExchangeWriter(stage, scratchSpace, HEAP_LIMIT_BYTES)) {
                  timed.writeRows(query, rowType, null);
                  timed.finishFile(false);
                }
              });
      BlockFile blocks = new BlockFile(path, channel.size(), file.rowCount());
      double readNanos =
          measureCpuNanos(
              () ->
                  function.runWithFile(
                      rowType,
                      blocks,
                      1,
                      () ->
                          engine.query(
                              "SELECT count(COLUMNS(*)) " + function.formatSelect(),
                              row -> row.getLong(1))));
      double rowCount = (double) file.rowCount();
      System.out.printf(
          Locale.ROOT,
          "| %d | %.1f | %.1f | %.1f | %.1f | %.1f |%n",
          partitionCount,
          queryNanos / rowCount,
          writeNanos / rowCount,
          readNanos / rowCount,
          blocks.sumSizeBytes() / rowCount,
          file.description().decodedBytes() / rowCount);
    }
  }

  private double measureCpuNanos(Runnable action) {
    double[] times = new double[runCount];
    for (int run = 0; run < runCount; run++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      action.run();
      times[run] =
          (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
    Arrays.sort(times);
    return times[runCount / 2];
  }
}
