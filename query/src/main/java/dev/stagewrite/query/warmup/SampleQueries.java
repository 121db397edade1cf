package dev.stagewrite.query.warmup;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Generated inputs with the common column types, and queries with the common operators. */
final class SampleQueries implements AutoCloseable {
  static final List<String> QUERIES =
      List.of(
          "SELECT f.*, amount * rate AS charge FROM facts f JOIN kinds USING (kind) WHERE quantity < 20 AND kind <> 'kind 3'",
          "SELECT parent_id, kind, sum(amount) AS total, avg(weight) AS mean, max(day) AS last_day FROM facts WHERE day BETWEEN DATE '2020-02-01' AND DATE '2020-08-01' GROUP BY ALL ORDER BY total DESC LIMIT 100",
          "SELECT kind, created_at::DATE AS created_on, count(*) FILTER (WHERE quantity < 9) AS small_count, sum(amount * quantity) AS total, max(created_at) AS latest FROM facts WHERE id > quantity GROUP BY ALL",
          "FROM facts WHERE id IN (SELECT parent_id FROM facts WHERE note LIKE '%1%') QUALIFY row_number() OVER (PARTITION BY parent_id ORDER BY created_at) = 1",
          "SELECT count(*) AS n, count(*) FILTER (WHERE weight IS NULL) AS missing, count(*) FILTER (WHERE seen_at > created_at + INTERVAL 1 HOUR) AS late, sum(amount) AS total, min(seen_at) AS earliest FROM facts",
          "SELECT kind, date_trunc('week', seen_at) AS week, count(DISTINCT parent_id) AS parents, sum(amount * (1 + rate)) AS total FROM facts JOIN kinds USING (kind) WHERE quantity > 9 GROUP BY ALL",
          "SELECT day, total, sum(total) OVER (ORDER BY day ROWS 3 PRECEDING) AS recent FROM (SELECT day, sum(amount) AS total FROM facts GROUP BY day)",
          "SELECT c.id, c.amount, c.note, p.kind FROM facts c LEFT JOIN facts p ON p.id = c.parent_id WHERE c.kind = 'kind 1'",
          "SELECT kind, count(*) AS n FROM facts p WHERE NOT EXISTS (FROM facts c WHERE c.parent_id = p.id AND c.quantity = 1) GROUP BY kind");

  private static final int FILE_COUNT = 4;

  /** Admits only the table of kinds, so that the other joins are partitioned. */
  private static final long BROADCAST_LIMIT_BYTES = 10_000;

  private static final String FACTS_SQL =
      """
      SELECT range AS id, (hash(range) % 1000003)::BIGINT AS parent_id, (hash(range) % 50)::INTEGER AS quantity,
        'kind ' || hash(range) % 7 AS kind, 'note ' || hash(range) AS note,
        (hash(range) % 99991 / 100)::DECIMAL(12, 2) AS amount, nullif(hash(range) % 9973, 0) / 8 AS weight,
        DATE '2020-01-01' + (hash(range) % 997)::INTEGER AS day, make_timestamp(range * 1000003) AS created_at,
        make_timestamptz(range * 1100003) AS seen_at
      """;

  private final Engine engine;
  private final Location root;
  private int requestCount;

  /** Writes the inputs below {@code scratchRoot}. */
  SampleQueries(Path scratchRoot, int rowsPerFile) {
    engine = new Engine(scratchRoot, 1);
    root = Location.of(engine.getDirectory());
    try {
      writeFile(
          "SELECT 'kind ' || range AS kind, range::DECIMAL(6, 3) AS rate FROM range(7)",
          "kinds",
          "snappy");
      for (int index = 0; index < FILE_COUNT; index++) {
        writeFile(
            FACTS_SQL
                + "FROM range("
                + index * rowsPerFile
                + ", "
                + (index + 1) * rowsPerFile
                + ")",
            "facts",
            index % 2 == 0 ? "zstd" : "snappy");
      }
    } catch (RuntimeException e) {
      engine.close();
      throw e;
    }
  }

  private void writeFile(String sql, String inputName, String codec) {
    engine.execute(
        "COPY (%s) TO %s (FORMAT parquet, COMPRESSION %s, PER_THREAD_OUTPUT, APPEND)"
            .formatted(sql, Sql.quoteLiteral(root.resolve(inputName).toPath()), codec));
  }

  /** Returns a request for a new table beside the inputs. */
  QueryRequest createRequest(String sql) {
    return QueryRequest.of(
            "warm-up",
            root.resolve("table-" + requestCount++),
            sql,
            Map.of(
                "facts", List.of(root.resolve("facts")), "kinds", List.of(root.resolve("kinds"))))
        .withBatchSizeBytes(0L)
        .withBroadcastLimitBytes(BROADCAST_LIMIT_BYTES);
  }

  /** Deletes the inputs and the tables. */
  @Override
  public void close() {
    engine.close();
  }
}
