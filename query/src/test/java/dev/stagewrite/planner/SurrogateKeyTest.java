package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Grouping by integers in place of a broadcast input's keys keeps the result. */
class SurrogateKeyTest {
  private static QueryFixture fixture;

  /** Ids and names of {@code c} repeat, some names are NULL, and some differ only in case. */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        "SELECT i * 7919 % 6007 AS v, nullif(i % 70, 5) AS payer, i % 9 AS payee FROM range(6000) r(i)",
        3);
    fixture.addInput(
        "c",
        """
        SELECT i % 60 AS id, if(i % 2 = 0, 'Customer ', 'customer ') || nullif(i % 25, 3) AS name,
          ['EUR', 'USD', NULL][1 + i % 3] AS currency, (i / 100)::DECIMAL(4, 2) AS discount
        FROM range(80) r(i)""",
        1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 | SELECT name, currency, count(*), sum(v * (1 - discount)) FROM e JOIN c ON id = payer GROUP BY ALL
          1 | SELECT id, name, currency, v // 500, count(DISTINCT v), max(length(name)) FROM e JOIN c ON id = payer GROUP BY ALL
          1 | SELECT name, currency, median(v) FROM e JOIN c ON id = payer AND v > length(name) WHERE discount > 0.3 GROUP BY ALL
          1 | SELECT DISTINCT name, currency FROM e JOIN c ON id = payer
          1 | SELECT currency, max(n) FROM (SELECT name, currency, count(*) AS n FROM e JOIN c ON id = payer GROUP BY ALL) GROUP BY ALL
          2 | SELECT a.name, a.currency, b.name AS n, b.currency AS u, sum(v) FROM e JOIN c a ON a.id = payer JOIN c b ON b.id = payee GROUP BY ALL
          0 | SELECT name, currency, count(*) FROM e LEFT JOIN c ON id = payer GROUP BY ALL
          0 | SELECT currency, count(*) FROM e JOIN c ON id = payer GROUP BY ALL
          0 | SELECT count(*) FROM e JOIN c ON id = payer GROUP BY name COLLATE nocase, currency
          """)
  void givesTheSingleMachineResult(int expectedSurrogateCount, String sql) {
    assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages())
        .filteredOn(stage -> stage.description().equals("scan c, window"))
        .hasSize(expectedSurrogateCount);
  }
}
