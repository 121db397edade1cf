package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.Period;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Maintains one table for several nights, and compares it with one recomputation from all events.
 * The property {@code nights.count} chooses how many.
 */
class NightlyCorrectionsTest {
  private static final int NIGHT_COUNT = Integer.getInteger("nights.count", 7);

  @Test
  void incrementalTableEqualsFullRecomputation(@TempDir Path directory) throws SQLException {
    try (QueryFixture fixture = new QueryFixture(directory)) {
      Location location = fixture.createRequest("").table();
      Table table = Table.at(fixture.getEnvironment(), location);
      List<Double> commitMillis = new ArrayList<>();
      for (int night = 0; night < NIGHT_COUNT; night++) {
        Job upsert =
            fixture.openJob(
                QueryRequest.of(
                        "upsert-" + night,
                        location,
                        selectLatestRows(night, "arrival = " + night),
                        Map.of())
                    .withUpsertKeys(List.of("id"))
                    .withPartitionBy(List.of("month(day)"))
                    .withSortBy("customer"));
        try (BatchRunner runner = new BatchRunner(upsert, directory)) {
          for (int stageIndex = 0; stageIndex < upsert.getPlan().stages().size(); stageIndex++) {
            JobRunner.runBatches(runner, JobRunner.resolveBatches(upsert, stageIndex));
          }
        }
        long startNanos = System.nanoTime();
        new Committer(upsert).commitJob();
        commitMillis.add((System.nanoTime() - startNanos) / 1e6);
        if (night % 3 == 2) {
          String condition = "day = DATE '2027-01-01' + " + night / 2;
          fixture.runJob(
              fixture.openJob(
                  QueryRequest.ofDelete(
                      "delete-" + night, location, condition + " AND customer < 9")),
              night);
          fixture.runJob(
              fixture.openJob(
                  QueryRequest.of(
                          "backfill-" + night,
                          location,
                          selectLatestRows(night, condition),
                          Map.of())
                      .withWhere(condition)),
              night);
        }
        if (night % 5 == 4) {
          fixture.runJob(
              fixture.openJob(QueryRequest.ofCompaction("compact-" + night, location)), night);
          assertThat(table.loadHead().getSnapshot(null).summary().get("total-data-files"))
              .isEqualTo(
                  String.valueOf(
                      Period.between(
                                  LocalDate.of(2027, 1, 1),
                                  LocalDate.of(2027, 1, 1).plusDays(night))
                              .toTotalMonths()
                          + 1));
        }
        new VersionManager(table).expireVersions(Duration.ZERO, 7, false);
        assertThat(new GarbageCollector(table).collectTable(false).unknownLocations()).isEmpty();
        if (night % 60 == 59) {
          printSizes(fixture, table, night, commitMillis);
        }
      }
      fixture.assertSameRows(table, selectLatestRows(NIGHT_COUNT - 1, "true"));
    }
  }

  /** Each day has 500 shipments, of which some are revised up to 40 nights later. */
  private static String selectLatestRows(int night, String condition) {
    return """
        SELECT id, day, customer, amount FROM (
          SELECT id, DATE '2027-01-01' + (id // 500)::INTEGER AS day, id * 7 %% 50 AS customer, id * 0.25 + revision AS amount,
            id // 500 + revision * (1 + id %% 20) AS arrival
          FROM range(%1$s * 500 + 500) shipments(id), range(3) revisions(revision)
          WHERE (revision = 0 OR id %% 13 = 0) AND arrival <= %1$s)
        WHERE %2$s QUALIFY row_number() OVER (PARTITION BY id ORDER BY arrival DESC) = 1"""
        .formatted(night, condition);
  }

  private static void printSizes(
      QueryFixture fixture, Table table, int night, List<Double> commitMillis) {
    Collections.sort(commitMillis);
    long sizeBytes =
        fixture.getStore().getObjects().entrySet().stream()
            .filter(
                object ->
                    table.getLayout().getMetadataPrefix().relativize(object.getKey()).isPresent())
            .mapToLong(object -> object.getValue().content().length)
            .sum();
    System.out.printf(
        "night %d: median commit %.1f ms, metadata %d kB, %d manifests%n",
        night + 1,
        commitMillis.get(commitMillis.size() / 2),
        sizeBytes / 1000,
        SnapshotFiles.readManifestList(table.getStore(), table.loadHead().getSnapshot(null))
            .size());
    commitMillis.clear();
  }
}
