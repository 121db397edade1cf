package dev.stagewrite.benchmarks;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.scan.ScanFunction;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.planner.source.InputResolver;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the CPU time of fetching single files of the query suites, of each reader, and of the
 * same with 1% of the rows in a position delete file.
 */
@Command(
    name = "scan",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark scan --data .cache/suites/scale-0.2")
public final class ScanBenchmark implements Callable<Integer> {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final String REVENUE = "sum(l_extendedprice * (1 - l_discount))";

  /** A filter is a column, an operator and values, separated by spaces. */
  private record Scan(String name, String directory, String selectList, List<String> filters) {}

  private static final List<Scan> SCANS =
      List.of(
          new Scan(
              "q1",
              "tpch/lineitem",
              "l_returnflag, l_linestatus, sum(l_quantity), avg(l_tax), " + REVENUE,
              List.of("l_shipdate LE 1998-09-02")),
          new Scan(
              "q3",
              "tpch/lineitem",
              "sum(l_orderkey), " + REVENUE,
              List.of("l_shipdate GT 1995-03-15")),
          new Scan(
              "q6",
              "tpch/lineitem",
              REVENUE,
              List.of(
                  "l_shipdate GE 1994-01-01",
                  "l_shipdate LT 1995-01-01",
                  "l_discount GE 0.05",
                  "l_discount LE 0.07",
                  "l_quantity LT 24")),
          new Scan(
              "q9",
              "tpch/lineitem",
              "sum(l_orderkey), sum(l_partkey), sum(l_suppkey), sum(l_quantity), " + REVENUE,
              List.of()),
          new Scan(
              "q12",
              "tpch/lineitem",
              "l_shipmode, sum(l_orderkey), count_if(l_shipdate < l_commitdate)",
              List.of(
                  "l_shipmode IN MAIL SHIP",
                  "l_receiptdate GE 1994-01-01",
                  "l_receiptdate LT 1995-01-01")),
          new Scan(
              "q13",
              "tpch/orders",
              "sum(o_custkey), count_if(o_comment LIKE '%special%requests%')",
              List.of()),
          new Scan(
              "q14",
              "tpch/lineitem",
              "sum(l_partkey), " + REVENUE,
              List.of("l_shipdate GE 1995-09-01", "l_shipdate LT 1995-10-01")),
          new Scan(
              "deliveries",
              "nightly/events",
              "origin, service_level, sum(shipment_id), max(event_time)",
              List.of("event_type EQ DELIVERED")),
          new Scan("charges", "nightly/events", "sum(customer_id), sum(charge_amount)", List.of()),
          new Scan(
              "payloads",
              "nightly/events",
              "sum(length(payload)), max(terminal || event_type), sum(event_id)",
              List.of()));

  @Option(
      names = "--data",
      description = "The inputs that the suite benchmark generated for one scale.")
  private Path dataDirectory = Path.of(".cache/suites/scale-1.0");

  @Option(
      names = "--runs",
      description = "Runs of each reader, alternately. The median is printed.")
  private int runCount = 21;

  @Option(
      names = "--codec",
      description = "Rewrites each file with this codec first, such as snappy.")
  private @Nullable String codec;

  @Option(names = "--scans", description = "A regular expression for the names of the scans.")
  private String namePattern = ".*";

  @Option(names = "--enums", description = "Lets the scan function return text columns as an ENUM.")
  private boolean usesEnums;

  private final Environment environment =
      new Environment(
          new LocalObjectStore(),
          Clock.systemUTC(),
          Sleeper.SYSTEM,
          new Random(),
          Parallelism.SEQUENTIAL);

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ScanBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1);
        ScanFunction function = new ScanFunction(engine)) {
      for (Scan scan : SCANS) {
        if (scan.name().matches(namePattern)) {
          measureScan(engine, function, scan);
        }
      }
    }
    return 0;
  }

  private Path chooseFile(Engine engine, Scan scan) throws IOException {
    try (Stream<Path> paths = Files.list(dataDirectory.resolve(scan.directory()))) {
      Path file = paths.max(Comparator.comparingLong(path -> path.toFile().length())).orElseThrow();
      if (codec == null) {
        return file;
      }
      Path copy = Files.copy(file, engine.getDirectory().resolve(scan.name() + ".parquet"));
      engine.execute(
          "COPY (FROM %1$s) TO %1$s (COMPRESSION %2$s, ROW_GROUP_SIZE 1048576)"
              .formatted(Sql.quoteLiteral(copy), Sql.quoteLiteral(codec)));
      return copy;
    }
  }

  private void measureScan(Engine engine, ScanFunction function, Scan scan) throws IOException {
    List<InputFilter> filters =
        scan.filters().stream()
            .map(text -> List.of(text.split(" ")))
            .map(
                words ->
                    new InputFilter(
                        words.get(0),
                        InputFilter.Operator.valueOf(words.get(1)),
                        words.subList(2, words.size())))
            .toList();
    String suffix =
        ") WHERE "
            + InputFilter.combineFilters(InputFilter.Operator.AND, filters).formatCondition()
            + " GROUP BY ALL) AS result ORDER BY 1";
    Function<String, List<String>> query =
        rows ->
            engine.query(
                "SELECT result::VARCHAR FROM (SELECT "
                    + scan.selectList()
                    + " FROM ("
                    + rows
                    + suffix,
                row -> row.getString(1));
    PinnedInput input =
        new InputResolver(environment, engine)
            .openInput("t", List.of(Location.of(chooseFile(engine, scan))))
            .pinInput(filters);
    input =
        input.withColumns(
            input.columns().stream()
                .filter(column -> (scan.selectList() + suffix).contains(column.name()))
                .toList());
    InputFetcher fetcher = new InputFetcher(environment, ScratchDirectory.getDefaultRoot());
    PinnedInput withDeletes = addDeletes(engine, input, scan.name());
    Map<String, List<Double>> millis = new LinkedHashMap<>();
    for (int run = 0; run < runCount; run++) {
      for (PinnedInput rows : List.of(input, withDeletes)) {
        String prefix = rows.equals(input) ? "" : "deletes.";
        try (FetchedInput fetched =
            timeStep(
                millis, prefix + "fetch", () -> fetcher.fetchInput(rows, rows.listColumnNames()))) {
          List<String> expected =
              timeStep(millis, prefix + "duckdb", () -> query.apply(fetched.getSelectSql()));
          Optional<ScanRequest> scanRequest = ScanRequest.findScan(fetched, List.of());
          if (scanRequest.isPresent()
              && !expected.equals(
                  timeStep(
                      millis,
                      prefix + "function",
                      () -> runFunction(function, scanRequest.get(), query)))) {
            throw new IllegalStateException("The readers differ on " + scan.name());
          }
        }
      }
    }
    System.out.printf("%-11s", scan.name());
    millis.forEach(
        (step, times) ->
            System.out.printf(
                Locale.ROOT, " %s=%.0f", step, times.stream().sorted().toList().get(runCount / 2)));
    System.out.println(" ms");
  }

  private List<String> runFunction(
      ScanFunction function, ScanRequest scan, Function<String, List<String>> query) {
    if (usesEnums) {
      scan.selectEnumColumns(scan.filters().keySet(), Set.of());
    }
    List<String> rows = new ArrayList<>();
    function.runWithFile(
        scan.file(), scan.filters(), () -> rows.addAll(query.apply(scan.formatSelect())));
    return rows;
  }

  private static <T> T timeStep(Map<String, List<Double>> millis, String name, Supplier<T> step) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    T result = step.get();
    millis
        .computeIfAbsent(name, unused -> new ArrayList<>())
        .add((THREADS.getCurrentThreadCpuTime() - startNanos) / 1e6);
    return result;
  }

  /** Returns the input as an imported file of an Iceberg table, with a position delete file. */
  private PinnedInput addDeletes(Engine engine, PinnedInput input, String name) throws IOException {
    InputFile file = input.files().get(0);
    long rowCount =
        ParquetFooter.read(environment.store(), file.location(), file.etag(), file.sizeBytes())
            .getMetadata()
            .getNum_rows();
    Path path = engine.getDirectory().resolve(name + "-deletes.parquet");
    engine.execute(
        "COPY (SELECT 'data' AS file_path, range AS pos FROM range(%s) WHERE hash(range) %% 100 = 0) TO %s (COMPRESSION zstd)"
            .formatted(rowCount, Sql.quoteLiteral(path)));
    Map<Integer, String> namesById = new HashMap<>();
    Map<String, Integer> idsByName = new HashMap<>();
    input.columns().forEach(column -> idsByName.put(column.name(), idsByName.size()));
    idsByName.forEach((column, id) -> namesById.put(id, column));
    InputDelete delete =
        new InputDelete(Location.of(path), Files.size(path), rowCount / 100, null, null);
    return new PinnedInput(
        input.name(),
        input.columns(),
        List.of(file.withDeletes(new InputFile.Deletes("data", List.of(delete)))),
        input.filters(),
        new FieldMapping(namesById, idsByName, null, null, Map.of()));
  }
}
