package dev.stagewrite.core.job;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.TableRepairer;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules 28 and 29: what this release does with the tables and jobs of other releases. */
class UpgradeTest {
  /** The pointer values that releases before 0.4.0 accept. */
  private static final String RELEASED_PATTERN = "[0-9]{5,18}-[0-9a-f-]{36}(-c)?";

  private final TestTable fixture = new TestTable();
  private final Table table = fixture.table;
  private final TableLayout layout = table.getLayout();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstUpdateExcludesEarlierReleasesButReadingDoesNot(boolean isTag) {
    fixture.commitJob("first", APPEND, "a");
    ReleasedFormat.removeWriterVersion(fixture);
    Map<?, ?> objects = Map.copyOf(fixture.store.getObjects());

    assertThat(fixture.readRows()).containsExactly("a");
    assertThat(new JobInspector(table).listJobs()).hasSize(1);
    assertThat(fixture.store.getObjects()).isEqualTo(objects);
    assertThat(table.loadHead().pointerValue()).matches(RELEASED_PATTERN);

    if (isTag) {
      new VersionManager(table).createTag("audit", null, false);
    } else {
      fixture.commitJob("second", APPEND, "b");
    }

    assertThat(table.loadHead().pointerValue()).doesNotMatch(RELEASED_PATTERN);
    assertThat(RecordFormat.parseVersion(fixture.store.readObject(layout.getJobState("first"))))
        .isEqualTo(RecordFormat.VERSION);
  }

  @Test
  void firstCommitCopiesStatesThatEarlierReleaseExpired() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    ReleasedFormat.downgradeTable(fixture);

    fixture.commitJob("third", APPEND, "c");
    fixture.store.deleteObjects(List.of(layout.getJobState("first")));

    assertFailure(
        () -> fixture.commitJob("first", APPEND, "a"),
        ErrorCode.CORRUPT_DATA,
        "already published as version 1");
  }

  @Test
  void tableOfLaterReleaseIsOnlyRead() {
    fixture.commitJob("first", APPEND, "a");
    String value = table.loadHead().pointerValue();
    String laterValue = value.replaceFirst("00001(.*)-w4", "00002$1-w5");
    table.writeFile(
        layout.getMetadataFile(laterValue),
        fixture.store.readObject(layout.getMetadataFile(value)));
    table.writeFile(layout.getPointer(), laterValue.getBytes(UTF_8));

    for (Runnable change :
        List.<Runnable>of(
            () -> fixture.commitJob("second", APPEND, "b"),
            () -> new GarbageCollector(table).collectTable(false),
            () -> new VersionManager(table).expireVersions(Duration.ZERO, 1, false),
            () -> new TableRepairer(table).restorePointer(false),
            () -> new TableRepairer(table).acceptPointer(false),
            () -> new TableDropper(table).dropTable(false))) {
      assertFailure(change, ErrorCode.UNSUPPORTED_FORMAT, "minimumWriterVersion=5");
    }
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void openQueryOfEarlierReleaseNeedsRestart() {
    Job job = ReleasedFormat.downgradeJob(stageQuery());

    for (Runnable step :
        List.<Runnable>of(
            () -> new Committer(job).commitJob(), () -> job.startAttempt(0), this::openQuery)) {
      assertFailure(step, ErrorCode.INVALID_INPUT, "earlier release", "--restart");
    }

    Job restarted =
        requireNonNull(new JobOpener(table).restartJob("query", Map.of(), createPlanner()).job());
    TestTable.stageBatch(restarted, 0, "new");
    new Committer(restarted).commitJob();
    assertThat(fixture.readRows()).containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void committingQueryOfEarlierReleaseIsResolved(boolean isOpenedAgain) {
    Job staged = stageQuery();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT && location.equals(layout.getPointer())) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertFailure(new Committer(staged)::commitJob, ErrorCode.OUTCOME_UNKNOWN);
    fixture.fault = TestTable.NO_FAULT;
    Job job = ReleasedFormat.downgradeJob(staged);

    CommitResult result =
        isOpenedAgain ? openQuery().state().result() : new Committer(job).commitJob();

    assertThat(result).extracting(CommitResult::version).isEqualTo(1L);
    assertThat(fixture.readRows()).containsExactly("old");
  }

  @Test
  void openJobOfStagedFilesOfEarlierReleaseCommits() {
    Job opened = fixture.openJob("import", APPEND, 2);
    TestTable.stageBatch(opened, 0, "a");
    Job job = ReleasedFormat.downgradeJob(opened);

    TestTable.stageBatch(job, 1, "b");
    new Committer(job).commitJob();

    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  private Job stageQuery() {
    Job job = requireNonNull(openQuery().job());
    TestTable.stageBatch(job, 0, "old");
    return job;
  }

  private JobOpener.OpenedJob openQuery() {
    return new JobOpener(table).openDerivedJob("query", Map.of(), createPlanner());
  }

  private static JobOpener.Planner createPlanner() {
    return head -> {
      JobDefinition files = TestTable.defineAppend(head, 1);
      return new JobDefinition(
          APPEND,
          files.definition(),
          false,
          true,
          files.stages(),
          Json.MAPPER.valueToTree(Map.of("sql", "SELECT 1", "session", Map.of())),
          Map.of(),
          Map.of(),
          null);
    };
  }
}
