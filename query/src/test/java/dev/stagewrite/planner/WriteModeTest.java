package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Clock;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteModeTest extends QueryTestBase {
  private int jobCount;

  @Test
  void appendsOtherCaseUntypedNullsAndNumbersThatFit() {
    String first = "SELECT 1::BIGINT AS total, 'a' AS note, ['b'] AS tags, 1.25 AS price";
    runJob(createAppend(first));
    Job job =
        runJob(createAppend("SELECT sum(2) AS TOTAL, NULL AS note, [] AS tags, 1.5 AS price"));
    fixture.assertSameRows(job.getTable(), first + " UNION ALL SELECT 2, NULL, [], 1.50");
  }

  @Test
  void laterJobsFollowTheEncodingPropertyUntilItIsRemoved() {
    String key = TableProperties.DELTA_ENCODINGS;
    assertThat(hasDeltaEncodings(Map.of())).isFalse();
    assertThat(hasDeltaEncodings(Map.of(key, "true"))).isTrue();
    assertThat(hasDeltaEncodings(Map.of("owner", "billing"))).isTrue();
    assertThat(hasDeltaEncodings(Map.of(key, ""))).isFalse();
    assertThat(hasDeltaEncodings(Map.of())).isFalse();
    assertThatThrownBy(() -> hasDeltaEncodings(Map.of(key, "yes")))
        .hasMessageContaining("expected true or false");
  }

  @Test
  void readsItsOwnTableAtBaseVersionThatFollowsTheProbe() {
    Table table = runJob(createAppend("SELECT 1 AS id")).getTable();
    QueryRequest request =
        QueryRequest.of(
            "copy", table.getLocation(), "FROM own", Map.of("own", List.of(table.getLocation())));
    Environment sequential =
        new Environment(
            fixture.getStore(),
            Clock.systemUTC(),
            Sleeper.SYSTEM,
            new Random(1),
            Parallelism.SEQUENTIAL);
    JobOpener.Planner planner = new QueryPlanner(sequential).startPlanning(request);
    runJob(createAppend("SELECT 2 AS id"));

    fixture.runJob(
        new JobOpener(table).openDerivedJob("copy", request.toOptions(), planner).job(), 1);

    fixture.assertSameRows(table, "SELECT unnest([1, 2]) AS id");
  }

  @Test
  void refusesPartitionOverwriteOfLocalDays() {
    QueryRequest request =
        createAppend("SELECT now() AS created_at")
            .withMode(WriteMode.OVERWRITE_PARTITIONS)
            .withPartitionBy(List.of("day(created_at)"));
    assertThatThrownBy(() -> runJob(request.withTimeZone("Asia/Singapore")))
        .hasMessageContaining("adjacent local day");
  }

  private boolean hasDeltaEncodings(Map<String, String> properties) {
    return FileOptions.of(runJob(createAppend("SELECT 1 AS id").withProperties(properties)), 1)
        .hasDeltaEncodings();
  }

  private QueryRequest createAppend(String sql) {
    return QueryRequest.of(
            "job-" + jobCount++, Location.parse("s3://warehouse/table"), sql, Map.of())
        .withMode(WriteMode.APPEND);
  }

  private Job runJob(QueryRequest request) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    return job;
  }
}
