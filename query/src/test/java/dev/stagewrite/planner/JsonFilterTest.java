package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan skips rows by a field of their JSON text, and the query keeps its rows and its errors. */
class JsonFilterTest {
  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT range AS id, CASE range % 50 WHEN 0 THEN NULL WHEN 1 THEN '{}' WHEN 2 THEN '{"n":"30","kind":7}'
          ELSE json_object('device', md5(range::VARCHAR), 'n', range % 31, 'kind', 'k' || range % 7, 'r', {'c': range % 90 / 4})::VARCHAR END AS payload
        FROM range(60000)""",
        2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          /n    | FROM e WHERE (payload ->> '$.n')::INTEGER > 28
          /n    | FROM (SELECT id, TRY_CAST(payload ->> 'n' AS BIGINT) AS n FROM e) WHERE n IN (3, 30) OR n IS NULL
          /kind | SELECT id FROM e WHERE json_extract_string(payload, '$.kind') IN ('k1', '7') AND id % 3 = 0
          /r/c  | SELECT id FROM e WHERE (payload ->> '$.r.c')::DOUBLE BETWEEN 2.2 AND 2.6
          ""    | SELECT id FROM e WHERE (payload ->> '$.n')::INTEGER > 28 OR id < 9000
          ""    | SELECT id FROM e WHERE (payload ->> 'kind') COLLATE nocase = 'K1'
          ""    | SELECT id FROM (SELECT id, replace(payload, 'k2', 'k1') AS payload FROM e) WHERE (payload ->> 'kind') = 'k1'
          ""    | SELECT id, r FROM (SELECT *, rank() OVER (PARTITION BY id // 9 ORDER BY id) AS r FROM e) WHERE (payload ->> 'kind') = 'k1'
          """)
  void skipsRowsByField(String expectedPointer, String sql) {
    Job job = fixture.openJob(fixture.createRequest(sql));
    List<ScanReader> readers = ScanReaders.runJob(job, directory).get(0);

    fixture.assertSameRows(job.getTable(), sql);
    ScanSource scan = (ScanSource) QueryPlan.of(job).stages().get(0).sources().get(0);
    if (expectedPointer.isEmpty()) {
      assertThat(scan.jsonFilters()).isEmpty();
    } else {
      assertThat(scan.jsonFilters())
          .singleElement()
          .matches(filter -> filter.pointer().equals(expectedPointer));
      assertThat(readers).containsOnly(ScanReader.FUNCTION);
    }
  }

  @Test
  void reportsMalformedTextOfRowThatWouldFail() {
    fixture.addInput(
        "malformed",
        "SELECT '{\"n\":1,\"id\":' || if(range = 5000, '0', '') || range || '}' AS payload FROM range(9000)",
        2);
    Job job =
        fixture.openJob(
            fixture.createRequest("FROM malformed WHERE (payload ->> 'n')::INTEGER > 1"));

    assertThatThrownBy(() -> ScanReaders.runJob(job, directory))
        .hasMessageContaining("Malformed JSON");
  }
}
