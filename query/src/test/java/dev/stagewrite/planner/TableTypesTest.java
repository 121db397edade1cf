package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.UnprunedInputs;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The types of an existing table apply to the next run. */
class TableTypesTest extends QueryTestBase {
  private static final Location TABLE = Location.parse("s3://warehouse/test/table");

  private int jobCount;

  @Test
  void overwriteAndCheckUseTypeOfPreviousJobForEmptyColumn() {
    String check = "FROM feed WHERE year(due_on) < 2000";
    String sql = "SELECT id, due_on + 30 AS remind_on, coalesce(code, 'none') AS code FROM feed";
    for (String cells : List.of("2026-01-31,12", ",", ",")) {
      fixture.addCsvInput("feed", "id,due_on,code\n1," + cells + "\n");
      // Planning refuses a check that does not bind.
      fixture.openJob(createRequest(sql).withChecks(List.of(check)));
      Job job = runRequest(createRequest(sql));

      assertThat(queryRows(job, "SELECT typeof(remind_on) AS type, code FROM t"))
          .isEqualTo("[{type=DATE, code=%s}]".formatted(cells.equals(",") ? "none" : "12"));
      assertThat(queryRows(job, check)).isEqualTo("[]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"amount", "due_on + 30", "year(due_on) + length(code)"})
  void wideInputIsNotPlannedForEachEmptyColumn(String value) {
    int columnCount = 64;
    String header =
        IntStream.range(0, columnCount)
            .mapToObj(index -> ",c" + index)
            .collect(Collectors.joining("", "amount,due_on,code", "\n"));
    String sql = "SELECT %s AS result FROM feed".formatted(value);
    fixture.addCsvInput("feed", header + "1.25,2026-01-31,12" + ",5".repeat(columnCount) + "\n");
    Table table = runRequest(createRequest(sql.replace("length(code)", "code"))).getTable();
    fixture.addCsvInput("feed", header + "1.255,," + ",".repeat(columnCount) + "\n");
    Job reader = fixture.openJob(fixture.createRequest("SELECT amount FROM feed"));
    Map<String, InputSource> sources =
        new TreeMap<>(Map.of("feed", new UnprunedInputs(reader).openInput("feed").orElseThrow()));
    AtomicInteger planCount = new AtomicInteger();

    EmptyColumnTypes.planWithFallback(
        new TableIdentity(table, table.findHead()),
        sources,
        sources,
        inputs -> {
          planCount.incrementAndGet();
          return new QueryPlanner(fixture.getEnvironment())
              .defineQuery(createRequest(sql).withInputs(Map.of()), new Session("UTC", 0), inputs);
        });

    assertThat(planCount.get()).isBetween(2, columnCount / 2);
  }

  @Test
  void overwriteReplacesEmptyColumnOfFormerIntegersWithText() {
    String sql = "SELECT id, coalesce(code, 'none') AS code FROM feed";
    fixture.addCsvInput("feed", "id,code\n1,12\n");
    runRequest(createRequest(sql));
    fixture.addCsvInput("feed", "id,code\n1,\n");

    assertThat(queryRows(runRequest(createRequest(sql)), "SELECT code FROM t"))
        .isEqualTo("[{code=none}]");
  }

  @Test
  void refusesFirstRowThatWouldRenameEveryColumn() {
    for (String header : List.of("code", "name,total", "Name,amount")) {
      fixture.addCsvInput("feed", header + (header.contains(",") ? "\nups,12\n" : "\n12\n"));
      runRequest(createRequest("FROM feed"));
    }
    fixture.addCsvInput("feed", "dhl,pending\nups,12\n");

    assertThatThrownBy(() -> runRequest(createRequest("FROM feed")))
        .hasMessageContaining("may be a header or data");
    assertThat(queryRows(runRequest(createRequest("SELECT dhl, pending FROM feed")), "FROM t"))
        .isEqualTo("[{dhl=ups, pending=12}]");
  }

  @Test
  void appendConvertsNestedFieldsThatWereDeclaredJson() {
    String sql = "SELECT {'payload': %s, 'tags': [%s] %s} AS event";
    runRequest(
        createRequest(sql.formatted("'1'", "'2'", ""))
            .withProperties(
                Map.of(
                    "stagewrite.json-column.event.payload", "true",
                    "stagewrite.json-column.event.tags.element", "true")));

    for (String invalidSql :
        List.of(sql.formatted("'on time'", "'2'", ""), sql.formatted("'1'", "'late'", ""))) {
      assertThatThrownBy(() -> runRequest(createRequest(invalidSql).withMode(WriteMode.APPEND)))
          .hasMessageContaining("JSON");
    }
    Job job =
        runRequest(
            createRequest(sql.formatted("{'kg': 2}", "NULL", ", 'gate': 7"))
                .withMode(WriteMode.APPEND));
    assertThat(queryRows(job, "SELECT event.payload, event.gate FROM t WHERE event.gate > 0"))
        .isEqualTo("[{payload={\"kg\":2}, gate=7}]");
  }

  private QueryRequest createRequest(String sql) {
    return QueryRequest.of("job" + ++jobCount, TABLE, sql, fixture.createRequest(sql).inputs());
  }

  private Job runRequest(QueryRequest request) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    new TableVerifier(fixture.getEnvironment()).verifyTable(TABLE, null, true).requireValid();
    return job;
  }

  private String queryRows(Job job, String sql) {
    return new TableQuery(fixture.getEnvironment())
        .runQuery(
            TableQuery.inspectJob(job.getTable(), job.getId(), 10).toRequest(job.getTable(), sql),
            null)
        .rows()
        .toString();
  }
}
