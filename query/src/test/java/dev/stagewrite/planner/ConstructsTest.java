package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each construct of the dialect gives the single-machine result, with any join method. */
class ConstructsTest {
  /** A sorted result of more than a quarter of this size is sampled and divided into ranges. */
  private static final long SMALL_FILE_BYTES = 4_000;

  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "t",
        """
        SELECT i AS id, nullif(i * 7 % 53, 5)::INTEGER AS a, nullif(i % 11, 3)::INTEGER AS k,
          ['x', 'X', 'yy', 'Yy', 'é', '', NULL][1 + i % 7] AS b, nullif(range(i % 4), [0]) AS l,
          {'x': i % 5, 'y': 'v' || i % 3} AS s, MAP {'m': i % 4} AS m, ((i * 7919 % 10007) * 0.01)::DECIMAL(38, 2) AS d,
          ['0.0', '-0.0', 'nan', '-nan', 'inf', '0.1', NULL][1 + i % 7]::DOUBLE AS f,
          TIMESTAMPTZ '2026-03-01' + to_minutes(i * 97) AS ts, ((i::HUGEINT << 100) + i)::DECIMAL(38, 0) AS h,
          [INTERVAL 1 MONTH, INTERVAL 30 DAY, INTERVAL 1 SECOND, INTERVAL 2 HOUR][1 + i % 4]::VARCHAR AS iv
        FROM range(3000) AS r(i)""",
        3);
    fixture.addInput(
        "u",
        """
        SELECT i AS id, nullif(i % 40, 7)::BIGINT AS a, nullif(i % 9, 2)::INTEGER AS k, i * 0.25::DOUBLE AS c,
          ['X', 'YY', NULL][1 + i % 3] AS b, TIMESTAMPTZ '2026-03-01' + to_hours(i * 13) AS ts FROM range(200) AS r(i)""",
        2);
    fixture.addInput("e", "SELECT 1 AS a, 1.0::DOUBLE AS c LIMIT 0", 1);
    fixture.executeSql("PRAGMA disable_optimizer");
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  static Stream<String> listQueries() throws IOException {
    try (InputStream stream =
        requireNonNull(ConstructsTest.class.getResourceAsStream("constructs.sql"))) {
      return new String(stream.readAllBytes(), UTF_8).lines();
    }
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void givesTheSingleMachineResult(String sql) {
    fixture.compareAllMethods(sql, 1);
  }

  /**
   * Only the sample of a sort changes the operators, so every query runs with that layout. It runs
   * with one of the others, or with all of them under {@code -DallLayouts=true}.
   */
  @ParameterizedTest
  @MethodSource("listQueries")
  void givesTheSameRowsInEveryLayout(String querySql) {
    String sql =
        "SELECT hash(#1)::VARCHAR AS layout_key, * FROM (" + querySql.replaceFirst(";$", "") + ")";
    fixture.runAndCompare(
        fixture
            .createRequest(sql)
            .withSortBy("layout_key")
            .withTargetFileSizeBytes(SMALL_FILE_BYTES),
        1);
    List<QueryRequest> requests =
        List.of(
            fixture
                .createRequest(sql + " ORDER BY 1")
                .withTargetFileSizeBytes(SMALL_FILE_BYTES)
                .withBroadcastLimitBytes(0L),
            fixture.createRequest(sql).withPartitionBy(List.of("bucket(2, layout_key)")),
            fixture
                .createRequest(sql)
                .withPartitionBy(List.of("bucket(2, layout_key)"))
                .withSortBy("layout_key"));
    for (QueryRequest request :
        Boolean.getBoolean("allLayouts")
            ? requests
            : List.of(requests.get(Math.floorMod(sql.hashCode(), requests.size())))) {
      QueryFixture.assertDivided(fixture.runAndCompare(request, 1));
    }
  }
}
