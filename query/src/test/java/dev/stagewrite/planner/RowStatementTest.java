package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.sql.statement.SqlLexer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares UPDATE, DELETE and MERGE with DuckDB's own execution. */
class RowStatementTest {
  private static final String ROWS =
      """
      SELECT range AS id, DATE '2027-01-01' + (range // 100)::INTEGER AS day, '%s' || range %% 7 AS note,
        CASE WHEN range %% %d > 0 THEN range * 0.25 END::DECIMAL(12, 2) AS amount, {'legs': [range, 1]} AS route
      FROM range(%s)""";

  private static final long NO_LIMIT = 1_000_000_000;

  @TempDir private Path directory;
  private QueryFixture fixture;

  @BeforeEach
  void createFixture() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput("e", ROWS.formatted("e", 9, "300"), 4);
    fixture.addInput("s", ROWS.formatted("s", 5, "150, 400"), 3);
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }

  /** The statements alternate between both write modes, and between broadcasts and exchanges. */
  @Test
  void everyFormGivesRowsOfDuckDb() throws IOException {
    ChangedTable table =
        createTable(
            request ->
                request.withProperties(ChangedTable.MERGE_ON_READ).withPartitionBy(List.of("day")));
    Map<String, String> copyOnWrite =
        Map.of("write.delete.mode", "", "write.update.mode", "", "write.merge.mode", "");
    try (InputStream script =
        requireNonNull(getClass().getResourceAsStream("row-statements.sql"))) {
      List<String> statements = SqlLexer.splitScript(new String(script.readAllBytes(), UTF_8));
      for (int index = 0; index < statements.size(); index++) {
        table.runJob(
            table
                .createStatement(statements.get(index))
                .withProperties(index % 3 == 0 ? copyOnWrite : ChangedTable.MERGE_ON_READ)
                .withBroadcastLimitBytes(index % 2 == 0 ? 0 : NO_LIMIT));
        table.assertRowsAfter(statements.get(index));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE stagewrite_target AS t SET amont = 1 | INVALID_INPUT | amont
          UPDATE stagewrite_target AS t SET amount = sum(amount) | INVALID_INPUT | aggregate
          UPDATE stagewrite_target AS t SET note = t::VARCHAR | INVALID_INPUT | whole row
          DELETE FROM stagewrite_target AS t WHERE COLUMNS('id') = 1 | INVALID_INPUT | COLUMNS
          DELETE FROM stagewrite_target AS t WHERE id IN (FROM read_csv('ids.csv')) | INVALID_INPUT | read_csv
          UPDATE stagewrite_target AS t SET id = note | DATA_ERROR | Column 'id' has the value e
          UPDATE stagewrite_target AS t SET amount = s.amount FROM s WHERE t.day = s.day | DATA_ERROR | Several source rows
          MERGE INTO stagewrite_target AS t USING (VALUES (5, 0), (5, 1)) s(id, n) ON t.id = s.id WHEN MATCHED AND n = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = n | DATA_ERROR | updates it to id=5. Reduce
          MERGE INTO stagewrite_target AS t USING s ON t.id = s.id WHEN NOT MATCHED AND s.id = 333 THEN ERROR concat('unknown ', s.id) | DATA_ERROR | unknown 333
          MERGE INTO stagewrite_target AS t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (t.id) | INVALID_INPUT | "t"
          MERGE INTO stagewrite_target AS t USING (SELECT id FROM s) note ON t.id = note.id WHEN NOT MATCHED THEN INSERT (note) VALUES (note::VARCHAR) | INVALID_INPUT | 'note' in a NOT MATCHED clause
          MERGE INTO stagewrite_target AS t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES ((SELECT s.id + id FROM (SELECT {'id': 1} AS s))) | INVALID_INPUT | alias 's' another meaning
          """)
  void failureNamesNothingGeneratedAndChangesNoRow(
      String sql, ErrorCode code, String expectedMessage) {
    ChangedTable table = createTable(request -> request);

    for (long limitBytes : List.of(0L, NO_LIMIT)) {
      assertThatThrownBy(
              () -> table.runJob(table.createStatement(sql).withBroadcastLimitBytes(limitBytes)))
          .isInstanceOfSatisfying(
              StagewriteException.class, failure -> assertThat(failure.getCode()).isEqualTo(code))
          .hasMessageContaining(expectedMessage)
          .message()
          .doesNotContainPattern("stagewrite_|_c[0-9]|value_[0-9]");
    }
    assertThat(table.getTable().loadHead().getCurrentVersion()).isEqualTo(1);
  }

  @Test
  void refusesRequestWithModeThatOnlyPlanningAssigns() {
    ChangedTable table = createTable(request -> request);

    for (WriteMode mode : List.of(WriteMode.UPDATE, WriteMode.REFRESH)) {
      assertFailure(
          () -> fixture.openJob(table.createRequest("FROM s").withMode(mode)),
          ErrorCode.INVALID_INPUT,
          "cannot have mode");
    }
  }

  @Test
  void assignmentIsExact() {
    ChangedTable table = createTable(request -> request);

    table.runJob(
        table.createStatement("UPDATE stagewrite_target AS t SET amount = id * 0.01 * 15 / 30"));

    table.assertRowsAfter("UPDATE stagewrite_target SET amount = id * 0.005");
  }

  @Test
  void roundsASourceColumnToWhichARewriteAddsDecimalPlaces() {
    ChangedTable table = createTable(request -> request);
    String sql =
        "MERGE INTO stagewrite_target AS t USING (SELECT id // 2 AS id, %s AS amount FROM s GROUP BY 1) AS m ON t.id = m.id WHEN MATCHED THEN UPDATE SET amount = m.amount";

    table.runJob(table.createStatement(sql.formatted("median(amount)")));

    table.assertRowsAfter(sql.formatted("(min(amount) + max(amount)) * 0.5"));
  }

  @Test
  void volatileConditionRemovesExactlyTheRowsThatItWrites() {
    ChangedTable table = createTable(request -> request);

    CommitResult result =
        table.runJob(
            table.createStatement(
                "UPDATE stagewrite_target AS t SET note = 'drawn' WHERE random() < 0.5"));

    assertThat(
            fixture.queryColumn(
                "SELECT [count(*), count(DISTINCT id), count_if(note = 'drawn')]::VARCHAR FROM "
                    + table.loadRows(table.getTable())))
        .containsExactly("[300, 300, " + result.removedRowCount() + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy-on-write", "merge-on-read"})
  void updatedRowKeepsItsIdAndGetsNewSequenceNumber(String mode) {
    ChangedTable table =
        createTable(
            request ->
                request
                    .withProperties(Map.of("format-version", "3", "write.merge.mode", mode))
                    .withSortBy("note"));
    fixture.executeSql("CREATE TABLE earlier_rows AS FROM " + table.loadRows(table.getTable()));

    table.applyStatement(
        "MERGE INTO stagewrite_target AS t USING (FROM s WHERE id % 2 = 0) s USING (id) WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT",
        NO_LIMIT);

    assertThat(
            fixture.queryColumn(
                """
                SELECT concat_ws(' ', n._row_id = e._row_id, n._last_updated_sequence_number, count(DISTINCT n._row_id), min(n._row_id) >= 300)
                FROM live_rows n LEFT JOIN earlier_rows e USING (id) GROUP BY n._row_id = e._row_id, n._last_updated_sequence_number"""))
        .containsExactlyInAnyOrder("true 1 225 false", "true 2 75 false", "2 50 true");
    assertThat(table.getTable().loadHead().metadata().currentSnapshot().summary())
        .containsEntry(TableHead.MODE_PROPERTY, "merge");
  }

  @Test
  void statementIsRebasedOnlyOverRowsThatItsConditionsExclude() {
    ChangedTable table = createTable(request -> request);
    String merge =
        "MERGE INTO stagewrite_target AS t USING s ON t.id = s.id %s WHEN MATCHED THEN UPDATE SET note = s.note";
    String restricted = merge.formatted("AND t.day = '2027-01-02'");
    Job rebased = fixture.openJob(table.createStatement(restricted));
    Job refused =
        fixture.openJob(table.createStatement(merge.formatted("")).withBroadcastLimitBytes(0L));
    Job selfReading =
        fixture.openJob(
            table.createStatement(
                "DELETE FROM stagewrite_target AS t WHERE id < 10 AND id = (SELECT count(*) - 300 FROM stagewrite_target)"));
    table.runJob(table.createRequest("FROM s WHERE id = 399").withMode(WriteMode.APPEND));

    assertFailure(() -> table.runJob(refused), ErrorCode.CONFLICT, "matching rows");
    assertFailure(() -> table.runJob(selfReading), ErrorCode.CONFLICT, "read the table");
    table.runJob(rebased);
    table.assertRowsAfter("INSERT INTO stagewrite_target FROM s WHERE id = 399;" + restricted);
  }

  @Test
  void positionsCountTheRowsOfSkippedAndDividedRowGroups() {
    ChangedTable table =
        new ChangedTable(
            fixture,
            directory,
            "SELECT range AS id, range % 3 AS n FROM range(800000)",
            request -> request.withProperties(ChangedTable.MERGE_ON_READ).withSortBy("id"));
    assertThat(ChangedTable.scanFiles(table.getTable()))
        .singleElement()
        .matches(task -> task.file().splitOffsets().size() > 2);
    List<String> statements =
        List.of(
            "DELETE FROM stagewrite_target AS t WHERE id IN (300000, 799999)",
            "UPDATE stagewrite_target AS t SET n = -1 WHERE id BETWEEN 299990 AND 300010 OR id = 600000",
            "MERGE INTO stagewrite_target AS t USING s ON t.id = s.id + 700000 WHEN MATCHED THEN UPDATE SET n = s.id",
            "UPDATE stagewrite_target AS t SET n = n + 5 WHERE id % 1000 = 1");

    statements.forEach(sql -> table.runJob(table.createStatement(sql).withBatchSizeBytes(10_000L)));

    table.assertRowsAfter(String.join(";", statements));
  }

  @Test
  void updateKeepsValuesOfEveryType() {
    String sql =
        """
        SELECT range AS id, range = 1 AS flag, ['nan', '-0.0', 'inf'][range + 1]::DOUBLE AS ratio, 0.1::FLOAT AS single,
          (range * 1e30)::HUGEINT::DECIMAL(38, 2) AS total, TIME '23:59:59.999999' AS at_time, make_timestamp_ns(range - 1) AS local_time,
          '2027-10-31 00:30:00.000001Z'::TIMESTAMPTZ AS instant, md5(range::VARCHAR)::UUID AS uuid, '\\x00\\xFF'::BLOB AS digest,
          CASE WHEN range > 0 THEN MAP {'k': [{'n': range}, NULL]} END AS attributes, NULL::VARCHAR AS "select"
        FROM range(3)""";
    ChangedTable table =
        new ChangedTable(
            fixture, directory, sql, request -> request.withProperties(ChangedTable.MERGE_ON_READ));
    String update = "UPDATE stagewrite_target AS t SET id = id + 1, \"SELECT\" = ratio";

    table.runJob(table.createStatement(update).withTimeZone("Europe/Berlin"));

    table.assertRowsAfter(update);
  }

  @Test
  void copiedColumnsBypassTheChoiceOfClause() {
    ChangedTable table = createTable(request -> request);

    Job job =
        fixture.openJob(
            table.createStatement(
                "MERGE INTO stagewrite_target AS t USING s USING (id) WHEN MATCHED THEN UPDATE SET id = s.id, day = s.day, note = s.note, route = s.route WHEN NOT MATCHED THEN INSERT"));

    assertThat(QueryPlan.of(job).sql())
        .contains("value_3 :=")
        .doesNotContainPattern("value_[0124] :=");
  }

  private ChangedTable createTable(UnaryOperator<QueryRequest> adapter) {
    return new ChangedTable(fixture, directory, "FROM e", adapter);
  }
}
