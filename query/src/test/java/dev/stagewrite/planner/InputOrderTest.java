package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected rows come from queries that read no order. */
class InputOrderTest extends QueryTestBase {
  private static final String THREE_BRANCHES =
      """
      SELECT id, 'a' AS branch FROM e UNION ALL SELECT id, 'b' FROM e WHERE id % 2 = 0
      UNION ALL SELECT id, 'c' FROM e WHERE id % 3 = 0 UNION ALL SELECT id, 'd' FROM e WHERE id % 5 = 0
      """;
  private static final String EXPECTED_BRANCHES =
      "SELECT id, 'a' || if(id % 2 = 0, 'b', '') || if(id % 3 = 0, 'c', '') || if(id % 5 = 0, 'd', '') FROM e";

  /** The column "shuffled" is a permutation of "id". */
  @BeforeEach
  void addInput() {
    fixture.executeSql(
        "CREATE TABLE e AS SELECT id, id * 7919 % 6000 AS shuffled, id * 31 % 999 AS k FROM range(6000) t(id)");
    for (int index = 0; index < 3; index++) {
      fixture.addFile(
          "e", index + ".parquet", "FROM e WHERE id // 2000 = " + index + " ORDER BY id");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(shuffled) OVER (PARTITION BY k)",
        "rank() OVER (ORDER BY shuffled)",
        "row_number() OVER (PARTITION BY k)",
        "count(*) OVER ()"
      })
  void windowWithoutKeysPrecedesTheOthersOfItsSelect(String otherCall) {
    assertRows(
        "SELECT id, %s > -1 AS other, row_number() OVER () AS number, lag(id) OVER () AS previous FROM e"
            .formatted(otherCall),
        "SELECT id, true, id + 1, nullif(id - 1, -1) FROM e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT shuffled AS n FROM e ORDER BY 1) UNION ALL SELECT 6000",
        "SELECT 0 AS n UNION ALL (SELECT shuffled + 1 FROM e ORDER BY shuffled)",
        "(SELECT shuffled AS n FROM e WHERE n < 3000 ORDER BY 1) UNION ALL SELECT id FROM e WHERE id >= 3000 UNION ALL SELECT count(*) FROM e",
        "WITH s AS MATERIALIZED (SELECT shuffled AS n FROM e ORDER BY 1) FROM s WHERE n < 9 UNION ALL FROM s WHERE n >= 9 UNION ALL SELECT 6000",
        "SELECT unnest(range(shuffled * 4, least(shuffled * 4 + 4, 6001))) AS n FROM (FROM e ORDER BY shuffled)",
        "SELECT unnest([[4 * s, 4 * s + 1], [4 * s + 2, 4 * s + 3]], recursive := true) AS n FROM (SELECT shuffled AS s FROM e ORDER BY 1)",
        "SELECT n FROM (UNPIVOT (SELECT 2 * shuffled AS a, 2 * shuffled + 1 AS b FROM e ORDER BY shuffled) ON a, b INTO NAME c VALUE n)"
      })
  void sortedSubqueryKeepsItsOrder(String orderedSql) {
    String rows = "(FROM (" + orderedSql + ") WHERE n <= 6000)";
    assertRows(
        "SELECT n, row_number() OVER () AS number FROM " + rows,
        "SELECT range, range + 1 FROM range(6001)");
    assertRows(
        "SELECT n // 50 AS k, list(n) AS numbers FROM " + rows + " GROUP BY 1",
        "SELECT range, range(50 * range, least(50 * range + 50, 6001)) FROM range(121)");
    assertRows("SELECT n FROM " + rows + " LIMIT 7 OFFSET 2999", "FROM range(2999, 3006)");
  }

  @Test
  void aggregateSeesTheBranchesOfAUnionInOrder() {
    assertRows(
        "SELECT id, string_agg(branch, '') AS branches FROM (" + THREE_BRANCHES + ") GROUP BY id",
        EXPECTED_BRANCHES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "id + k < 0"})
  void totalRowsFollowTheOrder(String condition) {
    String sql =
        "SELECT DATE '2027-01-01' + k::INT %% 7 AS day, k, grouping(k, day) AS level, %s AS id, count(*) AS n FROM %s WHERE %s GROUP BY ROLLUP (day, k)";
    assertRows(
        sql.formatted("any_value(id)", "(FROM e ORDER BY id DESC)", condition),
        sql.formatted("max(id)", "e", condition));
    assertRows(
        sql.formatted("any_value(id) FILTER (id > 1500)", "e", condition),
        sql.formatted("min(id) FILTER (id > 1500)", "e", condition));
  }

  @Test
  void undividedQuerySeesTheBranchesOfAUnionInOrder() {
    QueryRequest request =
        fixture.createRequest(
            """
            WITH RECURSIVE r(n) AS (SELECT min(id) FROM e UNION SELECT n + 1 FROM r WHERE n < 3)
            SELECT id, string_agg(branch, '') AS branches FROM (%s) GROUP BY id
            HAVING id >= (SELECT min(n) FROM r)
            """
                .formatted(THREE_BRANCHES));
    Job job = runJob(request.withAdaptive(false), EXPECTED_BRANCHES);
    assertThat(QueryPlan.of(job).stages().get(0).kind()).isEqualTo(StageKind.UNDIVIDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longInListKeepsTheOrder(boolean isNegated) {
    String literals =
        IntStream.range(0, 1200)
            .mapToObj(index -> String.valueOf(isNegated ? index + 999 : index))
            .collect(Collectors.joining(", "));
    assertRows(
        "SELECT id, row_number() OVER () AS number FROM e WHERE k %s IN (%s)"
            .formatted(isNegated ? "NOT" : "", literals),
        "SELECT id, id + 1 FROM e");
  }

  /** The conditions keep 8 rows of every even vector of 2,048 rows, and all of every odd one. */
  @ParameterizedTest
  @ValueSource(strings = {"paid < due", "paid = 0 OR due > 1"})
  void selectiveFilterKeepsTheOrder(String condition) {
    fixture.executeSql(
        "CREATE TABLE invoices AS SELECT id, id % 7 AS k, id % 256 AS paid, if(id // 2048 % 2 = 0, 1, 256) AS due FROM range(20480) t(id)");
    fixture.addFile("invoices", "0.parquet", "FROM invoices ORDER BY id");
    String source = " FROM invoices WHERE " + condition;
    assertRows(
        "SELECT k, first(id) AS first_id, last(id) AS last_id, list(id) AS ids"
            + source
            + " GROUP BY k",
        "SELECT k, min(id), max(id), list_sort(list(id))" + source + " GROUP BY k");
    assertRows(
        "SELECT DISTINCT ON (k) k, id" + source, "SELECT k, min(id)" + source + " GROUP BY k");
  }

  private void assertRows(String sql, String expectedSql) {
    for (QueryRequest request :
        List.of(
            fixture.createRequest(sql).withBatchSizeBytes(null),
            fixture.createRequest(sql).withBroadcastLimitBytes(0L),
            fixture.createRequest(sql).withAdaptive(false))) {
      Table table = runJob(request, expectedSql).getTable();
      if (request.batchSizeBytes() == null) {
        new TableVerifier(fixture.getEnvironment())
            .verifyTable(table.getLocation(), null, true)
            .requireValid();
      }
    }
  }

  private Job runJob(QueryRequest request, String expectedSql) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), expectedSql);
    return job;
  }

  /** The planner has no operator for these readers, or for a part of their queries. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          SELECT id FROM e WHERE $filter LIMIT (SELECT 3) => FROM range(3)
          SELECT id FROM e WHERE $filter LIMIT 2% => FROM range(18)
          SELECT last(id) AS id FROM e WHERE $filter GROUP BY GROUPING SETS ((), ()) => SELECT 899 FROM range(2)
          SELECT id - range AS d FROM (FROM e WHERE $filter) POSITIONAL JOIN range(900) => SELECT 0 FROM range(900)
          WITH RECURSIVE r(n) AS (FROM range(3000) UNION ALL SELECT n + 3000 FROM r WHERE n < 3000) SELECT list(id) AS ids FROM e WHERE $filter AND shuffled IN (FROM r) AND k IN (FROM r) => SELECT range(900)
          """)
  void opaqueQueryKeepsTheOrderUnderASubquery(String template, String expectedSql) {
    for (String condition :
        List.of(
            "shuffled IN (SELECT id FROM e)",
            "EXISTS (FROM e i WHERE i.id = e.shuffled AND i.k <> e.k - 999)")) {
      assertRows(template.replace("$filter", "id < 900 AND " + condition), expectedSql);
    }
  }
}
