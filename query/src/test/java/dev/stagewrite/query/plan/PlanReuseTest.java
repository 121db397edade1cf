package dev.stagewrite.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.engine.Sql;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One engine runs batches that may or may not share a prepared query. */
class PlanReuseTest {
  @Test
  void givesTheSameRowsWhenFilesDifferInSchemaAndSize(@TempDir Path directory) throws SQLException {
    try (QueryFixture fixture = new QueryFixture(directory)) {
      // DuckDB's reader scans the unsigned type, and the scan function the others.
      List<String> amounts =
          List.of(
              "range::INTEGER AS amount",
              "range AS amount",
              "range::UINTEGER AS amount",
              "1 AS other");
      for (int index = 0; index < 16; index++) {
        fixture.addFile(
            "events",
            "%02d.parquet".formatted(index),
            "SELECT md5(range::VARCHAR) AS id, 'kind ' || range %% 5 AS kind, %s FROM range(%d, %d)"
                .formatted(
                    amounts.get(index % 4), 100 * index, 100 * index + (index == 5 ? 40_000 : 60)));
      }
      fixture.executeSql(
          "CREATE TABLE events AS FROM read_parquet(%s, union_by_name = true)"
              .formatted(Sql.quoteLiteral(directory + "/*.parquet")));
      fixture.addInput("rates", "SELECT 'kind ' || range AS kind, range AS rate FROM range(4)", 1);
      for (String sql :
          List.of(
              "SELECT id, amount * 2 AS doubled FROM events WHERE kind IN ('kind 1', 'kind 3')",
              "SELECT id, amount * rate AS fee FROM events JOIN rates USING (kind) WHERE amount > 250")) {
        assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).splitInput()).isNotNull();
      }
    }
  }
}
