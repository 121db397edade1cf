package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.QueryPlan;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reading text columns as an ENUM never changes a result. */
class EnumColumnsTest {
  /** The last two sort differently in UTF-8 and UTF-16. */
  private static final List<String> TEXTS =
      List.of(
          "",
          "a",
          "A",
          "b",
          "it's",
          "');--",
          "\\",
          "$$",
          "\"",
          "a\u00a0b",
          "x\ny",
          "7",
          "a text that is not inline",
          "\uff5e",
          "\ud83d\udea2");

  private static QueryFixture fixture;

  /**
   * The four files differ in their labels. In the second, t has too many values for one byte; in
   * the third, it has a NUL; and in the fourth, both columns have pages without a dictionary.
   */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT v, v // 5 AS k,
          CASE WHEN v >= 195000 THEN v::VARCHAR ELSE %s[1 + v // 50000 + (hash(v) %% 16)::INTEGER] END AS s,
          CASE v // 50000 WHEN 0 THEN ['b', 'c', NULL][1 + v %% 3] WHEN 1 THEN (v // 150)::VARCHAR
            WHEN 2 THEN 'a' || chr(v::INTEGER %% 2) ELSE v::VARCHAR END AS t
        FROM range(200000) r(v)"""
            .formatted(Sql.quoteList(TEXTS)),
        4);
    fixture.addInput(
        "r",
        "SELECT s, 'name of ' || s AS name FROM unnest(%s[2:] || ['only here', NULL]) r(s)"
            .formatted(Sql.quoteList(TEXTS)),
        1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '"',
      textBlock =
          """
          e.s e.t => FROM e
          e.s e.t => FROM e WHERE s IN ('a', 'it''s', 'absent') OR t NOT IN ('b', 'absent')
          e.s e.t => SELECT v, s < t AS a, s >= 'aa' AS b, s = t AS c, t IS NULL AS d FROM e
          e.s => SELECT v, s IN ('a', NULL) AS a, s IS DISTINCT FROM 'absent' AS b, s <> 'absent' AS c FROM e
          e.s r.name r.s => SELECT v, s, name FROM e JOIN r USING (s)
          e.t r.name r.s => SELECT v, r.s, name FROM e LEFT JOIN r ON t = r.s
          e.s => SELECT v, name FROM e ASOF JOIN r ON e.s >= r.s
          r.s => SELECT v, (SELECT max(name) FROM r WHERE r.s < e.s) AS m FROM e
          "" => SELECT k, min(s) AS a, max(t) AS b, count(DISTINCT s) AS c FROM e GROUP BY k
          e.t => SELECT k, t, rank() OVER (PARTITION BY k, t ORDER BY s DESC) AS a FROM e
          "" => SELECT s FROM e UNION ALL SELECT s FROM e WHERE v < 9
          e.t => SELECT hash(s) AS h, t FROM e
          e.t => SELECT hash(m) AS h, t FROM (SELECT k, t, min(s) AS m FROM e GROUP BY k, t)
          e.t => SELECT [s] AS a, t FROM e
          e.t => SELECT list_transform([1], lambda x: hash(s)) AS a, t FROM e
          e.t => SELECT v, t FROM e WHERE TRY_CAST(s AS INTEGER) = 7
          "" => SELECT hash(coalesce(s, t)) AS h FROM e
          "" => SELECT s FROM e UNION ALL SELECT t FROM e
          e.s => SELECT s, typeof(s) AS a FROM e
          e.s e.t => SELECT s, t, can_cast_implicitly(t, s) AS a FROM e
          "" => SELECT v FROM e WHERE s COLLATE nocase = 'a'
          """)
  void findsCandidatesThatKeepTheResult(String expectedCandidates, String sql) {
    QueryPlan plan = fixture.runAndCompare(fixture.createRequest(sql), 1);
    assertThat(
            plan.stages().stream()
                .flatMap(stage -> stage.listScans().stream())
                .flatMap(
                    scan ->
                        scan.enumCandidates().stream().map(name -> scan.inputName() + "." + name))
                .sorted()
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedCandidates);
  }

  @Test
  void partitionsByAnEnumColumn() {
    fixture.runAndCompare(
        fixture.createRequest("FROM e WHERE v < 150000").withPartitionBy(List.of("s")), 1);
  }
}
