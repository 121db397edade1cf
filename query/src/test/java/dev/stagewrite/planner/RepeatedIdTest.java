package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committed job id is reported as committed only while the files that it read are unchanged. */
class RepeatedIdTest extends QueryTestBase {
  private static final Location EVENTS = Location.parse("s3://warehouse/test/inputs/events");

  private QueryRequest request;
  private int jobCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesFilesAlsoAfterExpiryAndCleanup(boolean isExpired) {
    fixture.addFile("events", "0.parquet", "SELECT 1 AS id");
    publishRequest("FROM events");
    if (isExpired) {
      runJob(QueryRequest.of("later", request.table(), "SELECT 0 AS id", Map.of()));
      expireVersions(request.table());
    }
    assertThat(repeatRequest()).isEmpty();

    fixture.addFile("events", "1.parquet", "SELECT 2 AS id");
    assertThat(repeatRequest()).singleElement().asString().contains("the new file", "1.parquet");
    fixture.addFile("events", "0.parquet", "SELECT 3 AS id");
    assertRefused("0.parquet, which the job read, has been written again");
    fixture.getStore().deleteObjects(List.of(EVENTS.resolve("0.parquet")));
    assertRefused("but no longer");
    fixture.getStore().deleteObjects(List.of(EVENTS.resolve("1.parquet")));
    assertThat(repeatRequest()).singleElement().asString().contains("has no files");
  }

  @Test
  void followsRowsOfTableThroughCompaction() {
    runJob(createWrite("SELECT 1 AS id, unnest([1, 2]) AS day").withPartitionBy(List.of("day")));
    fixture.setInput("events", EVENTS);
    publishRequest("FROM events WHERE day = 1");

    runJob(createWrite("SELECT 2 AS id, 1 AS day").withMode(WriteMode.APPEND));
    expireVersions(EVENTS);
    runJob(createWrite("").withMode(WriteMode.COMPACT));
    assertThat(
            Table.at(fixture.getEnvironment(), EVENTS)
                .loadHead()
                .metadata()
                .currentSnapshot()
                .summary())
        .containsEntry("deleted-data-files", "2");
    runJob(createWrite("SELECT 3 AS id, 2 AS day").withMode(WriteMode.OVERWRITE_PARTITIONS));
    assertThat(repeatRequest()).singleElement().asString().contains("the snapshot");

    runJob(createWrite("SELECT 4 AS id, 1 AS day").withMode(WriteMode.OVERWRITE_PARTITIONS));
    assertRefused("in place of files that the job read");
  }

  @Test
  void refusesOverwrittenTableAlsoAfterItsSnapshotExpired() {
    runJob(createWrite("SELECT 1 AS id"));
    fixture.setInput("events", EVENTS);
    publishRequest("FROM events");

    runJob(createWrite("SELECT 2 AS id"));
    assertRefused("in place of files that the job read");
    expireVersions(EVENTS);
    assertRefused("in place of files that the job read");
  }

  @Test
  void ownTableDoesNotCount() {
    runJob(createWrite("SELECT 1 AS id"));
    request =
        QueryRequest.of(
            "job", EVENTS, "SELECT id + 1 AS id FROM events", Map.of("events", List.of(EVENTS)));
    runJob(request);

    assertThat(repeatRequest()).isEmpty();
  }

  private QueryRequest createWrite(String sql) {
    return QueryRequest.of("write-" + jobCount++, EVENTS, sql, Map.of());
  }

  private void publishRequest(String sql) {
    request = fixture.createRequest(sql);
    runJob(request);
  }

  private void runJob(QueryRequest job) {
    fixture.runJob(fixture.openJob(job), 1);
  }

  private void expireVersions(Location location) {
    Table table = Table.at(fixture.getEnvironment(), location);
    new VersionManager(table).expireVersions(Duration.ZERO, 1, /* isDryRun= */ false);
    new GarbageCollector(table).collectTable(/* isDryRun= */ false);
  }

  private List<String> repeatRequest() {
    QueryJobOpener.Result result =
        QueryJobOpener.openJob(
            fixture.getEnvironment(),
            request,
            false,
            head -> {
              throw new AssertionError("A committed job was planned again");
            });
    assertThat(result.opened().state().status()).isEqualTo(JobState.Status.COMMITTED);
    return result.warnings();
  }

  private void assertRefused(String message) {
    assertThatThrownBy(this::repeatRequest)
        .hasMessageContainingAll("published as version 1", message)
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
  }
}
