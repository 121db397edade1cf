package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The defect depends on the heap's content, so no query shows it reliably. */
class RangeFrameGuardTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "count(*)                        | k                  | 0 1 1 3 5",
        "sum(v)                          | k NULLS FIRST      | 4 5 5 9 4",
        "sum(v)                          | k DESC             | 7 3 3 - 12",
        "sum(DISTINCT v) FILTER (v <> 3) | k DESC NULLS FIRST | 6 4 4 4 4",
        "first_value(v)                  | k                  | - 1 1 1 1",
        "LAST(v)                         | k                  | - 1 1 2 4",
        "nth_value(v, 2)                 | k                  | - - - 2 2",
        "string_agg(v, '')               | k                  | - 1 1 122 12234",
        "string_agg(v, '' ORDER BY -v)   | k                  | - 1 1 221 43221"
      })
  void mirrorsFrameAndKeepsValues(String call, String order, String expectedValues) {
    try (Engine engine = new Engine(directory, 1)) {
      String sql = RewritePipeline.rewriteSql(engine, formatQuery(call, order), Map.of());

      assertThat(sql).doesNotContain("PRECEDING");
      assertThat(String.join(" ", engine.query(sql, row -> row.getString(1))))
          .isEqualTo(expectedValues);
    }
  }

  @ParameterizedTest
  @CsvSource({"rank()", "lag(v)"})
  void keepsOrderOfFunctionWithoutFrame(String call) {
    try (Engine engine = new Engine(directory, 1)) {
      assertThat(RewritePipeline.rewriteSql(engine, formatQuery(call, "k"), Map.of()))
          .isEqualTo(formatQuery(call, "k"));
    }
  }

  @ParameterizedTest
  @CsvSource({"json_group_array(v)", "'json_group_object(v, k)'", "variant_group_array(v)"})
  void refusesMacroWhoseOrderWouldBeReversed(String call) {
    try (Engine engine = new Engine(directory, 1)) {
      assertThatThrownBy(() -> RewritePipeline.rewriteSql(engine, formatQuery(call, "k"), Map.of()))
          .hasMessageContaining("Use list()");
    }
  }

  /** Plain DuckDB omits rows of these frames, but only if its uninitialized hint is unlucky. */
  @Test
  void countsFramesOfFewDescendingKeys() {
    try (Engine engine = new Engine(directory, 1)) {
      String sql =
          """
          SELECT DISTINCT k, count(*) OVER (ORDER BY k DESC NULLS LAST RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
          FROM (SELECT nullif(range % 4, 0) AS k FROM range(10000)) ORDER BY k DESC NULLS LAST""";

      assertThat(
              engine.query(
                  RewritePipeline.rewriteSql(engine, sql, Map.of()), row -> row.getLong(2)))
          .containsExactly(0L, 2500L, 5000L, 10000L);
    }
  }

  private static String formatQuery(String call, String order) {
    return """
        SELECT coalesce((%s OVER w)::VARCHAR, '-') AS result FROM (VALUES (1, 1), (2, 2), (2, 2), (4, 3), (NULL, 4)) t(k, v)
        WINDOW w AS (ORDER BY %s RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) ORDER BY v"""
        .formatted(call, order);
  }
}
