package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table, view, macro or statement's source keeps its names in the scope where it is used. */
class NameScopeTest extends StatementTestBase {
  private static final String LATEST_RATES_SQL =
      "SELECT cust AS id, rate FROM s.rates QUALIFY row_number() OVER (PARTITION BY id ORDER BY rate DESC) = 1";

  @BeforeAll
  static void createTables() {
    runSql(
        """
        CREATE TABLE raw.orders AS FROM (VALUES (1), (2)) v(id);
        CREATE TABLE s.orders AS FROM (VALUES (1), (2), (3)) v(id);
        CREATE TABLE s.events AS SELECT {'id': 2} AS orders;
        CREATE TABLE s.rates AS FROM (VALUES (1, 10), (1, 11), (2, 20), (2, 21)) v(cust, rate);
        CREATE VIEW s.structs AS SELECT {'id': 2} AS orders;
        CREATE MACRO tax(net) AS net * 19;
        CREATE MACRO same(x) AS x;
        CREATE MACRO one() AS 1;
        CREATE MACRO label_of(n, other := CASE 1 WHEN 0 THEN 'x' WHEN 1 THEN 'b' END) AS CASE n WHEN 0 THEN 'a' WHEN 1 THEN other END;
        CREATE MACRO choose_variant() AS CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END;
        CREATE MACRO choose_upper() AS upper(choose_variant());
        CREATE TABLE parts AS FROM (VALUES (1), (2)) v(id);
        CREATE TABLE "Parts" AS SELECT 1 AS id;
        CREATE TABLE s."Orders" AS SELECT 1 AS id;
        CREATE TABLE kits AS SELECT {'parts': {'id': 7}} AS main;
        CREATE MACRO plus(x, y) AS x + y;
        CREATE VIEW s.latest AS
        """
            + LATEST_RATES_SQL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      DELETE FROM w.orders WHERE id IN (SELECT id FROM w.orders ANTI JOIN raw.orders USING (id))          | [[1], [2]]
      DELETE FROM w.orders WHERE id IN (SELECT id FROM w.orders SEMI JOIN raw.orders USING (id))          | [[3]]
      DELETE FROM w.orders WHERE id IN (SELECT id FROM w.orders ANTI JOIN raw.orders orders USING (id))   | [[1], [2]]
      DELETE FROM w.orders USING raw.orders WHERE w.orders.id = raw.orders.id                             | [[3]]
      DELETE FROM w.orders WHERE EXISTS (FROM s.events e WHERE e.orders.id = w.orders.id)                 | [[1], [3]]
      DELETE FROM w.orders WHERE EXISTS (FROM (SELECT {'id': 2} AS orders) WHERE w.orders.id = 2)         | [[1], [3]]
      DELETE FROM w.orders WHERE EXISTS (FROM (SELECT {'id': 2}) v(orders) WHERE w.orders.id = 2)         | [[1], [3]]
      DELETE FROM w.orders WHERE EXISTS (FROM (SELECT unnest({'orders': {'id': 2}})) WHERE w.orders.id = 2) | [[1], [3]]
      DELETE FROM w.orders WHERE EXISTS (FROM s.structs WHERE w.orders.id = 2)                            | [[1], [3]]
      UPDATE w.orders SET id = orders.id + 10 WHERE EXISTS (FROM s.rates WHERE cust = w.orders.id)        | [[3], [11], [12]]
      DELETE FROM w.orders WHERE id NOT IN (SELECT id FROM s.latest)                                      | [[1], [2]]
      DELETE FROM w.orders WHERE choose_variant() IS NOT NULL                                             | []
      DELETE FROM w.orders o USING (?) s WHERE s.id = o.id                                                | [[3]]
      UPDATE w.orders o SET id = s.rate FROM (?) s WHERE s.id = o.id                                      | [[3], [11], [21]]
      """)
  void changesExpectedRows(String statement, String expectedRows) {
    runSql(
        "CREATE OR REPLACE TABLE w.orders AS FROM s.orders; "
            + statement.replace("?", LATEST_RATES_SQL));

    assertThat(selectRows("FROM w.orders ORDER BY id")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      FROM s.orders JOIN s.latest USING (id) ORDER BY id                                           | [[1, 11], [2, 21]]
      FROM parts WHERE EXISTS (FROM (SELECT {'parts': {'id': 1}} AS main) WHERE main.parts.id = 1) ORDER BY id | [[1], [2]]
      SELECT main.parts.id FROM (SELECT {'parts': {'id': 7}} AS main) WHERE 1 IN (FROM parts)      | [[7]]
      SELECT main.parts.id FROM (SELECT {'id': 7} AS parts) main, parts WHERE parts.id = 1         | [[7]]
      SELECT main.parts.id FROM kits WHERE 1 IN (FROM parts)                                       | [[7]]
      SELECT main.parts.id FROM (SELECT COLUMNS('(n)') AS 'mai\\1' FROM (SELECT {'parts': {'id': 7}} AS n)) WHERE 1 IN (FROM parts) | [[7]]
      SELECT main.parts.id, parts.id FROM parts WHERE MAIN.Parts.id > 1                            | [[2, 2]]
      SELECT "default".parts.id FROM parts ORDER BY 1                                              | [[1], [2]]
      FROM parts WHERE EXISTS (FROM (SELECT 1 AS id) parts WHERE main.parts.id = 2)                | [[2]]
      SELECT parts.id FROM parts WHERE parts.id IN (SELECT "Parts".id FROM "Parts")                | [[1]]
      SELECT parts.id FROM parts UNION ALL SELECT "Parts".id FROM "Parts" ORDER BY 1               | [[1], [1], [2]]
      FROM parts WHERE EXISTS (FROM "Parts" other WHERE other.id = parts.id)                       | [[1]]
      SELECT DISTINCT choose_variant() FROM range(1000) ORDER BY 1                                 | [[a], [b]]
      SELECT DISTINCT choose_upper() FROM range(1000) ORDER BY 1                                   | [[A], [B]]
      SELECT DISTINCT label_of(floor(random() * 2), 'b') FROM range(1000) ORDER BY 1               | [[a], [b]]
      SELECT label_of(id - 1) FROM s.orders ORDER BY id                                            | [[a], [b], [null]]
      FROM s.orders JOIN raw.orders USING (id) ORDER BY id                                         | [[1], [2]]
      SELECT id FROM s.orders WHERE EXISTS (FROM raw.orders WHERE s.orders.id = raw.orders.id + 2) | [[3]]
      SELECT "tax(id)", "(one() + 1)" FROM (SELECT tax(id), one() + 1 FROM s.orders WHERE id = 1)  | [[19, 2]]
      SELECT id.tax(), o.id.plus(2), (id + 1).tax(), abs(id).tax().plus(1) FROM s.orders o WHERE id = 1 | [[19, 3, 38, 20]]
      FROM (SELECT 2 AS page, 7 AS "offset") e SELECT tax(page) + e.offset + 1                     | [[46]]
      FROM s.orders ANTI JOIN raw.orders r ON r.id = orders.id + 1 SEMI JOIN raw.orders r ON r.id = orders.id | [[2]]
      FROM s.orders ANTI JOIN s.rates ON rates.cust = id + 1 ANTI JOIN s.rates ON rates.cust = id  | [[3]]
      FROM s.orders SEMI JOIN (s.rates SEMI JOIN raw.orders orders ON orders.id = cust + 1) ON id = cust | [[1]]
      SELECT to_json(orders)::VARCHAR FROM s.orders WHERE EXISTS (FROM s.rates WHERE rate = s.orders.id + 10) | [[{"id":1}]]
      SELECT "(orders.id + 1)" FROM (SELECT s.orders.id + 1 FROM s.orders WHERE EXISTS (FROM s.rates WHERE rate = s.orders.id + 10)) | [[2]]
      SELECT s.orders.id FROM s.orders WHERE orders.id = 3 UNION ALL SELECT 0 ORDER BY s.orders.id | [[0], [3]]
      SELECT 1 NOT IN (same((SELECT id FROM s.orders WHERE id > 5)))                               | [[null]]
      SELECT id FROM raw.orders ORDER BY -one(), id DESC                                           | [[2], [1]]
      """)
  void returnsExpectedRows(String sql, String expectedRows) {
    assertThat(selectRows(sql)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM parts WHERE EXISTS (FROM \"Parts\" WHERE \"Parts\".id = parts.id)",
        "FROM Parts WHERE EXISTS (FROM \"Parts\" WHERE id = Parts.id)",
        "FROM s.\"Orders\" WHERE EXISTS (FROM s.orders WHERE id = s.\"Orders\".id + 5)"
      })
  void refusesQualifierThatTableOfAnotherCaseWouldCapture(String sql) {
    assertThatThrownBy(() -> runSql(sql)).hasMessageContaining("differs only in case");
  }
}
