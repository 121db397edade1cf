package dev.stagewrite.cluster.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MaintenanceTest {
  private static final Map<String, String> ENABLED = Map.of("stagewrite.maintenance", "true");
  private static final Map<String, String> EXPIRING =
      Map.of("stagewrite.maintenance", "true", "history.expire.max-snapshot-age-ms", "1");

  @TempDir private Path directory;
  @AutoClose private ClusterFixture cluster;
  private Coordinator coordinator;
  private TableCatalog catalog;
  private Table table;
  private Location location;

  @BeforeEach
  void startCluster() {
    cluster = new ClusterFixture(directory);
    coordinator = cluster.startCoordinator();
    cluster.startWorker(2);
    catalog = new TableCatalog(cluster.getEnvironment(), cluster.getWarehouse());
    table = cluster.getTable("billing/invoices");
    location = table.getLocation();
  }

  private void appendFiles(int firstIndex, int endIndex, Map<String, String> properties) {
    for (int index = firstIndex; index < endIndex; index++) {
      String sql = "SELECT range AS id FROM range(%d, %d)".formatted(10 * index, 10 * index + 10);
      commitJob(
          QueryRequest.of("append-" + index, location, sql, Map.of())
              .withMode(WriteMode.APPEND)
              .withProperties(properties));
    }
  }

  private JobProgress commitJob(QueryRequest request) {
    return cluster.startJob(JobSubmission.of(request)).join();
  }

  private void stageJob(QueryRequest request) {
    cluster.startJob(new JobSubmission(request, false, InjectedFaults.NONE)).join();
  }

  private boolean maintainTable() {
    TableMaintainer maintainer = new TableMaintainer(coordinator, table, /* hasUsers= */ false);
    boolean isCleaned = maintainer.cleanTable();
    return maintainer.compactTable() && isCleaned;
  }

  private List<Long> listVersions() {
    return table.loadHead().metadata().snapshots().stream().map(Snapshot::sequenceNumber).toList();
  }

  private void waitUntilFirstVersionCanExpire() {
    ClusterFixture.waitUntil(
        () ->
            new VersionManager(table)
                .expireVersions(Duration.ofMillis(1), 1, /* isDryRun= */ true)
                .expiredVersions()
                .contains(1L));
  }

  private QueryRequest createUpsert() {
    return QueryRequest.of("upsert", location, "SELECT 3::BIGINT AS id", Map.of())
        .withUpsertKeys(List.of("id"));
  }

  @Test
  void loopCompactsOnceAndKeepsRecentVersions() {
    appendFiles(0, 3, ENABLED);
    MaintenanceLoop loop =
        new MaintenanceLoop(cluster.getEnvironment(), coordinator, catalog, /* hasUsers= */ true);

    loop.runRound(Runnable::run);
    assertThat(table.loadHead().getSnapshot(null).summary()).containsEntry("total-data-files", "1");
    maintainTable();

    assertThat(listVersions()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(catalog.listTableLocations()).containsExactly(location);
    cluster.assertAllRowsOnce("billing/invoices", 3);
  }

  @Test
  void waitingCompactionDelaysNoCleanup() {
    appendFiles(0, 2, ENABLED);
    MaintenanceLoop loop =
        new MaintenanceLoop(cluster.getEnvironment(), coordinator, catalog, /* hasUsers= */ false);
    List<Runnable> compactions = new ArrayList<>();
    loop.runRound(compactions::add);
    Table waiting = table;
    table = cluster.getTable("billing/credits");
    location = table.getLocation();
    appendFiles(0, 2, EXPIRING);
    waitUntilFirstVersionCanExpire();

    ClusterFixture.waitUntil(
        () -> {
          loop.runRound(compactions::add);
          return listVersions().equals(List.of(2L));
        });

    assertThat(compactions).hasSize(2);
    compactions.forEach(Runnable::run);
    assertThat(waiting.loadHead().getSnapshot(null).summary())
        .containsEntry("total-data-files", "1");
  }

  @Test
  void leavesTableWithoutThePropertyAlone() {
    appendFiles(0, 2, Map.of("history.expire.max-snapshot-age-ms", "1"));
    maintainTable();
    assertThat(listVersions()).containsExactly(1L, 2L);
  }

  @Test
  void smallAppendDoesNotRewriteALargeFile() {
    String sql = "SELECT (hash(range) % 1000000007)::BIGINT AS id FROM range(100000)";
    commitJob(QueryRequest.of("large", location, sql, Map.of()).withProperties(ENABLED));
    appendFiles(0, 1, ENABLED);
    maintainTable();
    appendFiles(1, 2, ENABLED);

    maintainTable();

    assertThat(listVersions()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void tableWithNothingToCompactGetsNoVersion() {
    appendFiles(0, 1, ENABLED);
    maintainTable();
    assertThat(listVersions()).containsExactly(1L);
  }

  @Test
  void smallFilesAreCompactedBesideALargePartition() {
    String sql = "SELECT %d AS day, (hash(range) %% 1000000007)::BIGINT AS id FROM range(%d)";
    commitJob(
        QueryRequest.of("large", location, sql.formatted(1, 100_000), Map.of())
            .withPartitionBy(List.of("day"))
            .withProperties(ENABLED));
    commitJob(QueryRequest.ofCompaction("compaction", location));
    for (String jobId : List.of("first", "second")) {
      commitJob(
          QueryRequest.of(jobId, location, sql.formatted(2, 10), Map.of())
              .withMode(WriteMode.APPEND));
    }

    maintainTable();

    assertThat(table.loadHead().getSnapshot(null).summary()).containsEntry("total-data-files", "2");
  }

  @Test
  void yieldsToAnOpenJobAndKeepsItsBase() {
    appendFiles(0, 2, EXPIRING);
    stageJob(createUpsert());
    appendFiles(2, 4, EXPIRING);

    assertThat(maintainTable()).isFalse();

    assertThat(listVersions()).containsExactly(2L, 3L, 4L);
    assertThat(commitJob(createUpsert()).result().version()).isEqualTo(5);
    cluster.assertAllRowsOnce("billing/invoices", 4);
  }

  @Test
  void expiryKeepsAVersionThatAJobOfAnotherTableReads() {
    appendFiles(0, 3, EXPIRING);
    Location copy = cluster.getWarehouse().resolve("copy");
    stageJob(
        QueryRequest.of("copy", copy, "FROM invoices", Map.of("invoices", List.of(location)))
            .withInputVersions(Map.of("invoices", "1")));

    maintainTable();
    expireUntil(List.of(1L, 4L));
    coordinator.abortJob(new JobKey(copy, "copy"));
    expireUntil(List.of(4L));

    assertThat(cluster.countObjects("billing/invoices", "data")).isEqualTo(1);
    cluster.assertAllRowsOnce("billing/invoices", 3);
  }

  /** A version's age has the resolution of the store's clock. */
  private void expireUntil(List<Long> expectedVersions) {
    ClusterFixture.waitUntil(
        () -> maintainTable() && listVersions().size() <= expectedVersions.size());
    assertThat(listVersions()).isEqualTo(expectedVersions);
  }

  @Test
  void compactionAmongUsersReadsNoFileOutsideItsTable() throws IOException {
    appendFiles(0, 3, ENABLED);
    Path files = location.resolve("data/append-0").toPath();
    Files.createSymbolicLink(files, Files.move(files, directory.resolve("payroll")));

    assertThatThrownBy(new TableMaintainer(coordinator, table, /* hasUsers= */ true)::compactTable)
        .hasMessageContaining("may not read");
    assertThat(listVersions()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void jobThatLosesToAnotherWriteWithSuchAnIdFails() {
    appendFiles(0, 3, ENABLED);
    stageJob(createUpsert());
    commitJob(
        QueryRequest.ofDelete(AutomaticCompactions.JOB_ID_PREFIX + "rival", location, "id < 25"));

    assertThatThrownBy(() -> commitJob(createUpsert())).hasMessageContaining("--restart");
  }

  @Test
  void jobThatLosesToAnAutomaticCompactionIsPlannedAgain() {
    appendFiles(0, 3, ENABLED);
    stageJob(createUpsert());
    commitJob(QueryRequest.ofCompaction(AutomaticCompactions.JOB_ID_PREFIX + "rival", location));

    assertThat(commitJob(createUpsert()).result().version()).isEqualTo(5);
    cluster.assertAllRowsOnce("billing/invoices", 3);
  }

  @Test
  void automaticCompactionDoesNotHideAConflictWithAnotherJob() {
    appendFiles(0, 2, ENABLED);
    QueryRequest overwrite =
        QueryRequest.of("overwrite", location, "SELECT 3::BIGINT AS id", Map.of());
    stageJob(overwrite);
    commitJob(QueryRequest.ofCompaction(AutomaticCompactions.JOB_ID_PREFIX + "rival", location));
    appendFiles(2, 3, ENABLED);

    assertThatThrownBy(() -> commitJob(overwrite))
        .hasMessageContaining("its rows may have changed");
    cluster.assertAllRowsOnce("billing/invoices", 3);
  }

  @Test
  void maintainsCopyOnlyAfterItsOwnFirstCommit() {
    appendFiles(0, 3, ENABLED);
    Table backup = cluster.getTable("billing/backup");
    TableCopier.copyTable(table, backup);
    table = backup;
    location = backup.getLocation();

    maintainTable();
    assertThat(listVersions()).containsExactly(1L, 2L, 3L);

    appendFiles(3, 4, ENABLED);
    maintainTable();
    assertThat(listVersions()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @ParameterizedTest
  @CsvSource({"stagewrite.maintenance, false", "history.expire.min-snapshots-to-keep, 10"})
  void expiryUsesPropertiesThatChangeDuringTheVisit(String key, String value) {
    appendFiles(0, 2, EXPIRING);
    waitUntilFirstVersionCanExpire();
    AtomicBoolean hasChanged = new AtomicBoolean();
    // The visit lists the table's jobs after it has read the properties.
    Environment environment =
        cluster.createEnvironment(
            (operation, target) -> {
              if (target.equals(table.getLayout().getStatesPrefix())
                  && !hasChanged.getAndSet(true)) {
                appendFiles(2, 3, Map.of(key, value));
              }
            });

    new TableMaintainer(coordinator, Table.at(environment, location), /* hasUsers= */ false)
        .cleanTable();

    assertThat(listVersions()).startsWith(1L, 2L, 3L);
  }
}
