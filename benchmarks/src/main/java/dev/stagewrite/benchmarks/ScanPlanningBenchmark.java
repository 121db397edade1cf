package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures what the size of manifests costs Iceberg Java in scan planning. */
@Command(name = "scan-planning", mixinStandardHelpOptions = true)
public final class ScanPlanningBenchmark implements Callable<Integer> {
  @Option(names = "--batches")
  private int batchCount = 250_000;

  @Option(names = "--range-sizes", split = ",")
  private List<Integer> rangeSizes = List.of(250, 1000, 2500, 5000);

  @Option(names = "--partitioned", description = "Also plans a scan of one of 30 partitions.")
  private boolean isPartitioned;

  @Option(names = "--runs")
  private int runCount = 4;

  @Option(
      names = "--export",
      description = "Writes each table's metadata below this directory, for other readers.")
  private @Nullable Path exportDirectory;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ScanPlanningBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    SimulatedStore store = new SimulatedStore(true);
    store.setLatency(Duration.ZERO);
    List<Table> tables =
        rangeSizes.stream().map(rangeSize -> writeTable(store, rangeSize)).toList();
    store.setLatency(SimulatedStore.LATENCY);
    for (int run = 0; run < runCount; run++) {
      for (Table table : tables) {
        SyntheticJob.checkCount(
            "planned files", planScan(table, Expressions.alwaysTrue(), store), batchCount);
        if (isPartitioned) {
          planScan(table, Expressions.equal("column_0", 7L), store);
        }
      }
    }
    return 0;
  }

  private Table writeTable(SimulatedStore store, int rangeSize) {
    Location location =
        (exportDirectory == null ? SyntheticJob.LOCATION : Location.of(exportDirectory))
            .resolve("range-" + rangeSize);
    Table table = Table.at(Environment.of(store), location);
    Job job =
        SyntheticJob.openJob(
            new JobOpener(table, rangeSize, Duration.ofDays(1)), "job", batchCount, isPartitioned);
    Committer committer = new Committer(job);
    table
        .getEnvironment()
        .parallelism()
        .limitTo(8)
        .forEachIndex(
            batchCount, index -> committer.addFragment(SyntheticJob.createFragment(job, index)));
    committer.commitJob();
    if (exportDirectory != null) {
      Table exported = Table.at(Environment.of(new LocalObjectStore()), location);
      exported
          .getEnvironment()
          .parallelism()
          .forEach(
              store.getLocations(table.getLayout().getMetadataPrefix()),
              file -> exported.writeFile(file, store.readObject(file)));
    }
    return table;
  }

  private static long planScan(Table table, Expression filter, SimulatedStore store)
      throws IOException {
    long startCount = store.getRequestCount();
    long startNanos = System.nanoTime();
    long fileCount = 0;
    try (CloseableIterable<FileScanTask> tasks =
        new BaseTable(
                new StaticTableOperations(table.loadHead().metadata(), table.getFileIo()), "table")
            .newScan()
            .filter(filter)
            .planFiles()) {
      for (FileScanTask task : tasks) {
        fileCount += task.filesCount();
      }
    }
    System.out.printf(
        "%s filter=%s: %.0f ms, %d requests, %d files%n",
        table.getLocation().getName(),
        filter,
        (System.nanoTime() - startNanos) / 1e6,
        store.getRequestCount() - startCount,
        fileCount);
    return fileCount;
  }
}
