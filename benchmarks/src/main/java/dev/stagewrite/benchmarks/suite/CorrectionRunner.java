package dev.stagewrite.benchmarks.suite;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.benchmarks.reference.SparkPeer;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.sql.statement.RowChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Times and checks one kind of correction. For each run of either engine, Stagewrite first writes a
 * new table, partitioned by day.
 */
public final class CorrectionRunner {
  private static final double REPLAY_RATE = 0.04;

  private static final String MERGE_FORMAT =
      "MERGE INTO %s t USING changes c ON t.event_id = c.event_id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";

  /** What a table that the peer creates has. Without a codec, Iceberg writes gzip. */
  private static final String PEER_PROPERTIES =
      "'write.parquet.compression-codec' = 'zstd', 'write.parquet.compression-level' = '1', 'write.parquet.dict-size-bytes' = '32768', 'write.spark.fanout.enabled' = 'true'";

  /** A correction. An upsert changes 1% of the rows, a tenth of which get a new key. */
  public enum Scenario {
    /** Every file has a changed row. */
    UPSERT_SPREAD("hash(event_id) % 100 = 0", QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES),
    /** Every file has a changed row, but only 0.65% of the rows change. */
    UPSERT_SPARSE("hash(event_id) % 153 = 0", QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES),
    /** The changed rows are in the last 4 of 38 days. */
    UPSERT_RECENT(
        "ingest_date >= DATE '2027-02-04' AND hash(event_id) % 400 < 38",
        QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES),
    /** The table has files of 2 MB. */
    COMPACT("false", 2_000_000),
    /** The table has files of 200 kB. */
    COMPACT_TINY("false", 200_000);

    private final String changeCondition;
    private final long fileSizeBytes;

    Scenario(String changeCondition, long fileSizeBytes) {
      this.fileSizeBytes = fileSizeBytes;
      this.changeCondition = changeCondition;
    }

    public boolean isCompaction() {
      return fileSizeBytes < QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES;
    }
  }

  /** How Stagewrite applies the changed rows. */
  public enum Method {
    UPSERT,
    MERGE,
    UPSERT_ON_READ,
    MERGE_ON_READ;

    boolean writesVectors() {
      return this == UPSERT_ON_READ || this == MERGE_ON_READ;
    }
  }

  private final Environment environment;
  private final Scenario scenario;
  private final Location root;
  private final Map<String, List<Location>> inputs;
  private final ResultChecker checker;

  /** Uploads the local {@code events} and the changed rows, and computes the expected table. */
  public CorrectionRunner(
      Environment environment, Scenario scenario, Path events, Location root, Path directory)
      throws IOException {
    this.environment = environment;
    this.scenario = scenario;
    this.root = root;
    Path changes = directory.resolve(scenario + ".parquet");
    try (PlainDuckDb database = new PlainDuckDb();
        Stream<Path> files = Files.list(events)) {
      database.execute(
          """
          COPY (SELECT * REPLACE (if(hash(event_id, 1) %% 10 = 0, event_id + 1000000000000, event_id) AS event_id, revision + 1 AS revision)
            FROM read_parquet(%s) WHERE %s) TO %s"""
              .formatted(
                  Sql.quoteLiteral(events.resolve("*.parquet")),
                  scenario.changeCondition,
                  Sql.quoteLiteral(changes)));
      files
          .filter(file -> file.toString().endsWith(".parquet"))
          .forEach(file -> uploadFile(file, root.resolve("events/" + file.getFileName())));
    }
    Location storedChanges = root.resolve(scenario + ".parquet");
    uploadFile(changes, storedChanges);
    inputs = Map.of("events", List.of(root.resolve("events")), "changes", List.of(storedChanges));
    checker =
        new ResultChecker(
            environment,
            "FROM events ANTI JOIN changes USING (event_id) UNION ALL FROM changes",
            Map.of(
                "events", List.of(Location.of(events)), "changes", List.of(Location.of(changes))),
            directory.resolve(scenario.name()));
  }

  private Location loadTable(CoordinatorClient client, Map<String, String> properties) {
    Location table = root.resolve(environment.generateUuid());
    QueryRequest load =
        QueryRequest.of(
                "load",
                table,
                "FROM events",
                Map.of("events", requireNonNull(inputs.get("events"))))
            .withPartitionBy(List.of("ingest_date"))
            .withProperties(properties)
            .withBatchSizeBytes(0L);
    client.runJob(
        new JobSubmission(load.withTargetFileSizeBytes(scenario.fileSizeBytes), 0, 0),
        update -> {});
    return table;
  }

  private void uploadFile(Path file, Location location) {
    if (environment.store().headObject(location).isEmpty()) {
      environment.store().putObject(location, Payload.ofFile(file), WriteCondition.NONE);
    }
  }

  /** Times a job from submit to visible version. {@code processes} are the local nodes. */
  public void timeStagewrite(
      String label, Method method, CoordinatorClient client, List<ProcessHandle> processes)
      throws IOException {
    Location table =
        loadTable(
            client,
            method.writesVectors()
                ? Map.of("format-version", "3", "write.merge.mode", "merge-on-read")
                : Map.of());
    QueryRequest query =
        QueryRequest.of(
            "correct",
            table,
            "FROM changes",
            Map.of("changes", requireNonNull(inputs.get("changes"))));
    QueryRequest request =
        scenario.isCompaction()
            ? QueryRequest.ofCompaction("correct", table)
            : method == Method.MERGE || method == Method.MERGE_ON_READ
                ? query
                    .withSql(MERGE_FORMAT.formatted(RowChange.TARGET_NAME))
                    .withMode(WriteMode.MERGE)
                : query.withUpsertKeys(List.of("event_id"));
    double startCpuSeconds = SuiteRunner.sumCpuSeconds(processes);
    long startNanos = System.nanoTime();
    CommitResult result =
        requireNonNull(
            client.runJob(new JobSubmission(request, REPLAY_RATE, 0), update -> {}).result());
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    String details =
        "%.1f CPU s, %d rows changed, %d rows and %d MB written"
            .formatted(
                SuiteRunner.sumCpuSeconds(processes) - startCpuSeconds,
                result.removedRowCount(),
                result.rowCount(),
                result.sizeBytes() / 1_000_000);
    if (method.writesVectors()) {
      // The checker reads only data files.
      client.runJob(
          new JobSubmission(QueryRequest.ofCompaction("compact", table), 0, 0), update -> {});
    }
    reportRun(label, wallSeconds, details, Table.at(environment, table).loadHead().metadata());
  }

  /** Times a copy-on-write MERGE with hash distribution, or {@code rewrite_data_files}. */
  public void timePeer(String label, SparkPeer peer, CoordinatorClient client, int coreCount)
      throws IOException {
    String name = "benchmark.t" + Long.toUnsignedString(System.nanoTime());
    String table = "peer." + name;
    SparkPeer.Result result =
        peer.runStatements(
            table,
            List.of(
                "CALL peer.system.register_table('%s', '%s')"
                    .formatted(
                        name,
                        Table.at(environment, loadTable(client, Map.of()))
                            .loadHead()
                            .metadata()
                            .metadataFileLocation()),
                "ALTER TABLE %s SET TBLPROPERTIES ('write.target-file-size-bytes' = '%s', 'write.merge.distribution-mode' = 'hash', %s)"
                    .formatted(table, QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES, PEER_PROPERTIES),
                scenario.isCompaction()
                    ? "CALL peer.system.rewrite_data_files(table => '%s', options => map('min-input-files', '2', 'max-concurrent-file-group-rewrites', '%s'))"
                        .formatted(name, 2 * coreCount)
                    : MERGE_FORMAT.formatted(table)),
            inputs);
    reportRun(
        label,
        result.wallSeconds(),
        result.hasNativeWriter() ? "native writer" : "JVM writer",
        result.readMetadata(environment, root));
  }

  private void reportRun(String label, double wallSeconds, String details, TableMetadata metadata)
      throws IOException {
    ResultChecker.Output output = checker.checkAndDeleteFiles(metadata);
    new TableDropper(Table.at(environment, Location.parse(metadata.location()))).dropTable(false);
    System.out.printf(
        "%s %s: %.2f s, %s; the table has %d rows in %d files of %d MB%n",
        scenario,
        label,
        wallSeconds,
        details,
        output.rowCount(),
        output.fileCount(),
        output.sizeBytes() / 1_000_000);
  }
}
