package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A result does not depend on the other cells or directories of a feed. */
class InferredTypeTest extends AssignmentTestBase {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE ns.u AS SELECT code::VARCHAR AS code FROM feed; FROM ns.u",
        "INSERT INTO ns.t SELECT code::VARCHAR FROM feed; FROM ns.t",
        "MERGE INTO ns.t USING feed ON t.code = feed.code::VARCHAR WHEN NOT MATCHED THEN INSERT VALUES (feed.code::VARCHAR); FROM ns.t",
        "SELECT '8471.3' FROM feed WHERE code::VARCHAR = '8471.3'",
        "SELECT '8471.3' FROM feed WHERE 'x' || code = 'x8471.3'",
        "SELECT code FROM (SELECT *, concat_ws('-', id, code) AS k FROM feed) JOIN (SELECT '1-8471.3' AS k) USING (k)",
        "SELECT code FROM feed WHERE code::VARCHAR IN (SELECT '8471.3')",
        "MERGE INTO ns.t USING feed ON 'x' || t.code = 'x' || feed.code::VARCHAR WHEN NOT MATCHED THEN INSERT VALUES ('' || feed.code); FROM ns.t",
        "SELECT code::VARCHAR FROM feed"
      })
  void textOfCodeDoesNotDependOnOtherCells(String sql) throws IOException {
    run("CREATE TABLE ns.t (code VARCHAR)");
    for (String other : List.of("8471.41", "8471", "12E3")) {
      writeFeed("csv", "id,code\n1,8471.3\n2," + other + "\n");
      assertThatThrownBy(() -> run(sql))
          .hasMessageContainingAll("would change '", "feed.type.code=VARCHAR");
    }

    writeFeed("csv", "id,code\n1,8471.3\n");
    assertThat(run(sql)).isEqualTo("[[8471.3]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM feed WHERE code::VARCHAR <> ''",
        "SELECT count(*) FROM feed WHERE concat(id, code) <> ''",
        "SELECT count(*) FROM feed WHERE concat(id, code) IN (SELECT concat(id, code) FROM feed)",
        "SELECT count(*) FROM (SELECT code || ' kg' AS label FROM feed), unnest(string_split(label, ','))",
        "SELECT count(*) FROM feed WHERE code::VARCHAR NOT IN ('', 'N/A')",
        "SELECT count(nullif(code::VARCHAR, '')::DOUBLE) FROM feed"
      })
  void comparisonWithTextWithoutDigitsNeedsNoExactSpelling(String sql) throws IOException {
    writeFeed("csv", "id,code\n1,8471.3\n2,8471.41\n");

    assertThat(run(sql)).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"concat_ws('|', feed.id, feed.amount)", "md5(feed.id || '|' || feed.amount)"})
  void mergesOnKeyWithAmountThatIsStoredAsNumber(String key) throws IOException {
    writeFeed("csv", "id,amount\n1,12.5\n2,7.25\n");
    String merge =
        "MERGE INTO ns.t USING feed ON k = %1$s WHEN NOT MATCHED THEN INSERT VALUES (%1$s, feed.amount);"
            .formatted(key);
    run("CREATE TABLE ns.t (k VARCHAR, amount DECIMAL(9, 2))");

    assertThat(run(merge + merge + "SELECT sum(amount) FROM ns.t")).isEqualTo("[[19.75]]");
  }

  @Test
  void comparedConcatenationDoesNotRespellAssignedText() throws IOException {
    writeFeed("csv", "id;code\n1;12,50\n2;7,25\n");
    run("CREATE TABLE ns.t (code VARCHAR)");

    assertThatThrownBy(() -> run("INSERT INTO ns.t SELECT code FROM feed WHERE id || code <> '1'"))
        .hasMessageContaining("also uses its inferred type");
  }

  @Test
  void listBesideConstantNumberKeepsItsTypeOrNamesOption() throws IOException {
    String sql =
        "INSERT INTO ns.t SELECT code, flatten([prices, [0.75]]) FROM feed; SELECT code, labels::VARCHAR FROM ns.t";
    run("CREATE TABLE ns.t (code VARCHAR, labels VARCHAR[])");

    writeFeed("jsonl", "{\"code\": 12E3, \"prices\": [1.5, 2.25]}\n");
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("feed.type.prices=VARCHAR[]");
    writeFeed("jsonl", "{\"code\": 12E3, \"prices\": [1.50, 2.25]}\n");
    assertThat(run(sql)).isEqualTo("[[12E3, [1.50, 2.25, 0.75]]]");
  }

  @Test
  void respelledCodeIsNoErrorRow() throws IOException {
    writeFeed("jsonl", "{\"code\": 8471.3}\n{\"code\": 8471.41}\n");
    jsonOptions = Map.of("feed", List.of("error-column=error"));

    assertThatThrownBy(() -> run("SELECT code::VARCHAR FROM feed WHERE error IS NULL"))
        .hasMessageContaining("would change '8471.3'");
  }

  @Test
  void quotedBlankIsNullInNumberAndTextInText() throws IOException {
    writeFeed("csv", "id,depot,note\n1,\"007\",a\n2,\"  \",\" \"\n");

    assertThat(
            run(
                """
                CREATE TABLE ns.t (id BIGINT, depot INTEGER, note VARCHAR);
                INSERT INTO ns.t FROM feed;
                SELECT depot, length(note) FROM ns.t ORDER BY id"""))
        .isEqualTo("[[7, 1], [null, 1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ns.t FROM feed WHERE depot IS NOT NULL",
        "INSERT INTO ns.t FROM feed WHERE NOT (depot IS NULL)",
        "MERGE INTO ns.t USING feed USING (id) WHEN NOT MATCHED AND feed.depot IS NOT NULL THEN INSERT"
      })
  void quotedBlankIsNotNullForCondition(String sql) throws IOException {
    writeFeed("csv", "id,depot\n1,\"007\"\n2,\" \"\n");
    run("CREATE TABLE ns.t (id BIGINT, depot INTEGER)");

    assertThatThrownBy(() -> run(sql)).hasMessageContaining("'depot' has the value  ,");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "amount::DECIMAL(18, 2)::VARCHAR",
        "concat('', amount::DECIMAL(18, 2))",
        "(SELECT fixed || '' FROM (SELECT amount::DECIMAL(18, 2) AS fixed))",
        "[x::DECIMAL(18, 2)::VARCHAR FOR x IN [amount]][1]",
        "concat_ws('|', amount)",
        "'' || amount::VARCHAR",
        "TRY_CAST(amount::VARCHAR AS DECIMAL(18, 2))",
        "(SELECT text FROM (SELECT amount || '' AS text, amount::VARCHAR AS unused))"
      })
  void computedTextOfAmountHasScaleOfItsType(String label) throws IOException {
    writeFeed("csv", "id,amount\n1,12.5\n2,7.25\n");

    assertThat(run("SELECT %s FROM feed ORDER BY id".formatted(label)))
        .isEqualTo("[[12.50], [7.25]]");
  }

  @Test
  void castInLambdaIsComputed() throws IOException {
    writeFeed("jsonl", "{\"times\": [\"2027-01-05T10:00:00\"], \"prices\": [9.5, 10.25]}\n");

    assertThat(
            run(
                """
                CREATE TABLE ns.t (times VARCHAR[], labels VARCHAR[], amounts DECIMAL(9, 1)[]);
                INSERT INTO ns.t SELECT [x::VARCHAR FOR x IN times], [x::VARCHAR FOR x IN prices],
                  [x::DOUBLE FOR x IN prices] FROM feed;
                SELECT times[1], labels[1], amounts[2] FROM ns.t"""))
        .isEqualTo("[[2027-01-05 10:00:00, 9.50, 10.3]]");
  }

  @Test
  void amountIsPrintedWithScaleOfItsType() throws IOException {
    writeFeed("csv", "id,amount\n1,7.5\n2,7.25\n");

    assertThat(run("SELECT 'EUR ' || amount, amount FROM feed ORDER BY id"))
        .isEqualTo("[[EUR 7.50, 7.50], [EUR 7.25, 7.25]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sum(id) FROM feed WHERE code IN (FROM ns.s)                                  | [[1]]
          SELECT coalesce(code, name), id + 1 FROM feed, ns.s ORDER BY id                     | [[8471.3, 2], [8471.30, 3]]
          INSERT INTO ns.s SELECT code FROM feed WHERE code NOT IN (FROM ns.s); SELECT max(name) FROM ns.s | [[8471.30]]
          DELETE FROM ns.s WHERE name IN (SELECT code FROM feed); SELECT count(*) FROM ns.s   | [[0]]
          """)
  void numberBesideTextKeepsItsCharacters(String sql, String expected) throws IOException {
    writeFeed("csv", "id,code\n1,8471.3\n2,8471.30\n");
    run("CREATE TABLE ns.s AS SELECT '8471.3' AS name");

    assertThat(run(sql)).isEqualTo(expected);
    assertThatThrownBy(() -> run("SELECT max(code) FROM feed WHERE code IN (FROM ns.s)"))
        .hasMessageContaining("also uses its inferred type");
  }

  @Test
  void refusesPaddedDirectoryNumberForText() throws IOException {
    Path feed = Files.createTempDirectory(directory, "feed");
    for (String month : List.of("01", "2")) {
      Files.writeString(
          Files.createDirectory(feed.resolve("month=" + month)).resolve("0.csv"), "id\n1\n");
    }
    inputs = Map.of("feed", List.of(Location.of(feed)));
    run("CREATE TABLE ns.t (id INTEGER, label VARCHAR, month INTEGER)");
    String sql = "INSERT INTO ns.t SELECT id, %s, month FROM feed; FROM ns.t ORDER BY month";

    assertThatThrownBy(() -> run(sql.formatted("month"))).hasMessageContaining("month=01");
    assertThat(run(sql.formatted("lpad(month::VARCHAR, 2, '0')")))
        .isEqualTo("[[1, 01, 1], [1, 02, 2]]");
    assertThat(run("DELETE FROM ns.t;" + sql.formatted("month::BIGINT")))
        .isEqualTo("[[1, 1, 1], [1, 2, 2]]");
  }

  @Test
  void emptyColumnKeepsTypeOfTableAfterDelete() throws IOException {
    String sql = "CREATE OR REPLACE TABLE ns.t AS SELECT id, due_on + 30 AS remind_on FROM feed;";
    writeFeed("csv", "id,due_on\n1,2027-01-05\n2,2027-01-06\n");
    run(sql + "DELETE FROM ns.t WHERE id = 1");
    writeFeed("csv", "id,due_on\n1,\n");

    assertThat(run(sql + "SELECT typeof(remind_on) FROM ns.t")).isEqualTo("[[DATE]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[item.v FOR item IN items][1]",
        "[item.v FOR item IN items IF item.n >= id][1]",
        "list_transform(items, lambda item, index: {'a': index + id, 'b': item.v})[1].b",
        "[[other.v FOR other IN items] FOR item IN items][1][1]",
        "[s.v FOR n IN [1]][1]",
        "list_filter(items, lambda item: item.n > 0)[1].v",
        "items[1:1][1].v",
        "list_last(items).v",
        "list_reverse(items || items)[len(items)].v",
        "flatten([items])[1].v",
        "struct_insert(s, w := 1).v",
        "struct_update({'w': 1}, w := s.v).w",
        "struct_concat({'w': 1}, s).v",
        "map_values(MAP {'k': s.v})[1]",
        "list_zip([1], items)[1][2].v",
        "map_entries(map_concat(MAP {'k': s.v}, MAP {'j': s.v}))[1].value",
        "map_from_entries([('k', s.v)])['k']",
        "try(s.v)"
      })
  void valueStaysStoredThroughNestedFunction(String value) throws IOException {
    String row = "{\"id\": %1$d, \"items\": [{\"v\": %2$s, \"n\": 5}], \"s\": {\"v\": %2$s}}\n";
    writeFeed("jsonl", row.formatted(1, "10.5") + row.formatted(2, "10.25"));
    String sql = "INSERT INTO ns.t (%s) SELECT %s FROM feed; SELECT code FROM ns.t ORDER BY code";
    run("CREATE TABLE ns.t (code VARCHAR, amount DECIMAL(9, 1))");

    assertThatThrownBy(() -> run(sql.formatted("amount", value)))
        .hasMessageContaining("'amount' has the value 10.25,");
    assertThat(run(sql.formatted("code", value))).isEqualTo("[[10.25], [10.5]]");
  }

  @Test
  void valueStaysStoredThroughLateralValues() throws IOException {
    writeFeed("csv", "id,a,b\n1,10.25,1.10\n2,3.5,1.1\n");
    String sql =
        "INSERT INTO ns.t (id, name, %s) SELECT id, name, x FROM feed, LATERAL (VALUES ('a', a), ('b', b)) l(name, x);";
    run(
        "CREATE TABLE ns.t (id INT, name VARCHAR, code VARCHAR, amount DECIMAL(9, 1), exact DECIMAL(9, 2))");

    assertThatThrownBy(() -> run(sql.formatted("amount")))
        .hasMessageContaining("'amount' has the value 10.25,");
    assertThat(run(sql.formatted("code") + "SELECT code FROM ns.t ORDER BY id, name"))
        .isEqualTo("[[10.25], [1.10], [3.5], [1.1]]");
    assertThat(run(sql.formatted("exact") + "SELECT sum(exact) FROM ns.t")).isEqualTo("[[15.95]]");
  }

  @Test
  void storedTextLosesNoSuffixOfItsTime() {
    run(
        """
        CREATE TABLE ns.t (ts TIMESTAMP, d DATE);
        CREATE TABLE ns.s AS SELECT '2027-01-13' || suffix AS text, suffix FROM unnest([
          ' 10:30:00', 'T10:30:00Z', ' 10:30:00.000 UTC', ' 10:30:00+00:00', ' 10:30:00 AM',
          ' 10:30:00 PM', ' 10:30:00 EST', ' 12:30:00 AM', '  10:30']) u(suffix)""");
    String sql = "INSERT INTO ns.t (%s) SELECT text FROM ns.s WHERE %s;";

    for (String suffix : List.of(" 10:30:00 PM", " 10:30:00 EST", " 12:30:00 AM", "  10:30")) {
      String column = suffix.startsWith("  ") ? "d" : "ts";
      assertThatThrownBy(() -> run(sql.formatted(column, "suffix = '" + suffix + "'")))
          .hasMessageContaining("cannot store without loss");
    }
    assertThat(
            run(
                sql.formatted("ts", "NOT regexp_matches(suffix, 'PM|EST|12|  ')")
                    + "SELECT ts::VARCHAR, count(*) FROM ns.t GROUP BY ALL"))
        .isEqualTo("[[2027-01-13 10:30:00, 5]]");
    assertThat(
            run(
                """
                CREATE TABLE ns.u AS FROM (VALUES ('2027-01-14 00:30:00 AM'), ('2027-01-14 14:30:00 PM'));
                INSERT INTO ns.t (ts) FROM ns.u;
                SELECT hour(ts) FROM ns.t WHERE day(ts) = 14 ORDER BY ts"""))
        .isEqualTo("[[0], [14]]");
  }

  @Test
  void lambdaComputesValueFromNumbers() throws IOException {
    writeFeed("jsonl", "{\"items\": [{\"v\": 9.5}, {\"v\": 10.25}]}\n");
    run("CREATE TABLE ns.t (amounts DECIMAL(9, 1)[], codes VARCHAR[])");

    assertThat(
            run(
                "INSERT INTO ns.t (amounts) SELECT [x.v * 1 FOR x IN items] FROM feed; SELECT amounts::VARCHAR FROM ns.t"))
        .isEqualTo("[[[9.5, 10.3]]]");
    assertThatThrownBy(
            () -> run("INSERT INTO ns.t (codes) SELECT list_sort([x.v FOR x IN items]) FROM feed"))
        .hasMessageContaining("also uses its inferred type");
  }
}
