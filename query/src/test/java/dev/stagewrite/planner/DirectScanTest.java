package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that bypasses its SQL gives the rows of that SQL. */
class DirectScanTest {
  private static final String RANK_SQL = "row_number() OVER (PARTITION BY k ORDER BY id DESC)";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    // Each column has NULLs in other chunks, since the vectors are reused.
    fixture.addInput(
        "e",
        """
        SELECT range AS id, range % 117000 * 7919 % 117001 AS k,
          if(range // 3000 % 2 = 0 AND range % 3 = 0, NULL, md5(range::VARCHAR)) AS text,
          if(range % 7000 = 0, NULL, 'a rather long kind ' || range % 3) AS kind,
          if(range % 9000 < 5, 'é', '') || md5(text) AS accented,
          if(range // 5000 % 3 = 1, NULL, range % 100)::SMALLINT AS tiny, range % 2 = 0 AS flag,
          (range * 1.5)::DECIMAL(30, 2) AS wide, DATE '2027-01-01' + (range % 3)::INTEGER AS day
        FROM range(120000)""",
        2);
    fixture.addInput("many", "FROM e WHERE id < 30000 OR id > 117000", 12);
    fixture.addInput("late", "SELECT * REPLACE (id + 1000000 AS id) FROM e WHERE id % 97 = 0", 1);
    fixture.addInput("narrow", "SELECT range::INTEGER AS id FROM range(5000)", 2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  /** Runs the job, compares its rows with DuckDB's, and returns the readers of its last stage. */
  private static List<ScanReader> runQuery(QueryRequest request) {
    Job job = fixture.openJob(request);
    List<List<ScanReader>> readers = ScanReaders.runJob(job, directory);
    fixture.assertSameRows(job.getTable(), request.sql());
    return readers.get(readers.size() - 1);
  }

  @Test
  void rewriteLeavesNoDeletedValueInDictionary() {
    QueryRequest request =
        fixture.createRequest("SELECT id, text, if(id % 11 = 0, 'secret', kind) AS kind FROM e");
    runQuery(request);
    Job job =
        fixture.openJob(
            QueryRequest.ofDelete("delete", request.table(), "kind = 'secret'")
                .withBatchSizeBytes(0L));
    assertThat(ScanReaders.runJob(job, directory))
        .anyMatch(readers -> readers.contains(ScanReader.DIRECT));
    fixture.assertSameRows(job.getTable(), "SELECT id, text, kind FROM e WHERE id % 11 <> 0");
    // The encoder takes the bounds from the whole dictionary.
    TableMetadata metadata = job.getTable().loadHead().metadata();
    int fieldId = metadata.schema().findField("kind").fieldId();
    assertThat(
            SnapshotFiles.mapDataFiles(
                fixture.getEnvironment(),
                metadata,
                metadata.currentSnapshot(),
                file -> UTF_8.decode(file.upperBounds().get(fieldId)).toString()))
        .isNotEmpty()
        .allMatch(bound -> bound.startsWith("a rather"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM e",
        "SELECT kind AS a, kind AS b, tiny FROM e",
        "FROM e QUALIFY " + RANK_SQL + " = 1",
        "FROM many QUALIFY " + RANK_SQL + " = 1",
        "SELECT * EXCLUDE (r) FROM (SELECT *, " + RANK_SQL + " AS r FROM many) WHERE r < 2",
        "FROM (FROM many UNION ALL FROM late WHERE flag) QUALIFY " + RANK_SQL + " = 1"
      })
  void copiesRowsWithoutQuery(String sql) {
    assertThat(runQuery(fixture.createRequest(sql))).contains(ScanReader.DIRECT);
  }

  @Test
  void numbersOnlyTheLiveRowsOfKeyRange() {
    ChangedTable source =
        new ChangedTable(
            fixture,
            directory,
            "SELECT id // 7 AS ordered_key, id, text, accented FROM many WHERE id < 30000",
            request -> request.withProperties(ChangedTable.MERGE_ON_READ));
    source.applyStatement("DELETE FROM stagewrite_target AS t WHERE id % 5 = 0", 0);
    fixture.executeSql("CREATE VIEW live AS FROM stagewrite_target");
    fixture.setInput("live", source.getTable().getLocation());
    String sql =
        "FROM live QUALIFY row_number() OVER (PARTITION BY ordered_key ORDER BY id DESC) = 1";
    Job job = fixture.openJob(fixture.createRequest(sql));
    assertThat(ScanReaders.runJob(job, directory))
        .singleElement()
        .matches(readers -> readers.contains(ScanReader.DIRECT));
    fixture.assertSameRows(job.getTable(), sql);
  }

  @Test
  void writesPartitionedTable() {
    runQuery(fixture.createRequest("FROM e").withPartitionBy(List.of("day", "kind")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM e WHERE id % 2 = 0",
        "SELECT id, tiny + 1 AS tiny FROM e",
        "SELECT id FROM (SELECT id, unnest(range(id % 3)) FROM many)",
        "SELECT k, median(id) AS id FROM (SELECT id, k, unnest(range(id % 3)) FROM many) GROUP BY k",
        "SELECT id, text, accented FROM (SELECT *, unnest(range(id % 3)) FROM many) QUALIFY "
            + RANK_SQL
            + " = 1",
        "SELECT id FROM narrow UNION ALL SELECT id + 1 FROM e",
        "SELECT id FROM late UNION ALL SELECT id FROM late WHERE flag",
        "SELECT * EXCLUDE (r) FROM (SELECT *, "
            + RANK_SQL
            + " AS r FROM many) WHERE r <= 1 AND r <> 1",
        "SELECT * EXCLUDE (r) FROM (SELECT *, " + RANK_SQL + " AS r FROM many) WHERE r = 1 AND flag"
      })
  void keepsComputationsOfQuery(String sql) {
    runQuery(fixture.createRequest(sql));
  }

  @Test
  void runsBatchWithHugeStringAgainOnDuckDbsReader() {
    String rowsSql =
        "SELECT if(range = 7, repeat('x', 12000000), range::VARCHAR) AS note FROM range(60000)";
    fixture.executeSql("CREATE VIEW skewed AS " + rowsSql + " UNION ALL SELECT 'a'");
    fixture.addFile(
        "skewed",
        "0.parquet",
        rowsSql,
        "COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 0, PARQUET_VERSION v1");
    fixture.addFile("skewed", "1.parquet", "SELECT 'a' AS note");
    assertThat(runQuery(fixture.createRequest("FROM skewed")))
        .contains(ScanReader.DUCKDB, ScanReader.DIRECT);
    assertThat(runQuery(fixture.createRequest("SELECT length(note) AS size FROM skewed")))
        .contains(ScanReader.DUCKDB, ScanReader.FUNCTION);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT a.id, a.kind, b.text FROM many a JOIN late b USING (k)
          true  | SELECT a.day, a.wide, a.tiny, b.flag FROM many a FULL JOIN late b ON a.k = b.k
          true  | SELECT k, median(id) AS middle, list(kind ORDER BY id) AS kinds FROM many GROUP BY k
          false | SELECT text, median(id) AS middle FROM many GROUP BY text
          """)
  void exchangesRowsWithoutQuery(boolean isDirect, String sql) {
    Job job = fixture.openJob(fixture.createRequest(sql).withBroadcastLimitBytes(0L));
    assertThat(
            ScanReaders.runJob(job, directory).stream()
                .flatMap(List::stream)
                .anyMatch(ScanReader.DIRECT::equals))
        .isEqualTo(isDirect);
    fixture.assertSameRows(job.getTable(), sql);
  }
}
