package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableRepairerTest {
  private final TestTable fixture = new TestTable();
  private final Table table = fixture.table;
  private final Location pointer = table.getLayout().getPointer();
  private final TableRepairer repairer = new TableRepairer(table);
  private final GarbageCollector collector = new GarbageCollector(table);

  @ParameterizedTest
  @CsvSource({
    "false,1,0",
    "false,3,0",
    "false,3,1",
    "false,3,2",
    "true,1,0",
    "true,3,0",
    "true,3,1",
    "true,3,2"
  })
  void restoresLostOrOutdatedPointer(
      boolean isReleasedFormat, int versionCount, int restoredVersion) {
    List<byte[]> pointerValues = new ArrayList<>();
    for (int version = 1; version <= versionCount; version++) {
      fixture.commitJob("job-" + version, APPEND, "row-" + version);
      pointerValues.add(fixture.store.readObject(pointer));
    }
    if (isReleasedFormat) {
      ReleasedFormat.downgradeTable(fixture);
      pointerValues.replaceAll(ReleasedFormat::downgradePointer);
    }
    fixture.store.getObjects().remove(pointer);
    if (restoredVersion > 0) {
      table.writeFile(pointer, pointerValues.get(restoredVersion - 1));
    }
    Map<Location, StoredObject> damagedObjects = Map.copyOf(fixture.store.getObjects());
    for (Runnable command :
        List.<Runnable>of(
            () -> fixture.commitJob("next", APPEND, "next"),
            () -> fixture.openJob("job-" + versionCount, APPEND, 1),
            () -> collector.collectTable(false),
            () -> collector.collectJob("job-" + versionCount, false),
            () -> new VersionManager(table).expireVersions(Duration.ZERO, 1, false))) {
      assertFailure(
          command, ErrorCode.CORRUPT_DATA, "stagewrite repair --table " + TestTable.LOCATION);
    }
    assertThat(repairer.restorePointer(true).version()).isEqualTo(versionCount);
    assertThat(fixture.store.getObjects()).isEqualTo(damagedObjects);

    repairer.restorePointer(false);
    assertThat(fixture.commitJob("next", APPEND, "next").version()).isEqualTo(versionCount + 1);
    collector.collectTable(false);
    assertThat(fixture.readRows()).hasSize(versionCount + 1).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresRollback(boolean isReleasedFormat) {
    fixture.commitJob("first", OVERWRITE, "right");
    fixture.commitJob("second", OVERWRITE, "wrong");
    new VersionManager(table).rollBack(1, false);
    if (isReleasedFormat) {
      ReleasedFormat.downgradeTable(fixture);
    }
    fixture.store.getObjects().remove(pointer);
    repairer.restorePointer(false);
    assertThat(fixture.readRows()).containsExactly("right");
  }

  @Test
  void changesNothingInIntactTableWithUnpublishedMetadata() {
    fixture.commitJob("first", APPEND, "a");
    Job job = fixture.stageJob("interrupted", APPEND, "b");
    fixture.fault =
        (operation, location, request) -> {
          if (operation == InterceptingObjectStore.Operation.PUT && location.equals(pointer)) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertFailure(() -> new Committer(job).commitJob(), ErrorCode.OUTCOME_UNKNOWN);
    fixture.fault = TestTable.NO_FAULT;
    Map<Location, StoredObject> objects = Map.copyOf(fixture.store.getObjects());
    assertThat(repairer.restorePointer(false).version()).isEqualTo(1);
    assertThat(repairer.acceptPointer(true).discardedJobs()).isEmpty();
    assertThat(fixture.store.getObjects()).isEqualTo(objects);

    // A restored backup has the same objects, so the intent is excluded and the job starts again.
    TableRepairer.RepairReport report = repairer.acceptPointer(false);
    assertThat(report.discardedJobs()).isEmpty();
    assertThat(report.restartedJobs()).containsExactly("interrupted");
    Map<Location, StoredObject> unchangedObjects = new HashMap<>(objects);
    unchangedObjects.remove(pointer);
    unchangedObjects.remove(fixture.table.getLayout().getJobState("interrupted"));
    assertThat(fixture.store.getObjects()).containsAllEntriesOf(unchangedObjects);
    collector.collectTable(false);
    assertThat(fixture.readRows()).containsExactly("a");
    fixture.commitJob("interrupted", APPEND, "b");
    assertThat(fixture.readRows()).containsExactly("a", "b");

    objects = Map.copyOf(fixture.store.getObjects());
    repairer.acceptPointer(false);
    assertThat(fixture.store.getObjects()).isEqualTo(objects);
  }

  @Test
  void acceptedPointerDiscardsLaterJobsAndIncompleteVersions() {
    fixture.commitJob("cleaned", OVERWRITE, "old");
    new VersionManager(table).createTag("audit", null, false);
    fixture.commitJob("kept", OVERWRITE, "a");
    byte[] backup = fixture.store.readObject(pointer);
    new VersionManager(table).deleteTag("audit", false);
    fixture.commitJob("discarded", APPEND, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 2, false);
    collector.collectTable(false);
    table.writeFile(pointer, backup);

    assertThat(repairer.acceptPointer(true).discardedJobs()).containsExactly("discarded");
    assertThat(fixture.store.readObject(pointer)).isEqualTo(backup);
    TableRepairer.RepairReport report = repairer.acceptPointer(false);
    assertThat(report.discardedJobs()).containsExactly("discarded");
    assertThat(report.droppedVersions()).containsExactly(1L);
    assertThat(new JobInspector(table).summarizeJob("discarded").abortReason())
        .contains("discarded its version 3");
    assertThat(fixture.commitJob("next", APPEND, "c").version()).isEqualTo(4);
    collector.collectTable(false);
    assertThat(fixture.readRows()).containsExactly("a", "c");
    assertThat(fixture.listPaths("data/")).hasSize(2);
  }

  @Test
  void refusesToAcceptPointerWhoseFilesWereDeleted() {
    fixture.commitJob("first", OVERWRITE, "a");
    byte[] backup = fixture.store.readObject(pointer);
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    collector.collectTable(false);
    table.writeFile(pointer, backup);
    assertFailure(
        () -> repairer.acceptPointer(false), ErrorCode.CORRUPT_DATA, "version 1 is incomplete");
    repairer.restorePointer(false);
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void cleanupRebuildsLostStateWithItsPlanAndOptions() {
    CommitResult result = fixture.commitJob("job", APPEND, "a");
    fixture.store.getObjects().remove(table.getLayout().getJobState("job"));
    assertThat(collector.collectTable(false).unknownLocations()).isEmpty();
    collector.collectTable(false);
    assertThat(new Committer(Job.load(table, "job")).commitJob()).isEqualTo(result);
    assertFailure(
        () ->
            new JobOpener(table)
                .openJob("job", Map.of("sql", "other"), head -> TestTable.defineAppend(head, 1)),
        ErrorCode.INVALID_INPUT,
        "other options");
  }

  @Test
  void refusesIdOfExpiredJobWhoseStateWasLost() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    fixture.store.getObjects().remove(table.getLayout().getJobState("first"));
    assertFailure(
        () -> fixture.openJob("first", APPEND, 1),
        ErrorCode.CORRUPT_DATA,
        "version 2",
        "already published");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFlippedBitOfManifestMakesCleanupDeleteLiveFile(boolean isReleasedFormat) {
    fixture.commitJob("job", APPEND, "a", "b");
    collector.collectTable(false);
    if (isReleasedFormat) {
      ReleasedFormat.downgradeTable(fixture);
    }
    List<String> paths = fixture.listPaths("");
    Random random = new Random(1);
    int refusalCount = 0;
    for (String path : fixture.listPaths("metadata/job/")) {
      Location location = TestTable.LOCATION.resolve(path);
      byte[] content = fixture.store.readObject(location);
      // The end of the file holds its only block.
      for (int offset = content.length - 130; offset < content.length - 16; offset++) {
        byte[] damagedContent = content.clone();
        damagedContent[offset] ^= (byte) (1 << random.nextInt(8));
        table.writeFile(location, damagedContent);
        try {
          collector.collectJob("job", false);
        } catch (StagewriteException e) {
          refusalCount++;
        }
        assertThat(fixture.listPaths("")).as("%s at offset %d", path, offset).containsAll(paths);
      }
      table.writeFile(location, content);
    }
    assertThat(refusalCount).isGreaterThanOrEqualTo(isReleasedFormat ? 1 : 2 * 114);
  }

  @Test
  void refusesNewTableThatReadersCannotAddress() {
    Table other = Table.at(table.getEnvironment(), Location.parse("s3://warehouse/a#b"));
    assertFailure(
        () ->
            new JobOpener(other).openJob("job", Map.of(), head -> TestTable.defineAppend(head, 1)),
        ErrorCode.INVALID_INPUT,
        "'#' or '?'");
  }

  @Test
  void keepsRollbackThatWasRepeatedAfterItsPointerUpdate() {
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(table).rollBack(1, false);
    // As if the command had been killed before its last request.
    assertThat(
            fixture
                .store
                .getObjects()
                .keySet()
                .removeIf(location -> location.uri().endsWith("/_pointers/3")))
        .isTrue();
    new VersionManager(table).rollBack(1, false);
    fixture.store.getObjects().remove(pointer);

    repairer.restorePointer(false);

    assertThat(table.loadHead().getCurrentVersion()).isEqualTo(1);
  }
}
