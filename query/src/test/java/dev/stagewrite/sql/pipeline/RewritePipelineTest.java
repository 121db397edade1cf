package dev.stagewrite.sql.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.rewrite.RewriteRule;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the properties that every rule has, on the cases in this package's resources. */
class RewritePipelineTest {
  private static Engine engine;
  private static Map<String, List<Column>> inputs;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws IOException {
    engine = new Engine(EngineSettings.of(directory, 1).withTimeZone("Europe/Berlin"));
    engine.execute(readResource("tables.sql"));
    inputs = Map.of("t", engine.describeQuery("FROM t"), "e", engine.describeQuery("FROM e"));
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  private static String readResource(String name) throws IOException {
    try (InputStream stream = RewritePipelineTest.class.getResourceAsStream(name)) {
      return new String(stream.readAllBytes(), UTF_8);
    }
  }

  private static AnalysisContext analyzeSql(String sql) {
    return new AnalysisContext(engine, sql, inputs);
  }

  private static String queryRows(String sql) {
    return String.join(
        ";",
        engine.query(
            "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM (%s)) ORDER BY 1"
                .formatted(sql),
            row -> row.getString(1)));
  }

  private static RewriteRule getRule(String name) {
    return RewritePipeline.RULES.stream()
        .filter(rule -> rule.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the rewritten text, and asserts that it has the same columns and that no rule changes
   * it.
   */
  private static String rewriteSql(String sql) {
    AnalysisContext result = RewritePipeline.rewriteQuery(analyzeSql(sql));
    // A query that binds only after a rewrite has no columns before it.
    assertThat(analyzeSql(sql).getColumns()).isIn(List.of(), result.getColumns());
    for (RewriteRule rule : RewritePipeline.RULES) {
      assertThat(rule.rewriteQuery(result).getSql())
          .as("second pass of %s", rule.name())
          .isEqualTo(result.getSql());
    }
    return result.getSql();
  }

  @ParameterizedTest
  @CsvFileSource(resources = "rewrites.txt", delimiterString = " => ", quoteCharacter = '`')
  void returnsExpectedRows(String ruleName, String sql, String expectedRows) {
    RewriteRule rule = getRule(ruleName);
    AnalysisContext result = rule.rewriteQuery(analyzeSql(sql));
    assertThat(result.getSql()).isNotEqualTo(sql);
    assertThat(rule.rewriteQuery(result).getSql()).isEqualTo(result.getSql());
    assertThat(queryRows(rewriteSql(sql))).as(sql).isEqualTo(expectedRows);
  }

  @Test
  void everyRuleHasACaseAndIsDocumented() throws IOException {
    String cases = readResource("rewrites.txt") + readResource("refusals.txt") + "long_in_lists =>";
    String manual = Files.readString(Path.of("../docs/engine.md"));
    for (RewriteRule rule : RewritePipeline.RULES) {
      assertThat(cases).contains(rule.name() + " =>");
      assertThat(manual).contains("`" + rule.name() + "`");
    }
  }

  @Test
  void keepsTheStarsOfAChainOfCtes() {
    String sql =
        rewriteSql(
            """
            WITH a AS (SELECT 1 AS unread, 4.10 / 0.05 AS q), b AS (SELECT *, q / 2 AS r FROM a),
              c AS (FROM b WHERE q >= 82), d AS (FROM c)
            SELECT floor(q), floor(r), (SELECT count(*) FROM (FROM d UNION SELECT 1, 4.10 / 0.05, 4.10 / 0.05 / 2)) FROM d
            """);

    assertThat(sql.substring(sql.indexOf("b AS"), sql.indexOf("d AS"))).doesNotContain("unread");
    assertThat(queryRows(sql)).isEqualTo("82.0|41.0|1");
  }

  @Test
  void shortensLongInLists() {
    String items =
        IntStream.range(2, 1200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    returnsExpectedRows("long_in_lists", "SELECT id FROM t WHERE id IN (" + items + ")", "2");
    returnsExpectedRows("long_in_lists", "SELECT id FROM t WHERE id NOT IN (" + items + ")", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CASE WHEN v < 'a' THEN v::INTEGER IN (?) END                          | 2       | 1
      CASE WHEN v >= 'a' THEN false ELSE v::INTEGER NOT IN (?) END          | 1       | 1
      CASE WHEN v = 'a' THEN false WHEN v::INTEGER IN (?) THEN true END     | 2       | 1
      if(v < 'a', v::INTEGER IN (?), false)                                 | 2       | 1
      v = 'a' OR v::INTEGER IN (?)                                          | 2 a     | 1
      v IS NULL OR (v < 'a' AND v::INTEGER IN (?))                          | 2 null  | 1
      coalesce(nullif(v = 'a', false), v::INTEGER IN (?))                   | 2 a     | 1
      (v = 'a' OR v::INTEGER IN (?)) IS NULL                                | null    | 1
      length(v) IN (?) OR TRY_CAST(lower(v) AS INTEGER) IN (?)              | 2       | 2
      CASE WHEN v IN (SELECT '2') THEN v::INTEGER IN (?) END                | 2       | 1
      v IN (SELECT 'a') OR v::INTEGER NOT IN (?)                            | 1 a     | 1
      v IN (SELECT 'a') OR (v::INTEGER IN (?)) IS NULL                      | a null  | 1
      least(length(v) + ascii(v) IN (?), v <> '1')                          | 2 a     | 0
      least(length(v) * 2 IN (?), v <> '1', v IS NOT NULL)                  | 2 a     | 0
      least((length(v) * 4.10) / 0.05 IN (?), v = '1', v IS NOT NULL)       | 1       | 0
      least(CAST(length(v) * 1.5 / 1 AS INTEGER) IN (?), v IS NOT NULL)     | 1 2 a   | 0
      """)
  void shortensConditionalInLists(String condition, String expectedValues, int expectedListCount) {
    String items =
        IntStream.range(2, 1200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    String sql =
        rewriteSql(
            "SELECT string_agg(coalesce(v, 'null'), ' ' ORDER BY v) FROM (VALUES ('1'), ('2'), ('a'), (NULL)) x(v) WHERE "
                + condition.replace("?", items));

    assertThat(sql.split("json_each", -1)).hasSize(expectedListCount + 1);
    assertThat(queryRows(sql)).isEqualTo(expectedValues);
  }

  @Test
  void knownIssueShortensGuardedInListWhoseOperandOftenFails() {
    String items =
        IntStream.range(2, 1200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    String sql =
        rewriteSql(
            "FROM (VALUES ('2027'), ('a')) x(v) WHERE v IN (SELECT 'a') OR year(strptime(v, '%Y')) IN ("
                + items
                + ")");

    assertThatThrownBy(() -> assertThat(sql).contains("json_each"))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "refusals.txt", delimiterString = " => ", quoteCharacter = '`')
  void refusesQuery(String ruleName, String sql, String expectedMessage) {
    assertThatThrownBy(() -> getRule(ruleName).rewriteQuery(analyzeSql(sql)))
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(() -> rewriteSql(sql))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("stagewrite_");
  }

  @ParameterizedTest
  @CsvFileSource(resources = "nestings.txt", delimiterString = " => ", quoteCharacter = '`')
  void growsLinearly(String template, String operand) {
    int[] lengths =
        IntStream.of(4, 8, 12)
            .map(
                depth -> {
                  String expression =
                      Stream.iterate(operand, inner -> template.replace("?", inner))
                          .skip(depth)
                          .findFirst()
                          .orElseThrow();
                  return rewriteSql("SELECT " + expression + " AS v FROM t, e").length();
                })
            .toArray();
    assertThat(lengths[2] - lengths[1]).as(template).isEqualTo(lengths[1] - lengths[0]);
  }

  /** DuckDB computes each key of the map wrongly, and its value is the correct result. */
  @ParameterizedTest
  @CsvFileSource(resources = "positions.txt", delimiter = '\t', quoteCharacter = '`')
  void rewritesExpressionsInEveryClause(String template) {
    Map.of(
            "date_trunc('hour', z)",
            "(z - INTERVAL 30 MINUTE)",
            "date_diff('hour', z, march)",
            "(3048 - id)",
            "price::DECIMAL(4, 2)",
            "(11.35 + strlen(key))",
            "year(year_end)",
            "(2025 + strlen(key))",
            "year_end::DATE",
            "make_date(2026, 12, 30 + strlen(key))")
        .forEach(
            (expression, equivalent) -> {
              String sql = template.replace("?", expression);
              assertThat(queryRows(rewriteSql(sql)))
                  .as(sql)
                  .isEqualTo(queryRows(template.replace("?", equivalent)));
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM range(date_trunc('hour', TIMESTAMPTZ '2027-01-01 01:30:00'), TIMESTAMPTZ '2027-01-01 03:00:00', INTERVAL 1 HOUR)",
        "FROM range(date_diff('day', TIMESTAMPTZ '2027-01-01', TIMESTAMPTZ '2027-01-03')) LIMIT date_diff('quarter', DATE '2027-01-01', DATE '2028-01-01')",
        "SELECT key, date_diff('hour', max(z), max(march)), date_trunc('hour', max(march)), max(fee)::DECIMAL(9, 2) FROM t GROUP BY ALL",
        "SELECT key FROM t GROUP BY key HAVING date_diff('hour', min(z), max(march)) > 0 ORDER BY date_trunc('hour', max(march))",
        "SELECT id FROM t QUALIFY date_diff('hour', lag(z) OVER (ORDER BY id), march) > 0",
        "SELECT max(d), count(*), count(id) FROM t",
        "SELECT key, min(d), count(*), count(id) FROM t WHERE id >= ALL (FROM range(2)) GROUP BY key",
        "SELECT max(length(key)), count(*), count(key) FROM t WHERE id IN (FROM range(3))",
        "SELECT date_trunc('hour', COLUMNS('^(march|d)$')) FROM t"
      })
  void keepsCorrectRows(String sql) {
    assertThat(queryRows(rewriteSql(sql))).as(sql).isEqualTo(queryRows(sql));
  }

  @Test
  void acceptsACorrelatedOuterAsofJoin() {
    String sql =
        "SELECT id, (SELECT count(*) FROM (SELECT 1 AS k) a ASOF RIGHT JOIN (FROM t WHERE id <= o.id) b ON k = b.id AND k >= b.id) AS n FROM t o";
    assertThat(queryRows(RewritePipeline.rewriteQuery(analyzeSql(sql)).getSql()))
        .isEqualTo("1|1;2|2");
  }

  @Test
  void analyzesAnUnchangedQueryOnce() {
    AnalysisContext context =
        analyzeSql(
            "SELECT date_trunc('hour', make_timestamp(id)), count(*) FROM t JOIN t u USING (id) GROUP BY 1");
    assertThat(RewritePipeline.rewriteQuery(context)).isSameAs(context);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id AS other FROM t",
        "SELECT id::BIGINT AS id FROM t",
        "SELECT id, z FROM t",
        "SELECT missing FROM t"
      })
  void refusesARuleThatChangesTheColumns(String newSql) {
    RewriteRule rule = new RewriteRule("faulty", context -> context.withSql(newSql));
    assertThatThrownBy(() -> rule.rewriteQuery(analyzeSql("SELECT id FROM t")))
        .hasMessageContaining("'faulty'");
  }

  @Test
  void shortenedInListFailsForARowThatReachesIt() {
    String items =
        IntStream.range(2, 1200).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    String sql =
        rewriteSql(
            "FROM (VALUES ('1'), ('a')) x(v) WHERE v IN (SELECT '1') OR v::INTEGER IN (%s)"
                .formatted(items));

    assertThat(sql).contains("json_each");
    assertThatThrownBy(() -> queryRows(sql)).hasMessageContaining("Could not convert string 'a'");
  }
}
