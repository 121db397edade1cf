package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rare constructs that DuckDB computes wrongly, and whose refusal names an equivalent. */
class GuardRefusalsTest extends GuardedQueryTestBase {
  @BeforeEach
  void createInput() {
    fixture.addInput("t", "SELECT range AS id, range % 3 AS k FROM range(9)", 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT min(to_days(id), 1)::VARCHAR FROM t => epoch_us
          SELECT len(list_distinct([to_days(id), to_hours(24)])) FROM t => epoch_us
          SELECT least([to_days(id)], [to_hours(48)])::VARCHAR FROM t => epoch_us
          SELECT list_transform([to_days(id)], lambda i: to_timestamp(id) + i)[1] FROM t => outside any lambda
          SELECT histogram(id::DECIMAL(30, 2), [1.01, 1.03])::VARCHAR FROM t => group by a CASE
          SELECT (list([id]::BIGINT[1]) OVER (ROWS UNBOUNDED PRECEDING))::VARCHAR FROM t => Cast the ARRAY to a list
          SELECT a.id FROM t a ASOF JOIN LATERAL (SELECT id FROM t WHERE t.k = a.k) b ON a.id >= b.id => ON clause
          SELECT (SELECT unnest([coalesce(sum(id), 0)]) FROM t WHERE t.k = a.id) FROM t a => unnest it outside
          SELECT id FROM t WHERE true IN (id = ANY (SELECT 1)) => write x = (p)
          SELECT id FROM t WHERE false NOT IN /* p */ (EXISTS (FROM t)) => write x = (p)
          WITH c AS (SELECT 1 AS x) (WITH c AS (SELECT 2 AS x) SELECT x FROM c) => put FROM before
          SELECT 5 + ~ id & 12 FROM t => in parentheses
          SELECT to_json({'id': id}) || to_json({'ID': id}) FROM t => json_object
          SELECT lag(id ORDER BY k IGNORE NULLS) OVER () FROM t => in the OVER clause
          SELECT rank(ORDER BY id) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 2 PRECEDING) FROM t => in the OVER clause
          SELECT quantile_cont(id, 0.25 ORDER BY k DESC) FROM t => remove the ORDER BY
          WITH RECURSIVE r(x) AS (SELECT 1 UNION ALL (FROM (SELECT x + 1 FROM r WHERE x < 3 UNION ALL SELECT x + 1 FROM r WHERE x < 3) LIMIT 1)) FROM r => put ORDER BY before
          SELECT id % 2 AS parity FROM t GROUP BY 1, parity QUALIFY parity = 0 AND count(*) OVER () > 0 => use one of them
          SELECT id % 2 AS parity, parity + 1 FROM t GROUP BY (1, parity) => use one of them
          SELECT id % 2 AS parity FROM t GROUP BY GROUPING SETS ((1), (id % 2)) => use one of them
          SELECT k, id % 2 AS "0", "0" + 1 FROM t GROUP BY 1, 2 => another alias
          SELECT id FROM t FULL JOIN (SELECT 50 AS id) USING (id) WHERE COLUMNS(lambda name: name IN ('id', 'k')) < 3 => name the columns
          SELECT a.id FROM t a JOIN t b USING (k) USING SAMPLE 3 ROWS => ORDER BY random() LIMIT n
          SELECT id + 1, B'101'::VARCHAR FROM t => '101'::BIT
          """)
  void refusesInJobsAndLocalQueries(String sql, String expectedMessage) {
    Table table = publishRows(fixture.createRequest("FROM t"));
    assertRefused(() -> fixture.openJob(fixture.createRequest(sql)), expectedMessage);
    assertRefused(() -> queryRows(table, sql), expectedMessage);
  }

  @Test
  void refusesAForbiddenFunctionBesideAnUnserializableConstant() {
    assertRefused(
        () -> fixture.openJob(fixture.createRequest("SELECT system.main.now(), B'101'::VARCHAR")),
        "cannot serialize");
  }

  @Test
  void refusesALiteralWhoseUnicodeSpaceWouldChange() {
    String sql = "/* it's */ SELECT 'a" + Character.toString(0x3000) + "b'";
    assertRefused(() -> fixture.openJob(fixture.createRequest(sql)), "remove the quote");
  }

  @Test
  void undividedQueryReadsItsColumnsBesideAFoldedBignum() {
    assertRows(
        "SELECT count(id), max(n) FROM (SELECT id, (id::BIGNUM + 1)::VARCHAR AS n, max(('a' || k) COLLATE NOCASE) OVER () AS m FROM t) WHERE m = 'a2'",
        "9|9");
  }

  private static void assertRefused(Runnable action, String expectedMessage) {
    assertThatThrownBy(action::run)
        .hasMessageContaining(expectedMessage)
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
  }
}
