package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One engine runs batches that may or may not share a prepared query. */
class PlanReuseTest {
  @Test
  void namesTheObjectOfACorruptPageAndRunsTheNextBatch(@TempDir Path directory)
      throws SQLException {
    try (QueryFixture fixture = new QueryFixture(directory)) {
      fixture.addInput("events", "SELECT range AS id FROM range(4000)", 2);
      Location damaged = Location.parse("s3://warehouse/test/inputs/events/001.parquet");
      byte[] content = fixture.getStore().readObject(damaged);
      Arrays.fill(content, 100, 200, (byte) -1);
      fixture.getStore().putObject(damaged, Payload.of(content), WriteCondition.NONE);
      try (BatchRunner runner =
          new BatchRunner(fixture.openJob(fixture.createRequest("FROM events")), directory)) {
        assertThat(runner.runBatch(0, () -> {})).isPresent();
        assertThatThrownBy(() -> runner.runBatch(1, () -> {}))
            .hasMessageContainingAll("Cannot read " + damaged, "column 'id'")
            .extracting(StagewriteException::getCodeOf)
            .isEqualTo(ErrorCode.DATA_ERROR);
        assertThat(runner.runBatch(0, () -> {})).isPresent();
      }
    }
  }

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
                    amounts.get(index % 4), 100 * index, 100 * index + (index == 5 ? 12_000 : 60)));
      }
      fixture.executeSql(
          "CREATE TABLE events AS FROM read_parquet(%s, union_by_name = true)"
              .formatted(Sql.quoteLiteral(directory + "/*.parquet")));
      fixture.addInput("rates", "SELECT 'kind ' || range AS kind, range AS rate FROM range(4)", 1);
      for (String sql :
          List.of(
              "SELECT id, amount * 2 AS doubled FROM events WHERE kind IN ('kind 1', 'kind 3')",
              "SELECT id, amount * rate AS fee FROM events JOIN rates USING (kind) WHERE amount > 250")) {
        assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages()).hasSize(1);
      }
    }
  }
}
