package dev.stagewrite.planner;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join's condition may tell apart values that compare as equal, such as -0.0 and 0.0. */
class EqualValuesJoinTest {
  /** The file has texts, because DuckDB's writer would store nan and -nan as one value. */
  private static final String ROWS_SQL =
      "(SELECT n, k, f::DOUBLE AS f, i::INTERVAL AS i, s COLLATE nocase AS s FROM e)";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT range AS n, range % 3 AS k, ['-0.0', '0.0', '-nan', 'nan'][1 + range // 3 % 4] AS f,
          ['1 month', '30 days'][1 + range // 3 % 2] AS i, ['a', 'A'][1 + range // 3 % 2] AS s
        FROM range(360)""",
        3);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          INNER; a.n % 100 = b.n AND a.f::VARCHAR = b.f::VARCHAR
          FULL;  a.f = b.f AND a.n % 99 = b.n % 99 AND a.f::VARCHAR < b.f::VARCHAR
          SEMI;  a.k = b.k AND length(a.f::VARCHAR || b.f::VARCHAR) = 6
          SEMI;  a.k = b.k AND length(a.f::VARCHAR || b.f::VARCHAR) = 8
          ANTI;  a.k = b.k AND length(a.f::VARCHAR || b.f::VARCHAR) = 6
          SEMI;  a.k = b.k AND day(a.i) + day(b.i) = 30
          ANTI;  a.k = b.k AND ascii(a.s) + ascii(b.s) = 162
          """)
  void keepsEachOfTheEqualValues(String type, String condition) {
    fixture.compareAllMethods(
        "SELECT a.n FROM %2$s a %1$s JOIN %2$s b ON %3$s".formatted(type, ROWS_SQL, condition), 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, s COLLATE nocase AS c, (SELECT ascii(c)) AS code FROM e",
        "SELECT n, s COLLATE nocase AS c, (SELECT c = 'a' AND s = 'A') AS is_upper FROM e",
        "SELECT n, (SELECT c = 'a'::BLOB) AS is_lower FROM (SELECT n, s COLLATE nocase AS c FROM e)"
      })
  void correlatesEachOfTheEqualTexts(String sql) {
    fixture.runAndCompare(fixture.createRequest(sql), 1);
  }
}
