package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Defects of rare types and values, and the neighbouring queries that must still run. */
class RareDefectsTest extends GuardedQueryTestBase {
  @BeforeEach
  void createInput() {
    fixture.addInput(
        "t",
        """
        SELECT range::INTEGER AS id, ['Z', 'f'][id + 1] AS word, {'a': id, 'b': 'n' || id} AS s,
          '{"0": 1, "01": 7, "a\\"/b": 2, "x\\".\\"y": 4, "x": {"y": 5}}' AS document FROM range(2)
        """,
        1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM t WHERE TRY_CAST(make_date(300000 * id + 1, 1, 1) AS TIMESTAMP) > TIMESTAMP '2020-01-01' => 0
          SELECT date_diff('quarter', make_date(-1, 10 + id, 1), DATE '0001-01-01 (BC)'), date_diff('quarter', make_date(2026, 3 + id, 1), '2027-01-01') FROM t => 1|4;1|3
          SELECT id FROM (SELECT id, 200000000000000000000000000000000000000 + id::UHUGEINT AS u FROM t) WHERE u + 1 = 200000000000000000000000000000000000002 => 1
          SELECT DISTINCT j['0']::INT, j['01']::INT, j['x"."y']::INT, (j->'a"/b')::INT, j->>'a"/b', j.x.y::INT, j[0] IS NULL, ('[8]'::JSON)['0']::INT FROM (SELECT document::JSON AS j FROM t) => 1|7|4|2|2|5|true|8
          SELECT k, document->>k, count(*) FROM t, (VALUES ('a"/b'), ('0'), ('$.x.y')) v(k) GROUP BY k, document->>k => a"/b|2|2;0|1|2;$.x.y|5|2
          SELECT DISTINCT json_extract_string(document, ['a"/b', '$."x".y'])::VARCHAR FROM t => [2, 5]
          SELECT json_merge_patch(['5', '{"c": 1}'][id + 1], '{"a": null, "b": 1}', '{"d": null}')::VARCHAR FROM t => {"b":1};{"c":1,"b":1}
          SELECT id, ends_with(lower(word COLLATE nocase), 'z'), prefix(lower(word COLLATE nocase), lower(word)) FROM t => 0|true|true;1|false|true
          SELECT id, x::VARCHAR FROM (SELECT id, [[INTERVAL 1 MONTH, INTERVAL 30 DAY][id + 1]] AS l FROM t), unnest(l) u(x) => 0|1 month;1|30 days
          SELECT day(ts.date_add(INTERVAL '1 month -1 second')) FROM (SELECT TIMESTAMPTZ '2027-03-01' + to_days(id) AS ts FROM t) => 31;1
          SELECT id, isnan(id + round('nan'::DOUBLE)) FROM t => 0|true;1|true
          SELECT id, word COLLATE nocase > ANY (SELECT word FROM t), s > ANY (SELECT s FROM t), id::DOUBLE >= ALL (SELECT id FROM t) FROM t => 0|true|false|false;1|false|true|true
          SELECT id, word COLLATE nocase > ANY (SELECT word FROM t u WHERE u.id <= t.id), s > ANY (SELECT s FROM t u WHERE u.id <= t.id), id::DOUBLE > ALL (SELECT id FROM t u WHERE u.id > t.id) FROM t => 0|false|false|false;1|false|true|true
          SELECT word, unnest(s) FROM t ORDER BY word COLLATE nocase LIMIT 1 => f|1|n1
          SELECT unnest(s), word FROM t UNION ALL SELECT 5, 'z', 'A' ORDER BY word LIMIT 1 => 5|z|A
          SELECT [INTERVAL 1 MONTH][id]::VARCHAR, [INTERVAL 31 DAY][id]::VARCHAR, [INTERVAL '1 month'][1]::VARCHAR FROM t WHERE id = 1 => 1 month|31 days|1 month
          SELECT (CASE WHEN id > 0 THEN union_value(a := id)::UNION(a INT, b VARCHAR) END) IS NULL, NULL::UNION(a INT) IS NULL, (2::UNION(a INT)).a FROM t => true|true|2;false|true|2
          """)
  void returnsExpectedRows(String sql, String expectedRows) {
    assertRows(sql, expectedRows.split(";"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT (id::BIGNUM * id::BIGNUM)::VARCHAR FROM t => Cast the value to HUGEINT
          SELECT (id / 2)::BIGNUM::VARCHAR FROM t => Cast the value to HUGEINT
          SELECT (id::BIGNUM // 7::BIGNUM)::VARCHAR FROM t => cannot serialize
          SELECT ends_with(word COLLATE nocase, 'z'), B'101'::VARCHAR FROM t => cannot serialize
          SELECT ends_with(lower(word COLLATE nocase), 'Z') FROM t => Apply lower()
          SELECT nullif(id, 1)::UNION(a INT, b VARCHAR) IS NULL FROM t => union_value
          SELECT union_value(a := id) IN (SELECT union_value(a := nullif(id, 1)) FROM t) FROM t => use EXISTS
          SELECT row((word || ', b')::VARIANT)::VARCHAR FROM t => Name the fields
          SELECT j."x"".""y"::INT FROM (SELECT document::JSON AS j FROM t) => the operator ->
          SELECT 'a' COLLATE en > ANY (SELECT word FROM t) => language's collation
          SELECT {'b': 'n1', 'a': 0} > ALL (SELECT s FROM t) => the same order
          SELECT 'a' COLLATE en < ANY (SELECT word FROM t u WHERE u.id <= t.id) FROM t => language's collation
          SELECT (SELECT 'a' COLLATE en >= ALL (SELECT word FROM t u WHERE u.id <= t.id + v.id) FROM t v WHERE v.id = t.id) FROM t => language's collation
          SELECT {'b': 'n1', 'a': 0} > ALL (SELECT s FROM t u WHERE u.id <= t.id) FROM t => the same order
          SELECT unnest(s), word FROM t ORDER BY word COLLATE nocase LIMIT 1 => sort outside
          SELECT unnest(s), word || '' FROM t UNION ALL SELECT 5, 'z', 'A' ORDER BY word || '' LIMIT 1 => sort outside
          SELECT unnest(s), word AS w FROM t UNION ALL SELECT 5, 'z', 'A' ORDER BY word LIMIT 1 => sort outside
          SELECT [INTERVAL 1 MONTH][id]::VARCHAR, [INTERVAL '30 days'][id]::VARCHAR FROM t => compare as equal
          """)
  void refusesDefect(String sql, String expectedMessage) {
    assertThatThrownBy(() -> queryRows(publishRows(fixture.createRequest("FROM t")), sql))
        .hasMessageContaining(expectedMessage);
    assertThatThrownBy(() -> fixture.openJob(fixture.createRequest(sql)))
        .hasMessageContaining(expectedMessage);
  }
}
