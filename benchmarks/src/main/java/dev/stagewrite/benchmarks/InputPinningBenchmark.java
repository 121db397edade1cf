package dev.stagewrite.benchmarks;

import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.protocol.SyntheticJob;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.planner.source.InputResolver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the time to pin and split an input of many files. */
@Command(
    name = "input-pinning",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark input-pinning --files 250000")
public final class InputPinningBenchmark implements Callable<Integer> {
  @Option(names = "--files", description = "Files in the input.")
  private int fileCount = 250_000;

  @Option(names = "--runs", description = "Runs; the first is cold.")
  private int runCount = 4;

  @Option(
      names = "--parquet",
      description =
          "Pins a local directory of tiny Parquet files, instead of an Iceberg table on a store with 20 ms of latency.")
  private boolean isParquet;

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InputPinningBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      Environment environment = isParquet ? Environment.of(new LocalObjectStore()) : writeTable();
      Location location = isParquet ? writeFiles(engine) : SyntheticJob.LOCATION;
      for (int run = 0; run < runCount; run++) {
        for (List<InputFilter> filters :
            List.of(
                List.<InputFilter>of(),
                List.of(new InputFilter("column_2", InputFilter.Operator.GE, List.of("0"))))) {
          long startNanos = System.nanoTime();
          PinnedInput input =
              new InputResolver(environment, engine)
                  .openInput("input", List.of(location))
                  .pinInput(filters);
          SyntheticJob.checkCount(
              "batches", InputSplitter.splitFiles(input.files(), 0).size(), fileCount);
          System.out.printf(
              Locale.ROOT,
              "run=%d filterCount=%d seconds=%.2f%n",
              run,
              filters.size(),
              (System.nanoTime() - startNanos) / 1e9);
        }
      }
    }
    return 0;
  }

  private Environment writeTable() {
    SimulatedStore store = new SimulatedStore(true);
    SimulatedStore emptyStore = new SimulatedStore(false);
    store.setLatency(Duration.ZERO);
    Environment environment = Environment.of(store);
    Job job =
        SyntheticJob.openJob(
            new JobOpener(Table.at(environment, SyntheticJob.LOCATION)), "job", fileCount, false);
    Committer committer = new Committer(job);
    environment
        .parallelism()
        .withLimit(8)
        .forEachIndex(
            fileCount, index -> committer.addFragment(SyntheticJob.createFragment(job, index)));
    committer.commitJob();

    store.setLatency(SimulatedStore.LATENCY);
    // The simulated store answers every HEAD with a file, which the table's own location is not.
    return Environment.of(
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            return request.apply(location.equals(SyntheticJob.LOCATION) ? emptyStore : store);
          }
        });
  }

  private Location writeFiles(Engine engine) throws IOException {
    Path template = engine.getDirectory().resolve("template.parquet");
    engine.execute(
        "COPY (SELECT "
            + IntStream.range(0, 14)
                .mapToObj(index -> "range AS column_" + index)
                .collect(Collectors.joining(", "))
            + " FROM range(10)) TO "
            + Sql.quoteLiteral(template));
    Path root = engine.getDirectory().resolve("input");
    for (int start = 0; start < fileCount; start += 1000) {
      Path directory = Files.createDirectories(root.resolve("part=" + start));
      Path first = Files.copy(template, directory.resolve(start + ".parquet"));
      for (int index = start + 1; index < Math.min(start + 1000, fileCount); index++) {
        Files.createLink(directory.resolve(index + ".parquet"), first);
      }
    }
    return Location.of(root);
  }
}
