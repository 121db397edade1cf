package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The types of an existing table, and of its previous job, apply to the next run. */
class TableTypesTest extends QueryTestBase {
  private static final Location TABLE = Location.parse("s3://warehouse/test/table");

  private int jobCount;

  @Test
  void overwriteAndCheckUseTypeOfPreviousJobForEmptyColumn() {
    String check = "FROM feed WHERE year(due_on) < 2000";
    for (String dueOn : List.of("2026-01-31", "", "")) {
      fixture.addCsvInput("feed", "id,due_on\n1," + dueOn + "\n");
      String sql = "SELECT id, due_on + 30 AS remind_on FROM feed";
      // Planning refuses a check that does not bind.
      fixture.openJob(createRequest(sql).withChecks(List.of(check)));
      Job job = runRequest(createRequest(sql));

      assertThat(queryRows(job, "SELECT typeof(remind_on) AS type FROM t"))
          .isEqualTo("[{type=DATE}]");
      assertThat(queryRows(job, check)).isEqualTo("[]");
    }
  }

  @Test
  void overwriteIgnoresPreviousTypeThatItsQueryCannotUse() {
    fixture.addCsvInput("feed", "id,note\n1,2026-01-31\n");
    runRequest(createRequest("SELECT id, note FROM feed"));
    fixture.addCsvInput("feed", "id,note\n1,\n");

    assertThat(queryRows(runRequest(createRequest("SELECT upper(note) AS n FROM feed")), "FROM t"))
        .isEqualTo("[{n=null}]");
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
