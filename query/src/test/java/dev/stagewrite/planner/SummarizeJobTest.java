package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionPlanner;
import dev.stagewrite.query.inspect.TableQuery;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummarizeJobTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUMMARIZE t;",
        "SELECT min, count FROM (SUMMARIZE SELECT to_days(id) FROM t)",
        "WITH a AS (FROM t), b AS (FROM (SUMMARIZE a)) FROM b"
      })
  void jobReturnsTheRowsOfOneEngine(String sql, @TempDir Path scratchRoot) {
    Table table =
        publishRows(
            fixture.createRequest(
                """
                SELECT range::INTEGER AS id, nullif(id, 0)::VARCHAR AS "a b", id * 1.5 AS fee, id > 1 AS flag,
                  DATE '2027-01-01' + id AS day, day::TIMESTAMPTZ AS instant, [id] AS items FROM range(3)"""));
    QueryRequest request = Inspection.ofVersion(1, 100).toRequest(table, sql);
    Job job =
        requireNonNull(
            new JobOpener(table)
                .openJob(
                    request.jobId(),
                    Map.of(),
                    head -> InspectionPlanner.defineJob(fixture.getEnvironment(), request, 2))
                .job());
    try (BatchRunner runner = new BatchRunner(job, scratchRoot)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stageIndex));
      }
    }

    TableQuery query = new TableQuery(fixture.getEnvironment());
    assertThat(query.readStagedRows(request))
        .isEqualTo(query.runQuery(table.getLocation(), null, sql));
  }
}
