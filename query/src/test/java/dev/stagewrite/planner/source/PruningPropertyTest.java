package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Pruned inputs, as Parquet files and as an Iceberg table, give the rows that a full scan gives.
 */
class PruningPropertyTest extends InputTestBase {
  private static final Map<String, String> SQL_OPERATORS =
      Map.of(
          "EQ",
          "= %s",
          "LT",
          "< %s",
          "LE",
          "<= %s",
          "GT",
          "> %s",
          "GE",
          ">= %s",
          "IN",
          "IN (%s, %s)",
          "IS_NULL",
          "IS NULL",
          "IS_NOT_NULL",
          "IS NOT NULL");
  private static final String ROWS_SQL =
      """
      SELECT n::BIGINT AS id, CASE WHEN n < 0 OR n % 997 > 0 AND n < 4000 THEN (n // 500)::INT END AS bucket, (n * 0.25)::DECIMAL(12,2) AS price, (n * 0.5)::DECIMAL(30,1) AS wide,
        DATE '1970-01-01' + (n // 300)::INT AS day, TIMESTAMP '1970-01-01' + to_microseconds(n * 60000001) AS local_time, to_timestamp(n * 60.5) AS instant,
        CASE WHEN n % 5003 = 0 THEN 'nan'::DOUBLE ELSE (n // 2000) * -0.1::DOUBLE END AS ratio, (n / 7)::FLOAT AS single,
        ['a', 'z', 'é', '\uFFFD', '😀'][(n + 6000) // 2500 + 1] || repeat('é', 200) || (n // 100) AS label, n > 0 AS flag
      FROM range(-6000, 6000) AS numbers(n)""";

  @Test
  void neverPrunesMatchingRow() throws IOException {
    fixture.engine.execute("CREATE TABLE source AS " + ROWS_SQL);
    for (int index = 0; index < 3; index++) {
      fixture.writeParquet(
          "in/" + index + ".parquet",
          "FROM source WHERE (id + 6000) // 4000 = " + index,
          "ROW_GROUP_SIZE 2048");
    }
    Location table = Location.of(fixture.root.resolve("table"));
    Job job =
        new QueryPlanner(fixture.environment)
            .openJob(
                QueryRequest.of(
                        "load",
                        table,
                        "FROM t",
                        Map.of("t", List.of(Location.of(fixture.root.resolve("in")))))
                    .withPartitionBy(List.of("day(instant)", "truncate(4000, id)", "flag")))
            .job();
    try (BatchRunner runner = new BatchRunner(job, fixture.root.resolve("scratch"))) {
      IntStream.range(0, job.getPlan().batchCount())
          .forEach(index -> runner.runBatch(index, () -> {}));
    }
    new Committer(job).commitJob();
    for (InputSource source : List.of(fixture.openInput("in"), fixture.openInput("table"))) {
      PinnedInput input = source.pinInput(List.of());
      Function<Location, ValueRange> ranges = source.readIntegerRanges("id");
      for (InputFile file : input.files()) {
        ValueRange range = ranges.apply(file.location());
        assertThat(
                fixture.readRows(
                    input.withFiles(List.of(file)),
                    Set.of("id"),
                    "SELECT min(id), max(id), false FROM t"))
            .containsExactly(range.lower() + "|" + range.upper() + "|" + range.mayHaveNull());
      }
      Random random = new Random(7);
      int prunedCount = 0;
      for (Column column : source.getColumns()) {
        for (String operator : new TreeSet<>(SQL_OPERATORS.keySet())) {
          // Rows at the edges of files and row groups hold the bounds.
          List<String> values =
              IntStream.range(0, operator.startsWith("IS_") ? 0 : operator.equals("IN") ? 2 : 1)
                  .mapToObj(
                      unused ->
                          -6000
                              + 4000 * random.nextInt(3)
                              + List.of(0, 2047, 2048, 3999, random.nextInt(4000))
                                  .get(random.nextInt(5)))
                  .map(
                      id ->
                          fixture
                              .queryRows(
                                  "SELECT " + column.name() + " FROM source WHERE id = " + id)
                              .get(0)
                              .replace("NULL", "0"))
                  .toList();
          String condition =
              column.name()
                  + " "
                  + SQL_OPERATORS
                      .get(operator)
                      .formatted(
                          values.stream()
                              .map(value -> Sql.quoteLiteral(value) + "::" + column.type())
                              .toArray());
          String sql = "SELECT count(*) FILTER (" + condition + "), count(*) FROM ";
          String[] counts =
              fixture
                  .readRows(
                      source.pinInput(
                          List.of(
                              InputFixture.createFilter(
                                  column.name(), operator, values.toArray(String[]::new)))),
                      Set.of(column.name()),
                      sql + "t")
                  .get(0)
                  .split("\\|");
          assertThat(counts[0] + "|12000")
              .as(condition)
              .isEqualTo(fixture.queryRows(sql + "source").get(0));
          prunedCount += counts[1].equals("12000") ? 0 : 1;
        }
      }
      assertThat(prunedCount).isGreaterThan(40);
    }
  }
}
