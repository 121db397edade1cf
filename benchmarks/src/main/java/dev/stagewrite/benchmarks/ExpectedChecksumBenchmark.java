package dev.stagewrite.benchmarks;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.query.inspect.RowChecksum;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Computes the row count and checksum that {@code verify} must report for the invoice query over
 * the output of {@code generate-input}. It generates the rows again, file by file, so one machine
 * needs neither the store nor disk space.
 */
@Command(name = "expected-checksum", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ExpectedChecksumBenchmark implements Runnable {
  @Option(names = "--files", description = "The number of files.")
  private int fileCount = 32;

  @Option(names = "--rows", description = "The rows in each file.")
  private int rowsPerFile = Workload.REFERENCE_ROWS_PER_FILE;

  /** Runs the computation. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ExpectedChecksumBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    RowChecksum total =
        IntStream.range(0, fileCount)
            .parallel()
            .mapToObj(this::computeFileChecksum)
            .reduce(new RowChecksum(0, 0), RowChecksum::addRows);
    System.out.println("rowCount=" + total.rowCount() + ", rowChecksum=" + total.formatHashSum());
  }

  private RowChecksum computeFileChecksum(int fileIndex) {
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      Workload.createInputViews(engine, fileIndex, rowsPerFile);
      String sql = Workload.readInvoiceQuery();
      return RowChecksum.compute(engine, sql, engine.describeQuery(sql));
    }
  }
}
