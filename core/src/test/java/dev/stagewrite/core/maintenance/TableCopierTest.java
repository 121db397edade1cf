package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableCopierTest {
  private static final Location BACKUP = Location.parse("s3://backup/of/invoices");

  private TestTable fixture = new TestTable();

  @Test
  void restoredBackupHasVersionsTagsAndJobIds() {
    fixture.commitJob("first", APPEND, "eu:1", "us:2");
    new VersionManager(fixture.table).createTag("audit", null, false);
    assertThat(TableCopier.copyTable(fixture.table, openBackup()).copiedFileCount()).isEqualTo(2);
    CommitResult second = fixture.commitJob("second", OVERWRITE_PARTITIONS, "us:3");
    fixture.stageJob("open", APPEND, "eu:4");
    TableCopier.CopyReport update = TableCopier.copyTable(fixture.table, openBackup());
    assertThat(update.copiedFileCount()).isEqualTo(1);
    assertThat(update.skippedJobs()).containsExactly("open");
    assertThat(new GarbageCollector(openBackup()).collectTable(false).unknownLocations()).isEmpty();

    restoreBackup();
    assertThat(fixture.readVersion(1)).containsExactly("eu:1", "us:2");
    assertThat(fixture.loadIcebergTable().refs()).containsKey("audit");
    assertThat(new Committer(Job.load(fixture.table, "second")).commitJob()).isEqualTo(second);
    fixture.commitJob("third", OVERWRITE_PARTITIONS, "eu:5");
    assertThat(fixture.readRows()).containsExactly("eu:5", "us:3");
  }

  @Test
  void copyIsCompleteWheneverSourceIsOverwrittenAndCleaned() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a", "b", "c");
      Table source =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    fixture.commitJob("second", OVERWRITE, "d");
                    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
                    new GarbageCollector(fixture.table).collectTable(false);
                  }));
      long version = TableCopier.copyTable(source, openBackup()).version();
      restoreBackup();
      new GarbageCollector(fixture.table).collectTable(false);
      assertThat(fixture.readRows())
          .isEqualTo(version == 1 ? List.of("a", "b", "c") : List.of("d"));
    }
  }

  @Test
  void backupByAnotherToolIsUsableIfItSavesThePointerFirst() {
    fixture.commitJob("first", APPEND, "a");
    Location pointer = fixture.table.getLayout().getPointer();
    Map<Location, StoredObject> backup =
        new HashMap<>(Map.of(pointer, fixture.store.getObject(pointer).orElseThrow()));
    for (String prefix : List.of("data", "_jobs", "metadata", "_states", "_pointers")) {
      fixture.commitJob("before" + prefix, APPEND, prefix);
      new GarbageCollector(fixture.table).collectTable(false);
      fixture.listPaths(prefix).stream()
          .map(TestTable.LOCATION::resolve)
          .forEach(
              location ->
                  backup.putIfAbsent(location, fixture.store.getObject(location).orElseThrow()));
    }
    fixture.store.getObjects().clear();
    fixture.store.getObjects().putAll(backup);
    assertThat(new TableRepairer(fixture.table).acceptPointer(false).discardedJobs()).hasSize(4);
    fixture.commitJob("next", APPEND, "b");
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void movedTableIsRefusedUntilItIsCopied() {
    fixture.commitJob("first", APPEND, "a");
    fixture.stageJob("open", APPEND, "b");
    for (String path : fixture.listPaths("")) {
      fixture.table.writeFile(
          BACKUP.resolve(path), fixture.store.readObject(TestTable.LOCATION.resolve(path)));
    }
    Table moved = openBackup();
    for (Runnable command :
        List.<Runnable>of(
            moved::loadHead,
            () -> new Committer(Job.load(moved, "open")).commitJob(),
            () -> new JobStateMachine(moved, "open").abortJob("test"),
            () -> new JobInspector(moved).listJobs(),
            () -> new GarbageCollector(moved).collectTable(false),
            () -> new GarbageCollector(moved).collectJob("first", false),
            () -> new VersionManager(moved).expireVersions(Duration.ZERO, 1, false),
            () -> new TableRepairer(moved).restorePointer(false))) {
      assertThatThrownBy(command::run)
          .isInstanceOf(StagewriteException.class)
          .hasMessageContaining(TestTable.LOCATION.uri());
    }
    restoreBackup();
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void repairOfMovedTableSendsNoRequestToItsOrigin() {
    fixture.commitJob("first", APPEND, "a");
    ReleasedFormat.downgradeTable(fixture);
    for (String path : fixture.listPaths("")) {
      fixture.table.writeFile(
          BACKUP.resolve(path), fixture.store.readObject(TestTable.LOCATION.resolve(path)));
    }
    fixture.fault =
        (operation, location, request) -> {
          if (TestTable.LOCATION.relativize(location).isPresent()) {
            throw TestTable.createOutage();
          }
          return request.get();
        };

    assertThat(new TableRepairer(openBackup()).acceptPointer(false).version()).isEqualTo(1);
  }

  @Test
  void repeatedCopyExpiresJobWhoseSourceStateIsLost() {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    fixture.store.deleteObjects(List.of(fixture.table.getLayout().getJobState("first")));

    TableCopier.copyTable(fixture.table, openBackup());

    assertThat(new GarbageCollector(openBackup()).collectTable(false).failures()).isEmpty();
    assertThat(new JobStateMachine(openBackup(), "first").readState().state().isExpired()).isTrue();
  }

  @Test
  void refusesChangedTargetAndCorruptDataFile() {
    fixture.commitJob("first", APPEND, "a");
    Location file = TestTable.LOCATION.resolve(fixture.listPaths("data/").get(0));
    fixture.table.writeFile(file, "x".getBytes(UTF_8));
    assertFailure(
        () -> TableCopier.copyTable(fixture.table, openBackup()),
        ErrorCode.CORRUPT_DATA,
        file.uri());
    fixture.table.writeFile(file, "a".getBytes(UTF_8));
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.commitJob("second", APPEND, "b");
    assertFailure(
        () -> TableCopier.copyTable(openBackup(), fixture.table),
        ErrorCode.INVALID_INPUT,
        "not an unchanged earlier copy");
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/data/first/", "/metadata/first/"})
  void replacesFilesThatTargetLost(String lostPrefix) {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    fixture
        .store
        .getObjects()
        .keySet()
        .removeIf(location -> location.uri().startsWith(BACKUP + lostPrefix));
    fixture.commitJob("second", APPEND, "b");
    TableCopier.copyTable(fixture.table, openBackup());

    fixture
        .store
        .getObjects()
        .keySet()
        .removeIf(location -> location.uri().startsWith(TestTable.LOCATION + lostPrefix));
    TableCopier.copyTable(openBackup(), fixture.table);

    assertThat(fixture.readVersion(1)).containsExactly("a");
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void cleanupOfTargetKeepsFilesOfJobThatWasAbortedThere() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      TableCopier.copyTable(fixture.table, openBackup());
      openBackup()
          .writeFile(
              openBackup().getLayout().getJobState("second"),
              JobState.FORMAT.encodeRecord(
                  fixture.stageJob("second", APPEND, "b").getLoadedState().toAborted("test")));
      new Committer(Job.load(fixture.table, "second")).commitJob();
      Runnable collectTarget = () -> new GarbageCollector(openBackup()).collectTable(false);

      Table target = fixture.openHandle(TestTable.runAtStep(step, wasReached, collectTarget));

      TableCopier.copyTable(fixture.table, Table.at(target.getEnvironment(), BACKUP));

      restoreBackup();
      assertThat(fixture.readRows()).containsExactly("a", "b");
    }
  }

  @Test
  void ignoresUnfinishedInspectionOfTarget() {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.openJob(TableLayout.INSPECTION_JOB_PREFIX + "1", APPEND, 1);

    assertThat(TableCopier.copyTable(openBackup(), fixture.table).version()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedOrRefusedCopyCommitsNoJobInTarget(boolean isInterrupted) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      TableCopier.copyTable(fixture.table, openBackup());
      fixture.commitJob("expired", APPEND, "b");
      fixture.commitJob("retained", APPEND, "c");
      new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
      Runnable fault =
          () -> {
            if (isInterrupted) {
              throw TestTable.createOutage();
            }
            new VersionManager(openBackup()).createTag("own", null, false);
          };
      Table target = fixture.openHandle(TestTable.runAtStep(step, wasReached, fault));
      try {
        TableCopier.copyTable(fixture.table, Table.at(target.getEnvironment(), BACKUP));
      } catch (StagewriteException e) {
        assertThat(wasReached).isTrue();
      }

      boolean isCopied = openBackup().loadHead().hasPublished("retained");
      new GarbageCollector(openBackup()).collectTable(false);
      assertThat(new TableRepairer(openBackup()).restorePointer(false).version())
          .isEqualTo(isCopied ? 3 : 1);
      if (isCopied) {
        assertThat(fixture.store.getObjects())
            .containsKey(openBackup().getLayout().getExpiredState("expired"));
      } else {
        assertThat(new JobInspector(openBackup()).listStates()).containsOnlyKeys("first");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedCopyReservesExpiredIdOnlyIfPointerMoved(boolean isStateLost) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      TableCopier.copyTable(fixture.table, openBackup());
      fixture.commitJob("expired", APPEND, "b");
      fixture.commitJob("retained", OVERWRITE, "c");
      new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
      if (isStateLost) {
        fixture.store.getObjects().remove(fixture.table.getLayout().getJobState("expired"));
      }
      Table target =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    throw TestTable.createOutage();
                  }));
      try {
        TableCopier.copyTable(fixture.table, Table.at(target.getEnvironment(), BACKUP));
      } catch (StagewriteException e) {
        assertThat(wasReached).isTrue();
      }
      Table backup = openBackup();
      boolean isCopied = backup.loadHead().hasPublished("retained");
      backup.getStore().deleteObjects(List.of(backup.getLayout().getJobState("expired")));
      RestoreTest.appendRow(backup, "own-1");
      RestoreTest.appendRow(backup, "own-2");
      new VersionManager(backup).expireVersions(Duration.ZERO, 1, false);

      if (isCopied) {
        assertFailure(
            () -> RestoreTest.appendRow(backup, "expired"),
            ErrorCode.CORRUPT_DATA,
            "already published as version 2");
      } else {
        RestoreTest.appendRow(backup, "expired");
        assertThat(CommitResult.of(backup.loadHead(), "expired").version()).isEqualTo(4);
      }
    }
  }

  @Test
  void replacesManifestsThatAnotherToolCopied() {
    fixture.commitJob("first", APPEND, "a");
    for (String path : fixture.listPaths("metadata/first/")) {
      fixture.table.writeFile(
          BACKUP.resolve(path), fixture.store.readObject(TestTable.LOCATION.resolve(path)));
    }

    TableCopier.copyTable(fixture.table, openBackup());

    deleteObjects(TestTable.LOCATION);
    assertThat(
            new SnapshotChecker(openBackup()).findDamage(openBackup().loadHead().getSnapshot(null)))
        .isEmpty();
  }

  @Test
  void findsManifestListThatWasTakenFromCopy() {
    fixture.commitJob("first", APPEND, "a");
    String path = fixture.listPaths("metadata/first/snap-").get(0);
    TableCopier.copyTable(fixture.table, openBackup());
    SnapshotChecker checker = new SnapshotChecker(fixture.table);
    assertThat(checker.findForeignFile(fixture.table.loadHead().getSnapshot(null))).isEmpty();

    fixture.table.writeFile(
        TestTable.LOCATION.resolve(path), fixture.store.readObject(BACKUP.resolve(path)));

    assertThat(checker.findForeignFile(fixture.table.loadHead().getSnapshot(null)).orElseThrow())
        .startsWith(BACKUP.uri());
  }

  private Table openBackup() {
    return Table.at(fixture.table.getEnvironment(), BACKUP);
  }

  private void restoreBackup() {
    deleteObjects(TestTable.LOCATION);
    TableCopier.copyTable(openBackup(), fixture.table);
    deleteObjects(BACKUP);
  }

  private void deleteObjects(Location prefix) {
    fixture
        .store
        .getObjects()
        .keySet()
        .removeIf(location -> prefix.relativize(location).isPresent());
  }

  @Test
  void repeatedCopyReplacesDamagedFileOfEqualSize() {
    fixture.commitJob("first", APPEND, "a", "b");
    Location copy = BACKUP.resolve(fixture.listPaths("data/").get(0));
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.table.writeFile(copy, "x".getBytes(UTF_8));

    assertThat(TableCopier.copyTable(fixture.table, openBackup()).copiedFileCount()).isEqualTo(1);

    restoreBackup();
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void firstCopyThatIsInterruptedAtAnyRequestCanBeDropped() {
    fixture.commitJob("first", APPEND, "a", "b");
    Set<Location> sourceObjects = Set.copyOf(fixture.store.getObjects().keySet());
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      Table faulty =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    throw TestTable.createOutage();
                  }));
      Throwable failure =
          catchThrowable(
              () ->
                  TableCopier.copyTable(fixture.table, Table.at(faulty.getEnvironment(), BACKUP)));
      if (failure == null) {
        assertThat(new JobInspector(openBackup()).listStates()).containsOnlyKeys("first");
      }
      if (fixture.store.getObjects().size() > sourceObjects.size()) {
        new TableDropper(openBackup()).dropTable(false);
        fixture.store.deleteObjects(List.of(openBackup().getLayout().getTombstone()));
      }
      assertThat(fixture.store.getObjects()).containsOnlyKeys(sourceObjects);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00000-3f2b8c1e-5a47-4d09-9c66-0b1de7a4f512.metadata.json",
        "00007-3f2b8c1e-5a47-4d09-9c66-0b1de7a4f512.gz.metadata.json",
        "v3.metadata.json"
      })
  void locationOfAnotherEngineIsRefusedForCopyAndJob(String metadataName) {
    Table other = openBackup();
    other.writeFile(
        other.getLayout().getMetadataPrefix().resolve(metadataName), "{}".getBytes(UTF_8));
    fixture.commitJob("first", APPEND, "a");
    Set<Location> objects = Set.copyOf(fixture.store.getObjects().keySet());
    assertThatThrownBy(() -> TableCopier.copyTable(fixture.table, other))
        .hasMessageContaining("another engine's table")
        .hasMessageContaining(metadataName);
    assertFailure(() -> new TableDropper(other).dropTable(false), ErrorCode.INVALID_INPUT);
    assertThat(fixture.store.getObjects()).containsOnlyKeys(objects);

    fixture = new TestTable();
    Location metadataFile = fixture.table.getLayout().getMetadataPrefix().resolve(metadataName);
    fixture.table.writeFile(metadataFile, "{}".getBytes(UTF_8));
    assertThatThrownBy(() -> fixture.commitJob("first", APPEND, "a"))
        .isInstanceOf(StagewriteException.class);
    assertFailure(
        () -> new JobOpener(fixture.table).abortUnopenedJob("second", "hash", "test"),
        ErrorCode.INVALID_INPUT,
        "another engine's table");
    assertFailure(() -> new TableDropper(fixture.table).dropTable(false), ErrorCode.INVALID_INPUT);
    assertThat(fixture.store.getObjects()).containsKey(metadataFile);
  }

  @Test
  void stateThatListingsOmitIsCopiedAndUpdated() {
    Table stale =
        fixture.openHandle(
            (operation, location, request) ->
                operation == Operation.LIST
                        && location.uri().endsWith("/_states")
                        && (location.uri().startsWith(BACKUP.uri())
                            || !fixture.table.loadHead().findSnapshot(1).isEmpty())
                    ? new ListPage(List.of(), List.of(), null)
                    : request.get());
    CommitResult first = fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", OVERWRITE, "b");
    TableCopier.copyTable(stale, Table.at(stale.getEnvironment(), BACKUP));
    assertThat(new JobInspector(openBackup()).listStates()).containsOnlyKeys("first", "second");

    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    TableCopier.copyTable(stale, Table.at(stale.getEnvironment(), BACKUP));

    assertThat(new JobInspector(openBackup()).findOutcome("first").orElseThrow().result())
        .isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\.parquet", "/snap-.*\\.avro", "/[-0-9a-f]{36}\\.avro"})
  void objectThatTargetReportsAsLostIsCopiedAgain(String keyPattern) {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    Set<Location> lostObjects = ConcurrentHashMap.newKeySet();
    fixture.store.getObjects().keySet().stream()
        .filter(location -> location.uri().matches(BACKUP + ".*" + keyPattern))
        .forEach(lostObjects::add);
    assertThat(lostObjects).hasSize(1);
    Table damaged =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.PUT) {
                lostObjects.remove(location);
              } else if (lostObjects.contains(location)) {
                throw StagewriteException.of(ErrorCode.CORRUPT_DATA, "410 ObjectLost");
              }
              return request.get();
            });

    TableCopier.copyTable(fixture.table, Table.at(damaged.getEnvironment(), BACKUP));

    assertThat(lostObjects).isEmpty();
  }

  @Test
  void backupWithLaterCommitIsRestoredAtAnotherLocation() {
    fixture.commitJob("first", APPEND, "a");
    byte[] savedPointer = fixture.store.readObject(fixture.table.getLayout().getPointer());
    fixture.commitJob("second", APPEND, "b");
    fixture.stageJob("open", APPEND, "c");
    for (String path : fixture.listPaths("")) {
      fixture.table.writeFile(
          BACKUP.resolve(path), fixture.store.readObject(TestTable.LOCATION.resolve(path)));
    }
    new TableDropper(fixture.table).dropTable(false);
    fixture.table.writeFile(openBackup().getLayout().getPointer(), savedPointer);
    fixture.store.deleteObjects(List.of(openBackup().getLayout().getJobState("first")));

    assertFailure(
        () -> new TableRepairer(openBackup()).restorePointer(false),
        ErrorCode.INVALID_INPUT,
        "--accept-pointer");
    assertThat(new TableRepairer(openBackup()).acceptPointer(false).discardedJobs())
        .containsExactly("second");

    restoreBackup();
    assertThat(fixture.commitJob("third", APPEND, "d").version()).isEqualTo(3);
    assertThat(fixture.readRows()).containsExactly("a", "d");
  }
}
