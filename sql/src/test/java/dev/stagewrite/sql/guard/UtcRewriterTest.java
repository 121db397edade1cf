package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UtcRewriterTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("a", "TIMESTAMPTZ"),
          new Column("b", "TIMESTAMPTZ"),
          new Column("local", "TIMESTAMP"));

  /** Instants within seconds to millennia of 1970, at the end of a month, infinite and NULL. */
  private static final String TABLE_SQL =
      """
      CREATE TABLE t AS SELECT a, b, a::TIMESTAMP AS local FROM (
        SELECT make_timestamptz((hash(range) % (2 * scale))::BIGINT - scale) AS a,
          make_timestamptz((hash(-range) % (2 * scale))::BIGINT - scale) AS b
        FROM (SELECT range, pow(10, 6 + range % 12)::BIGINT AS scale FROM range(3000))
        UNION ALL FROM (VALUES ('2024-01-31 23:59:59.999999Z'::TIMESTAMPTZ, '2024-03-01'::TIMESTAMPTZ), (NULL, NULL), ('infinity', NULL), ('-infinity', NULL)))
      """;

  @TempDir private Path directory;

  @Test
  void everyRewrittenFunctionKeepsItsTypeAndValues() {
    List<String> expressions =
        new ArrayList<>(
            List.of(
                "CAST(a AS DATE)",
                "CAST(coalesce(a, b) AS TIMESTAMP)",
                "\"-\"(a, b)",
                "strftime(a, '%Y-%m-%d %H:%M:%S %a %A %b %B %j %I %p %y %-d')",
                "CAST(\"+\"(date_trunc('month', a), to_days(3)) AS DATE)",
                "CAST(date_trunc('week', a) AS VARCHAR)",
                "date_trunc('quarter', a)",
                "CAST(\"+\"(a, INTERVAL '1 month -3 days 5 hours') AS DATE)",
                "CAST(\"-\"(a, INTERVAL '1 month 3 days') AS DATE)",
                "CAST(\"+\"(a, INTERVAL '1 month -1 day 24 hours') AS DATE)",
                "CAST(\"+\"(a, CAST(to_months(1) - to_days(day(local)::INTEGER) AS INTERVAL)) AS DATE)",
                "\"+\"(a, CAST(to_days(day(local)::INTEGER) AS INTERVAL))",
                "\"-\"(a, INTERVAL '-400 days 1 microsecond')",
                "day(\"+\"(a, CAST(NULL AS INTERVAL)))",
                "year(max(a) OVER ())"));
    for (String name :
        "year quarter month day dayofmonth dayofweek isodow dayofyear week weekofyear isoyear hour minute second dayname monthname last_day"
            .split(" ")) {
      expressions.add(name + "(a)");
    }
    for (String unit : List.of("second", "minute", "hour", "day", "month", "year")) {
      for (String format :
          List.of(
              "date_trunc('%s', a)",
              "date_diff('%s', a, b)",
              "\"+\"(a, INTERVAL '7 %s')",
              "\"-\"(a, INTERVAL '1 %s')",
              "time_bucket(INTERVAL '7 %s', a)")) {
        expressions.add(format.formatted(unit));
      }
    }
    SoftAssertions softly = new SoftAssertions();
    try (Engine engine = new Engine(directory, 1)) {
      engine.execute(TABLE_SQL);
      for (String expression : expressions) {
        String sql = "SELECT a, b, " + expression + " AS value FROM t";
        String rewritten = UtcRewriter.rewriteSql(engine, sql, COLUMNS);
        softly.assertThat(rewritten).isNotEqualTo(sql);
        softly.assertThat(engine.describeQuery(rewritten)).isEqualTo(engine.describeQuery(sql));
        String differences =
            "SELECT (x, y.value)::VARCHAR FROM (%s) x POSITIONAL JOIN (%s) y WHERE x.value::VARCHAR IS DISTINCT FROM y.value::VARCHAR ORDER BY x.a DESC LIMIT 1";
        softly
            .assertThat(
                engine.query(differences.formatted(sql, rewritten), row -> row.getString(1)))
            .as(expression)
            .isEmpty();
      }
    }
    softly.assertAll();
  }

  @Test
  void rewritesAColumnThatTheResultReturnsUnderItsSourceName() {
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(
              UtcRewriter.rewriteSql(
                  engine,
                  "SELECT c AS a, CAST(c AS DATE) AS day FROM (SELECT a AS c FROM t)",
                  COLUMNS))
          .contains("epoch_us");
    }
  }

  @Test
  void leavesOtherTypesAndTimeZonesUnchanged() {
    try (Engine engine = new Engine(directory, 1);
        Engine berlin = new Engine(EngineSettings.of(directory, 1).withTimeZone("Europe/Berlin"))) {
      for (String sql :
          List.of(
              "SELECT date_trunc('day', local), strftime(a, '%Z') FROM t",
              "SELECT date_trunc('day', a) FROM (SELECT local AS a FROM t)",
              "SELECT list_transform([local], lambda a: date_trunc('day', a)) FROM t")) {
        assertThat(UtcRewriter.rewriteSql(engine, sql, COLUMNS)).isEqualTo(sql);
      }
      assertThat(UtcRewriter.rewriteSql(berlin, "SELECT year(a) FROM t", COLUMNS))
          .isEqualTo("SELECT year(a) FROM t");
    }
  }
}
