package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The outcome of a job is known after another engine has expired its version. */
class CatalogExpiryTest extends CatalogTestBase {

  @BeforeEach
  void createTable() {
    fixture.commitJob("base", APPEND, "a");
  }

  @Test
  void refusesIdOfExpiredJobWithoutState() {
    fixture.commitJob("second", OVERWRITE, "b");
    loseFirstJob();

    assertRetryIsRefused();
  }

  @Test
  void cleanupCopiesStatesOfEarlierRelease() {
    fixture.commitJob("second", OVERWRITE, "b");
    engine.appendRow("c");
    fixture.store.deleteObjects(List.of(fixture.table.getLayout().getExpiredState("base")));
    new GarbageCollector(fixture.table).collectTable(false);
    loseFirstJob();

    assertRetryIsRefused();
  }

  @Test
  void copyOfStateFollowsRename() {
    fixture.commitJob("second", OVERWRITE, "b");
    loseFirstJob();
    catalog.backend.renameTable(INVOICES, TableIdentifier.of("billing", "renamed"));
    TestTable original = fixture;
    fixture =
        new TestTable(
            Location.parse("iceberg://lake/billing/renamed"), Catalogs.of(catalog.getProperties()));
    original
        .store
        .getObjects()
        .forEach((location, object) -> fixture.table.writeFile(location, object.content()));

    assertRetryIsRefused();
  }

  @Test
  void copyOfStateReplacesLostState() {
    fixture.commitJob("second", OVERWRITE, "b");
    loseFirstJob();
    TableLayout layout = fixture.table.getLayout();

    fixture.table.writeFile(
        layout.getJobState("base"), fixture.store.readObject(layout.getExpiredState("base")));

    assertThat(new JobStateMachine(fixture.table, "base").abortJob("test").result()).isNotNull();
  }

  @Test
  void idIsRefusedIfExpiryHidesWhetherItWasRolledBack() {
    fixture.commitJob("undone", APPEND, "b");
    engine.rollBack(1);
    engine.appendRow("c");
    engine.appendRow("d");
    List.of(1, 2, 3).forEach(engine::expireVersion);

    assertFailure(
        () -> fixture.openJob("undone", APPEND, 1),
        ErrorCode.INVALID_INPUT,
        "already published as version 2");
    assertThat(fixture.readRows()).containsExactly("a", "c", "d");
  }

  @Test
  void missingManifestListOfOldestVersionDoesNotPreventCommit() {
    fixture.commitJob("second", APPEND, "b");
    fixture.commitJob("third", APPEND, "c");
    fixture.commitJob("fourth", APPEND, "d");
    engine.expireVersion(1);
    engine.expireVersion(2);
    fixture.store.deleteObjects(
        List.of(Location.parse(fixture.table.loadHead().getSnapshot(3L).manifestListLocation())));

    fixture.commitJob("fifth", APPEND, "e");

    assertThat(fixture.readRows()).containsExactly("a", "b", "c", "d", "e");
  }

  @Test
  void cleanupOfJobKeepsFileThatOnlyAnotherEngineReferences() {
    Job job = fixture.stageJob("job", APPEND, "b");
    StagedFile loser = TestTable.writeRow(job.startAttempt(0), "c");
    new Committer(job).commitJob();
    engine.changeTable(
        table -> table.newFastAppend().appendFile(loser.toDataFile(table.spec())).commit());

    new GarbageCollector(fixture.table).collectJob("job", false);

    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
  }

  private void loseFirstJob() {
    engine.expireVersion(1);
    fixture.store.deleteObjects(List.of(fixture.table.getLayout().getJobState("base")));
  }

  private void assertRetryIsRefused() {
    assertFailure(
        () -> fixture.openJob("base", APPEND, 1),
        ErrorCode.CORRUPT_DATA,
        "already published as version 1");
  }
}
