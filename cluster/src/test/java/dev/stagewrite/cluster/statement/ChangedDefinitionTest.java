package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void planOfEarlierReleaseIsResumedOnlyWithItsViews() {
    runSql("CREATE VIEW unpinned.v AS SELECT 5 AS n");
    Table table = getTable("unpinned/t");
    QueryRequest query = QueryRequest.of("job", table.getLocation(), "FROM unpinned.v", Map.of());
    new QueryPlanner(environment, 1).openJob(query);
    ReleasedFormat.removePlannedBase(table, "job");
    table.writeFile(
        Job.load(table, "job").getAttachment(TableLayout.INVENTORY_NAME),
        ReleasedFormat.encodeRecord(3, Map.of("inputs", Map.of())));
    runJob(JobSubmission.of(query).withCommit(false));

    runSql("CREATE OR REPLACE VIEW unpinned.v AS SELECT 200 AS n");

    assertThatThrownBy(() -> runJob(JobSubmission.of(query)))
        .hasMessageContainingAll("View unpinned.v", "--restart");
    runJob(JobSubmission.of(query).withRestart(true));
    assertThat(selectRows("FROM unpinned.t")).isEqualTo("[[200]]");
  }

  @ParameterizedTest
  @CsvSource({"selected, FROM feed", "inserted, INSERT INTO inserted.t FROM feed"})
  void planOfEarlierReleaseWithoutViewsIsResumedBesideAnIncompleteFile(
      String namespace, String sql, @TempDir Path feed) throws IOException {
    Files.writeString(feed.resolve("a.jsonl"), "{\"n\": 5}\n");
    runSql("CREATE TABLE " + namespace + ".t (n BIGINT)");
    Table table = getTable(namespace + "/t");
    QueryRequest query =
        QueryRequest.of("job", table.getLocation(), sql, Map.of("feed", List.of(Location.of(feed))))
            .withMode(WriteMode.APPEND);
    new QueryPlanner(environment, 1).openJob(query);
    ReleasedFormat.removePlannedBase(table, "job");
    Files.writeString(feed.resolve("b.jsonl"), "{\"n\": ");

    assertThat(runJob(JobSubmission.of(query)).warnings())
        .anyMatch(warning -> warning.contains("staged rows of release 0.4.0"));

    assertThat(selectRows("FROM " + namespace + ".t")).isEqualTo("[[5]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void planOfEarlierReleaseCommitsOnlyToItsTable(boolean isDropped) {
    String name = "dropped_" + isDropped;
    String creation = "DROP TABLE IF EXISTS %s.t; CREATE TABLE %1$s.t (n INTEGER)".formatted(name);
    runSql(creation + ";" + creation);
    Table table = getTable(name + "/t");
    QueryRequest query =
        QueryRequest.of("job", table.getLocation(), "SELECT 1 AS n", Map.of())
            .withMode(WriteMode.APPEND);
    new QueryPlanner(environment, 1).openJob(query);
    JobState state = new JobStateMachine(table, "job").readState().state();
    Map<Location, byte[]> objects = new HashMap<>();
    ReleasedFormat.removePlannedBase(table, "job");
    Stream.of(
            table.getLayout().getPlanPrefix("job", state.planId()),
            table.getLayout().getStatesPrefix().resolve("job"))
        .forEach(
            prefix ->
                table
                    .getStore()
                    .forEachPage(
                        prefix,
                        ObjectStore.Depth.DESCENDANTS,
                        page ->
                            page.objects()
                                .forEach(
                                    object ->
                                        objects.put(
                                            object.location(),
                                            table.getStore().readObject(object.location())))));

    if (isDropped) {
      // The plan and the state are stored only after the drop.
      runSql(creation);
      objects.forEach(table::writeFile);
      assertThatThrownBy(() -> runJob(JobSubmission.of(query))).hasMessageContaining("dropped");
    }

    runJob(JobSubmission.of(query).withRestart(isDropped));
    assertThat(selectRows("FROM " + name + ".t")).isEqualTo("[[1]]");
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
