package dev.stagewrite.systemtests.promises;

import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.systemtests.promises.JobSpecification.Query;
import dev.stagewrite.systemtests.promises.LedgerClients.Mechanism;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs writers, readers and maintenance loops against a cluster, and records their history. Two
 * writers share one table, a third has its own, and a fourth has a sorted one, with exchange data
 * on the workers' disks. Three more, which are optional, run jobs of the other datasets. With
 * {@code STAGEWRITE_CATALOGS}, two more share a table in {@code iceberg://lake/billing}. With
 * {@code -Dstagewrite.spark-class-path}, the Spark connector races the third.
 *
 * <p>Two ledgers get SQL statements from two writers each, and reports are computed from them. The
 * columns of the first change. {@code -Dstagewrite.ledger-megabytes} sets the size of the second.
 *
 * <p>As a program it takes {@code HISTORY_FILE DURATION_SECONDS SEED}, uses the cluster that the
 * environment variables name, and then runs {@link HistoryChecker}. Each seed creates its own
 * tables.
 */
public final class LoadDriver implements AutoCloseable {
  /** The part of a table's name that says that it is in a REST catalog. */
  static final String REST_TABLE_NAME = "rest";

  /** The part of a table's name that says that it has a sort order. */
  static final String SORTED_TABLE_NAME = "sorted";

  /** The table whose deletes never upgrade it to format version 3. */
  static final String VERSION_2_TABLE_NAME = "single";

  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(5);
  private static final List<WriteMode> MODES =
      List.of(
          WriteMode.APPEND,
          WriteMode.APPEND,
          WriteMode.APPEND,
          WriteMode.APPEND,
          WriteMode.OVERWRITE,
          WriteMode.OVERWRITE,
          WriteMode.OVERWRITE_PARTITIONS,
          WriteMode.OVERWRITE_PARTITIONS,
          WriteMode.OVERWRITE_WHERE,
          WriteMode.UPSERT,
          WriteMode.DELETE,
          WriteMode.COMPACT);
  private static final List<WriteMode> SPARK_MODES =
      MODES.stream().filter(mode -> !mode.isRewrite()).toList();
  private static final long PART_SIZE_BYTES = 5 << 20;
  private static final LedgerFeed SMALL_FEED = new LedgerFeed(20_000, 2);
  private final History history;
  private final List<TableClients> tables = new ArrayList<>();
  private final List<LedgerClients> ledgers = new ArrayList<>();
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("load-driver"));
  private final Random seeds;
  private final AtomicInteger jobCount = new AtomicInteger();
  private @Nullable SparkProcess sparkProcess;
  private @Nullable SparkClient sparkClient;
  private volatile boolean isStopping;

  /** Uploads the input, creates the tables and starts the load. */
  LoadDriver(Map<String, String> variables, Path historyFile, long seed, boolean hasLargeJobs)
      throws IOException, SQLException {
    history = new History(historyFile);
    seeds = new Random(seed);
    Environment environment = Environment.fromVariables(variables);
    Environment uploadEnvironment =
        Environment.of(
            new S3ObjectStore(
                S3Settings.fromVariables(variables).withMaximumPutBytes(PART_SIZE_BYTES)));
    ClusterAccess access = ClusterAccess.fromVariables(variables).orElseThrow();
    CoordinatorClient coordinator = new CoordinatorClient(access);
    HttpClient catalogClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(TlsSetup.createClientContext(variables))
            .build();
    List<String> names =
        new ArrayList<>(List.of("shared", VERSION_2_TABLE_NAME, SORTED_TABLE_NAME));
    if (hasLargeJobs) {
      names.addAll(List.of("large", "wide", "exchange"));
    }
    if (variables.containsKey(Catalogs.FILE_VARIABLE)) {
      names.add(REST_TABLE_NAME);
    }
    for (String name : names) {
      String root = name.equals(REST_TABLE_NAME) ? "iceberg://lake/billing" : "s3://warehouse";
      String suffix = name + "_" + seed;
      Table table = Table.at(environment, Location.parse(root + "/promises_" + suffix));
      tables.add(
          new TableClients(
              table,
              new StoredInput(
                  uploadEnvironment,
                  Location.parse("s3://warehouse/promises_input_" + suffix),
                  switch (name) {
                    case "large" -> Dataset.LARGE;
                    case "wide" -> Dataset.WIDE;
                    case "exchange", SORTED_TABLE_NAME -> Dataset.EXCHANGE;
                    default -> Dataset.SMALL;
                  }),
              coordinator,
              history,
              new RecordingReader(
                  table, history, catalogClient, variables.get("STAGEWRITE_READ_TOKEN"))));
    }
    for (LedgerFeed feed : List.of(SMALL_FEED, createSecondFeed())) {
      String name = LedgerClients.NAME_PREFIX + ledgers.size() + "_" + seed;
      ledgers.add(
          new LedgerClients(
              Table.at(environment, Location.parse("s3://warehouse/" + name)),
              feed,
              coordinator,
              history,
              table ->
                  new RecordingReader(
                      table, history, catalogClient, variables.get("STAGEWRITE_READ_TOKEN"))));
    }
    environment
        .parallelism()
        .forEach(
            Stream.<Runnable>concat(
                    tables.stream().map(table -> table::createTable),
                    ledgers.stream().map(ledger -> ledger::createTable))
                .toList(),
            Runnable::run);
    startClients(access.endpoints());
    startLedgerClients(access.endpoints());
    String sparkClassPath = System.getProperty("stagewrite.spark-class-path");
    if (sparkClassPath != null) {
      sparkProcess =
          new SparkProcess(
              sparkClassPath, variables, historyFile.resolveSibling("spark.log"), seed);
      sparkClient = new SparkClient(sparkProcess, tables.get(1), history);
      startLoop(
          50,
          random ->
              sparkClient.completeJob(
                  specifyJob(
                      SparkClient.JOB_ID_PREFIX,
                      random,
                      SPARK_MODES,
                      SparkClient.QUERIES,
                      Dataset.SMALL)));
    }
  }

  /** Runs the load for a fixed time and checks its history. */
  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 3) {
      throw new IllegalArgumentException(
          "Expected the arguments HISTORY_FILE DURATION_SECONDS SEED");
    }
    try (LoadDriver driver =
        new LoadDriver(
            System.getenv(), Path.of(arguments[0]), Long.parseLong(arguments[2]), true)) {
      System.out.println("historyOrigin=" + Instant.now().minusNanos(driver.history.getNanos()));
      for (int second = 0; second < Integer.parseInt(arguments[1]); second += 5) {
        System.out.printf("second=%d commitCount=%d%n", second, driver.getCommitCount());
        Sleeper.SYSTEM.sleep(Duration.ofSeconds(5));
      }
      driver.finishLoad();
      driver.auditLedgers();
      System.out.println(
          "zombieWriteCount="
              + driver.tables.stream().mapToInt(TableClients::getZombieWriteCount).sum());
    }
    HistoryChecker.main(new String[] {arguments[0]});
  }

  /** A row with 16 digests takes at least 500 bytes in a Parquet file. */
  private static LedgerFeed createSecondFeed() {
    Integer megabytes = Integer.getInteger("stagewrite.ledger-megabytes");
    return megabytes == null ? SMALL_FEED : new LedgerFeed(megabytes * 2000, 16);
  }

  /** Looks at the ledgers, and returns the mechanisms that they have exercised. */
  Set<Mechanism> findObservedMechanisms() {
    Set<Mechanism> mechanisms = EnumSet.noneOf(Mechanism.class);
    for (LedgerClients ledger : ledgers) {
      ledger.observeTable();
      mechanisms.addAll(ledger.getObservedMechanisms());
    }
    return mechanisms;
  }

  int getWriterCount() {
    return listWriters().size();
  }

  private List<TableClients> listWriters() {
    Stream<TableClients> sharedTables =
        tables.stream()
            .filter(table -> table.equals(tables.get(0)) || table.getTable().isInCatalog());
    return Stream.concat(sharedTables, tables.stream()).toList();
  }

  Map<Location, Integer> getCommitCountsByTable() {
    return tables.stream()
        .collect(
            Collectors.toMap(
                table -> table.getTable().getLocation(), TableClients::getCommitCount));
  }

  int getCommitCount() {
    return tables.stream().mapToInt(TableClients::getCommitCount).sum();
  }

  /**
   * Waits until the running jobs have ended, which they must once the faults have, and audits the
   * tables.
   */
  void finishLoad() throws InterruptedException, ExecutionException, TimeoutException {
    isStopping = true;
    CompletableFuture.allOf(loops.toArray(CompletableFuture[]::new))
        .get(FINISH_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (sparkClient != null) {
      sparkClient.repeatJobs();
    }
    tables.parallelStream().forEach(TableClients::auditTable);
  }

  /** Follows {@link #finishLoad}. */
  void auditLedgers() {
    ledgers.parallelStream().forEach(LedgerClients::auditTables);
  }

  private void startClients(List<URI> catalogs) {
    for (TableClients table : listWriters()) {
      // The other queries divide the wide rows into files that are too small for direct I/O.
      List<Query> queries =
          table.getDataset() == Dataset.WIDE ? List.of(Query.PROJECTION) : List.of(Query.values());
      startLoop(
          50,
          random ->
              table.completeJob(
                  specifyJob("job-", random, MODES, queries, table.getDataset()),
                  random.nextBoolean()));
    }
    for (TableClients table : tables) {
      startLoop(
          400, random -> table.getReader().readTable(null, random.nextInt(3) == 0 ? random : null));
      if (table.getTable().isInCatalog()) {
        continue;
      }
      startLoop(
          400,
          random ->
              table.getReader().readTable(catalogs.get(random.nextInt(catalogs.size())), null));
    }
    startLoop(600, random -> chooseTable(random).interfereWithJob(random));
    startLoop(3000, random -> choosePathTable(random).rollBackTable(random));
    startLoop(1000, random -> choosePathTable(random).expireVersions());
    startLoop(1000, random -> chooseTable(random).collectGarbage());
    startLoop(1000, random -> chooseTable(random).collectGarbage());
  }

  private void startLedgerClients(List<URI> catalogs) {
    for (LedgerClients ledger : ledgers) {
      boolean changesColumns = ledger.equals(ledgers.get(0));
      startLoop(
          50,
          random -> {
            if (changesColumns) {
              ledger.changeColumns(random);
            } else {
              ledger.changeRows(random, () -> isStopping);
            }
            if (changesColumns || random.nextInt(3) == 0) {
              ledger.awaitCompaction(() -> isStopping);
            }
          });
      startLoop(1000, random -> ledger.updateNextReport());
      startLoop(400, random -> ledger.readTable(random, catalogs));
    }
  }

  private JobSpecification specifyJob(
      String idPrefix, Random random, List<WriteMode> modes, List<Query> queries, Dataset dataset) {
    return new JobSpecification(
        idPrefix + jobCount.incrementAndGet(),
        modes.get(random.nextInt(modes.size())),
        random.nextInt(1, 1000),
        queries.get(random.nextInt(queries.size())),
        dataset);
  }

  private TableClients chooseTable(Random random) {
    return tables.get(random.nextInt(tables.size()));
  }

  private TableClients choosePathTable(Random random) {
    return Stream.generate(() -> chooseTable(random))
        .filter(table -> !table.getTable().isInCatalog())
        .findFirst()
        .orElseThrow();
  }

  private void startLoop(int maximumPauseMillis, Consumer<Random> action) {
    Random random = new Random(seeds.nextLong());
    loops.add(
        CompletableFuture.runAsync(
            () -> {
              while (!isStopping) {
                action.accept(random);
                Sleeper.SYSTEM.sleep(Duration.ofMillis(random.nextInt(maximumPauseMillis)));
              }
            },
            executor));
  }

  @Override
  public void close() throws IOException {
    isStopping = true;
    executor.shutdownNow();
    if (sparkProcess != null) {
      sparkProcess.close();
    }
    history.close();
  }
}
