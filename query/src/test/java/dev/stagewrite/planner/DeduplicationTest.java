package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deduplication of wide rows exchanges only their keys and positions. */
class DeduplicationTest {
  private static final String LATEST =
      " QUALIFY row_number() OVER (PARTITION BY k ORDER BY id DESC) = 1";
  private static QueryFixture fixture;

  /**
   * A fifth of the keys are NULL. DuckDB's reader reads {@code l}, and the scan function the rest.
   */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    String sql =
        """
        SELECT i AS id, CASE WHEN i %% 5 > 0 THEN i * 7919 %% %s END AS k, i %% 3 AS revision, [i] AS l,
          sha256(i::VARCHAR) || sha256((-i - 1)::VARCHAR) AS payload
        FROM range(%s) r(i)""";
    fixture.addInput("e", sql.formatted(10_007, 15_000), 3);
    fixture.addInput("repeated", sql.formatted(1009, 6000), 6);
    fixture.addInput("many_files", sql.formatted(2003, 2600), 26);
    fixture.addInput("r", "SELECT i * 3 + 12000 AS id FROM range(40) r(i)", 1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  private static boolean exchangesPositions(QueryPlan plan) {
    return plan.stages().stream()
        .anyMatch(stage -> !stage.listExchanges(ReadMode.BY_SPLIT).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM repeated" + LATEST,
        "SELECT payload FROM e WHERE id > 2500 AND revision <> 1" + LATEST,
        "SELECT *, rank() OVER (PARTITION BY k ORDER BY revision) AS n FROM e QUALIFY n <= 1",
        "FROM (FROM e UNION ALL SELECT * REPLACE (id + 20000 AS id) FROM repeated WHERE revision = 0)"
            + LATEST,
        "FROM (SELECT k, payload, unnest([id, -id - 1]) AS id FROM e)" + LATEST,
        "FROM (FROM e" + LATEST + ") JOIN r USING (id)",
        "FROM (FROM e"
            + LATEST
            + ") a JOIN (FROM repeated"
            + LATEST
            + ") b USING (k) SELECT k, a.payload, b.payload AS other",
        "FROM (FROM e" + LATEST + ") UNION ALL (FROM repeated" + LATEST + ") UNION ALL FROM e",
        "FROM (FROM e" + LATEST + ") WHERE id > 7200",
        "FROM e" + LATEST + " ORDER BY payload LIMIT 10",
        "FROM e WHERE id > 2500 AND revision <> 1" + LATEST,
        "FROM e" + LATEST + " ORDER BY payload",
        "FROM e QUALIFY row_number() OVER (PARTITION BY k, id % 15000 ORDER BY revision) = 1"
      })
  void givesTheSingleMachineResult(String sql) {
    assertThat(exchangesPositions(fixture.runAndCompare(fixture.createRequest(sql), 1))).isTrue();
  }

  /** DuckDB runs the list as a join, which would reorder the rows if it swapped the sides. */
  @Test
  void bothScansAgreeOnPositionsUnderAnInListLongerThanABatch() {
    String values =
        IntStream.range(0, 900)
            .filter(value -> value % 7 > 0)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(", "));
    String sql = "FROM many_files WHERE k % 900 IN (" + values + ")" + LATEST;
    assertThat(exchangesPositions(fixture.runAndCompare(fixture.createRequest(sql), 1))).isTrue();
  }

  @Test
  void keyExchangeIsReproducibleAndTableMayBePartitioned() {
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest("FROM e" + LATEST).withPartitionBy(List.of("revision")), 2);
    assertThat(exchangesPositions(plan)).isTrue();
    assertThat(plan.stages().get(0).reproducibility()).isEqualTo(Reproducibility.SAME_ORDER);
    assertThat(plan.stages().get(0).listScans().get(0).columns())
        .containsExactlyInAnyOrder("id", "k");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM many_files" + LATEST,
        "FROM many_files QUALIFY rank() OVER (PARTITION BY k ORDER BY revision) = 1",
        "SELECT k, revision, length(payload) FROM many_files QUALIFY row_number() OVER (PARTITION BY k ORDER BY revision) = 1"
      })
  void batchesOfALargeJobDoNotSortTheirSplits(String sql) {
    QueryPlan plan = fixture.runAndCompare(fixture.createRequest(sql), 3);
    assertThat(exchangesPositions(plan)).isTrue();
    assertThat(plan.stages().get(0).sql()).doesNotContain("PARTITION BY");
    assertThat(plan.stages().get(0).reproducibility()).isEqualTo(Reproducibility.SAME_ORDER);
  }

  @Test
  void batchesOfAnAggregateMaySkipTheirReduction() {
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest("SELECT revision, max(id) AS m FROM many_files GROUP BY ALL"), 3);
    assertThat(plan.stages().get(0).sql()).contains("GROUP BY");
    assertThat(plan.stages().get(0).hints().unreducedSql()).isNotNull().doesNotContain("GROUP BY");
    assertThat(plan.stages().get(0).reproducibility()).isEqualTo(Reproducibility.SAME_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id - 3000)::SMALLINT",
        "nullif(revision, 1) NULLS FIRST, id DESC",
        "nullif(revision, 1) DESC, id",
        "id::VARCHAR DESC",
        "['nan', '-0.0', '0.0', '-inf', NULL][1 + id % 5]::DOUBLE DESC, id",
        "if(revision = 0, INTERVAL 1 MONTH, to_days((29 + revision)::INTEGER)), id",
        "[nullif(revision, 0), id]"
      })
  void narrowRowsAreSelectedByTheirLeastSortKey(String order) {
    String sql =
        "SELECT id, k FROM repeated QUALIFY row_number() OVER (PARTITION BY k ORDER BY "
            + order
            + ") = 1";

    assertThat(fixture.runAndCompare(fixture.createRequest(sql), 5).stages().get(1).sql())
        .contains("arg_min");
  }

  @Test
  void batchThatDropsUniqueKeysNeedsNoSemiJoin() {
    StagePlan ranking =
        QueryPlan.of(fixture.openJob(fixture.createRequest("FROM e" + LATEST))).stages().get(1);

    assertThat(ranking.sql()).contains("SEMI");
    assertThat(requireNonNull(ranking.hints().repeatedKeys()).replaceQuery(ranking.sql()))
        .doesNotContain("SEMI");
  }

  @Test
  void resultMayBeUpserted() {
    String rows = "FROM e WHERE k IS NOT NULL";
    QueryRequest first =
        fixture.createRequest(rows + " AND id < 9000" + LATEST).withUpsertKeys(List.of("k"));
    fixture.runAndCompare(first, 6);

    QueryRequest second =
        QueryRequest.of("second", first.table(), rows + LATEST, first.inputs())
            .withBatchSizeBytes(0L)
            .withUpsertKeys(List.of("k"));

    assertThat(exchangesPositions(fixture.runAndCompare(second, 7))).isTrue();
  }

  @Test
  void splitsWithIdsAreNeverCombined() {
    JobDefinition job =
        new QueryPlanner(fixture.getEnvironment(), 1)
            .defineJob(fixture.createRequest("FROM many_files" + LATEST), Optional.empty());
    List<BatchDescription> batches =
        job.stages().get(2).batchInputs().stream().map(BatchDescription.class::cast).toList();
    BatchCombiner combiner =
        new BatchCombiner(
            new SizingSettings(1, null, 0),
            QueryPlan.parsePlan(job.producer()).stages().get(2),
            batches);

    assertThat(combiner.combineForFileSize(128 << 20)).hasSize(26).isEqualTo(batches);
    assertThat(combiner.combineForExchange()).isEqualTo(batches);
  }

  @Test
  void otherDeduplicationsExchangeWholeRows() {
    for (QueryRequest request :
        List.of(
            fixture.createRequest("SELECT id, k FROM e" + LATEST),
            fixture.createRequest("FROM e WHERE random() < 2" + LATEST),
            fixture.createRequest("FROM e" + LATEST).withAdaptive(false))) {
      assertThat(exchangesPositions(fixture.runAndCompare(request, 4))).as(request.sql()).isFalse();
    }
  }
}
