package dev.stagewrite.parquet.encoder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The encoding, size, values and bounds of columns that have several pages. */
class ColumnEncodingTest {
  private static final int ROW_COUNT = 150_000;

  private final OutputFixture fixture = new OutputFixture();

  private record Result(boolean hasDictionary, double bitsPerRow) {}

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** Encodes and checks an expression of the row index {@code i} and a random {@code r}. */
  private Result encodeColumn(String expression) {
    fixture.engine.execute(
        "CREATE TABLE expected AS SELECT %s AS v FROM (SELECT i, (hash(i) >> 1)::BIGINT AS r FROM range(%d) t(i))"
            .formatted(expression, ROW_COUNT));
    String sql = "FROM expected";
    List<EncodedFile> files = fixture.encodeFiles(sql);
    String paths = fixture.saveFiles(files);
    assertThat(
            fixture.queryTexts(
                "SELECT count(*) || ' ' || count(*) FILTER (a.v IS DISTINCT FROM e.v) FROM read_parquet(%s) a POSITIONAL JOIN (%s) e"
                    .formatted(paths, sql)))
        .containsExactly(ROW_COUNT + " 0");
    String metadata = " FROM parquet_metadata(" + paths + ")";
    if (fixture.queryTexts("SELECT path_in_schema" + metadata).equals(List.of("v"))) {
      assertThat(fixture.queryTexts("SELECT stats_min_value || ' ' || stats_max_value" + metadata))
          .isEqualTo(fixture.queryTexts("SELECT min(v) || ' ' || max(v) FROM (" + sql + ")"));
    }
    return new Result(
        fixture.queryTexts("SELECT encodings" + metadata).get(0).contains("RLE_DICTIONARY"),
        8.0 * (double) files.get(0).payload().getSizeBytes() / ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r % 16000 - 8000",
        "(r % 16000 - 2147483648)::INTEGER",
        "9223372036854775807 - r % 16000 * 7",
        "-9223372036854775807 + r % 16000 * 96",
        "(r % 16000 * 0.25)::DECIMAL(12, 2)",
        "TIMESTAMP '1969-12-31 22:00:00' + to_seconds(r % 16000)",
        "CASE WHEN i % 7 > 0 AND i NOT BETWEEN 50000 AND 120000 THEN r % 16000 END",
        "CASE WHEN i % 3 = 0 THEN [r % 16000, NULL, r // 7 % 16000] ELSE [] END"
      })
  void packsIntegersOfANarrowRange(String expression) {
    Result result = encodeColumn(expression);
    assertThat(result.hasDictionary()).isTrue();
    assertThat(result.bitsPerRow()).isLessThan(18);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i // 4",
        "r % 4000000",
        "[CASE WHEN i // 1000 % 3 > 0 OR r % 50 = 0 THEN [r, i] END]",
        "r % 16000 + CASE WHEN i = 140000 THEN 1099511627776 ELSE 0 END",
        "CASE WHEN i % 7 > 0 THEN r % 16000 * 1000 + (i = 140001)::INTEGER * 8 END",
        "r % 16000 * 1000 + (i = 140001)::INTEGER * 125",
        "(r % 16000 - 8000) * 1125899906842624"
      })
  void writesOtherIntegersPlain(String expression) {
    assertThat(encodeColumn(expression).hasDictionary()).isFalse();
  }

  /** Level 1's own parameters take 43 bits. */
  @Test
  void findsShortMatchesInTimestamps() {
    assertThat(encodeColumn("TIMESTAMP '2027-01-01' + to_seconds(4 * i + r % 21600)").bitsPerRow())
        .isLessThan(40);
  }

  @Test
  void encodesShortRunsOfIds() {
    assertThat(encodeColumn("(hash(i // 6) % 2000)::INTEGER").bitsPerRow()).isLessThan(3.5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "left(repeat(md5(i::VARCHAR), 2), (r % 60)::INTEGER)",
        "'a common prefix é ' || (i // 3)",
        "'a common prefix ' || repeat('z', (r % 40)::INTEGER)",
        "'a prefix' || repeat(chr(0), (r % 12)::INTEGER)",
        "(i // 4 + r % 5000)::VARCHAR"
      })
  void keepsStringsOfEveryLength(String expression) {
    assertThat(encodeColumn(expression).bitsPerRow()).isLessThan(160);
  }
}
