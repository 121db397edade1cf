package dev.stagewrite.cluster.statement;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stored value arrives equal or fails the job, and an inferred type never changes text. */
class AssignmentTest extends AssignmentTestBase {
  @Test
  void storesValuesThatFitAnotherType() {
    assertThat(
            run(
                """
                CREATE TABLE ns.s AS SELECT 10.50 AS a, 0.1::DOUBLE AS b, 0.30000000000000004 AS c, '007.50' AS d,
                  TIMESTAMP '2027-01-13 00:00:00' AS e, '2027-01-13 09:05:00Z' AS f, {'x': [1.50], 'y': NULL::INTEGER} AS g,
                  1152921504606846976 AS h, 1.5e-7 AS i, MAP {'k': 2.0} AS j, '1e3' AS k, 0.1::DOUBLE AS l;
                CREATE TABLE ns.t (a DECIMAL(3, 1), b DECIMAL(38, 20), c DOUBLE, d DECIMAL(4, 1), e DATE, f TIMESTAMP,
                  g STRUCT(y DOUBLE, x DECIMAL(2, 1)[], z DATE), h DOUBLE, i DECIMAL(9, 8), j MAP(VARCHAR, INTEGER), k INTEGER, l FLOAT);
                INSERT INTO ns.t FROM ns.s UNION ALL BY NAME SELECT NULL AS a;
                SELECT list(concat_ws('|', *COLUMNS(*)) ORDER BY a)::VARCHAR FROM ns.t"""))
        .contains(
            "10.5|0.10000000000000000000|0.30000000000000004|7.5|2027-01-13|2027-01-13 09:05:00|",
            "[1.5]",
            "|1.152921504606847e+18|0.00000015|{k=2}|1000|0.1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          10.25                           | DECIMAL(18, 1)         | 'v' has the value 10.25,
          3000000000                      | INTEGER                | 'v' has the value 3000000000,
          9007199254740993                | DOUBLE                 | 'v' has the value 9007199254740993,
          1234567.13                      | FLOAT                  | 'v' has the value 1234567.13,
          0.125::DOUBLE                   | DECIMAL(9, 2)          | 'v' has the value 0.125,
          0.123456789::DOUBLE             | FLOAT                  | 'v' has the value 0.123456789,
          '2.5'                           | BIGINT                 | 'v' has the value 2.5,
          '2027-01-13 00:30'              | DATE                   | 'v' has the value 2027-01-13 00:30,
          '2027-01-13 09:05:00+02:00'     | TIMESTAMP              | 'v' has the value 2027-01-13 09:05:00+02:00,
          TIMESTAMP '2027-01-13 09:05:00' | DATE                   | 'v' has the value 2027-01-13 09:05:00,
          2                               | BOOLEAN                | 'v' has the value 2,
          [{'kg': 1.25}]                  | STRUCT(kg INTEGER)[]   | 'v.element.kg' has the value 1.25,
          {'city': 'Hull', 'gate': 'G7'}  | STRUCT(city VARCHAR)   | 'v' has no field 'gate'
          """)
  void refusesStoredValueThatWouldChange(String value, String type, String expectedMessage) {
    run("CREATE TABLE ns.s AS SELECT %s AS v; CREATE TABLE ns.t (v %s)".formatted(value, type));

    assertThatThrownBy(() -> run("INSERT INTO ns.t FROM ns.s"))
        .hasMessageContainingAll("Column " + expectedMessage, "CAST(");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (id, amount) FROM feed",
        "SELECT [row(id, amount)][1] FROM feed",
        "SELECT (id, amount) FROM feed UNION ALL SELECT {'id': 2, 'amount': 1.5}",
        "SELECT {'id': 2, 'amount': struct_extract((id, amount), 2)} FROM feed",
        "SELECT (2, pair[2]) FROM (SELECT (id, amount) AS pair FROM feed)",
        "VALUES ((1, (SELECT amount FROM feed)))"
      })
  void checksStoredValueInUnnamedStruct(String query) throws IOException {
    run("CREATE TABLE ns.t (line STRUCT(id INTEGER, amount DECIMAL(9, 1)))");
    writeFeed("csv", "id,amount\n1,10.25\n");
    assertThatThrownBy(() -> run("INSERT INTO ns.t " + query))
        .hasMessageContaining("'line.amount' has the value 10.25,");

    writeFeed("csv", "id,amount\n1,10.50\n");
    assertThat(run("INSERT INTO ns.t " + query + "; SELECT max(line.amount)::VARCHAR FROM ns.t"))
        .isEqualTo("[[10.5]]");
  }

  @Test
  void unnamedStructKeepsTextAndRoundsComputedValue() throws IOException {
    writeFeed("csv", "id,code,amount\n1,12E3,10.25\n");

    assertThat(
            run(
                """
                CREATE TABLE ns.t (lines STRUCT(code VARCHAR, amount DECIMAL(9, 1))[]);
                INSERT INTO ns.t SELECT [(code, amount * 1)] FROM feed WHERE (id, amount) IN (SELECT (1, 10.25));
                SELECT lines::VARCHAR FROM ns.t"""))
        .isEqualTo("[[[{'code': 12E3, 'amount': 10.3}]]]");
  }

  @Test
  void mapOfTextGetsNumbersOfJsonValue() throws IOException {
    writeFeed("jsonl", "{\"m\": {\"a\": 1.50, \"b\": \"x\", \"c\": [0.10], \"d\": null}}");
    jsonOptions = Map.of("feed", List.of("type.m=JSON"));

    assertThat(
            run(
                """
                CREATE TABLE ns.t (m MAP(VARCHAR, VARCHAR));
                INSERT INTO ns.t FROM feed;
                SELECT m['a'], m['b'], m['c'], m['d'] FROM ns.t"""))
        .isEqualTo("[[1.50, x, [0.10], null]]");
  }

  @Test
  void tracesStoredValueThroughEveryForm() throws IOException {
    writeFeed("csv", "id,amount\n1,10.25\n");
    run("CREATE TABLE ns.t AS SELECT 1::BIGINT AS id, 0.5::DECIMAL(9, 1) AS amount");

    for (String sql :
        List.of(
            "INSERT INTO ns.t WITH c AS MATERIALIZED (SELECT DISTINCT * FROM feed) SELECT c.id, coalesce(c.amount, 0) FROM ns.t JOIN c USING (id)",
            "INSERT INTO ns.t SELECT id, r.a FROM (SELECT id, arg_max({'a': amount}, id) AS r FROM feed GROUP BY id) UNION ALL FROM ns.t",
            "INSERT INTO ns.t SELECT id, a FROM (SELECT id, [amount] AS l FROM feed), unnest(l) AS u(a)",
            "INSERT INTO ns.t VALUES (2, (SELECT amount FROM feed))",
            "INSERT INTO ns.t SELECT id, coalesce(amount, 0::DECIMAL(9, 2)) FROM feed",
            "INSERT INTO ns.t SELECT id, greatest(amount, 0) FROM feed",
            "INSERT INTO ns.t SELECT id, value FROM (UNPIVOT feed ON amount)",
            "INSERT INTO ns.t SELECT id, (MAP {'k': amount})['k'] FROM feed",
            "INSERT INTO ns.t SELECT id, CASE WHEN amount > 0 THEN amount ELSE -amount END FROM feed",
            "UPDATE ns.t SET amount = (SELECT amount FROM feed WHERE feed.id = t.id)",
            "MERGE INTO ns.t USING (FROM feed QUALIFY row_number() OVER (PARTITION BY id) = 1) USING (id) WHEN MATCHED THEN UPDATE BY NAME")) {
      assertThatThrownBy(() -> run(sql), sql).hasMessageContaining("'amount' has the value 10.25,");
    }
    assertThat(
            run(
                """
                INSERT INTO ns.t SELECT 2, amount * 1 FROM feed;
                INSERT INTO ns.t SELECT 3, CAST(amount AS DECIMAL(9, 1)) FROM feed;
                SELECT amount::VARCHAR FROM ns.t ORDER BY id"""))
        .isEqualTo("[[0.5], [10.3], [10.3]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ns.t BY NAME FROM feed",
        "MERGE INTO ns.t USING (FROM feed QUALIFY row_number() OVER (PARTITION BY code ORDER BY id) = 1) s ON t.code = s.code WHEN NOT MATCHED AND s.bay IS NOT NULL THEN INSERT *"
      })
  void textColumnGetsCharactersOfCsvFile(String sql) throws IOException {
    writeFeed("csv", "id,code,bay,day\n1,8471.3,12E3,01.02.2027\n2,8471.30,7E2,02.02.2027\n");

    run("CREATE TABLE ns.t (id INTEGER, code VARCHAR, bay VARCHAR, day VARCHAR);" + sql);

    assertThat(run("FROM ns.t ORDER BY id"))
        .isEqualTo("[[1, 8471.3, 12E3, 01.02.2027], [2, 8471.30, 7E2, 02.02.2027]]");
    if (sql.startsWith("INSERT")) {
      verifyTable(namespace + "/t");
    }
  }

  @Test
  void textFieldGetsCharactersOfJsonFile() throws IOException {
    String payload = "{\"note\": \"on time\", \"kg\": 1.50}";
    writeFeed(
        "jsonl",
        "{\"at\": \"2027-01-13T09:05:30Z\", \"item\": {\"codes\": [1.5, 1.50], \"n\": 2}, \"payload\": %s, \"extra\": {}}"
            .formatted(payload));

    assertThat(
            run(
                """
                CREATE TABLE ns.t ("at" VARCHAR, item STRUCT(codes VARCHAR[], n INTEGER), payload VARCHAR, extra STRUCT(a INTEGER));
                INSERT INTO ns.t BY NAME FROM feed;
                SELECT "at", item::VARCHAR, payload, extra::VARCHAR FROM ns.t"""))
        .isEqualTo(
            "[[2027-01-13T09:05:30Z, {'codes': [1.5, 1.50], 'n': 2}, %s, {'a': NULL}]]"
                .formatted(payload));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO ns.t USING feed s ON t.account = s.account WHEN MATCHED THEN DELETE; FROM ns.t",
        "DELETE FROM ns.t USING feed WHERE feed.account = t.account; FROM ns.t",
        "DELETE FROM ns.t WHERE EXISTS (FROM feed WHERE feed.account = t.account); FROM ns.t",
        "CREATE TABLE ns.u AS FROM ns.t ANTI JOIN feed USING (account); FROM ns.u",
        "SELECT t.account FROM ns.t LEFT JOIN feed f ON t.account = f.account WHERE f.account IS NULL ORDER BY 1"
      })
  void comparesKeyWithTextAsText(String sql) throws IOException {
    writeFeed("csv", "account,operation\n123,delete\n");

    assertThat(run("CREATE TABLE ns.t AS FROM (VALUES ('0123'), ('123')) v(account);" + sql))
        .isEqualTo("[[0123]]");
  }

  @Test
  void refusesColumnThatIsUsedAsTextAndAsNumber() throws IOException {
    writeFeed("csv", "id,code\n1,9\n1,\"1,000,000\"\n");
    run("CREATE TABLE ns.t (id BIGINT, code VARCHAR)");

    assertThatThrownBy(() -> run("INSERT INTO ns.t SELECT id, max(code) FROM feed GROUP BY id"))
        .hasMessageContainingAll("'feed.type.code=VARCHAR'", "'feed.type.code=BIGINT'");
    assertThatThrownBy(
            () -> run("DELETE FROM ns.t WHERE code IN (SELECT code FROM feed WHERE code > '9')"))
        .hasMessageContainingAll("also uses its inferred type", "'feed.type.code=VARCHAR'");
    writeFeed("csv", "id,code\n1,9\n1,10\n");
    assertThat(
            run("INSERT INTO ns.t SELECT id, max(code)::VARCHAR FROM feed GROUP BY id; FROM ns.t"))
        .isEqualTo("[[1, 10]]");
  }

  @Test
  void refusesAllColumnsInAnotherOrderAndDroppedFieldOfLiteral() {
    run("CREATE TABLE ns.t (id INTEGER, debit INTEGER, credit INTEGER, s STRUCT(a INTEGER))");
    String merge =
        "MERGE INTO ns.t USING (SELECT 1 AS id, 2 AS credit, 3 AS debit, NULL AS s) USING (id) WHEN ";

    assertThatThrownBy(() -> run(merge + "MATCHED THEN UPDATE SET *"))
        .hasMessageContaining("'credit' is column 2 of the source, but column 3 of the table");
    assertThatThrownBy(() -> run(merge + "NOT MATCHED THEN INSERT *"))
        .hasMessageContaining("INSERT BY NAME");
    assertThat(run(merge + "NOT MATCHED THEN INSERT BY POSITION; SELECT debit FROM ns.t"))
        .isEqualTo("[[2]]");
    assertThatThrownBy(() -> run("INSERT INTO ns.t (s) VALUES ({'a': 1, 'b': 2})"))
        .hasMessageContaining("has no field 'b'");
  }

  @Test
  void castsEachValueOfParenthesizedList() {
    assertThat(
            run(
                """
                CREATE TABLE ns.t (id BIGINT, label VARCHAR);
                INSERT INTO ns.t ((VALUES (9007199254740993, 1), (2e3, 2.50)));
                SELECT id::VARCHAR, label FROM ns.t ORDER BY t.id"""))
        .isEqualTo("[[2000, 2.50], [9007199254740993, 1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ns.t SELECT after.id, year(after.since), year(day) FROM feed",
        "MERGE INTO ns.t USING (SELECT after.id, year(after.since) AS a, year(day) AS b FROM feed) USING (id) WHEN NOT MATCHED THEN INSERT BY NAME"
      })
  void emptyColumnAndFieldTakeTypesOfPreviousJob(String sql) throws IOException {
    writeFeed(
        "jsonl", "{\"after\": {\"id\": 1, \"since\": \"2026-01-05\"}, \"day\": \"2027-01-05\"}");
    run("CREATE TABLE ns.t (id BIGINT, a BIGINT, b BIGINT);" + sql);
    writeFeed("jsonl", "{\"after\": {\"id\": 2, \"since\": null}, \"day\": null}");

    assertThat(run(sql + "; FROM ns.t ORDER BY id"))
        .isEqualTo("[[1, 2026, 2027], [2, null, null]]");
  }

  @Test
  void columnThatWasDeclaredJsonGetsOnlyJson() throws IOException {
    writeFeed("jsonl", "{\"id\": 1, \"body\": \"2027-01-13\", \"extra\": {\"tags\": [[1.50]]}}");
    run(
        """
        CREATE TABLE ns.t (id INTEGER, payload JSON);
        ALTER TABLE ns.t RENAME payload TO body;
        ALTER TABLE ns.t ADD extra STRUCT(tags JSON[]);
        INSERT INTO ns.t BY NAME FROM feed;
        INSERT INTO ns.t VALUES (2, {'note': 'on time'}, NULL), (3, NULL, NULL);
        UPDATE ns.t SET body = ['a'] WHERE id = 3""");

    assertThat(run("SELECT body, extra.tags[1] FROM ns.t ORDER BY id"))
        .isEqualTo("[[\"2027-01-13\", [1.50]], [{\"note\":\"on time\"}, null], [[\"a\"], null]]");
    writeFeed("csv", "id,body\n4,on time\n");
    assertThatThrownBy(() -> run("INSERT INTO ns.t BY NAME FROM feed"))
        .hasMessageContaining("'body' has the value on time,");
    assertThat(
            run(
                "CREATE OR REPLACE TABLE ns.t (id INTEGER, body VARCHAR); INSERT INTO ns.t BY NAME FROM feed; FROM ns.t"))
        .isEqualTo("[[4, on time]]");
  }

  @Test
  void lookupInInferredStructGivesCharactersOfFile() throws IOException {
    writeFeed(
        "jsonl",
        "{\"p\": {\"fee\": 0.10, \"at\": \"2027-01-13T09:05:30Z\", \"n\": 12345678901234567.89}}");

    assertThat(run("SELECT p ->> 'fee', p ->> 'at' FROM feed"))
        .isEqualTo("[[0.10, 2027-01-13T09:05:30Z]]");
    assertThat(run("SELECT p ->> 'n', (p.fee * 2)::VARCHAR FROM feed"))
        .isEqualTo("[[12345678901234567.89, 0.20]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ns.t SELECT p.status, p FROM feed",
        "INSERT INTO ns.t SELECT status, status FROM feed",
        "INSERT INTO ns.t SELECT NULL, status FROM feed WHERE status = 'late'",
        "INSERT INTO ns.t SELECT NULL, serialized FROM feed",
        "INSERT INTO ns.t SELECT billed, {'billed': billed} FROM feed",
        "INSERT INTO ns.t SELECT billed, {'billed': billed}::JSON FROM feed",
        "INSERT INTO ns.t SELECT p.kg, p::JSON FROM feed",
        "INSERT INTO ns.t (v) SELECT billed FROM feed WHERE billed <> quoted",
        "INSERT INTO ns.t (v) SELECT billed FROM feed ORDER BY billed",
        "INSERT INTO ns.t SELECT billed, to_json('kg ' || billed) FROM feed"
      })
  void refusesNewTypeThatWouldChangeAnotherUse(String sql) throws IOException {
    writeFeed(
        "jsonl",
        """
        {"p": {"status": "late", "kg": 1e3}, "status": "late", "serialized": "[1]", "billed": 10.5, "quoted": 10.50}
        {"billed": 9.25}""");
    run("CREATE TABLE ns.t (v VARCHAR, j JSON)");

    assertThatThrownBy(() -> run(sql)).hasMessageContainingAll("is ambiguous", "'feed.type.");
  }

  @Test
  void lookupKeepsTypesOfOtherFields() throws IOException {
    writeFeed(
        "jsonl",
        """
        {"p": {"port": "HAM", "error": null, "n": 10}}
        {"p": {"port": "RTM", "error": "lost", "n": 9}}""");

    assertThat(run("SELECT p ->> 'port' FROM feed WHERE p.error IS NOT NULL")).isEqualTo("[[RTM]]");
    assertThat(run("SELECT p ->> 'port' FROM feed ORDER BY p.n")).isEqualTo("[[RTM], [HAM]]");
  }

  @Test
  void canonicalValueKeepsItsTypeForOtherUses() throws IOException {
    writeFeed("csv", "id,day\n10,2027-01-13\n9,2027-01-13\n0,2027-10-01\n");

    assertThat(
            run(
                """
                CREATE TABLE ns.t (id VARCHAR, day VARCHAR, n BIGINT);
                INSERT INTO ns.t SELECT id, day, row_number() OVER () FROM (FROM feed WHERE day = '2027-01-13' ORDER BY id);
                FROM ns.t ORDER BY n"""))
        .isEqualTo("[[9, 2027-01-13, 1], [10, 2027-01-13, 2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          csv   | id,code;1,%s               | code     | 12E3
          jsonl | {"id":1,"code":%s}         | code     | 12E3
          jsonl | {"id":1,"Item":[{"N":%s}]} | item[1].n | -0
          """)
  void refusesUnsampledValueThatItsTypeWouldRespell(
      String extension, String content, String value, String text) throws IOException {
    Path feed = Files.createTempDirectory(directory, "feed");
    for (int index = 0; index < 1500; index++) {
      Files.writeString(
          feed.resolve("%04d.%s".formatted(index, extension)),
          content.replace(';', '\n').formatted(" 5") + "\n");
    }
    inputs = Map.of("feed", List.of(Location.of(feed)));
    String sql = "INSERT INTO ns.t SELECT %1$s FROM feed WHERE %1$s + 1 > 0".formatted(value);
    assertThat(run("CREATE TABLE ns.t (code VARCHAR);" + sql + "; SELECT DISTINCT * FROM ns.t"))
        .isEqualTo("[[5]]");

    Files.writeString(
        feed.resolve("0002." + extension), content.replace(';', '\n').formatted(text) + "\n");
    assertThatThrownBy(() -> run(sql)).hasMessageContaining("would change '" + text + "'");
  }

  @Test
  void reloadOfUnpaddedDirectoryReplacesItsRows() throws IOException {
    Path feed = Files.createTempDirectory(directory, "feed");
    Files.writeString(
        Files.createDirectory(feed.resolve("day=2027-1-5")).resolve("0.csv"), "id\n1\n");
    inputs = Map.of("feed", List.of(Location.of(feed)));
    String reload =
        """
        DELETE FROM ns.t WHERE id IN (SELECT id FROM feed) AND day IN (SELECT day::VARCHAR FROM feed);
        INSERT INTO ns.t SELECT id, day FROM feed WHERE day = '2027-01-05';""";

    assertThat(
            run(
                "CREATE TABLE ns.t (id INTEGER, day VARCHAR);"
                    + reload.repeat(2)
                    + "SELECT count(*) FROM ns.t"))
        .isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT *, (code, id) AS pair FROM feed) ORDER BY pair[1] DESC LIMIT 1",
        "(SELECT *, (code, id) AS pair FROM feed) ORDER BY pair[2 - 1] DESC LIMIT 1",
        "(SELECT *, {'a': code} AS pair FROM feed) ORDER BY pair['a'] DESC LIMIT 1",
        "(SELECT *, (id, (code, id)) AS pair FROM feed) WHERE pair[2][1] > '50'",
        "(SELECT *, arg_max((code, id), id, 1) OVER (PARTITION BY id) AS pairs FROM feed) WHERE pairs[1][1] > '50'"
      })
  void subscriptOfStructComparesNumbers(String source) throws IOException {
    writeFeed("csv", "id,code\n1,9\n2,100\n3,20\n");
    run("CREATE TABLE ns.t (code VARCHAR)");

    assertThat(run("INSERT INTO ns.t SELECT code FROM " + source + "; FROM ns.t"))
        .isEqualTo("[[100]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE ns.t SET variant = %s",
        "UPDATE ns.t SET variant = s.v FROM (SELECT range AS n, %s AS v FROM range(1000)) s WHERE id = n",
        "MERGE INTO ns.t USING range(2000) ON id = range WHEN MATCHED THEN UPDATE SET variant = %1$s WHEN NOT MATCHED THEN INSERT VALUES (range, %1$s)"
      })
  void rowChangeEvaluatesVolatileCaseOperandOnce(String template) {
    run("CREATE TABLE ns.t AS SELECT range AS id, 'x' AS variant FROM range(1000)");
    run(template.formatted("CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END"));

    assertThat(run("SELECT DISTINCT variant FROM ns.t ORDER BY 1")).isEqualTo("[[a], [b]]");
  }

  @Test
  void textOfANumberIsTheSameInEveryStatementAndKeepsItsGroups() throws IOException {
    writeFeed("csv", "id,rate\n1,7.5\n2,7.50\n");

    assertThat(
            run(
                """
                CREATE TABLE ns.t AS SELECT 'VAT ' || rate AS label, count(*) AS n FROM feed GROUP BY rate;
                INSERT INTO ns.t SELECT 'VAT ' || rate, count(*) FROM feed GROUP BY rate;
                FROM ns.t"""))
        .isEqualTo("[[VAT 7.50, 2], [VAT 7.50, 2]]");
  }

  @Test
  void namesJsonColumnOfComputedText() {
    run("CREATE TABLE ns.s AS SELECT 'on time' AS note; CREATE TABLE ns.t (payload JSON)");

    assertThatThrownBy(() -> run("INSERT INTO ns.t SELECT note || '!' FROM ns.s"))
        .hasMessageContaining("Column 'payload' has the value on time!");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          TIMESTAMPTZ           | local_time AT TIME ZONE zone                       | 2027-03-01 04:30:00+00
          TIMESTAMPTZ           | time_text                                          | 2027-03-01 04:30:00+00
          TIMESTAMPTZ           | CAST(time_text AS TIMESTAMPTZ)                     | 2027-03-01 04:30:00+00
          TIMESTAMPTZ           | '2027-03-01 10:00:00 UTC+05:30'::TIMESTAMPTZ       | 2027-03-01 04:30:00+00
          VARCHAR               | if(time_text = TIMESTAMPTZ '2027-03-01 04:30:00Z', time_text, '') | 2027-03-01 10:00:00 UTC+05:30
          DECIMAL(18, 2)        | CAST(document ->> '$.fees.toll' AS NUMERIC(18, 2)) | 0.10
          VARCHAR[]             | document ->> '$.amounts[*]'                        | [12345678901234567.89]
          MAP(VARCHAR, VARCHAR) | (document -> 'fees')::MAP(VARCHAR, VARCHAR)        | {toll=0.10}
          JSON                  | (document::JSON)['0']                              | 7
          """)
  void everyStatementAppliesRulesToItsValue(String type, String value, String expected) {
    assertThat(
            run(
                """
                CREATE TABLE ns.s AS SELECT 1 AS id, TIMESTAMP '2027-03-01 10:00' AS local_time, 'UTC+05:30' AS zone,
                  '2027-03-01 10:00:00 UTC+05:30' AS time_text,
                  '{"amounts": [12345678901234567.89], "fees": {"toll": 0.10}, "0": 7}' AS document;
                CREATE TABLE ns.t (id INTEGER, x %1$s);
                INSERT INTO ns.t (id) VALUES (2);
                UPDATE ns.t SET x = %2$s FROM ns.s;
                MERGE INTO ns.t USING ns.s USING (id) WHEN NOT MATCHED THEN INSERT VALUES (s.id, %2$s);
                INSERT INTO ns.t SELECT 3, %2$s FROM ns.s;
                SELECT x::VARCHAR, count(*) FROM ns.t GROUP BY ALL"""
                    .formatted(type, value)))
        .isEqualTo("[[" + expected + ", 3]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          CASE WHEN promised_at = arrived_at THEN promised_at END | 2027-03-01 10:00:00 UTC+05:30
          upper(promised_at) = arrived_at                         | true
          arrived_at IN (promised_at, promised_at)                | true
          ({'a': document::JSON} ->> '$.a.n')                     | 0.10
          """)
  void implicitCastIsGuardedInEachCopyOfKey(String key, String expected) {
    assertThat(
            run(
                """
                CREATE TABLE ns.t AS SELECT '2027-03-01 10:00:00 UTC+05:30' AS promised_at,
                  TIMESTAMPTZ '2027-03-01 04:30:00Z' AS arrived_at, '{"n": 0.10}' AS document;
                SELECT %1$s, count(*) FROM ns.t GROUP BY %1$s HAVING (%1$s) IS NOT NULL ORDER BY %1$s"""
                    .formatted(key)))
        .isEqualTo("[[%s, 1]]".formatted(expected));
  }

  @Test
  void storesJsonStringsAndEmptyMaps() throws IOException {
    writeFeed("jsonl", "{\"v\": \"123\", \"m\": {}}\n{\"v\": \"hello\", \"m\": {}}");

    assertThat(
            run(
                """
                CREATE TABLE ns.t (v JSON, m MAP(VARCHAR, INTEGER));
                INSERT INTO ns.t BY NAME FROM feed;
                SELECT v, m::VARCHAR FROM ns.t ORDER BY v"""))
        .isEqualTo("[[\"123\", {}], [\"hello\", {}]]");
  }

  @Test
  void roundsComputedBranchBesideStoredValuesThatFit() {
    assertThat(
            run(
                """
                CREATE TABLE ns.t AS SELECT 10.25::DECIMAL(9, 2) AS v;
                INSERT INTO ns.t FROM ns.t UNION ALL SELECT v * 0.19 FROM ns.t;
                SELECT v::VARCHAR FROM ns.t ORDER BY t.v"""))
        .isEqualTo("[[1.95], [10.25], [10.25]]");
  }

  @Test
  void fieldBesideNestedMapHasNoQuotes() throws IOException {
    String row = "{\"e\": {\"name\": \"scan\", \"m\": {\"a%d\": {\"b%d\": 1}}}}\n";
    String sql = "SELECT DISTINCT e.name FROM feed";
    writeFeed(
        "jsonl", IntStream.range(0, 3000).mapToObj(i -> row.formatted(i, i)).collect(joining()));
    assertThat(run(sql)).isEqualTo("[[scan]]");

    writeFeed(
        "jsonl",
        IntStream.range(0, 3000).mapToObj(i -> row.formatted(i / 50, i % 50)).collect(joining()));
    assertThatThrownBy(() -> run(sql)).hasMessageContainingAll("too many nested keys", "->>");
    assertThat(run("SELECT DISTINCT e ->> 'name' FROM feed")).isEqualTo("[[scan]]");
  }
}
