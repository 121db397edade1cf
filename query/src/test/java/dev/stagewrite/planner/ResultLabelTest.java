package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.inspect.TableQuery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The suffix of a repeated result column takes no other column's name. */
class ResultLabelTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 7 AS k, * FROM t                          | {k=7, k_2=1, k_1=2}
          SELECT 7 AS k, *, round(k_1 / 4) AS n FROM t     | {k=7, k_2=1, k_1=2, n=1.0}
          SELECT 7 AS K, 8 AS k, 9 AS k, k_1 FROM t;       | {K=7, k_2=8, k_3=9, k_1=2}
          SELECT k, k, 3 AS k_1_1 FROM t                   | {k=1, k_1=1, k_1_1=3}
          WITH c AS (FROM t) SELECT *, 3 AS k_1_1 FROM c   | {k=1, k_1=2, k_1_1=3}
          """)
  void keepsEachWrittenName(String sql, String expectedRow) {
    Table table = publishRows(fixture.createRequest("SELECT 1 AS k, 2 AS k_1"));

    assertThat(
            new TableQuery(fixture.getEnvironment())
                .runQuery(table.getLocation(), null, sql)
                .rows())
        .singleElement()
        .hasToString(expectedRow);
  }
}
