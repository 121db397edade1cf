package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TruncatingCastsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          SELECT n::TIMESTAMP FROM e WHERE id IN (SELECT id FROM e EXCEPT SELECT 3) => true
          SELECT n::TIMESTAMP FROM e EXCEPT ALL SELECT TIMESTAMP '2027-01-01'; => true
          SELECT x::TIMESTAMP FROM e, unnest(l) u(x) => true
          SELECT unnest(l)::TIMESTAMP FROM e => true
          SELECT list_transform(l, lambda x: x::TIMESTAMP) FROM e => true
          SELECT x::TIMESTAMP FROM e, LATERAL (SELECT n AS x) => true
          SELECT coalesce(n, l[1])::TIMESTAMP FROM e => true
          SELECT n::TIMESTAMP FROM (SELECT n FROM e EXCEPT SELECT l[1] FROM e) => false
          SELECT epoch_ns(x), n::TIMESTAMP FROM e, unnest(l) u(x) => false
          SELECT list_transform(l, lambda x: epoch_ns(x)) FROM e => false
          SELECT list_transform(l, lambda x: x) FROM e => false
          SELECT n::TIMESTAMP FROM e WHERE EXISTS (FROM e i WHERE i.n = e.n) => false
          SELECT n::TIMESTAMP FROM e WHERE EXISTS (FROM e i WHERE i.n IS NOT DISTINCT FROM e.n) => false
          SELECT n::TIMESTAMP FROM e WHERE n IN (SELECT n FROM e i WHERE i.id <> e.id) => false
          SELECT x::TIMESTAMP FROM e, LATERAL (SELECT n AS x) GROUP BY x => false
          """)
  void recognizesDroppedNanoseconds(String sql, boolean expectedResult) {
    try (Engine engine = new Engine(directory, 1)) {
      List<Column> columns =
          List.of(
              new Column("id", "INTEGER"),
              new Column("n", "TIMESTAMP_NS"),
              new Column("l", "TIMESTAMP_NS[]"));
      assertThat(TruncatingCasts.dropsAllNanoseconds(engine, sql, Map.of("e", columns)))
          .as(sql)
          .isEqualTo(expectedResult);
    }
  }
}
