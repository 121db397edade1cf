package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan that aggregates its rows gives DuckDB's result, and is chosen where it is expected. */
class AggregatedScanTest {
  private static final int CASE_COUNT = Integer.getInteger("stagewrite.cases", 400) / 25;
  private static final int FILE_ROW_COUNT = 24_000;

  /** NULLs come singly and in runs that fill blocks. The values of step and moment ascend. */
  private static final String ROWS_SQL =
      """
      SELECT range AS id, (range // 900)::INTEGER AS step,
        if(hash(range, 1) % 9 = 0, NULL, (hash(range, 2) % 21)::BIGINT - 10) AS small,
        if(range // 9000 % 3 = 1, NULL, (hash(range, 3) % 7)::SMALLINT) AS tiny,
        if(range % 5000 = 0, NULL, (hash(range, 4) % 2001)::INTEGER - 1000) AS quantity,
        if(range // 4096 % 5 = 2 AND range % 2 = 0, NULL, ((hash(range, 5) % 300)::INTEGER - 50) * 1.25)::DECIMAL(12, 2) AS price,
        (hash(range, 6) % 11 * 0.01)::DECIMAL(3, 2) AS rate,
        (hash(range, 7) % 3 * 1e20)::DECIMAL(30, 2) AS wide,
        if(hash(range, 8) % 13 = 0, NULL, ['a', 'é', 'a rather long kind', ''][1 + (hash(range, 9) % 4)::INTEGER]) AS kind,
        if(range % 11 = 0, NULL, hash(range, 10) % 3 = 0) AS flag,
        DATE '1969-12-30' + (hash(range, 11) % 5)::INTEGER AS day,
        if(range % 97 = 0, NULL, TIMESTAMPTZ '1969-12-27 00:00:00+00' + to_minutes(range // 30 * 5)) AS moment,
        TIMESTAMP '2027-01-30' + to_hours((hash(range, 12) % 72)::INTEGER) AS local_time,
        ['0.0', '-0.0', 'NaN', '1.5'][1 + range % 4]::DOUBLE AS ratio
      FROM range(96000)""";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.executeSql("CREATE TABLE e AS " + ROWS_SQL);
    List<String> layouts =
        List.of(
            "COMPRESSION zstd, DICTIONARY_SIZE_LIMIT 100000",
            "COMPRESSION zstd, ROW_GROUP_SIZE 10240",
            "COMPRESSION snappy, DICTIONARY_SIZE_LIMIT 10, PARQUET_VERSION v1",
            "COMPRESSION uncompressed, DICTIONARY_SIZE_LIMIT 10, PARQUET_VERSION v2");
    for (int index = 0; index < layouts.size(); index++) {
      fixture.addFile(
          "e",
          index + ".parquet",
          "FROM e WHERE id // %d = %d".formatted(FILE_ROW_COUNT, index),
          layouts.get(index));
    }
    fixture.addInput("d", "SELECT range % 15 - 5 AS small, range % 4 AS region FROM range(20)", 1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  /** Compares the job's rows with DuckDB's, and returns the readers of all of its batches. */
  private static List<ScanReader> runQuery(QueryRequest request) {
    Job job = fixture.openJob(request);
    List<List<ScanReader>> readers = ScanReaders.runJob(job, directory);
    fixture.assertSameRows(job.getTable(), request.sql());
    return readers.stream().flatMap(List::stream).toList();
  }

  private static List<ScanReader> runQuery(String sql) {
    return runQuery(fixture.createRequest(sql));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        SELECT count(*) AS n, count(*) FILTER (kind IS NULL) AS a, count(*) FILTER (price <= 0) AS b,
          count(*) FILTER (moment + INTERVAL 1 DAY > TIMESTAMPTZ '1970-01-01 00:00:00+00') AS c,
          sum(price) AS s, max(moment) AS m, min(day) AS d, count(ratio) AS r FROM e""",
        """
        SELECT kind, flag, sum(price * (1 - rate) * (1 + rate)) AS s, avg(price) AS a, avg(quantity) AS q,
          count_if(small > 3)::BIGINT AS c FROM e WHERE day <= DATE '1970-01-01' GROUP BY ALL""",
        "SELECT small, sum(price) AS s FROM e GROUP BY small ORDER BY s DESC, small LIMIT 5",
        "SELECT moment::DATE AS d, tiny, sum(quantity)::BIGINT AS s FROM e GROUP BY ALL",
        "SELECT date_trunc('month', local_time) AS m, date_trunc('week', moment) AS w, count(*) AS n FROM e GROUP BY ALL",
        "SELECT upper(kind) AS k, sum(CASE WHEN kind LIKE '%a%' THEN price WHEN flag THEN 1 END) AS s FROM e GROUP BY ALL",
        "SELECT region, sum(price) AS s, count(region) AS n, max(kind) AS k FROM e LEFT JOIN d USING (small) GROUP BY ALL",
        "SELECT region, sum(price) AS s FROM d JOIN e ON d.small = e.small AND e.tiny > d.region GROUP BY ALL",
        "SELECT tiny, count(*) AS n FROM e WHERE small IN (SELECT small FROM d WHERE region = 1) GROUP BY ALL",
        "SELECT count(*) AS n, sum(price) AS s, avg(price) AS a, count_if(flag)::BIGINT AS c FROM e WHERE quantity * small = 9973",
        "SELECT avg(rate::DECIMAL(5, 2)) AS a, avg(price::DECIMAL(38, 4)) AS b, avg(small) AS c FROM e",
        "SELECT approx_count_distinct(quantity) AS n, max(day + 3) AS d, sum(moment::DATE - day)::BIGINT AS s FROM e",
        "SELECT date_trunc('hour', moment) AS h, flag, count(*) AS n FROM e WHERE id >= 48000 GROUP BY ALL",
        "SELECT count(DISTINCT tiny) AS n FROM e"
      })
  void aggregatesInScan(String sql) {
    assertThat(runQuery(sql)).contains(ScanReader.AGGREGATED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ratio, count(*) AS n FROM e WHERE ratio <> 0 GROUP BY ratio",
        "SELECT wide, count(*) AS n FROM e GROUP BY wide",
        "SELECT avg(rate) AS a FROM e",
        "SELECT tiny, sum(ratio) AS s FROM e GROUP BY tiny",
        "SELECT id % 3 AS k, count(*) AS n FROM e GROUP BY k",
        "SELECT tiny, sum(region)::BIGINT AS s FROM e JOIN d USING (small) GROUP BY tiny",
        "SELECT tiny, count(*) AS n FROM (SELECT tiny, unnest(range(tiny)) FROM e) GROUP BY tiny",
        "SELECT tiny, count(*) AS n FROM e WHERE random() < 2 GROUP BY tiny",
        "SELECT tiny, sum(price::DECIMAL(12, 1)) AS s FROM e GROUP BY tiny",
        "SELECT region, count(*) AS n FROM e RIGHT JOIN d USING (small) GROUP BY region"
      })
  void leavesOtherAggregatesToDuckDb(String sql) {
    assertThat(runQuery(sql)).doesNotContain(ScanReader.AGGREGATED);
  }

  @Test
  void computesManyCountersInOneGroup() {
    String counters =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    (index % 2 == 0
                            ? "count(*) FILTER (quantity > %d) AS n%1$d"
                            : "sum(CASE WHEN price < %d THEN 2 ELSE 0 END)::BIGINT AS n%1$d")
                        .formatted(index))
            .collect(Collectors.joining(", "));

    assertThat(runQuery("SELECT " + counters + " FROM e")).contains(ScanReader.AGGREGATED);
  }

  @Test
  void leavesDatesOfOtherTimeZoneToDuckDb() {
    fixture.executeSql("SET TimeZone = 'Asia/Kolkata'");
    try {
      runQuery(
          fixture
              .createRequest(
                  "SELECT moment::DATE AS d, date_trunc('day', moment) AS t, count(*) AS n FROM e GROUP BY ALL")
              .withTimeZone("Asia/Kolkata"));
    } finally {
      fixture.executeSql("SET TimeZone = 'UTC'");
    }
  }

  @Test
  void truncatesTimestampsOfRemoteYears() {
    fixture.addInput(
        "remote",
        """
        SELECT make_timestamp([-70000000000000000, -62135596800000000, -12219292800000000, 0, 300000000000000000][1 + range // 4000]
          + (range % 4000 - 2000) * 60000001) AS local_time, local_time::TIMESTAMPTZ AS moment FROM range(20000)""",
        5);

    for (String column : List.of("local_time", "moment")) {
      for (String key :
          List.of("%s::DATE", "year(%s)", "date_trunc('week', %s)", "date_trunc('hour', %s)")) {
        assertThat(
                runQuery(
                    "SELECT (%s)::VARCHAR AS k, count(*) AS n FROM remote GROUP BY k"
                        .formatted(key.formatted(column))))
            .contains(ScanReader.AGGREGATED);
      }
    }
  }

  @Test
  void leavesExtremeValuesToDuckDb() {
    fixture.addInput(
        "extreme",
        """
        SELECT range % 2 AS k, if(range = 7, 9223372036854775807, range) AS huge,
          (200000000000000 + range % 5) AS large, if(range = 9, 2147483647, 1)::INTEGER AS narrow,
          if(range = 11, 'infinity', '2027-01-01')::TIMESTAMP AS moment FROM range(40000)""",
        2);

    assertThat(
            runQuery("SELECT k, sum(huge)::VARCHAR AS s, max(huge) AS m FROM extreme GROUP BY k"))
        .containsOnlyOnce(ScanReader.AGGREGATED);
    assertThat(runQuery("SELECT moment::DATE::VARCHAR AS d, count(*) AS n FROM extreme GROUP BY d"))
        .containsOnlyOnce(ScanReader.AGGREGATED);
    assertThat(
            runQuery(
                "SELECT sum(large)::VARCHAR AS s, sum(large::DECIMAL(18, 0))::VARCHAR AS d FROM extreme"))
        .containsSequence(ScanReader.AGGREGATED, ScanReader.AGGREGATED);
    assertThatThrownBy(() -> runQuery("SELECT sum(narrow + 1)::BIGINT AS s FROM extreme"))
        .hasMessageContaining("Overflow in addition");
  }

  @Test
  void returnsSingleRowsWhereKeysHaveTooManyCombinations() {
    fixture.addInput(
        "sparse",
        """
        SELECT range % 2 = 0 AS flag, if(range % 5 = 0, NULL, range) AS amount,
          if(range % 7 = 0, NULL, TIMESTAMP '2027-01-01' + to_days(if(range // 6000 % 2 = 0, 1, range % 9 * 200000)::INTEGER)) AS moment
        FROM range(40000)""",
        2);

    assertThat(
            runQuery(
                "SELECT moment::DATE AS d, flag, sum(amount)::BIGINT AS s, min(amount) AS m, count(amount) AS n FROM sparse GROUP BY ALL"))
        .contains(ScanReader.AGGREGATED);
  }

  @Test
  void readsFilesOfEarlierSchema() {
    String rowsSql = "SELECT range %% 3 AS k, range::%s AS amount%s FROM range(9000)";
    List<String> files =
        List.of(
            rowsSql.formatted("BIGINT", ", range AS added"),
            rowsSql.formatted("INTEGER", ", range AS added"),
            rowsSql.formatted("BIGINT", ""));
    fixture.executeSql("CREATE VIEW evolved AS " + String.join(" UNION ALL BY NAME ", files));
    IntStream.range(0, files.size())
        .forEach(index -> fixture.addFile("evolved", index + ".parquet", files.get(index)));

    assertThat(
            runQuery(
                "SELECT k, sum(amount)::BIGINT AS s, max(added) AS m, count(added) AS n FROM evolved GROUP BY k"))
        .contains(ScanReader.AGGREGATED);
  }

  @Test
  void skipsDeletedRows() {
    ChangedTable source =
        new ChangedTable(
            fixture,
            directory,
            "SELECT id, small, price FROM e",
            request -> request.withProperties(ChangedTable.MERGE_ON_READ));
    source.applyStatement(
        "DELETE FROM stagewrite_target AS t WHERE id % 5 = 0 OR small = 3 OR id < 9000", 0);
    fixture.executeSql("CREATE VIEW live AS FROM stagewrite_target");
    fixture.setInput("live", source.getTable().getLocation());

    assertThat(runQuery("SELECT small, sum(price) AS s, count(*) AS n FROM live GROUP BY small"))
        .contains(ScanReader.AGGREGATED);
  }

  @Test
  void matchesDuckDbOnRandomQueries() {
    long aggregatedCount =
        IntStream.range(0, CASE_COUNT)
            .filter(
                seed ->
                    runQuery(new RandomQuery(new Random(seed)).createSql())
                        .contains(ScanReader.AGGREGATED))
            .count();

    assertThat(aggregatedCount).isGreaterThan(CASE_COUNT / 2);
  }

  private record RandomQuery(Random random) {
    String createSql() {
      String keys =
          IntStream.range(0, random.nextInt(3))
              .mapToObj(index -> createKey() + " AS k" + index + ", ")
              .collect(Collectors.joining());
      String calls =
          IntStream.range(0, 1 + random.nextInt(5))
              .mapToObj(
                  index ->
                      "(%s%s)::VARCHAR AS v%d"
                          .formatted(
                              createCall(),
                              random.nextInt(3) == 0 ? " FILTER (" + createCondition(1) + ")" : "",
                              index))
              .collect(Collectors.joining(", "));
      return "SELECT %s%s FROM e %s WHERE %s GROUP BY ALL"
          .formatted(
              keys,
              calls,
              choose("", "", "", "JOIN d USING (small)", "ANTI JOIN d USING (small)"),
              random.nextBoolean() ? "true" : createCondition(2));
    }

    private String choose(String... options) {
      return options[random.nextInt(options.length)];
    }

    private String createKey() {
      return choose(
          "step",
          "small",
          "tiny",
          "kind",
          "flag",
          "day",
          "rate",
          "moment::DATE",
          "year(moment)",
          "hour(moment + INTERVAL 90 MINUTE)",
          "isodow(local_time)",
          "date_trunc('day', local_time)",
          createCondition(1));
    }

    private String createCall() {
      return switch (random.nextInt(7)) {
        case 0 -> "count(" + choose("*", "kind", "moment", createNumber(1)) + ")";
        case 1 ->
            choose("min(", "max(") + choose("day", "moment", "flag", "kind", createNumber(1)) + ")";
        case 2 ->
            "sum(CASE WHEN %s THEN %s %s END)"
                .formatted(createCondition(1), createNumber(1), choose("", "ELSE 0", "ELSE price"));
        case 3 ->
            choose("avg(price)", "avg(small)", "avg(quantity)", "count_if" + createCondition(1));
        default -> "sum(" + createNumber(2) + ")";
      };
    }

    private String createNumber(int depth) {
      return depth == 0 || random.nextBoolean()
          ? choose(
              "step",
              "small",
              "tiny",
              "quantity::BIGINT",
              "price",
              "rate",
              "3",
              "-0.5",
              "coalesce(small, tiny)",
              "(local_time::DATE - day)",
              "CASE WHEN flag THEN 1.5 ELSE 0 END")
          : "(%s %s %s)".formatted(createNumber(depth - 1), choose("+", "-", "*"), createNumber(0));
    }

    private String createCondition(int depth) {
      String comparison = choose(" = ", " <> ", " < ", " <= ", " > ", " >= ");
      String condition =
          switch (random.nextInt(depth == 0 ? 4 : 7)) {
            case 0 ->
                choose(
                    "flag",
                    "kind = 'é'",
                    "tiny IN (1, 4, 9)",
                    "small NOT IN (0, 2)",
                    "step BETWEEN 20 AND 70",
                    "step" + comparison + "26");
            case 1 ->
                choose("kind", "moment", createNumber(1)) + choose(" IS NULL", " IS NOT NULL");
            case 2 ->
                choose(
                    "day" + comparison + "DATE '1970-01-01'",
                    "moment::DATE" + comparison + choose("day", "day - step"),
                    "local_time - INTERVAL 30 HOUR"
                        + comparison
                        + "TIMESTAMP '2027-01-30 12:00:00'");
            case 3 -> createNumber(1) + comparison + createNumber(0);
            case 4 -> "NOT " + createCondition(depth - 1);
            default ->
                createCondition(depth - 1) + choose(" AND ", " OR ") + createCondition(depth - 1);
          };
      return "(" + condition + ")";
    }
  }
}
