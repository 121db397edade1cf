package dev.stagewrite.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.FirstRankWindow;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Skipping outranked rows never changes a result. */
class FirstRankTest extends QueryTestBase {
  private static final String RANK = "row_number() OVER (PARTITION BY k ORDER BY t DESC, v)";
  private static final String RANKED = "(SELECT *, " + RANK + " AS r FROM e)";

  /**
   * The strings grow beyond the size of those in the first block, and differ only at their ends.
   */
  private void addInput(int rowCount) {
    fixture.addInput(
        "e",
        """
        SELECT v, nullif((hash(v) %% 500)::BIGINT, 7) AS k, nullif((hash(v, 1) %% 9)::INTEGER - 4, 2) AS t, v %% 3 AS f,
          repeat('x', k %% (20 + v // 5000 * 40)) || k %% 3 AS s, k::DECIMAL(30, 0) * 18446744073709551616 AS wide,
          [-9223372036854775808, -1, 0, 9223372036854775807][1 + (hash(v, 2) %% 5)::INTEGER]::BIGINT AS extreme,
          make_timestamp(t::BIGINT) AS instant, (t / 4)::DECIMAL(4, 2) AS amount, t::DOUBLE AS ratio
        FROM range(%d) r(v)"""
            .formatted(rowCount),
        2);
  }

  private @Nullable FirstRankWindow findWindow(String sql) {
    return QueryPlan.of(fixture.openJob(fixture.createRequest(sql)))
        .stages()
        .get(0)
        .hints()
        .firstRankWindow();
  }

  @Test
  void findsTheUsualFormsOfDeduplication() {
    addInput(10);
    for (String sql :
        List.of(
            "FROM e QUALIFY " + RANK + " = 1",
            "FROM " + RANKED + " WHERE f > 0 AND r <= 1",
            "WITH ranked AS " + RANKED + " SELECT v FROM ranked WHERE r < 2",
            "FROM (SELECT k AS t, t AS k FROM e) QUALIFY dense_rank() OVER (PARTITION BY t ORDER BY k DESC) = 1")) {
      assertThat(findWindow(sql))
          .as(sql)
          .isEqualTo(new FirstRankWindow(List.of("k"), new Column("t", "INTEGER"), true));
    }
  }

  @Test
  void takesOnlyTheCapturesOfLambdasAsKeyColumns() {
    addInput(3000);
    String sql =
        "SELECT v FROM e WHERE list_reduce([1, 2], lambda a, b, i: a + b + i + f + k) % 2 = 0 QUALIFY "
            + RANK
            + " = 1";
    assertThat(
            fixture
                .runAndCompare(fixture.createRequest(sql), 1)
                .stages()
                .get(0)
                .hints()
                .firstRankWindow())
        .isEqualTo(new FirstRankWindow(List.of("f", "k"), new Column("t", "INTEGER"), true));
  }

  @Test
  void findsNoWindowIfOutrankedRowsMatter() {
    addInput(10);
    for (String sql :
        List.of(
            "FROM " + RANKED + " WHERE r = 2",
            "FROM " + RANKED + " WHERE r <= 2",
            "FROM " + RANKED + " WHERE r = 1 OR f = 1",
            "FROM e QUALIFY f = 1 AND " + RANK + " > 1",
            "SELECT v, count(*) OVER (PARTITION BY k) AS n FROM e QUALIFY " + RANK + " = 1",
            "FROM (SELECT r, count(*) OVER (PARTITION BY k) AS n FROM " + RANKED + ") WHERE r = 1",
            "WITH ranked AS " + RANKED + " FROM ranked WHERE r = 1 UNION ALL FROM ranked",
            "SELECT v FROM " + RANKED + " WHERE r = 1 UNION ALL SELECT v FROM e",
            "FROM e WHERE random() < 0.5 QUALIFY " + RANK + " = 1",
            "FROM e WHERE t < 0 QUALIFY " + RANK + " = 1",
            "FROM e WHERE f IN (FROM range(2)) QUALIFY " + RANK + " = 1",
            "FROM e QUALIFY row_number() OVER (PARTITION BY k ORDER BY -t) = 1",
            "FROM e QUALIFY row_number(ORDER BY v) OVER (PARTITION BY k ORDER BY t) = 1",
            "FROM e QUALIFY row_number() OVER (PARTITION BY k) = 1",
            "FROM e QUALIFY ntile(2) OVER (PARTITION BY k ORDER BY t) = 1")) {
      assertThat(findWindow(sql)).as(sql).isNull();
    }
  }

  @Test
  void randomDeduplicationsEqualAnUnsplitRun() {
    addInput(20_000);
    List<String> keys = List.of("k", "s", "wide", "k, s", "k, f % 2");
    List<String> orders = List.of("t", "extreme", "instant", "amount", "ratio", "v");
    for (int seed = 0; seed < 18; seed++) {
      Random random = new Random(seed * 1_000_003L);
      String sql =
          "SELECT v FROM e WHERE %s QUALIFY %s() OVER (PARTITION BY %s ORDER BY %s %s NULLS %s%s) = 1"
              .formatted(
                  random.nextBoolean() ? "f <> 1" : "true",
                  seed % 4 == 0 ? "rank" : "row_number",
                  keys.get(seed % keys.size()),
                  orders.get(seed % orders.size()),
                  random.nextBoolean() ? "ASC" : "DESC",
                  random.nextInt(3) == 0 ? "FIRST" : "LAST",
                  seed % 4 == 0 ? "" : ", hash(v)");
      assertThat(
              fixture
                  .runAndCompare(fixture.createRequest(sql), seed)
                  .stages()
                  .get(0)
                  .hints()
                  .firstRankWindow())
          .as(sql)
          .isNotNull();
    }
  }

  @Test
  void mapBatchCarriesAboutOneRowOfEachKey() {
    fixture.addInput(
        "e", "SELECT md5((v % 20000)::VARCHAR) AS k, v AS t, v FROM range(120000) r(v)", 2);
    String sql = "FROM e QUALIFY " + RANK + " = 1";
    Job job = fixture.openJob(fixture.createRequest(sql));
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), sql);
    assertThat(
            IntStream.range(0, 2)
                .mapToLong(index -> job.findFragment(index, null).orElseThrow().sumRowCounts()))
        .allSatisfy(rowCount -> assertThat(rowCount).isBetween(20_000L, 21_000L));
  }
}
