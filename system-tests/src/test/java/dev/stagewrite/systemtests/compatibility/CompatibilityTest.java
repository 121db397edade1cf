package dev.stagewrite.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.RefreshReport.Method;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.adaptive.StageResolver;
import dev.stagewrite.planner.refresh.RefreshRecord;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.store.StoreNode;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens and continues what each release wrote with src/test/fixtures/write-fixtures.sh. */
class CompatibilityTest {
  private static final Path FIXTURES_DIRECTORY =
      Path.of(System.getProperty("stagewrite.project-directory"), "system-tests/src/test/fixtures");
  private static final Location INVOICES = Location.parse("s3://warehouse/invoices");
  // Every job of the fixture adds the same rows.
  private static final long ROWS_PER_JOB = 240;
  private static final BigDecimal AMOUNT_PER_JOB = new BigDecimal("357030.00");
  private static final Set<String> RELEASES_WITHOUT_GROUPED_JOBS =
      Set.of("0.1.0", "0.1.0+5b48dfa", "0.1.0+786c86c");
  private static final Map<String, String> CREDENTIALS =
      Map.of("AWS_ACCESS_KEY_ID", "test-access-key", "AWS_SECRET_ACCESS_KEY", "test-secret-key");
  private static final Map<String, String> REFRESH_QUERIES =
      Map.of(
          "by_id", "SELECT id, max(length(payload)) AS size FROM events GROUP BY id",
          "total", "SELECT count(*) AS row_count, max(payload) AS payload FROM events");
  @TempDir private Path directory;

  static List<Path> listReleases() throws IOException {
    try (Stream<Path> entries = Files.list(FIXTURES_DIRECTORY)) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  static List<Path> listReleasesWithStatements() throws IOException {
    return listReleases().stream().filter(CompatibilityTest::hasFormatVersion3).toList();
  }

  private static boolean hasFormatVersion3(Path release) {
    return !release.getFileName().toString().matches("0\\.[123]\\..*");
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void readsTagsAndCleansTable(Path release) throws IOException {
    InMemoryObjectStore store = new InMemoryObjectStore();
    for (Path file : extractArchive(release.resolve("table.zip"))) {
      store.putObject(
          Location.of("warehouse", directory.relativize(file).toString()),
          Payload.of(Files.readAllBytes(file)),
          WriteCondition.NONE);
    }
    Table table = Table.at(Environment.of(store), INVOICES);
    assertVersion(table, 2);
    assertThat(new JobInspector(table).summarizeJob("appended").version()).isEqualTo(2);

    if (!hasFormatVersion3(release)) {
      assertThatThrownBy(() -> new Committer(Job.load(table, "staged")).commitJob())
          .hasMessageContaining("--restart");
    }
    new JobStateMachine(table, "staged").abortJob("its input is not in this archive");
    new VersionManager(table).createTag("upgraded", null, false);
    assertThat(new VersionManager(table).expireVersions(Duration.ZERO, 1, false).retainedVersions())
        .as("version 1 has a tag")
        .contains(1L, 2L);
    assertThat(new GarbageCollector(table).collectTable(false).deletedObjectCount()).isPositive();
    assertVersion(table, 1);
    assertVersion(table, 2);
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void opensStoreDirectoryAndFinishesJobs(Path release) throws IOException, InterruptedException {
    try (StoreNode node = startStore(release)) {
      Environment environment = createEnvironment(node);
      Table table = Table.at(environment, INVOICES);
      assertVersion(table, 2);
      finishJob(release, table, "events", request -> request.withMode(WriteMode.APPEND));
      assertVersion(table, 3);

      assertRerunMatches(table, 2);
      if (!release.getFileName().toString().matches("0\\.[12]\\..*")) {
        Job job =
            Job.load(Table.at(environment, Location.of("warehouse", "imports")), "unfinished");
        job.startAttempt(1).stageFragment();
        assertThat(new Committer(job).commitJob().rowCount()).isEqualTo(100);
      }
      if (!RELEASES_WITHOUT_GROUPED_JOBS.contains(release.getFileName().toString())) {
        finishGroupedJob(release, environment, "key-ranges", 2000);
        finishGroupedJob(release, environment, "exchange-mapping", 7);
        finishGroupedJob(release, environment, "exchange-reducing", 7);
      }
      if (!release.getFileName().toString().startsWith("0.1.")) {
        Location ranks = Location.of("warehouse", "ranks");
        finishJob(
            release,
            Table.at(environment, ranks),
            "scans",
            request -> request.withAdaptive(true).withUpsertKeys(List.of("id")));
        assertRerunMatches(Table.at(environment, ranks), 1);
        assertThat(
                new TableQuery(environment)
                    .runQuery(
                        ranks,
                        2L,
                        "SELECT count(*) AS row_count, bool_and(weight = id // 7 + 1) AS is_ranked FROM t")
                    .rows())
            .containsExactly(Map.of("row_count", 8000L, "is_ranked", true));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithStatements")
  void continuesAlteredTableWithDeletionVectorsAndView(Path release) throws Exception {
    try (StoreNode node = startStore(release);
        InProcessCluster cluster = startCluster(createEnvironment(node))) {
      Table lines = Table.at(createEnvironment(node), Location.of("warehouse", "billing/lines"));
      String setup = Files.readString(release.resolve("setup.sql"));
      runScript(cluster, SqlRequest.of("setup", setup), null);
      assertThat(lines.loadHead().getCurrentVersion()).isEqualTo(7);
      assertThat(lines.loadHead().metadata().currentSnapshot().summary())
          .containsEntry("total-position-deletes", "200");

      assertThat(selectRows(cluster, "FROM billing.totals"))
          .containsExactly(Map.of("row_count", 900L, "cents", 11_250_000L, "note_count", 100L));
      assertThat(
              selectRows(
                  cluster,
                  "SELECT count(note) AS note_count, sum(amount) AS amount FROM billing.lines AT (VERSION => 2)"))
          .containsExactly(Map.of("note_count", 900L, "amount", "112500.00"));
      assertThat(
              selectRows(
                  cluster, "DELETE FROM billing.lines WHERE id % 10 = 2; FROM billing.totals"))
          .containsExactly(Map.of("row_count", 800L, "cents", 10_007_500L, "note_count", 100L));
      new TableVerifier(lines.getEnvironment())
          .verifyTable(lines.getLocation(), null, false)
          .requireValid();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasesWithStatements")
  void refreshesFromStoredRecords(Path release) throws Exception {
    try (StoreNode node = startStore(release);
        InProcessCluster cluster = startCluster(createEnvironment(node))) {
      runScript(cluster, SqlRequest.of("late", "INSERT INTO events VALUES (12000, 'late')"), null);
      Map<String, List<Location>> inputs =
          Map.of("events", List.of(Location.of("warehouse", "events")));
      for (String name : REFRESH_QUERIES.keySet()) {
        Table table =
            Table.at(createEnvironment(node), Location.of("warehouse", "refresh/" + name));
        RefreshRecord record = RefreshRecord.find(Job.load(table, "first")).orElseThrow();
        assertThat(record.chunks() != null).isEqualTo(name.equals("total"));
        // Another release recomputes the table in full.
        boolean isSameRelease = record.release().equals(RefreshRecord.formatRelease());
        String sql = "CREATE OR REPLACE TABLE refresh." + name + " AS " + REFRESH_QUERIES.get(name);

        StatementResult result =
            runScript(
                cluster,
                new SqlRequest(name, sql, inputs, Map.of(), Map.of(), Map.of(), "UTC", 0),
                isSameRelease ? IncrementalMode.REQUIRED : IncrementalMode.AUTOMATIC);

        assertThat(result.job().result().refresh().method())
            .isEqualTo(isSameRelease ? Method.INCREMENTAL : Method.FULL);
        assertRerunMatches(table, 2);
      }
      assertThat(
              selectRows(
                  cluster,
                  "SELECT *, (SELECT count(*) FROM refresh.by_id) AS id_count FROM refresh.total"))
          .containsExactly(Map.of("row_count", 12_001L, "payload", "late", "id_count", 12_001L));
    }
  }

  private StoreNode startStore(Path release) throws IOException, InterruptedException {
    extractArchive(release.resolve("store.zip"));
    StoreNode node = new StoreNode(directory, "127.0.0.1", 0, Topology.SINGLE_NODE, CREDENTIALS);
    while (!node.getHealth().ready()) {
      Thread.sleep(10);
    }
    return node;
  }

  private static Environment createEnvironment(StoreNode node) {
    Map<String, String> variables = new HashMap<>(CREDENTIALS);
    variables.put("STAGEWRITE_S3_ENDPOINTS", "http://127.0.0.1:" + node.getPort());
    variables.put(Environment.WAREHOUSE_VARIABLE, "s3://warehouse");
    return Environment.fromVariables(variables);
  }

  private static InProcessCluster startCluster(Environment environment) {
    return new InProcessCluster(
        environment, WorkerSettings.of("test", 2, ScratchDirectory.getDefaultRoot()));
  }

  private static StatementResult runScript(
      InProcessCluster cluster, SqlRequest script, @Nullable IncrementalMode incremental) {
    return cluster
        .getStatements()
        .runScript(new SqlSubmission(script, 1, false, 0, incremental), state -> {});
  }

  private static List<Map<String, Object>> selectRows(InProcessCluster cluster, String sql) {
    return runScript(cluster, SqlRequest.of(JobOpener.generateJobId(), sql), null).result().rows();
  }

  private static void finishGroupedJob(
      Path release, Environment environment, String tableName, long groupCount) {
    Location location = Location.of("warehouse", tableName);
    finishJob(release, Table.at(environment, location), "scans", request -> request);
    assertThat(
            new TableQuery(environment)
                .runQuery(
                    location,
                    1L,
                    "SELECT count(*) AS row_count, sum(weight)::BIGINT AS weight FROM t")
                .rows())
        .containsExactly(Map.of("row_count", groupCount, "weight", 8000L * 7999 / 2));
  }

  private static void restartJob(
      Table table, String inputName, UnaryOperator<QueryRequest> setOptions) {
    Job earlierJob = Job.load(table, "unfinished");
    QueryRequest request =
        setOptions.apply(
            QueryRequest.of(
                    "unfinished",
                    table.getLocation(),
                    QueryPlan.of(earlierJob).sql().strip(),
                    Map.of(inputName, List.of(Location.of("warehouse", inputName))))
                .withBatchSizeBytes(0L));
    QueryPlanner planner = new QueryPlanner(table.getEnvironment());
    assertThatThrownBy(() -> planner.openJob(request)).hasMessageContaining("--restart");
    assertThatThrownBy(() -> new BatchRunner(earlierJob, ScratchDirectory.getDefaultRoot()))
        .hasMessageContaining("--restart");

    new JobOpener(table)
        .restartJob("unfinished", request.toOptions(), head -> planner.defineJob(request, head));
  }

  private static void finishJob(
      Path release, Table table, String inputName, UnaryOperator<QueryRequest> setOptions) {
    assertThat(new JobInspector(table).summarizeJob("unfinished").missingBatches()).isNotEmpty();
    if (!hasFormatVersion3(release)) {
      restartJob(table, inputName, setOptions);
    }
    Job job = Job.load(table, "unfinished");
    Committer committer = new Committer(job);
    try (BatchRunner runner = new BatchRunner(job, ScratchDirectory.getDefaultRoot())) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
        IntStream.range(firstIndex, firstIndex + new StageResolver(job).resolveStage(stageIndex))
            .forEach(batchIndex -> runner.runBatch(batchIndex, () -> {}));
      }
    }
    CheckRunner.enableChecks(job, committer, new TableQuery(table.getEnvironment()), null);
    assertRerunMatches(table, committer.commitJob().version());
  }

  private static void assertRerunMatches(Table table, long version) {
    assertThat(
            new TableVerifier(table.getEnvironment())
                .verifyTable(table.getLocation(), version, true)
                .problems())
        .isEmpty();
  }

  private static void assertVersion(Table table, long version) {
    assertThat(
            new TableVerifier(table.getEnvironment())
                .verifyTable(INVOICES, version, false)
                .problems())
        .isEmpty();
    assertThat(
            new TableQuery(table.getEnvironment())
                .runQuery(
                    INVOICES, version, "SELECT count(*) AS row_count, sum(amount) AS amount FROM t")
                .rows())
        .containsExactly(
            Map.of(
                "row_count",
                version * ROWS_PER_JOB,
                "amount",
                AMOUNT_PER_JOB.multiply(BigDecimal.valueOf(version)).toString()));
  }

  /** Extracts the archive into the temporary directory, and returns its regular files. */
  private List<Path> extractArchive(Path archive) throws IOException {
    List<Path> files = new ArrayList<>();
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(zip.getInputStream(entry), path);
          files.add(path);
        }
      }
    }
    return files;
  }
}
