package dev.stagewrite.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.planner.source.InputResolver;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time of fetching and scanning a local reference batch, and the overhead of a
 * tiny one.
 */
@Command(
    name = "input-read",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark input-read --runs 9")
public final class InputReadBenchmark implements Callable<Integer> {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int FETCH_COUNT = 20;
  private static final int TINY_BATCH_COUNT = 500;

  @Option(names = "--data", description = "Where generated inputs are cached.")
  private Path dataDirectory = Path.of(".cache/reference");

  @Option(names = "--runs", description = "Runs; the first is cold.")
  private int runCount = 6;

  private final Environment environment = Environment.of(new LocalObjectStore());
  private final InputFetcher fetcher =
      new InputFetcher(environment, ScratchDirectory.getDefaultRoot());

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new InputReadBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    Location root = Location.of(dataDirectory);
    Workload.generateInputs(environment, root, 1, Workload.REFERENCE_ROWS_PER_FILE);
    String sql = Workload.readInvoiceQuery();
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      InputResolver resolver = new InputResolver(environment, engine);
      PinnedInput events =
          resolver
              .openInput("events", List.of(Workload.getEventsFile(root, 0)))
              .pinInput(List.of());
      PinnedInput rates =
          resolver.openInput("rates", List.of(root.resolve("rates.parquet"))).pinInput(List.of());
      Set<String> columnNames =
          events.listColumnNames().stream()
              .filter(name -> sql.contains("e." + name))
              .collect(Collectors.toSet());
      for (int run = 0; run < runCount; run++) {
        timeStep("fetch", FETCH_COUNT, () -> fetcher.fetchInput(events, columnNames).close());
        try (FetchedInput fetchedEvents = fetcher.fetchInput(events, columnNames);
            FetchedInput fetchedRates = fetcher.fetchInput(rates, rates.listColumnNames())) {
          fetchedEvents.attachView(engine);
          fetchedRates.attachView(engine);
          timeStep("query", 1, () -> engine.execute("EXPLAIN ANALYZE " + sql));
        }
        timeStep(
            "tinyBatch",
            TINY_BATCH_COUNT,
            () -> {
              try (FetchedInput fetched = fetcher.fetchInput(rates, rates.listColumnNames())) {
                fetched.attachView(engine);
                engine.query("FROM rates", row -> true);
              }
            });
        System.out.println();
      }
    }
    return 0;
  }

  private static void timeStep(String name, int repeatCount, Runnable step) {
    long startCpuNanos = SYSTEM.getProcessCpuTime();
    long startNanos = System.nanoTime();
    IntStream.range(0, repeatCount).forEach(index -> step.run());
    System.out.printf(
        Locale.ROOT,
        "%s: %.2f ms CPU, %.2f ms wall; ",
        name,
        (SYSTEM.getProcessCpuTime() - startCpuNanos) / 1e6 / repeatCount,
        (System.nanoTime() - startNanos) / 1e6 / repeatCount);
  }
}
