package dev.stagewrite.query.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.execution.BatchRunner;
import dev.stagewrite.query.execution.JobRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Aggregates that follow the order of their rows, with a spill or with several cores. */
class AggregateOrderTest extends GuardedQueryTestBase {
  private static final long MEMORY_LIMIT_BYTES = 100L << 20;

  @Test
  void keepsTheOrderAfterASpill(@TempDir Path scratchRoot) {
    fixture.addInput(
        "t",
        "SELECT range % 500000 AS k, (range // 500000)::INT AS leg, 'the depot of leg ' || leg AS depot FROM range(1500000)",
        1);
    Job job =
        fixture.openJob(
            fixture.createRequest(
                "SELECT k, last(leg) AS leg, first(depot) AS depot, string_agg(leg, '>') AS route FROM t GROUP BY k"));
    try (BatchRunner runner = new BatchRunner(job, scratchRoot, MEMORY_LIMIT_BYTES)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stageIndex));
      }
    }
    new Committer(job).commitJob();

    assertThat(queryRows(job.getTable(), "SELECT leg, depot, route, count(*) FROM t GROUP BY ALL"))
        .containsExactly("2|the depot of leg 0|0>1>2|500000");
  }

  @Test
  void localQueryFollowsASortedSubquery() {
    Table table = publishRows(fixture.createRequest("SELECT range AS id FROM range(1000000)"));
    assertThat(
            queryRows(
                table,
                "SELECT min(a), max(b) FROM (SELECT first(id) AS a, last(id) AS b FROM (FROM t ORDER BY id DESC) GROUP BY id % 100)"))
        .containsExactly("999900|99");
    assertThat(queryRows(table, "SELECT first(id), last(id) FROM (FROM t ORDER BY id DESC)"))
        .containsExactly("999999|0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT first(v), last(v), last(v) FILTER (id < 2), first(v) FILTER (id > 5), typeof(v.last()) FROM t GROUP BY k => 0|null|1|null|TINYINT
          SELECT list(v)::VARCHAR, list(s)::VARCHAR, (list(v) FILTER (id > 5)) IS NULL FROM t GROUP BY k => [0, 1, NULL]|[{'a': 0}, NULL, {'a': 2}]|true
          SELECT string_agg(v), string_agg(id, '') FILTER (id > 0), string_agg(v, '>') FILTER (id = 2) FROM t GROUP BY k => 0,1|12|null
          SELECT json_group_array(v)::VARCHAR, json_group_object(id, s)::VARCHAR FROM t GROUP BY k => [0,1,null]|{"0":{"a":0},"1":null,"2":{"a":2}}
          SELECT k, last(COLUMNS('id|v')) FROM t GROUP BY ALL HAVING first(id) = 0 ORDER BY last(id) => 7|2|null
          SELECT (list(id) FILTER (random() < 2))::VARCHAR FROM t GROUP BY k => [0, 1, 2]
          SELECT id, (SELECT last(id) FROM t i WHERE i.id = o.id GROUP BY k) FROM t o WHERE id = 1 => 1|1
          SELECT \"""last""(id)" FROM (SELECT last(id) FROM t GROUP BY ROLLUP (k) HAVING k IS NULL) => 2
          """)
  void keepsNullsTypesAndNames(String sql, String expectedRow) {
    fixture.addInput(
        "t",
        "SELECT range AS id, 7 AS k, nullif(id, 2) AS w, CASE WHEN id <> 1 THEN {'a': id} END AS s FROM range(3)",
        1);
    assertRows(
        sql.replace("FROM t", "FROM (SELECT id, k, w::TINYINT AS v, s FROM t)"), expectedRow);
  }
}
