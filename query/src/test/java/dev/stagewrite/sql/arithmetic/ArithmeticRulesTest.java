package dev.stagewrite.sql.arithmetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.rewrite.RewriteRule;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the cases of exact_arithmetic.sql, and checks the size of rewritten queries. */
class ArithmeticRulesTest {
  private static final String ROWS_SQL =
      """
      SELECT id, amount::DECIMAL(18, 2) AS amount, days, label, 1.0049::DECIMAL(10, 4) AS rate,
        1::DECIMAL(38, 2) AS wide, amount::DOUBLE AS ratio
      FROM (VALUES (1, 1.50, 3, 'x'), (2, 4.10, 7, '4.10'), (3, -4.10, 0, 'x'), (4, NULL, NULL, NULL))
        v(id, amount, days, label)
      """;

  @TempDir static Path directory;
  private static Engine engine;

  @BeforeAll
  static void openEngine() {
    engine = new Engine(directory, 1);
    engine.execute("CREATE TABLE t AS " + ROWS_SQL);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  static Stream<String> listCases() throws IOException {
    try (InputStream input =
        ArithmeticRulesTest.class.getResourceAsStream("/exact_arithmetic.sql")) {
      return Stream.of(new String(input.readAllBytes(), UTF_8).strip().split("\n\n", -1)).skip(1);
    }
  }

  private static Map<String, List<Column>> getInputs() {
    return Map.of("t", engine.describeQuery("FROM t"));
  }

  private static String applyRules(String sql) {
    return RewriteRule.applyRules(
            List.of(
                NumericStringRule.RULE,
                DecimalQuantileRule.RULE,
                CommonTypeRule.RULE,
                ExactArithmeticRule.RULE),
            new AnalysisContext(engine, sql, getInputs()))
        .getSql();
  }

  private static List<String> queryRows(String sql) {
    return engine.query(
        "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'NULL') FROM ("
            + RewritePipeline.rewriteSql(engine, sql, getInputs())
            + "))",
        row -> row.getString(1));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void returnsTheExpectedRowsOrError(String testCase) {
    String[] parts = testCase.split("\n-- ", -1);
    String sql = parts[0];
    String expected = parts[1].replaceFirst("^(error|same): ", "");
    if (parts[1].startsWith("error")) {
      assertThatThrownBy(() -> queryRows(sql), "%s", sql)
          .isInstanceOfSatisfying(
              StagewriteException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_INPUT))
          .hasMessageContaining(expected)
          .hasMessageNotContaining("Exception");
      return;
    }
    assertThat(queryRows(sql)).as("%s", sql).containsExactlyInAnyOrder(expected.split("; ", -1));
    String rewrittenSql =
        parts[1].startsWith("same") ? sql : RewritePipeline.rewriteSql(engine, sql, getInputs());
    assertThat(applyRules(rewrittenSql)).isEqualTo(rewrittenSql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "round(# / days + 1 / id, 2)",
        "(# / 3)::DECIMAL(18, 2)",
        "CASE WHEN # / 3 > 1 THEN amount / days ELSE 0 END",
        "coalesce(# / days, 0)",
        "(SELECT max(u.amount) / 3 + # FROM t u)"
      })
  void growsLinearlyWithNestedExpressions(String template) {
    int[] lengths =
        IntStream.of(4, 8, 12)
            .map(
                depth -> {
                  String expression = "1";
                  for (int level = 0; level < depth; level++) {
                    expression = template.replace("#", expression);
                  }
                  return applyRules("SELECT floor(" + expression + ") AS result FROM t").length();
                })
            .toArray();
    assertThat(lengths[2] - lengths[1]).isLessThan((lengths[1] - lengths[0]) * 11 / 10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | 1 | SELECT id FROM t WHERE amount / days = id - 0.5
          false | 1 | SELECT id FROM t WHERE amount / days > id - 1
          false | 1 | SELECT count(*) FILTER (a.amount / a.days > b.id - 1) FROM t a JOIN t b USING (id)
          true  | 2 | SELECT count(*) FROM t a JOIN t b ON a.amount / a.days > b.id - 1
          true  | 1 | SELECT count(*) FROM t a, t b WHERE a.amount / a.days = b.id - 0.5
          true  | 1 | SELECT count(*) FROM (SELECT a.amount / a.days = b.id - 0.5 AS f FROM t a, t b) WHERE f
          """)
  void encodesComparedQuotientsOnlyForJoins(boolean isEncoded, String expected, String sql) {
    assertThat(applyRules(sql).contains("stagewrite_exact_fraction")).isEqualTo(isEncoded);
    assertThat(queryRows(sql)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"18, 2, 28", "38, 18, 100"})
  void interpolatesQuantilesAsBigDecimalDoes(int precision, int scale, int maximumBitCount) {
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      BigDecimal fraction = BigDecimal.valueOf(random.nextInt(101), 2);
      // The offset is beyond the precision of a DOUBLE.
      BigInteger offset = new BigInteger(random.nextInt(59), random).negate();
      int bitCount = 1 + random.nextInt(maximumBitCount);
      List<BigDecimal> values =
          Stream.generate(() -> new BigDecimal(new BigInteger(bitCount, random).add(offset), scale))
              .limit(1 + random.nextInt(30))
              .sorted()
              .toList();
      String sql =
          "SELECT quantile_cont(x, %s), median(x) FROM unnest([%s]::DECIMAL(%d, %d)[]) v(x)"
              .formatted(
                  fraction,
                  values.stream()
                      .map(BigDecimal::toPlainString)
                      .collect(Collectors.joining("', '", "'", "'")),
                  precision,
                  scale);
      assertThat(queryRows(sql))
          .as("%s", sql)
          .containsExactly(
              interpolateQuantile(values, fraction)
                  + "|"
                  + interpolateQuantile(values, new BigDecimal("0.5")));
    }
  }

  private static String interpolateQuantile(List<BigDecimal> values, BigDecimal fraction) {
    BigDecimal position = fraction.multiply(BigDecimal.valueOf(values.size() - 1));
    BigDecimal lower = values.get(position.intValue());
    BigDecimal upper = values.get(Math.min(position.intValue() + 1, values.size() - 1));
    BigDecimal weight = position.subtract(BigDecimal.valueOf(position.intValue()));
    return lower.add(upper.subtract(lower).multiply(weight)).toPlainString();
  }

  @Test
  void keepsAHashJoinOnAQuotient() {
    String sql = applyRules("SELECT count(*) FROM t a JOIN t b ON a.amount / 0.05 = b.id");
    assertThat(sql).contains("stagewrite_exact");
    assertThat(engine.query("EXPLAIN (FORMAT JSON) " + sql, row -> row.getString(2)).get(0))
        .contains("HASH_JOIN");
  }
}
