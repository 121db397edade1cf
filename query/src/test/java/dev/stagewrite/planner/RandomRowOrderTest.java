package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a query that reads an implicit order with one that sorts by an explicit position, which
 * plain DuckDB runs. {@code -DorderSeedCount} sets the number of queries.
 */
class RandomRowOrderTest extends GuardedQueryTestBase {
  private static final List<String> CONDITIONS =
      List.of(
          "o.v % 3 > 0",
          "o.v IN (SELECT id FROM t WHERE id % 3 > 0)",
          "o.k IN (SELECT k FROM t WHERE id < 20)",
          "o.v IN (SELECT id FROM t UNION ALL SELECT id + 1 FROM t) AND o.k < 25",
          "o.v NOT IN (SELECT id FROM t WHERE id % 5 = 0)",
          "o.k = 3 OR o.v IN (SELECT 2 * id FROM t)",
          "(o.k, o.v % 2) IN (SELECT k, id % 2 FROM t WHERE id < 50)",
          "o.v > ANY (SELECT id FROM t WHERE id > 500)",
          "EXISTS (FROM t i WHERE i.id = o.v AND i.k > 4)",
          "EXISTS (FROM t i WHERE i.v = o.v + 1 AND i.k <> o.k + 1 LIMIT 1)",
          "NOT EXISTS (FROM t i WHERE i.id = o.v AND i.k < o.k - 9)",
          "o.v > (SELECT max(id) // 4 FROM t)",
          "o.v > (SELECT id FROM t ORDER BY id LIMIT 1 OFFSET 99)",
          "o.v > (SELECT min(i.v) + 99 FROM t i WHERE i.k = o.k)",
          "o.k <> (SELECT i.k FROM t i WHERE i.id = o.v)",
          "o.v > (SELECT i.id FROM t i WHERE i.k = o.k ORDER BY i.id LIMIT 1)",
          "(SELECT count(*) FROM t i WHERE i.id = o.v AND i.k < 9) = 0",
          "EXISTS (FROM unnest([o.k, o.v]) u(x) WHERE x % 2 = 0)");

  /** The first operand is the rows, and the second the explicit ORDER BY. */
  private static final List<String> READERS =
      List.of(
          "SELECT k, first(v %2$s) AS a, last(v %2$s) AS b, any_value(nullif(v %% 3, 0) %2$s) AS c FROM (%1$s) GROUP BY k",
          "SELECT first(v %2$s) AS a, last(v::VARCHAR %2$s) FILTER (k > 9) AS b, count(*) AS c FROM (%1$s)",
          "SELECT k, md5(list(v %2$s)::VARCHAR) AS a, last(v %2$s) AS b FROM (%1$s) GROUP BY k",
          "SELECT first(v %2$s) AS a, count(*) AS b FROM (%1$s) WHERE k = 6",
          "SELECT md5(string_agg(v %2$s)) AS a FROM (%1$s)",
          "SELECT k, first(v %2$s) AS a FROM (%1$s) GROUP BY ROLLUP (k)",
          "SELECT DISTINCT ON (k) k, v FROM (%1$s) %2$s",
          "SELECT k, v FROM (%1$s) %2$s LIMIT 9 OFFSET 40",
          "SELECT sum(n * v)::BIGINT AS a, sum(p * v)::BIGINT AS b FROM (SELECT v, row_number() OVER (%2$s) AS n, lag(v) OVER (%2$s) AS p FROM (%1$s))");

  /** Rows with the columns k and v. Those of {@code explicitSql} also have the sort key pos. */
  private record Rows(String implicitSql, String explicitSql) {
    Rows wrapQuery(String implicitTemplate, String explicitTemplate) {
      return new Rows(
          implicitTemplate.replace("$rows", implicitSql),
          explicitTemplate.replace("$rows", explicitSql));
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("orderSeedCount", 18));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void implicitOrderEqualsExplicitOrder(int seed) {
    fixture.addInput(
        "t", "SELECT range AS id, id * 31 % 37 AS k, id * 7919 % 3000 AS v FROM range(3000)", 3);
    Rows rows = drawRows(new SplittableRandom(seed), 1 + seed / 2 % 3);
    String reader = READERS.get(seed % READERS.size());
    String sql = reader.formatted(rows.implicitSql(), "");
    String expectedSql = reader.formatted(rows.explicitSql(), "ORDER BY pos");
    fixture.executeSql(
        "SET disabled_optimizers = 'deliminator,statistics_propagation,common_subplan'; CREATE TABLE expected AS "
            + expectedSql);
    List<String> expectedRows =
        fixture.queryColumn(
            "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::VARCHAR, 'null') FROM expected)");

    QueryRequest request = fixture.createRequest(sql);
    for (QueryRequest variant :
        List.of(
            request,
            fixture.createRequest(sql).withBroadcastLimitBytes(0L),
            fixture.createRequest(sql).withAdaptive(false))) {
      assertThat(queryRows(publishRows(variant), "FROM t"))
          .as("job: %s", sql)
          .containsExactlyInAnyOrderElementsOf(expectedRows);
    }
    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(request.table(), null, true)
                .isValid())
        .as("rerun: %s", sql)
        .isTrue();
    assertThat(
            queryRows(publishRows(fixture.createRequest("FROM t").withBatchSizeBytes(null)), sql))
        .as("local query: %s", sql)
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void numbersAnInputThatExceedsOneBatch() {
    fixture.addInput(
        "t", "SELECT range AS id, id % 50 AS k, id * 7919 % 5000 AS v FROM range(20000)", 8);
    QueryRequest request =
        fixture
            .createRequest(
                "SELECT first(id) AS a, last(id) AS b FROM t o WHERE EXISTS (FROM t i WHERE i.v = o.v AND i.id <> o.id)")
            .withBroadcastLimitBytes(0L);
    Job job =
        requireNonNull(
            new QueryPlanner(fixture.getEnvironment(), 3, /* singleBatchLimitBytes= */ 1_000)
                .openJob(request)
                .job());

    fixture.runJob(job, 1);

    assertThat(queryRows(job.getTable(), "FROM t")).containsExactly("0|19999");
    assertThat(QueryPlan.of(job).stages())
        .filteredOn(
            stage -> stage.sources().stream().allMatch(source -> source.mode() == ReadMode.WHOLE))
        .singleElement()
        .satisfies(stage -> assertThat(stage.estimatedInputBytes()).isLessThan(1_000));
  }

  private static Rows drawRows(SplittableRandom random, int depth) {
    if (depth == 0) {
      return switch (random.nextInt(8)) {
        case 0 -> new Rows("SELECT k, v FROM t ORDER BY v DESC", "SELECT k, v, [-v] AS pos FROM t");
        case 1 ->
            new Rows(
                "SELECT range % 7 AS k, 900 - range AS v FROM range(900)",
                "SELECT range % 7 AS k, 900 - range AS v, [range] AS pos FROM range(900)");
        default -> new Rows("SELECT k, v FROM t", "SELECT k, v, [id] AS pos FROM t");
      };
    }
    String filter = "FROM ($rows) o WHERE " + CONDITIONS.get(random.nextInt(CONDITIONS.size()));
    Rows rows = drawRows(random, depth - 1).wrapQuery(filter, filter);
    return switch (random.nextInt(8)) {
      case 0 ->
          rows.wrapQuery(
              "SELECT k, unnest([v + 1, v]) AS v FROM ($rows)",
              "SELECT k, unnest([v + 1, v]) AS v, pos || [unnest([0, 1])] AS pos FROM ($rows)");
      case 1 -> concatenateRows(rows, drawRows(random, random.nextInt(depth)));
      case 2 -> concatenateRows(drawRows(random, 0), rows);
      case 3 -> rows.wrapQuery("FROM ($rows) LIMIT 700", "FROM ($rows) ORDER BY pos LIMIT 700");
      case 4 -> {
        String cte =
            "WITH c%1$d AS ($rows) FROM c%1$d WHERE k + 1 IN (SELECT k FROM c%1$d)"
                .formatted(depth);
        yield rows.wrapQuery(cte, cte);
      }
      case 5 -> {
        String projection =
            "SELECT * REPLACE (coalesce((SELECT i.v FROM t i WHERE i.id = o.v), 0) AS v) FROM ($rows) o";
        yield rows.wrapQuery(projection, projection);
      }
      case 6 -> concatenateRows(drawRows(random, 0), drawRows(random, 0)).wrapQuery(filter, filter);
      default -> rows;
    };
  }

  private static Rows concatenateRows(Rows first, Rows second) {
    return new Rows(
        "(%s) UNION ALL (%s)".formatted(first.implicitSql(), second.implicitSql()),
        "SELECT k, v, [0] || pos AS pos FROM (%s) UNION ALL SELECT k, v, [1] || pos FROM (%s)"
            .formatted(first.explicitSql(), second.explicitSql()));
  }
}
