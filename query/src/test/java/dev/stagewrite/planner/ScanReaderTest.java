package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.executor.Batch;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each fast path of a scan is taken, in the first batch of a process as in any later one. */
class ScanReaderTest {
  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        "SELECT range AS id, (hash(range) >> 1)::BIGINT AS v, 'type' || range % 3 AS s, range % 10 AS digit FROM range(400000)",
        2);
    fixture.executeSql("CREATE VIEW zstd AS FROM e");
    for (String name : List.of("0.parquet", "1.parquet")) {
      fixture.addFile("zstd", name, "FROM e", "COMPRESSION zstd");
      // Each page of codes has 16 MB.
      fixture.addFile(
          "large_pages",
          name,
          "SELECT s, repeat('x', 30) || id AS code FROM e",
          "COMPRESSION zstd, ROW_GROUP_SIZE 400000, PARQUET_VERSION v1");
    }
    fixture.addInput("small", "FROM range(100)", 2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @Test
  void functionReadsABatchOfHundredsOfFiles() {
    fixture.addInput(
        "many", "SELECT range AS id, md5(range::VARCHAR) AS text FROM range(1200)", 400);
    QueryRequest request = fixture.createRequest("FROM many");
    long totalBytes =
        400
            * new JobStages(fixture.openJob(request.withBatchSizeBytes(0L)))
                .readBatch(0, null)
                .sumSizeBytes();
    Job job =
        fixture.openJob(fixture.createRequest("FROM many").withBatchSizeBytes(totalBytes * 3 / 4));

    assertThat(new JobStages(job).readBatch(0, null).splits().values())
        .singleElement()
        .satisfies(split -> assertThat(split.files()).hasSizeBetween(257, 399));
    try (BatchRunner runner = new BatchRunner(job, directory);
        Batch batch = runner.createBatch(0)) {
      batch.fetchInput();
      batch.computeResult();
      assertThat(batch.getScanReader()).isEqualTo(ScanReader.DIRECT);
    }
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), "FROM many");
    // The only batch of a stage uses DuckDB's reader.
    fixture.runAndCompare(
        fixture.createRequest("FROM many").withBatchSizeBytes(10 * totalBytes), 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DUCKDB              | SELECT -v AS v FROM e
          FUNCTION            | SELECT -id AS v FROM zstd
          DUCKDB              | SELECT upper(s) AS s FROM zstd
          FUNCTION_WITH_ENUMS | SELECT s, lower(code) AS code FROM large_pages
          DIRECT              | SELECT s, id AS renamed FROM e
          DUCKDB              | SELECT v FROM e WHERE digit <> 3
          FUNCTION            | SELECT v FROM e WHERE digit IN (2, 7)
          FUNCTION            | FROM small WHERE range <> 5
          FUNCTION_WITH_ENUMS | SELECT s, -id AS id FROM e
          FUNCTION_WITH_ENUMS | SELECT s, sum(id % 9) AS total FROM e GROUP BY s
          AGGREGATED          | SELECT s, sum(id) AS total FROM e GROUP BY s
          """)
  void readerFollowsFromThePlan(ScanReader expectedReader, String sql) {
    try (BatchRunner runner =
        new BatchRunner(fixture.openJob(fixture.createRequest(sql)), directory)) {
      for (int batchIndex : List.of(0, 1, 0)) {
        try (Batch batch = runner.createBatch(batchIndex)) {
          batch.fetchInput();
          batch.computeResult();
          assertThat(batch.getScanReader()).isEqualTo(expectedReader);
        }
      }
    }
  }
}
