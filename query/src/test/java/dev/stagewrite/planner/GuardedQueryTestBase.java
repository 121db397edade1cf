package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs SQL over one input, {@code t}, both as a job and as a local query. Expected rows are written
 * out, because plain DuckDB has the defects under test.
 */
abstract class GuardedQueryTestBase extends QueryTestBase {
  /** Asserts the rows of {@code sql}, in any order. A row is its values joined by a bar. */
  void assertRows(String sql, String... expectedRows) {
    assertJobRows("UTC", sql, expectedRows);
    assertThat(queryRows(publishRows(fixture.createRequest("FROM t")), sql))
        .as("query: %s", sql)
        .containsExactlyInAnyOrder(expectedRows);
  }

  /** As above, only for a job, because a local query has no time zone of its own. */
  void assertJobRows(String timeZone, String sql, String... expectedRows) {
    assertThat(queryRows(publishRows(fixture.createRequest(sql).withTimeZone(timeZone)), "FROM t"))
        .as("job: %s", sql)
        .containsExactlyInAnyOrder(expectedRows);
  }

  Table publishRows(QueryRequest request) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    return job.getTable();
  }

  List<String> queryRows(Table table, String sql) {
    QueryResult result =
        new TableQuery(fixture.getEnvironment()).runQuery(table.getLocation(), null, sql);
    return result.rows().stream()
        .map(row -> row.values().stream().map(String::valueOf).collect(Collectors.joining("|")))
        .toList();
  }
}
