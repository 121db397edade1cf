package dev.stagewrite.sql.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundQueryTest {
  private static final Map<String, List<Column>> INPUTS =
      Map.of(
          "e",
              List.of(
                  new Column("k", "BIGINT"),
                  new Column("v", "INTEGER"),
                  new Column("s", "VARCHAR"),
                  new Column("d", "DECIMAL(9,2)"),
                  new Column("l", "INTEGER[]"),
                  new Column("t", "TIMESTAMP WITH TIME ZONE"),
                  new Column("x", "DOUBLE"),
                  new Column("day", "DATE")),
          "r",
              List.of(
                  new Column("k", "BIGINT"),
                  new Column("w", "INTEGER"),
                  new Column("t", "TIMESTAMP WITH TIME ZONE")));
  private static Engine engine;

  @BeforeAll
  static void startEngine(@TempDir Path directory) {
    engine =
        new Session("Asia/Tokyo", Instant.parse("2027-01-07T20:00:00Z").toEpochMilli())
            .openEngine(directory, 1);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  private static BoundQuery bindQuery(String sql) {
    return new BoundQuery(engine, SelectStatement.parse(engine, sql), INPUTS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    one SELECT       | SELECT 1; SELECT 2
    one SELECT       | -- nothing
    one SELECT       | DROP TABLE e
    one SELECT       | SET threads = 2
    one SELECT       | COPY e TO 'out.csv'
    one SELECT       | WITH a AS (DELETE FROM e RETURNING *) FROM a
    one SELECT       | SHOW TABLES
    Invalid SQL      | SELECT v FROM e) TO 'out.csv' --
    Invalid SQL      | SELECT missing_column FROM e
    Invalid SQL      | SELECT filename FROM e
    Invalid SQL      | SELECT file_row_number FROM e
    parameter        | SELECT v FROM e WHERE k = ?
    read_text        | FROM read_text('notes.txt')
    glob             | SELECT v FROM e WHERE s IN (FROM glob('*'))
    query            | FROM query('SELECT 1')
    duckdb_settings  | FROM duckdb_settings()
    duckdb_secrets   | FROM duckdb_secrets()
    only its inputs  | FROM information_schema.tables
    only its inputs  | SELECT pg_get_viewdef(1) FROM e
    current_setting  | SELECT 'temp_directory'.current_setting() FROM e
    getvariable      | SELECT getvariable('name') FROM e
    current_query    | SELECT current_query() FROM e
    current_database | SELECT current_catalog FROM e
    json_serialize   | SELECT json_serialize_plan('SELECT 1') FROM e
    job's time       | SELECT system.main.now() FROM e
    job's time       | SELECT system.main.age(t) FROM e
    """)
  void refusesSqlOutsideTheSandbox(String expectedMessage, String sql) {
    assertThatThrownBy(() -> bindQuery(sql))
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  @Test
  void refusesFilesAsTableNames(@TempDir Path directory) throws IOException {
    for (Path parent : List.of(directory, engine.getDirectory())) {
      Path file = Files.writeString(parent.resolve("private.csv"), "a,b\n1,2\n");
      assertThatThrownBy(() -> bindQuery("FROM " + Sql.quoteLiteral(file)))
          .isInstanceOfSatisfying(
              StagewriteException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
    }
  }

  @Test
  void categorizesEveryFunctionThatDuckDbCallsUnstable() {
    // A function of dates or times is unstable if it depends on the time zone, which a job fixes.

    assertThat(
            engine.query(
                "SELECT DISTINCT function_name FROM duckdb_functions() WHERE stability = 'VOLATILE' OR (stability <> 'CONSISTENT' AND (parameter_types = [] OR NOT regexp_matches(parameter_types::VARCHAR || return_type, 'TIME|DATE')))",
                row -> row.getString(1)))
        .filteredOn(
            name ->
                !FunctionRules.VOLATILE_FUNCTIONS.contains(name)
                    && !FunctionRules.CLOCK_FUNCTIONS.contains(name)
                    && !FunctionRules.FORBIDDEN_FUNCTIONS.contains(name))
        .containsExactlyInAnyOrder("error", "sleep_ms");
  }

  @Test
  void pinsEveryClockFunction() {
    assertThat(
            engine
                .query(
                    """
        SELECT concat_ws('|', now(), current_timestamp, transaction_timestamp(), current_date, today(), current_time, localtime, localtimestamp,
          ago(INTERVAL 1 HOUR), age(TIMESTAMP '2027-01-01'), age(TIMESTAMPTZ '2027-01-02'), age(DATE '2020-01-02', DATE '2020-01-01'))
        """,
                    row -> row.getString(1))
                .get(0)
                .split("\\|", -1))
        .containsExactly(
            "2027-01-08 05:00:00+09",
            "2027-01-08 05:00:00+09",
            "2027-01-08 05:00:00+09",
            "2027-01-08",
            "2027-01-08",
            "05:00:00+09",
            "05:00:00",
            "2027-01-08 05:00:00",
            "2027-01-08 04:00:00+09",
            "7 days",
            "6 days",
            "1 day");
  }

  @Test
  void optimizerAloneFindsTheColumnsThatAreRead() {
    String sql =
        "WITH c AS (FROM e) SELECT sum(a.v) FROM c a JOIN c b USING (k) WHERE b.s > 'a' AND a.x IS NULL";
    assertThat(bindQuery(sql).findColumnsRead().get("e")).containsExactly("k", "s", "v", "x");
  }

  @Test
  void readsAllColumnsIfTheOptimizedPlanIsUnreadable() {
    assertThat(bindQuery("SELECT v FROM e WHERE k::BIGNUM + 1 > 5").findColumnsRead().get("e"))
        .hasSameSizeAs(INPUTS.get("e"));
  }
}
