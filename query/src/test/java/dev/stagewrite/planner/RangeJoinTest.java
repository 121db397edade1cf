package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.sql.guard.RangeJoinGuard;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Semi-joins and anti-joins on an overlap of ranges and further predicates, in any spelling. */
class RangeJoinTest extends GuardedQueryTestBase {
  private static final int TRIP_COUNT = 3000;
  private static final int CLOSURE_COUNT = 2000;
  private static final String CLOSURES =
      "(SELECT id, id * 13 AS low, id * 13 + 40 AS high, depot FROM t WHERE id < 2000) c";
  private static final String OTHER_PREDICATES = "t.depot <> c.depot AND (t.id + c.id) % 2 = 0";

  @BeforeEach
  void createInput() {
    fixture.addInput(
        "t",
        "SELECT range AS id, id * 10 AS low, low + 15 + id % 3 AS high, id % 3 AS depot, nullif(id % 5, 0) AS toll FROM range(3000)",
        1);
  }

  private static boolean hasClosure(int trip) {
    return IntStream.range(0, CLOSURE_COUNT)
        .anyMatch(
            closure ->
                trip * 10 + 15 + trip % 3 > closure * 13
                    && trip * 10 < closure * 13 + 40
                    && trip % 3 != closure % 3
                    && (trip + closure) % 2 == 0);
  }

  private void assertTrips(String fromClause, boolean isMatched) {
    List<Integer> trips =
        IntStream.range(0, TRIP_COUNT)
            .filter(trip -> hasClosure(trip) == isMatched)
            .boxed()
            .toList();
    assertRows(
        "SELECT count(*), count(toll), sum(t.id)::BIGINT FROM " + fromClause,
        "%d|%d|%d"
            .formatted(
                trips.size(),
                trips.stream().filter(trip -> trip % 5 != 0).count(),
                trips.stream().mapToLong(trip -> trip).sum()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t.high > c.low AND t.low < c.high AND ?",
        "NOT (t.high <= c.low OR t.low >= c.high) AND ?",
        "(t.high > c.low AND t.low < c.high AND ? AND t.id < c.id) OR (t.high > c.low AND t.low < c.high AND ? AND t.id >= c.id)"
      })
  void keepsTheRightRowsAndNulls(String template) {
    String condition = template.replace("?", OTHER_PREDICATES);
    assertTrips("t SEMI JOIN " + CLOSURES + " ON " + condition, true);
    assertTrips("t ANTI JOIN " + CLOSURES + " ON " + condition, false);
    assertTrips("t WHERE EXISTS (FROM " + CLOSURES + " WHERE " + condition + ")", true);
    assertTrips(
        "t FULL JOIN " + CLOSURES + " ON " + condition + " WHERE c.low IS NULL AND t.id >= 0",
        false);
  }

  /** Nested loops would compare 270,000,000,000 pairs. */
  @ParameterizedTest
  @ValueSource(strings = {"SEMI", "ANTI"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void localQueryFindsTheMatchesWithAnotherJoin(String type) {
    Table parcels =
        publishRows(
            fixture.createRequest("SELECT range AS id, range * 10 AS grams FROM range(900000)"));
    String sql =
        "SELECT count(*), min(t.id) FROM t %s JOIN (SELECT range AS band, range * 20 AS low, low + 25 AS high FROM range(300000))"
            + " ON grams >= low AND grams < high AND id + band > 0";
    assertThat(queryRows(parcels, sql.formatted(type)))
        .containsExactly(type.equals("SEMI") ? "600000|1" : "300000|0");
  }

  /** A semi-join or anti-join would have to run nested loops, in quadratic time. */
  @ParameterizedTest
  @ValueSource(strings = {"SEMI", "ANTI"})
  void stageFindsTheMatchesWithAnotherJoin(String type) {
    String sql =
        "SELECT t.id FROM t %s JOIN %s ON t.high > c.low AND t.low < c.high AND %s"
            .formatted(type, CLOSURES, OTHER_PREDICATES);
    QueryPlan plan = QueryPlan.of(fixture.openJob(fixture.createRequest(sql)));
    QueryFixture.assertDivided(plan);
    assertThat(plan.stages()).noneMatch(stage -> stage.sql().contains(type));
  }

  @ParameterizedTest
  @ValueSource(strings = {"user", "current_date"})
  void localJoinReadsAColumnThatIsNamedAsAFunction(String column, @TempDir Path directory) {
    try (Engine engine = new Engine(directory, 1)) {
      engine.execute("CREATE TABLE t AS SELECT range AS id, range * 10 AS grams FROM range(3000)");
      String sql =
          """
          SELECT count(*)::VARCHAR FROM t
          JOIN (SELECT range AS n, 'u' || range %% 3 AS %1$s FROM range(3000)) ON n = id
          SEMI JOIN (SELECT range AS band, 'u1' AS owner, range * 20 AS low, low + 25 AS high FROM range(1000))
            ON grams >= low AND grams < high AND (%1$s::VARCHAR = owner OR id + band < 0)
          """
              .formatted(column);
      String rewritten = RangeJoinGuard.rewriteSql(engine, sql);
      engine.setNestedLoopThreshold(Long.MAX_VALUE);
      assertThat(engine.queryConstant(rewritten)).isEqualTo(engine.queryConstant("SELECT '667'"));
    }
  }
}
