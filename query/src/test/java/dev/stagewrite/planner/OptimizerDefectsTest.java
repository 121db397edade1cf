package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Engine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that one of DuckDB's optimizers gets wrong. */
class OptimizerDefectsTest extends GuardedQueryTestBase {
  @Test
  void deduplicationKeepsTheEarliestRowBesideNullKeys() {
    fixture.addInput("t", "SELECT range AS id FROM range(2000)", 1);
    assertRows(
        """
        SELECT count(*), sum(is_scanned)::BIGINT FROM (
          SELECT id, is_scanned FROM (
            SELECT id, 0 AS is_scanned, NULL::BIGINT AS scanned_at FROM t UNION ALL SELECT id, 1, id + 1 FROM t)
          QUALIFY row_number() OVER (PARTITION BY id ORDER BY scanned_at) = 1)
        """,
        "2000|2000");
  }

  /** A second computation of the sample would select other rows. */
  @Test
  void windowComputesItsInputOnce() {
    fixture.addInput("t", "SELECT range AS id FROM range(20000)", 1);
    String sql =
        "SELECT id, max(id) OVER (PARTITION BY id) AS top FROM (SELECT id, count(*) FROM (FROM t USING SAMPLE 5% (bernoulli)) GROUP BY id)";
    assertRows("SELECT count(*) > 500 FROM (" + sql + ") WHERE id = top", "true");
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(
              engine.query(
                  "EXPLAIN SELECT k, max(n) OVER (PARTITION BY k) FROM (SELECT range % 9 AS k, range % 7 AS j, sum(range / 3) AS n FROM range(900) GROUP BY ALL)",
                  row -> row.getString(2)))
          .singleElement()
          .asString()
          .doesNotContainIgnoringCase("join");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"p.paid <> i.amount", "p.paid IS DISTINCT FROM i.amount", "NOT p.paid = i.amount"})
  void correlatedSubqueryReadsTheOuterColumn(String condition) {
    fixture.addInput(
        "t",
        "SELECT range AS id, 100 + range % 7 AS amount, amount - if(id % 4 = 0, 10, 0) AS paid FROM range(1000)",
        2);
    assertRows(
        "SELECT sum((SELECT i.amount - p.paid FROM t p WHERE p.id = i.id AND %s))::BIGINT FROM t i"
            .formatted(condition),
        "2500");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH s AS (FROM t USING SAMPLE 1000 ROWS) SELECT id IN (SELECT id FROM s) AS is_found FROM s LIMIT 5000",
        "WITH s AS (FROM t USING SAMPLE 5% (bernoulli)) SELECT id IN (SELECT id FROM s) AS is_found FROM s LIMIT 5000",
        "WITH a AS MATERIALIZED (FROM t), s AS (FROM a USING SAMPLE 5% (bernoulli)) SELECT id IN (SELECT id FROM s) AS is_found FROM s",
        "WITH s AS (FROM t USING SAMPLE 5% (bernoulli)) SELECT (SELECT count(*) > 0 FROM t WHERE t.id BETWEEN s.id AND s.id + 1) AS is_found FROM s LIMIT 5000",
        "WITH s AS (FROM t USING SAMPLE 5% (bernoulli)) SELECT id IN (SELECT id FROM s) AS is_found, max('a' COLLATE NOCASE) OVER () FROM s LIMIT 5000"
      })
  void sampleInCteIsDrawnOnce(String sql) {
    fixture.addInput("t", "SELECT range AS id FROM range(20000)", 1);
    assertRows("SELECT count(*) > 500, bool_and(is_found) FROM (" + sql + ")", "true|true");
  }

  @Test
  void limitEndsAnUnboundedRecursiveCte() {
    fixture.addInput("t", "SELECT 1 AS id", 1);
    assertRows(
        "WITH RECURSIVE r(n) AS (SELECT id FROM t UNION ALL SELECT n + 1 FROM r) FROM r LIMIT 2",
        "1",
        "2");
  }

  @Test
  void filterOnStructFlagRemovesNulls() {
    fixture.addInput(
        "t",
        "SELECT {'is_void': CASE WHEN range % 10 = 0 THEN true END, 'note': 'n' || range} AS status FROM range(1000)",
        1);
    assertRows("SELECT count(DISTINCT status) FROM t WHERE status.is_void", "100");
  }

  @Test
  void sumAboveAnOuterJoinWithAnEmptySideKeepsItsGroups() {
    fixture.addInput(
        "t",
        "SELECT range AS id, range % 50 AS customer, (range % 97)::DECIMAL(9, 2) AS amount, false AS is_disputed, range % 7 AS fee FROM range(1000)",
        1);
    assertRows(
        """
        SELECT count(*), sum(n)::BIGINT FROM (
          SELECT o.customer, count(r.fee) AS n FROM t o LEFT JOIN t r ON r.id = o.id AND r.is_disputed AND r.fee + r.id > 3
          GROUP BY ALL HAVING sum(o.amount) > 100)
        """,
        "50|0");
  }

  @Test
  void decimalSumOverLimitedJoinsKeepsItsScale() {
    fixture.addInput(
        "t",
        "SELECT range AS id, range % 5 AS region, 1.25::DECIMAL(15, 2) AS amount FROM range(100)",
        1);
    assertRows(
        """
        SELECT sum(a.amount) FROM (FROM t LIMIT 1000) a
        JOIN (SELECT region FROM t WHERE id < 20 LIMIT 1000) b USING (region)
        LEFT JOIN (SELECT region, id % 3 AS tier FROM t WHERE id < 5 LIMIT 1000) c ON c.region = a.region AND c.region < 0
        GROUP BY c.tier HAVING count(*) > 1 OR c.tier < 0
        """,
        "500.00");
  }
}
