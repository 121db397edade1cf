package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.Tombstone;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 27: a table shares no pointer number and no file with a dropped one at its location. */
class TombstoneTest {
  private final TestTable fixture = new TestTable();
  private final Table table = fixture.table;
  private final Table backup =
      Table.at(table.getEnvironment(), Location.parse("s3://backup/invoices"));

  @Test
  void deleteThatIsDelayedAcrossRestoreKeepsFile() {
    fixture.commitJob("first", APPEND, "a");

    TableCopier.copyTable(table, backup);
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    Table delayed =
        delayAcrossDrop(
            (operation, location) ->
                operation == Operation.DELETE && location.uri().contains("/data/first/"),
            () -> TableCopier.copyTable(backup, table));

    assertFailure(
        () -> new GarbageCollector(delayed).collectJob("first", false), ErrorCode.CONFLICT);

    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void deleteThatIsDelayedAcrossRestoreKeepsInventory() {
    fixture.commitJob("first", APPEND, "a");
    String planId = new JobStateMachine(table, "first").readState().state().planId();
    byte[] inventory = {1, 2, 3};
    table.writeFile(table.getLayout().getInventory("first", planId), inventory);
    TableCopier.copyTable(table, backup);
    new TableDropper(table).dropTable(false);
    TableCopier.copyTable(backup, table);

    fixture.store.deleteObjects(List.of(table.getLayout().getInventory("first", planId)));
    new GarbageCollector(table).collectTable(false);

    assertThat(fixture.store.readObject(table.getLayout().getExpiredInventory("first", planId)))
        .isEqualTo(inventory);
  }

  @Test
  void pointerRecordThatIsDelayedAcrossDropIsIgnored() {
    fixture.commitJob("first", APPEND, "a");
    Table delayed =
        delayAcrossDrop(
            (operation, location) ->
                operation == Operation.PUT && location.uri().endsWith("/_pointers/2"),
            () -> fixture.commitJob("first", APPEND, "b"));
    new VersionManager(delayed).createTag("audit", null, false);

    assertThat(fixture.readRows()).containsExactly("b");
  }

  private Table delayAcrossDrop(BiPredicate<Operation, Location> isDelayed, Runnable createAgain) {
    return fixture.openHandle(
        (operation, location, request) -> {
          if (isDelayed.test(operation, location)) {
            new TableDropper(table).dropTable(false);
            createAgain.run();
          }
          return request.get();
        });
  }

  @Test
  void backupsContinueAfterEachRestore() {
    fixture.commitJob("first", APPEND, "a");
    for (String row : List.of("b", "c")) {
      TableCopier.copyTable(table, backup);
      new TableDropper(table).dropTable(false);
      TableCopier.copyTable(backup, table);
      assertThat(TableCopier.copyTable(backup, table).copiedFileCount()).isZero();
      fixture.commitJob(row, APPEND, row);
      new GarbageCollector(table).collectTable(false);
      assertThat(TableCopier.copyTable(table, backup).copiedFileCount()).isEqualTo(1);
    }

    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
    assertThat(new TableDropper(table).dropTable(false).unknownLocations()).isEmpty();
  }

  /** Another tool's restore after a drop leaves pointer numbers below the tombstone's. */
  @Test
  void lostPointerIsDetectedBelowTombstoneNumber() {
    fixture.commitJob("first", APPEND, "a");
    new VersionManager(table).createTag("audit", null, false);
    Tombstone.advanceNumber(table, Tombstone.read(table), 10);
    fixture.store.deleteObjects(List.of(table.getLayout().getPointer()));

    assertFailure(
        () -> fixture.commitJob("second", APPEND, "b"),
        ErrorCode.CORRUPT_DATA,
        "stagewrite repair");

    new TableRepairer(table).restorePointer(false);
    fixture.commitJob("second", APPEND, "b");
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void copyDoesNotReusePointerNumberAfterTombstoneIsDeleted() {
    createTombstone();
    RestoreTest.appendRow(backup, "first");
    TableCopier.copyTable(backup, table);
    long number = table.loadHead().getNumber();
    fixture.store.deleteObjects(List.of(table.getLayout().getTombstone()));
    RestoreTest.appendRow(backup, "second");

    assertThat(TableCopier.copyTable(backup, table).copiedFileCount()).isEqualTo(1);
    assertThat(table.loadHead().getNumber()).isEqualTo(number + 1);
  }

  @Test
  void cleanupAtAnyRequestOfFailbackKeepsFiles() {
    createTombstone();
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(table, backup);
    RestoreTest.appendRow(backup, "second");
    Table collected =
        fixture.openHandle(
            (operation, location, request) -> {
              new GarbageCollector(table).collectJob("first", false);
              return request.get();
            });

    assertThat(TableCopier.copyTable(backup, collected).copiedFileCount()).isEqualTo(1);
    assertThat(fixture.readRows()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data/first/", "data/second/", "metadata/first/", "metadata/second/"})
  void copyRepairsTableWithRestoredAndOwnFiles(String lostPrefix) {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(table, backup);
    new TableDropper(table).dropTable(false);
    TableCopier.copyTable(backup, table);
    fixture.commitJob("second", APPEND, "b");
    TableCopier.copyTable(table, backup);
    fixture
        .store
        .getObjects()
        .keySet()
        .removeIf(location -> location.uri().startsWith(TestTable.LOCATION + "/" + lostPrefix));

    TableCopier.copyTable(backup, table);

    assertThat(fixture.readVersion(1)).containsExactly("a");
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void copyOfSameUpdateWritesNoRecordAheadOfPointer() {
    createTombstone();
    List.of("a", "b", "c").forEach(row -> fixture.commitJob(row, APPEND, row));
    TableCopier.copyTable(table, backup);
    TableCopier.copyTable(backup, table);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");

    new TableDropper(table).dropTable(false);
    TableCopier.copyTable(backup, table);
    TableCopier.copyTable(table, backup);
    for (int index = 0; index < 10; index++) {
      RestoreTest.appendRow(backup, "own-" + index);
    }
    assertThat(backup.loadHead().getCurrentVersion()).isEqualTo(13);
  }

  @Test
  void pointerBeforeFailbackIsDetectedWhenItIsRestored() {
    createTombstone();
    fixture.commitJob("first", APPEND, "a");
    byte[] pointer = fixture.store.readObject(table.getLayout().getPointer());
    TableCopier.copyTable(table, backup);
    RestoreTest.appendRow(backup, "second");
    TableCopier.copyTable(backup, table);

    table.writeFile(table.getLayout().getPointer(), pointer);

    assertFailure(table::findHead, ErrorCode.CORRUPT_DATA, "stagewrite repair");
  }

  private void createTombstone() {
    fixture.commitJob("dropped", APPEND, "x");
    new TableDropper(table).dropTable(false);
  }

  @Test
  void lostPointerIsDetectedAfterDropAndInCopy() {
    fixture.commitJob("first", APPEND, "a");
    new TableDropper(table).dropTable(false);
    assertThat(fixture.commitJob("first", APPEND, "b").version()).isEqualTo(1);
    TableCopier.copyTable(table, backup);

    for (Table damaged : List.of(table, backup)) {
      fixture.store.deleteObjects(List.of(damaged.getLayout().getPointer()));
      assertFailure(damaged::findHead, ErrorCode.CORRUPT_DATA, "stagewrite repair");
      assertThat(new TableRepairer(damaged).restorePointer(false).version()).isEqualTo(1);
    }
  }
}
