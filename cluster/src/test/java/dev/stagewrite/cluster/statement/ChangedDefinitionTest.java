package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangedDefinitionTest extends StatementTestBase {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "outer_view | VIEW outer_view.v AS SELECT 200 AS n | View outer_view.v",
        "inner_view | VIEW inner_view.base AS SELECT 100 AS n | View inner_view.base",
        "scaling | MACRO scaling.apply_rate(n) AS n * 40 | Macro scaling.apply_rate"
      })
  void jobIsResumedOnlyWithItsDefinitions(String namespace, String definition, String label) {
    String creation =
        """
        CREATE OR REPLACE MACRO ns.apply_rate(n) AS n * 2;
        CREATE OR REPLACE VIEW ns.base AS SELECT 5 AS n;
        CREATE OR REPLACE VIEW ns.v AS SELECT ns.apply_rate(n) AS n FROM ns.base"""
            .replace("ns.", namespace + ".");
    runSql(creation);
    QueryRequest query =
        QueryRequest.of(
            "job", getTable(namespace + "/t").getLocation(), "FROM " + namespace + ".v", Map.of());
    runJob(JobSubmission.of(query).withCommit(false));
    runSql(creation);
    runJob(JobSubmission.of(query).withCommit(false));

    runSql("CREATE OR REPLACE " + definition);

    assertThatThrownBy(() -> runJob(JobSubmission.of(query)))
        .hasMessageContainingAll(label, "--restart");
    runJob(JobSubmission.of(query).withRestart(true));
    assertThat(selectRows("FROM " + namespace + ".t")).isEqualTo("[[200]]");
    assertThat(runJob(JobSubmission.of(query)).isAlreadyCommitted()).isTrue();

    runSql(creation);

    assertThatThrownBy(() -> runJob(JobSubmission.of(query)))
        .hasMessageContainingAll(label, "already published");
  }

  @Test
  void scriptThatDropsItsViewCanBeRepeated() {
    SqlRequest script =
        SqlRequest.of(
            "own",
            "CREATE VIEW own.v AS SELECT 1 AS n; CREATE TABLE own.t AS FROM own.v;"
                + " DROP VIEW own.v; FROM own.t");
    runScript(script);

    assertThat(formatRows(runScript(script))).isEqualTo("[[1]]");
  }

  private static JobProgress runJob(JobSubmission submission) {
    return cluster.runJob(submission, progress -> {});
  }
}
