package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A derived predicate accepts every row that DuckDB's filter does, and few others. */
class PredicateExtractorTest {
  private static final String ROWS_SQL =
      """
      SELECT n::INTEGER AS n, to_timestamp(1514764800 + n * 1800) - to_microseconds(n % 3 // 2) AS z, z AT TIME ZONE 'UTC' AS t, t::DATE AS d,
        (n / 8)::DECIMAL(9, 2) AS m, nullif('k' || n, 'k7') AS s, if(n = 5, 'nan'::DOUBLE, n / 8) AS f
      FROM range(-2000, 16000) AS numbers(n)""";

  private static final List<String> TERMS =
      List.of(
          "z::DATE",
          "z::TIMESTAMP",
          "t::DATE",
          "d::TIMESTAMP",
          "d::TIMESTAMPTZ",
          "t::TIMESTAMPTZ",
          "year(z)",
          "year(d)",
          "(z AT TIME ZONE 'Australia/Lord_Howe')::DATE",
          "t AT TIME ZONE 'America/Havana'",
          "date_trunc('week', z)::DATE",
          "date_trunc('day', z)",
          "date_trunc('hour', z)::TIMESTAMP",
          "date_trunc('month', z::DATE)",
          "year(date_trunc('quarter', t))",
          "n::BIGINT",
          "m::DECIMAL(18, 5)");

  @TempDir private Path directory;

  private Engine openEngine(String timeZone) {
    Engine engine = new Engine(EngineSettings.of(directory, 1).withTimeZone(timeZone));
    engine.execute("CREATE TABLE source AS " + ROWS_SQL);
    engine.execute(
        "SET disabled_optimizers = 'statistics_propagation,in_clause,common_subexpressions'");
    return engine;
  }

  private static List<InputFilter> extractFilters(Engine engine, String condition) {
    String sql =
        engine
            .query("EXPLAIN (SQL) FROM source WHERE " + condition, row -> row.getString(2))
            .get(0);
    List<Column> columns = engine.describeQuery("source");
    for (int index = 0; index < columns.size(); index++) {
      sql = sql.replace("r0.column" + index, columns.get(index).name());
    }
    List<SqlExpression> conditions =
        SqlParser.parseQuery(engine, sql).findNodes(Select.class).stream()
            .map(Select::where)
            .filter(Objects::nonNull)
            .toList();
    return PredicateExtractor.extractFilters(engine, conditions, columns);
  }

  /** Returns the number of rows that only the predicate accepts. */
  private static long countExtraRows(Engine engine, String condition) {
    String predicate =
        InputFilter.combineFilters(InputFilter.Operator.AND, extractFilters(engine, condition))
            .formatCondition();
    String sql = "SELECT count(*) FILTER ((%s) AND (%s) IS NOT TRUE) FROM source";
    assertThat(engine.query(sql.formatted(condition, predicate), row -> row.getLong(1)))
        .as("%s as %s", condition, predicate)
        .containsExactly(0L);
    return engine.query(sql.formatted(predicate, condition), row -> row.getLong(1)).get(0);
  }

  @Test
  void derivesExactPredicatesInUtc() {
    try (Engine engine = openEngine("UTC")) {
      for (String condition :
          List.of(
              "d = DATE '2018-01-09' - INTERVAL 1 DAY",
              "z::DATE IN ('2018-01-05', '2018-03-01')",
              "date_trunc('month', z) < '2018-02-10'",
              "year(z) <> 2018",
              "extract(year FROM d) BETWEEN 2000 AND 2017",
              "d < '2018-01-02' OR (n = 700 AND s = 'k700') OR s IS NULL",
              "s LIKE 'k19%'",
              "m < 1.555",
              "n IN (1, -5) OR f < 0.1",
              "d > TIMESTAMPTZ '2018-05-05 10:00:00'")) {
        assertThat(countExtraRows(engine, condition)).as(condition).isZero();
      }
      assertThat(extractFilters(engine, "s COLLATE nocase = 'K1'")).isEmpty();
      assertThat(extractFilters(engine, "n = 1 OR n % 7 = 0")).isEmpty();
      assertThat(extractFilters(engine, "year(z) < 5000000000")).isEmpty();
    }
  }

  /** In São Paulo, the offset changed at midnight on 2018-02-18 and 2018-11-04. */
  @Test
  void acceptsEveryMatchingRowAroundOffsetChanges() {
    Random random = new Random(1);
    try (Engine engine = openEngine("America/Sao_Paulo")) {
      for (String term : TERMS) {
        for (String operator : List.of("=", "<", "<=", ">", ">=")) {
          for (int center : List.of(0, 2308, 14742)) {
            String constant =
                engine
                    .query(
                        "SELECT format('''{}''::{}', (%1$s)::TEXT, typeof(%1$s)) FROM source WHERE n = %2$s"
                            .formatted(term, center + random.nextInt(-4, 5)),
                        row -> row.getString(1))
                    .get(0);
            String condition = "(" + term + ") " + operator + " " + constant;
            assertThat(countExtraRows(engine, condition)).as(condition).isLessThan(110);
          }
        }
      }
    }
  }
}
