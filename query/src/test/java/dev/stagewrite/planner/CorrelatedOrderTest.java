package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.table.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A correlated subquery equals an expression of the outer row that reads no order, or is refused.
 */
class CorrelatedOrderTest extends GuardedQueryTestBase {
  /** The rows of a key have the ids k, k + 1000 and k + 2000, and the prices 20, 10 and 30. */
  @BeforeEach
  void addInput() {
    for (int index = 0; index < 3; index++) {
      fixture.addFile(
          "t",
          index + ".parquet",
          """
          SELECT range AS id, id %% 1000 AS k, [20, 10, 30][id // 1000 + 1] AS price,
          ['M' || id, 'Z', 'B'] AS stops FROM range(3000) WHERE id // 1000 = %d
          """
              .formatted(index));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          (SELECT string_agg(s, '>') FROM unnest(stops) u(s)) => 'M' || id || '>Z>B'
          (SELECT list(s) FROM unnest(stops) s) || (SELECT list(unnest) FROM unnest(stops) s) => stops || stops
          (SELECT first(s) || last(s) || count(*) FROM unnest(stops) WITH ORDINALITY u(s, n)) => stops[1] || 'B3'
          ARRAY(SELECT upper(unnest(stops))) => stops
          ARRAY(SELECT concat(unnest([2, 1]), unnest(stops))) => ['2M' || id, '1Z', 'B']
          ARRAY(SELECT unnest([stops, NULL, ['A']], recursive := true)) => stops || ['A']
          ARRAY(SELECT a FROM (SELECT unnest([{a: id + 1}, {a: id}], recursive := true), unnest({b: 1}))) => [id + 1, id]
          ARRAY(SELECT regexp_split_to_table('b,a,' || id, ',')) => ['b', 'a', id::VARCHAR]
          ARRAY(SELECT value ->> '$' FROM json_each(to_json(stops))) => stops
          ARRAY(FROM generate_series(id + 2, id, -1)) => [id + 2, id + 1, id]
          (SELECT json_group_array(s) || json_group_object(s[1], NULL) FROM unnest(stops) u(s)) => to_json(stops) || '{"M":null,"Z":null,"B":null}'
          (SELECT list(COLUMNS('s')) FROM unnest(stops) u(s)) => stops
          (SELECT list(COLUMNS(lambda c: c <> 'x')) FROM unnest(stops) u(s)) => stops
          (SELECT list(s) FROM unnest(stops) u(s) WHERE to_json(u) <> '{"s":"Z"}') => [stops[1], 'B']
          ARRAY(SELECT price FROM t WHERE k = o.k ORDER BY ALL DESC) => [30, 20, 10]
          (SELECT [string_agg(v), listagg(v, NULL), string_agg(v, '') FILTER (v IS NULL), string_agg(v) FILTER (v < 0)] FROM unnest([id, NULL, 0]) u(v)) => [id || ',0', NULL, NULL, NULL]
          (SELECT price FROM t WHERE k = o.k AND id <= o.id AND id IN (SELECT id FROM t) ORDER BY id LIMIT 1) => 20
          (SELECT list(price ORDER BY id DESC) FROM t WHERE k = o.k) => [30, 10, 20]
          ARRAY(SELECT price FROM t WHERE k = o.k ORDER BY id LIMIT 2) => [20, 10]
          (SELECT DISTINCT ON (k) price FROM t WHERE k = o.k ORDER BY k, id) => 20
          (SELECT s FROM unnest(stops) WITH ORDINALITY u(s, n) ORDER BY n LIMIT 1) => stops[1]
          (SELECT any_value(k) FROM t WHERE k = o.k) => k
          (SELECT any_value(k) FROM t WHERE k = o.k AND id <= (SELECT id FROM t ORDER BY id DESC LIMIT 1)) => k
          (SELECT any_value(k) FROM t WHERE k = o.k AND id IN (SELECT id FROM newest_first)) => k
          (SELECT any_value(s) FROM unnest(stops) u(s)) => stops[1]
          NOT EXISTS (SELECT 1 FROM t WHERE id = o.id + 1 LIMIT 1) => id = 2999
          (SELECT max(n) FROM (SELECT count(*) OVER () AS n FROM t WHERE k = o.k)) => 3
          (SELECT count(*) FROM t, unnest(t.stops) WHERE t.k = o.k) => 9
          (SELECT max(price) FROM (FROM t LIMIT 3000) WHERE k = o.k) => 30
          (SELECT list(c) FROM (SELECT unnest([s, '-']) AS c FROM unnest(stops[2:]) u(s))) => ['Z', '-', 'B', '-']
          """)
  void subqueryFollowsTheOrderOfItsRows(String subquery, String expected) {
    assertRows(
        """
        WITH newest_first AS (FROM t ORDER BY id DESC)
        SELECT count(*) AS row_count, min({a: actual, e: expected}::VARCHAR) FILTER (actual IS DISTINCT FROM expected) AS mismatch
        FROM (SELECT %s AS actual, %s AS expected FROM t o)
        """
            .formatted(subquery, expected),
        "3000|null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any_value(id) = -any_value(-id)",
        "list(-id ORDER BY k) = [-x FOR x IN list(id ORDER BY k)]",
        "arg_max(id, k) = -max_by(-id, k)"
      })
  void callsOfOneAggregateSeeOneOrder(String condition) {
    assertRows(
        "SELECT DISTINCT (SELECT %s FROM t WHERE k = o.k AND id <= o.id) AS is_aligned FROM t o"
            .formatted(condition),
        "true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FROM t", "SELECT id, max(price) AS price FROM t GROUP BY id"})
  void referencesToASortedCteBreakItsTiesAlike(String rows) {
    assertRows(
        """
        WITH ranked AS (%s ORDER BY price DESC)
        SELECT count(*) AS row_count, count(DISTINCT id) AS id_count
        FROM ((FROM ranked LIMIT 100) UNION ALL (FROM ranked LIMIT 200 OFFSET 100) UNION ALL (FROM ranked OFFSET 300))
        """
            .formatted(rows),
        "3000|3000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s COLLATE nocase",
        "[%s COLLATE nocase]",
        "to_days(id::INT) + to_hours(24 * (3000 - id))"
      })
  void referencesToASortedCteOrderEqualValuesAlike(String template) {
    String text = "translate(lpad(bin(id), 12, '0'), '01', 'aA')";
    assertRows(
        """
        WITH ranked AS (SELECT %s AS v FROM t GROUP BY id ORDER BY v)
        SELECT count(*) AS row_count, count(DISTINCT md5(v::VARCHAR)) AS value_count
        FROM ((FROM ranked LIMIT 100) UNION ALL (FROM ranked LIMIT 200 OFFSET 100) UNION ALL (FROM ranked OFFSET 300))
        """
            .formatted(template.formatted(text)),
        "3000|3000");
  }

  @ParameterizedTest
  @CsvFileSource(resources = "unordered_subqueries.sql", delimiter = ';', quoteCharacter = '`')
  void refusesAnImplicitOrder(String subquery) {
    assertRefused(
        "WITH newest_first AS (FROM t ORDER BY id DESC) SELECT " + subquery + " AS v FROM t o",
        "A correlated subquery has",
        "ORDER BY",
        "WITH ORDINALITY",
        "any_value");
  }

  @Test
  void refusesTheSignBit() {
    assertRefused("SELECT (SELECT signbit(-0.0::DOUBLE * id)) AS v FROM t", "signbit");
  }

  private void assertRefused(String sql, String... messageParts) {
    assertThatThrownBy(() -> fixture.openJob(fixture.createRequest(sql)))
        .hasMessageContainingAll(messageParts);
    Table table = publishRows(fixture.createRequest("FROM t WHERE id = 0"));
    assertThatThrownBy(() -> queryRows(table, sql)).hasMessageContainingAll(messageParts);
  }
}
