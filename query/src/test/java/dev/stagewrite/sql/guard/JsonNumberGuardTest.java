package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A JSON lookup returns each number as its document has it. */
class JsonNumberGuardTest {
  private static Engine engine;

  @BeforeAll
  static void createTable(@TempDir Path directory) {
    engine = new Engine(directory, 1);
    engine.execute(
        """
        CREATE TABLE t AS SELECT text::JSON AS j, text, 'fee' AS key, {'n': 12345678901234567.89} AS s
        FROM (VALUES ('{"note": "\\"fee\\": 1.50", "fee" : 0.10, "a b": 1E3, "code": "1.50", "plain": 1.5,
          "o": {"n": -12345678901234567.89, "l": [0.00000010, "2.0", 3]}}')) v(text)""");
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          j ->> 'fee'                               | 0.10
          text ->> '$.o.n'                          | -12345678901234567.89
          j ->> key                                 | 0.10
          j[key]                                    | 0.10
          j.o.l[length(key) - 3]                    | 0.00000010
          [j[key] FOR x IN [1]]                     | [0.10]
          [j.o.l[n] FOR n IN [0]]                   | [0.00000010]
          [j['o']['l'][0] FOR n IN [0]]             | [0.00000010]
          [x[lower('FEE')] FOR x IN [j]]            | [0.10]
          j['o'].l[0]                               | 0.00000010
          [j][1].o.l[-3]                            | 0.00000010
          j ->> 'a b'                               | 1E3
          j ->> 'note'                              | "fee": 1.50
          j -> 'code'                               | "1.50"
          j ->> 'plain'                             | 1.5
          coalesce(j ->> 'absent', 'none')          | none
          j -> 'o' -> 'l' ->> 0                     | 0.00000010
          (j -> 'o' -> 'n')::DECIMAL(38, 2)         | -12345678901234567.89
          j ->> 'o'                                 | {"n":-12345678901234567.89,"l":[0.00000010,"2.0",3]}
          j -> 'o' -> '$.l[*]'                      | [0.00000010, "2.0", 3]
          text -> '$.o' -> '$.l[0]'                 | 0.00000010
          j -> 'o' -> 'l' ->> -3                    | 0.00000010
          j -> '/o' -> 'l' -> 1                     | "2.0"
          j ->> ['code', 'note']                    | [1.50, '"fee": 1.50']
          json_extract(j, ['$.o.l[2]'])             | [3]
          j.o.n                                     | -12345678901234567.89
          t.j.fee                                   | 0.10
          j['o']['l'][0]                            | 0.00000010
          j ->> '$.o.l[*]'                          | [0.00000010, 2.0, 3]
          json_extract(j, ['fee', 'code'])          | [0.10, "1.50"]
          j.fee::JSON                               | 0.10
          (j ->> '$.o.l[*]')::VARCHAR[]             | [0.00000010, 2.0, 3]
          [x.o.n FOR x IN [j]]                      | [-12345678901234567.89]
          [x['o'].l[0] FOR x IN [j]]                | [0.00000010]
          [concat(x.d.fee, x.k[1]) FOR x IN [{'d': j, 'k': [7]}]] | [0.107]
          [x ->> '$.o.l[*]' FOR x IN [j]]           | [[0.00000010, 2.0, 3]]
          [x -> '$.o.l[*]' FOR x IN [j]]            | [[0.00000010, "2.0", 3]]
          [json_extract_string(x, ['fee']) FOR x IN [j]] | [[0.10]]
          [j ->> k FOR k IN ['fee', 'a b']]         | [0.10, 1E3]
          [j -> k FOR k IN ['fee', 'code']]         | [0.10, "1.50"]
          [concat(j.o.n, t.j.fee, s.n) FOR n IN [1]] | [-12345678901234567.890.1012345678901234567.89]
          json_value(j, '$.fee')                    | 0.10
          s ->> 'n'                                 | 12345678901234567.89
          list_transform([j], lambda x: x ->> 'fee') | [0.10]
          list_transform([j], lambda x: x -> 'fee') | [0.10]
          list_transform([j], lambda x: x -> 'o' -> 'n') | [-12345678901234567.89]
          """)
  void returnsTextOfNumber(String expression, String expectedText) {
    String sql = "SELECT (%1$s)::VARCHAR, count(*) FROM t GROUP BY %1$s".formatted(expression);
    AnalysisContext result =
        JsonNumberGuard.rewriteQuery(
            new AnalysisContext(engine, sql, Map.of("t", engine.describeQuery("FROM t"))));

    assertThat(engine.query(result.getSql(), row -> row.getString(1)))
        .containsExactly(expectedText);
    assertThat(JsonNumberGuard.rewriteQuery(result).getSql()).isEqualTo(result.getSql());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json({'a': j -> 'o'}) ->> '$.a.n'",
        "json(part) ->> '$.a.n'",
        "part ->> '$.a.n'",
        "CASE WHEN struct_extract_at(part, 1) IS NOT NULL THEN part ->> '$.a.n' END",
        "json_object('k', (j -> 'o')::STRUCT(n JSON, l JSON)) ->> '$.k.n'",
        "(part ->> '$.*.n')[1]"
      })
  void structWithJsonKeepsItsNumbers(String expression) {
    assertThat(evaluateExpression(expression)).containsExactly("-12345678901234567.89");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s::VARIANT",
        "[%s]::VARIANT",
        "list_transform([%s], lambda x: x::VARIANT)",
        "list_transform([%s], lambda x: to_json({'a': x}))",
        "list_transform([%s], lambda x: json({'a': x}))",
        "list_transform([%s], lambda x: {'a': x}::JSON)"
      })
  void failsOnlyOnNumberThatWouldBeRounded(String template) {
    assertThat(evaluateExpression(template.formatted("(j -> 'plain')")).get(0)).contains("1.5");
    assertThatThrownBy(() -> evaluateExpression(template.formatted("(j -> 'o')")))
        .hasMessageContaining("12345678901234567.89 would be rounded");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"00340434161094042557123", "9b3e7415c0ffee", "5\" nail", "-12345678901234567.89"})
  void textBesideJsonIsNoNumber(String text) {
    String template = "[to_json({'text': '%s', 'a': x}) FOR x IN [j -> '%s']][1] ->> 'text'";

    assertThat(evaluateExpression(template.formatted(text, "plain"))).containsExactly(text);
    assertThatThrownBy(() -> evaluateExpression(template.formatted(text, "o")))
        .hasMessageContaining("12345678901234567.89 would be rounded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ['$.fee', '$.code'] AS paths       | d ->> paths             | [[0.10, 1.50]]
          ['$.fee'] AS paths, paths AS other | json_extract(d, other)  | [[0.10]]
          '$.o.l' AS prefix                  | d ->> concat(prefix, '[*]') | [[0.00000010, 2.0, 3]]
          ['$.code'] AS key                  | d ->> key               | [0.10]
          'n' AS field                       | {'n': d.fee}[field]     | [0.10]
          """)
  void lambdaReadsPathFromAlias(String items, String lookup, String expectedText) {
    String sql = "SELECT result::VARCHAR FROM (SELECT %s, [%s FOR d IN [j]] AS result FROM t)";

    assertThat(evaluateQuery(sql.formatted(items, lookup))).containsExactly(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          s.n                | s.n           | 12345678901234567.89
          s['n']             | s['n']        | 12345678901234567.89
          abs(s.n)           | abs(s.n)      | 12345678901234567.89
          part.documents[1]  | part.documents[1].fee | 0.10
          part.document      | part.document.fee | 0.10
          """)
  void lambdaReadsGroupKey(String key, String value, String expectedText) {
    String sql =
        """
        SELECT [concat(%s, suffix) FOR suffix IN ['']][1], max(j.plain)
        FROM (SELECT *, {'document': j, 'documents': [j]} AS part FROM t) GROUP BY %s""";

    assertThat(evaluateQuery(sql.formatted(value, key))).containsExactly(expectedText);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT [concat(j.fee, x) FOR x IN [1]] FROM t GROUP BY j.fee",
        "SELECT [concat(key[1 + 0], x) FOR x IN [1]], max(j -> 'fee') FROM t GROUP BY key[1 + 0]",
        "SELECT j.o.n FROM t GROUP BY j.o",
        "SELECT (SELECT j.fee) FROM t GROUP BY j.fee"
      })
  void knownIssueGuardKeepsEveryGroupKey(String sql) {
    assertThat(engine.query(sql, row -> row.getString(1))).hasSize(1);
    assertThatThrownBy(() -> evaluateQuery(sql))
        .hasMessageContaining("must appear in the GROUP BY");
  }

  private static List<String> evaluateExpression(String expression) {
    return evaluateQuery(
        "SELECT (%s)::VARCHAR FROM (SELECT j, {'a': j -> 'o'} AS part FROM t)"
            .formatted(expression));
  }

  private static List<String> evaluateQuery(String sql) {
    AnalysisContext context =
        new AnalysisContext(engine, sql, Map.of("t", engine.describeQuery("FROM t")));
    return engine.query(RewritePipeline.rewriteQuery(context).getSql(), row -> row.getString(1));
  }
}
