package dev.stagewrite.query.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each correlated subquery with an expression of the outer row that reads no order. */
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
          (SELECT list(v) FROM (VALUES (id + 1), (id), (id + 2)) x(v)) => [id + 1, id, id + 2]
          (SELECT v FROM (VALUES (2000, 'c'), (1000, 'b'), (0, 'a')) x(n, v) WHERE id >= n LIMIT 1) => 'abc'[id // 1000 + 1]
          (FROM unnest(stops) LIMIT 1) || (SELECT unnest(stops) LIMIT 1 OFFSET 2) => stops[1] || 'B'
          (SELECT list(s) FROM (FROM unnest(stops) u(s) LIMIT 2)) => stops[:2]
          (SELECT DISTINCT ON (s > '') s FROM unnest(stops) u(s)) => stops[1]
          (SELECT list(s ORDER BY n) FROM (SELECT *, row_number() OVER () AS n FROM unnest(stops) u(s))) => stops
          (SELECT lag(s) OVER () || last_value(s) OVER () || rank() OVER () FROM unnest(stops) u(s) QUALIFY s = 'Z') => stops[1] || 'B1'
          (SELECT json_group_array(s) || json_group_object(s[1], NULL) FROM unnest(stops) u(s)) => to_json(stops) || '{"M":null,"Z":null,"B":null}'
          (WITH e AS (SELECT unnest(stops) AS s) SELECT list(s) FROM e) => stops
          (SELECT list(price) FROM (SELECT price FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY id DESC LIMIT 3)) => [30, 10, 20]
          (SELECT first(id) FROM (SELECT -id AS id FROM t WHERE k = o.k AND t.id <= o.id + 2000 ORDER BY id LIMIT 2)) => -k - 2000
          (SELECT list(price) FROM (FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY 1 DESC LIMIT 2)) => [30, 10]
          (SELECT list(price) FROM (SELECT DISTINCT * FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY ALL LIMIT 2)) => [20, 10]
          (SELECT to_json(list(p)) FROM (SELECT price FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY id LIMIT 2) p) => '[{"price":20},{"price":10}]'
          (SELECT id FROM newest_first WHERE k = o.k LIMIT 1) => k + 2000
          (SELECT list(price) FROM newest_first n WHERE n.k = o.k) || ARRAY(SELECT price FROM newest_first WHERE newest_first.k = o.k LIMIT 2) => [30, 10, 20, 30, 10]
          ARRAY(SELECT price FROM newest_first WHERE k = o.k UNION ALL SELECT -price FROM newest_first WHERE k = o.k) => [30, 10, 20, -30, -10, -20]
          (SELECT price FROM t WHERE id = o.id + 2000 UNION ALL SELECT -1 LIMIT 1) => if(id < 1000, 30, -1)
          ARRAY(SELECT max(price)::VARCHAR FROM t WHERE k = o.k UNION ALL SELECT unnest(stops) UNION ALL SELECT '0') => ['30'] || stops || ['0']
          (SELECT stops FROM t WHERE id = o.id + 2000 UNION ALL SELECT NULL LIMIT 1) => if(id < 1000, ['M' || id + 2000, 'Z', 'B'], NULL)
          (SELECT list(COLUMNS('s')) FROM unnest(stops) u(s)) => stops
          (SELECT COLUMNS('^(pri)ce') AS "\\1" FROM newest_first WHERE k = o.k LIMIT 1) => 30
          (SELECT COLUMNS(['price']) FROM newest_first WHERE k = o.k LIMIT 1) => 30
          (SELECT list(COLUMNS(lambda c: c <> 'x')) FROM unnest(stops) u(s)) => stops
          (SELECT list(v) FROM (VALUES (id + 2), (id + 1)) x(v) WHERE COLUMNS('.*') > 0) => [id + 2, id + 1]
          (SELECT list(s) FROM unnest(stops) u(s) WHERE to_json(u) <> '{"s":"Z"}') => [stops[1], 'B']
          (SELECT list(s) FROM unnest(stops) WITH ORDINALITY u(s, n) WHERE (SELECT u IS NOT NULL)) => stops
          (SELECT s.* FROM unnest([{a: id + 1}, {a: id}]) u(s) LIMIT 1) => id + 1
          (SELECT list(price) FROM (SELECT price, t.id FROM t WHERE k = o.k UNION SELECT 5, -1 ORDER BY t.id DESC LIMIT 3)) => [30, 10, 20]
          (SELECT list(price) FROM (SELECT price, id + 1 FROM t WHERE k = o.k UNION SELECT 5, -1 ORDER BY id + 1 DESC LIMIT 3)) => [30, 10, 20]
          (SELECT list(price) FROM (FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY COLUMNS('id') DESC LIMIT 3)) => [30, 10, 20]
          (SELECT list(price) FROM (SELECT DISTINCT t.* FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY id DESC LIMIT 3)) => [30, 10, 20]
          (SELECT list(price) FROM (SELECT DISTINCT price FROM t WHERE k = o.k AND id <= o.id + 2000 ORDER BY -price LIMIT 3)) => [30, 20, 10]
          (SELECT list(price) FROM (SELECT k, sum(COLUMNS('price')) FROM t WHERE k = o.k GROUP BY ALL ORDER BY price)) => [60]
          (SELECT list(price) FROM (SELECT *, -price AS price FROM t WHERE k = o.k ORDER BY price)) => [30, 20, 10]
          ARRAY(SELECT price FROM t WHERE k = o.k ORDER BY ALL DESC) => [30, 20, 10]
          ARRAY(SELECT unnest(stops[2:]) FROM t WHERE k = o.k) => ['Z', 'B', 'Z', 'B', 'Z', 'B']
          ARRAY(SELECT unnest(stops[2:]) FROM (FROM t ORDER BY k) WHERE k = o.k) => ['Z', 'B', 'Z', 'B', 'Z', 'B']
          (SELECT first(id) <> last(id) FROM (FROM t WHERE k = o.k ORDER BY k)) => true
          (SELECT last(id) = list(id)[-1] FROM (SELECT -1 AS id UNION ALL SELECT id FROM t WHERE k = o.k)) => true
          (SELECT [string_agg(v), listagg(v, NULL), string_agg(v, '') FILTER (v IS NULL), string_agg(v) FILTER (v < 0)] FROM unnest([id, NULL, 0]) u(v)) => [id || ',0', NULL, NULL, NULL]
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
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          (SELECT price FROM t WHERE k = o.k AND id <= o.id LIMIT 1) => 20
          (SELECT list(price) || [first(price), last(-price)] FROM t WHERE k = o.k AND id <= o.id + 2000) => [20, 10, 30, 20, -30]
          (SELECT DISTINCT ON (k) price FROM t WHERE k = o.k AND id <= o.id) => 20
          ARRAY(SELECT price FROM t WHERE k = o.k AND id <= o.id + 2000 LIMIT 2) => [20, 10]
          ARRAY(SELECT unnest([price, 0]) FROM t WHERE k = o.k AND id <= o.id + 2000) => [20, 0, 10, 0, 30, 0]
          (SELECT price FROM t WHERE k = o.k UNION ALL SELECT -1 LIMIT 1) => 20
          ARRAY(SELECT price FROM (FROM t UNION ALL FROM t) WHERE k = o.k AND id <= o.id + 2000) => [20, 10, 30, 20, 10, 30]
          """)
  void subqueryInsideBatchesFollowsInputOrder(String subquery, String expected) {
    assertJobRows("UTC", "SELECT DISTINCT " + subquery + "::VARCHAR AS v FROM t o", expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first(id) = -first(-id) AND last(id) = -last(-id)",
        "list(-id) = [-x FOR x IN list(id)]",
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
  @CsvSource({"LIMIT 1, 20", "LIMIT 1 OFFSET 1, 10", "QUALIFY row_number() OVER () = 3, 30"})
  void equalityCorrelationNumbersRowsInInputOrder(String clause, String expected) {
    assertJobRows(
        "UTC",
        "SELECT DISTINCT (SELECT price FROM t WHERE k = o.k " + clause + ") AS price FROM t o",
        expected);
  }

  @Test
  void rerunOfCorrelatedLimitFollowsInputOrder() {
    fixture.addFile("items", "0.parquet", "SELECT range AS id, range // 4 AS k FROM range(300)");
    QueryRequest request =
        fixture.createRequest(
            "SELECT (SELECT id FROM items WHERE k = o.k LIMIT 1) AS id FROM items o");
    publishRows(request);

    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(request.table(), null, true)
                .problems())
        .isEmpty();
  }

  @Test
  void localQueryUnnestsRowsInInputOrder() {
    String sql =
        "SELECT DISTINCT ARRAY(SELECT unnest([price, 0]) FROM t WHERE k = o.k)::VARCHAR FROM t o";
    assertThat(
            queryRows(
                publishRows(
                    fixture.createRequest(
                        "SELECT range % 1000 AS k, [20, 10, 30][range // 1000 + 1] AS price FROM range(3000)")),
                sql))
        .containsExactly("[20, 0, 10, 0, 30, 0]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.price FROM t", "COLUMNS('ri') FROM t", "i.v FROM t i(id, k, v)"})
  void localLimitFollowsInputOrder(String selection) {
    String rows =
        "SELECT range AS id, id % 1000 AS k, [20, 10, 30][id // 1000 + 1] AS price FROM range(3000)";
    String sql = "SELECT DISTINCT (SELECT %s WHERE k = o.k AND id <= o.id LIMIT 1) FROM t o";
    assertThat(queryRows(publishRows(fixture.createRequest(rows)), sql.formatted(selection)))
        .containsExactly("20");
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
        "SELECT unnest(list_filter(stops, lambda x: random() < 2)) LIMIT 1",
        "SELECT list(s) FROM (SELECT unnest([stops, ['A']], max_depth := 2) AS s)",
        "SELECT list(s) FROM unnest(stops) u(s) WHERE (SELECT u IS NOT NULL)",
        "SELECT list(unnest || s) FROM unnest(stops) s",
        "WITH e(a, b) AS (SELECT unnest(stops)) SELECT list(a) FROM e"
      })
  void refusesAnOrderWithoutSortKeys(String subquery) {
    assertThatThrownBy(
            () -> fixture.openJob(fixture.createRequest("SELECT (" + subquery + ") AS v FROM t")))
        .hasMessageContaining("its own ORDER BY");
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
}
