package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs incremental jobs on the real planner and commit, and compares their tables with plain
 * DuckDB.
 */
abstract class RefreshTestBase extends QueryTestBase {
  static final Location ROOT = Location.parse("s3://warehouse/refresh");

  private int jobCount;

  /** Runs {@code request} under a new job id. */
  Job runRequest(QueryRequest request) {
    Job job = openRequest(request);
    fixture.runJob(job, jobCount);
    return job;
  }

  Job openRequest(QueryRequest request) {
    return openRequest(request, fixture.getEnvironment());
  }

  Job openRequest(QueryRequest request, Instant now) {
    Environment real = fixture.getEnvironment();
    return openRequest(
        request,
        new Environment(
            fixture.getStore(),
            Clock.fixed(now, ZoneOffset.UTC),
            real.sleeper(),
            real.random(),
            real.parallelism()));
  }

  private Job openRequest(QueryRequest request, Environment environment) {
    ObjectNode fields =
        Json.MAPPER.<ObjectNode>valueToTree(request).put("jobId", "job-" + ++jobCount);
    return requireNonNull(
        new QueryPlanner(environment, 3)
            .openJob(Json.MAPPER.convertValue(fields, QueryRequest.class))
            .job());
  }

  static QueryRequest createRefresh(
      String tableName, String sql, Map<String, List<Location>> inputs) {
    return QueryRequest.of("job", ROOT.resolve(tableName), sql, inputs)
        .withBatchSizeBytes(0L)
        .withIncremental(IncrementalMode.AUTOMATIC);
  }

  /** Refreshes whatever the cost, or else runs in full, and compares the table with a full run. */
  RefreshReport refreshAndCompare(QueryRequest request) {
    Job job;
    String refusal = null;
    try {
      job = openRequest(request.withIncremental(IncrementalMode.REQUIRED));
    } catch (StagewriteException e) {
      if (!String.valueOf(e.getMessage()).startsWith("--incremental=required")) {
        throw e;
      }
      refusal = e.getMessage();
      assertThat(refusal).doesNotContain("The refresh cannot be");
      job = openRequest(request);
      assertThat(getReport(job).method()).isEqualTo(RefreshReport.Method.FULL);
    }
    fixture.runJob(job, jobCount);
    String sql = request.sql();
    for (Map.Entry<String, String> parameter : request.parameters().entrySet()) {
      sql = sql.replace("$" + parameter.getKey(), Sql.quoteLiteral(parameter.getValue()));
    }
    fixture.assertSameRows(job.getTable(), sql);
    return refusal == null ? getReport(job) : new RefreshReport(RefreshReport.Method.FULL, refusal);
  }

  static RefreshReport getReport(Job job) {
    return requireNonNull(QueryPlan.of(job).report().refresh());
  }

  /** Writes the rows of {@code sql} as a Parquet file, with row groups of 2,048 rows. */
  Location writeFile(String sql) {
    String name = "file" + ++jobCount;
    fixture.addFile(name, "rows.parquet", sql);
    return requireNonNull(fixture.createRequest("").inputs().get(name))
        .get(0)
        .resolve("rows.parquet");
  }

  /**
   * Appends the rows of {@code sql} to the Iceberg table {@code name}, and to its copy in DuckDB.
   */
  void appendRows(String name, String sql) {
    fixture.executeSql(
        "CREATE TABLE IF NOT EXISTS %1$s AS FROM (%2$s) LIMIT 0; INSERT INTO %1$s %2$s"
            .formatted(name, sql));
    runRequest(
        QueryRequest.of("job", ROOT.resolve(name), sql, Map.of()).withMode(WriteMode.APPEND));
  }

  void deleteRows(String name, String condition) {
    fixture.executeSql("DELETE FROM " + name + " WHERE " + condition);
    runRequest(QueryRequest.ofDelete("job", ROOT.resolve(name), condition));
  }

  void compactTable(String name) {
    runRequest(QueryRequest.ofCompaction("job", ROOT.resolve(name)));
  }

  /** Expires all but the last {@code versionCount} versions, and deletes their files. */
  void expireVersions(String name, int versionCount) {
    new VersionManager(getTable(name))
        .expireVersions(Duration.ZERO, versionCount, /* isDryRun= */ false);
    new GarbageCollector(getTable(name)).collectTable(/* isDryRun= */ false);
  }

  Table getTable(String name) {
    return Table.at(fixture.getEnvironment(), ROOT.resolve(name));
  }

  /** Returns a refresh of the table "result" from the Iceberg tables {@code inputNames}. */
  static QueryRequest createRefresh(String sql, String... inputNames) {
    return createRefresh(
        "result",
        sql,
        Stream.of(inputNames)
            .collect(Collectors.toMap(name -> name, name -> List.of(ROOT.resolve(name)))));
  }

  /** Returns ten events of one day. Some shipments span two days. */
  static String formatEvents(int day) {
    return ("SELECT range AS id, 'R-' || (1000 + range) AS reference, (range + 3) // 4 AS shipment, (range %% 3)::INTEGER AS customer, "
            + "TIMESTAMPTZ '2027-03-01 00:00:00+00' + to_minutes(range * 144) AS event_time, "
            + "(range * 7 %% 100)::DECIMAL(9, 2) AS amount FROM range(%s, %s)")
        .formatted(10 * day, 10 * day + 10);
  }
}
