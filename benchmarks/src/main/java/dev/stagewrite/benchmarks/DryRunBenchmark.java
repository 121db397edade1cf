package dev.stagewrite.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.benchmarks.protocol.SimulatedStore;
import dev.stagewrite.benchmarks.suite.Dataset;
import dev.stagewrite.benchmarks.suite.SuiteQuery;
import dev.stagewrite.benchmarks.suite.SyntheticExchanges;
import dev.stagewrite.benchmarks.suite.SyntheticTable;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times the dry run of each nightly query over synthetic tables, on a store with 20 ms of latency.
 */
@Command(
    name = "dry-run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    footer = "%nExample: bin/benchmark dry-run --files 250000")
public final class DryRunBenchmark implements Callable<Integer> {
  private static final Location ROOT = Location.parse("s3://warehouse");
  private static final double TEMPLATE_SCALE = 0.2;
  private static final int EVENT_FILES_PER_SHIPMENT_FILE = 6;

  @Option(names = "--data", description = "Where the suite benchmark keeps its generated inputs.")
  private Path dataDirectory = Path.of(".cache/suites");

  @Option(names = "--files", description = "Files of 160 MB in each table of events.")
  private int fileCount = 250_000;

  @Option(names = "--slots", description = "The slots of all workers.")
  private int slotCount = 4800;

  @Option(names = "--runs", description = "Runs of each query.")
  private int runCount = 3;

  @Option(names = "--queries", split = ",", description = "Names of nightly queries.")
  private List<String> queryNames = List.of("nightly");

  @Option(names = "--unordered-ids", description = "Give every row group the whole range of ids.")
  private boolean hasUnorderedIds;

  @Option(
      names = "--stages",
      description = "Also decide every stage from records of the estimated sizes, and print it.")
  private boolean shouldDecideStages;

  @Option(names = "--incremental", description = "Also time a refresh after the last day's files.")
  private boolean isIncremental;

  private final Map<String, SyntheticTable> tables = new HashMap<>();
  private final SimulatedStore store = new SimulatedStore(false);

  /** Runs the benchmark. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DryRunBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Environment environment = Environment.of(new SyntheticStore());
    Location templates = Location.of(dataDirectory.resolve("scale-" + TEMPLATE_SCALE));
    Dataset.NIGHTLY.generateFiles(environment, templates, TEMPLATE_SCALE, 0, 1);
    store.setLatency(Duration.ZERO);
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      for (String name : List.of("events", "current_events", "previous_events", "shipments")) {
        if (SuiteQuery.selectQueries(queryNames).stream()
            .noneMatch(query -> query.getInputs(ROOT).containsKey(name))) {
          continue;
        }
        try (Stream<Path> files = Files.list(templates.resolve("nightly/" + name).toPath())) {
          SyntheticTable table =
              new SyntheticTable(
                  engine,
                  files.max(Comparator.comparingLong(path -> path.toFile().length())).orElseThrow(),
                  name.equals("shipments") ? fileCount / EVENT_FILES_PER_SHIPMENT_FILE : fileCount,
                  !hasUnorderedIds);
          tables.put(name, table);
          table.appendFiles(
              environment, ROOT.resolve("nightly/" + name), 0, table.getLastDayIndex());
        }
      }
    }
    List<SuiteQuery> queries = SuiteQuery.selectQueries(queryNames);
    if (isIncremental) {
      queries.forEach(query -> commitRefreshRecord(environment, createRefresh(templates, query)));
    }
    tables.forEach(
        (name, table) ->
            table.appendFiles(
                environment,
                ROOT.resolve("nightly/" + name),
                table.getLastDayIndex(),
                table.getFileCount()));
    store.setLatency(SimulatedStore.LATENCY);
    for (SuiteQuery query : queries) {
      measureQuery(environment, query.name(), createRequest(templates, query, "result"));
      if (isIncremental) {
        measureQuery(environment, query.name() + " (refresh)", createRefresh(templates, query));
      }
    }
    return 0;
  }

  /** Publishes an empty version that has the refresh record of {@code request}. */
  private void commitRefreshRecord(Environment environment, QueryRequest request) {
    JobDefinition full =
        new QueryPlanner(environment, slotCount).defineJob(request, Optional.empty());
    Job job =
        requireNonNull(
            new JobOpener(Table.at(environment, request.table()))
                .openJob(
                    "base",
                    Map.of(),
                    head ->
                        JobDefinition.of(full.mode(), full.definition(), 1)
                            .withAttachments(full.attachments()))
                .job());
    job.startAttempt(0).stageFragment();
    new Committer(job).commitJob();
  }

  private QueryRequest createRefresh(Location templates, SuiteQuery query) {
    return createRequest(templates, query, query.name()).withIncremental(IncrementalMode.AUTOMATIC);
  }

  private QueryRequest createRequest(Location templates, SuiteQuery query, String tableName) {
    Map<String, List<Location>> inputs = query.getInputs(ROOT);
    inputs.keySet().retainAll(tables.keySet());
    query.getInputs(templates).forEach(inputs::putIfAbsent);
    return QueryRequest.of("job", ROOT.resolve(tableName), query.sql(), inputs);
  }

  private void measureQuery(Environment environment, String label, QueryRequest request) {
    for (int run = 0; run < runCount; run++) {
      long firstRequestCount = store.getRequestCount();
      long startNanos = System.nanoTime();
      QueryExplanation plan = new QueryPlanner(environment, slotCount).explainQuery(request);
      System.out.printf(
          Locale.ROOT,
          "%-34s %.2f s, %d requests, %d stages, %d known batches%n",
          label,
          (System.nanoTime() - startNanos) / 1e9,
          store.getRequestCount() - firstRequestCount,
          plan.stages().size(),
          plan.batchCount());
    }
    if (shouldDecideStages) {
      store.setLatency(Duration.ZERO);
      new SyntheticExchanges(
              requireNonNull(new QueryPlanner(environment, slotCount).openJob(request).job()))
          .printStages();
      store.deleteObjects(store.getLocations(request.table()));
      store.setLatency(SimulatedStore.LATENCY);
    }
  }

  /** Adds local files, and the data files of the synthetic tables, to the simulated store. */
  private final class SyntheticStore extends InterceptingObjectStore {
    private final ObjectStore localStore = new LocalObjectStore();

    @Override
    protected <T> T intercept(
        Operation operation, Location location, Function<ObjectStore, T> request) {
      return request.apply(location.isLocal() ? localStore : store);
    }

    private @Nullable SyntheticTable findTable(Location file) {
      return file.isLocal() || !file.uri().endsWith(".parquet")
          ? null
          : tables.get(file.getKey().split("/", -1)[1]);
    }

    /** Drops the tables of exchange indexes, which have gigabytes and which only workers read. */
    @Override
    public Optional<String> putObject(
        Location location, Payload payload, WriteCondition condition) {
      return location.getName().startsWith("table-")
          ? Optional.of("")
          : super.putObject(location, payload, condition);
    }

    @Override
    public Optional<ObjectInfo> headObject(Location location) {
      return findTable(location) == null
          ? super.headObject(location)
          : Optional.of(SyntheticTable.describeFile(location));
    }

    @Override
    public void readRange(
        Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
      SyntheticTable table = findTable(location);
      if (table == null) {
        super.readRange(location, etag, offset, length, sink);
        return;
      }
      // This counts a request and adds its latency.
      store.headObject(location);
      try {
        sink.write(offset, table.readTail(location, (int) length));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
