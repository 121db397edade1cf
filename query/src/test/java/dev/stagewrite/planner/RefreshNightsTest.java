package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Snapshot;
import org.junit.jupiter.api.Test;

/**
 * Refreshes a chain of tables while their Iceberg inputs and the tables themselves are changed and
 * maintained at random. {@code -Dstagewrite.refresh.nights=100} runs longer.
 */
class RefreshNightsTest extends RefreshTestBase {
  private static final Map<String, String> QUERIES =
      new TreeMap<>(
          Map.of(
              "a_latest",
              "SELECT id, shipment, customer, event_time, amount FROM events QUALIFY row_number() OVER (PARTITION BY id ORDER BY amount DESC, event_time, shipment, customer) = 1",
              "b_daily",
              "SELECT event_time::DATE AS day, count(DISTINCT shipment) AS shipment_count, sum(amount) AS total FROM a_latest GROUP BY 1",
              "c_top",
              "SELECT customer, sum(amount) AS total FROM a_latest GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2"));

  private final Random random = new Random(Long.getLong("stagewrite.refresh.seed", 1));
  private int dayCount;
  private int columnCount;

  @Test
  void everyNightEqualsAFullRun() {
    Map<RefreshReport.Method, Integer> methodCounts = new EnumMap<>(RefreshReport.Method.class);
    IntStream.range(0, 3).forEach(unused -> appendDay());
    for (int night = 0; night < Integer.getInteger("stagewrite.refresh.nights", 6); night++) {
      QUERIES.forEach(
          (name, sql) -> {
            String input = name.equals("a_latest") ? "events" : "a_latest";
            QueryRequest request =
                createRefresh(name, sql, Map.of(input, List.of(ROOT.resolve(input))));
            methodCounts.merge(refreshAndCompare(request).method(), 1, Integer::sum);
            fixture.executeSql("CREATE OR REPLACE TABLE " + name + " AS " + sql);
          });
      IntStream.range(0, 1 + random.nextInt(3)).forEach(unused -> changeInput());
      changeOutput(List.copyOf(QUERIES.keySet()).get(random.nextInt(QUERIES.size())));
    }
    System.out.println("methodCounts=" + methodCounts);
    assertThat(methodCounts.get(RefreshReport.Method.INCREMENTAL))
        .isGreaterThan(methodCounts.get(RefreshReport.Method.FULL));
  }

  private void appendDay() {
    appendEvents(formatEvents(dayCount++));
  }

  private void appendEvents(String sql) {
    appendRows(
        "events",
        "SELECT *"
            + IntStream.range(0, columnCount)
                .mapToObj(index -> ", 1 AS extra" + index)
                .collect(Collectors.joining())
            + " FROM ("
            + sql
            + ")");
  }

  private void changeInput() {
    switch (random.nextInt(16)) {
      case 0, 1 ->
          appendEvents(
              "SELECT * REPLACE ((amount + 100)::DECIMAL(9, 2) AS amount) FROM ("
                  + formatEvents(random.nextInt(dayCount))
                  + ") LIMIT 2");
      case 2, 3, 4 ->
          deleteRows(
              "events",
              "id % 17 = " + random.nextInt(17) + " AND id < " + 10 * random.nextInt(dayCount + 1));
      case 5 -> compactTable("events");
      case 6 -> expireVersions("events", 1 + random.nextInt(6));
      case 7 -> {
        long version = getTable("events").loadHead().getCurrentVersion();
        runRequest(QueryRequest.ofDelete("job", ROOT.resolve("events"), "customer = 1"));
        new VersionManager(getTable("events")).rollBack(version, /* isDryRun= */ false);
      }
      case 8 -> {
        fixture.executeSql("ALTER TABLE events ADD COLUMN extra" + columnCount++ + " INTEGER");
        appendDay();
      }
      case 9 -> // From now on, deletes write deletion vectors.
          runRequest(
              QueryRequest.ofDelete("job", ROOT.resolve("events"), "id < 0")
                  .withProperties(
                      Map.of("format-version", "3", "write.delete.mode", "merge-on-read")));
      default -> appendDay();
    }
  }

  private void changeOutput(String name) {
    TableHead head = getTable(name).loadHead();
    switch (random.nextInt(8)) {
      case 0, 1 -> compactTable(name);
      case 2, 3 -> expireVersions(name, 1 + random.nextInt(4));
      case 4 -> {
        List<Snapshot> snapshots = head.metadata().snapshots();
        long version = snapshots.get(random.nextInt(snapshots.size())).sequenceNumber();
        if (version != head.getCurrentVersion()) {
          new VersionManager(getTable(name)).rollBack(version, /* isDryRun= */ false);
        }
      }
      case 5 ->
          runRequest(
              QueryRequest.of(
                      "job",
                      ROOT.resolve(name),
                      "FROM t LIMIT 1",
                      Map.of("t", List.of(ROOT.resolve(name))))
                  .withMode(WriteMode.APPEND));
      default -> {}
    }
  }
}
