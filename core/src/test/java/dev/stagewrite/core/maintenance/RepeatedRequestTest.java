package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 27: a delayed or repeated request of a dropped table does nothing to the next one. */
class RepeatedRequestTest {
  private TestTable fixture = new TestTable();

  /** Each request is sent twice, as after a timeout, and the second response counts. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropThatPausesAtAnyRequestSparesNextTable(boolean isRestored) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      String uuid = getUuid();
      Table backup = Table.at(fixture.table.getEnvironment(), Location.parse("s3://backup/t"));
      TableCopier.copyTable(fixture.table, backup);
      TestTable.Fault pause =
          TestTable.runAtStep(
              step,
              wasReached,
              () -> {
                new TableDropper(fixture.table).dropTableWithUuid(uuid);
                if (isRestored) {
                  TableCopier.copyTable(backup, fixture.table);
                } else {
                  fixture.commitJob("other", APPEND, "a");
                }
              });
      Table paused =
          fixture.openHandle(
              (operation, location, request) -> {
                Object response = pause.sendRequest(operation, location, request);
                return operation == Operation.PUT ? request.get() : response;
              });

      new TableDropper(paused).dropTableWithUuid(uuid);

      // A restored table has the same UUID, so a drop that has read nothing yet applies to it.
      if (wasReached.get() && !(isRestored && step == 0)) {
        fixture.commitJob("second", APPEND, "b");
        assertThat(fixture.readRows()).as("step=%d", step).containsExactly("a", "b");
      }
    }
    assertThat(fixture.readRows()).isEmpty();
  }

  /** The next table reuses the source's job ids. A delayed creation of a state is a known issue. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void copyThatPausesAcrossADropSparesNextTable(boolean isUpdate, boolean isCreatedDuringPause) {
    Table earlier = Table.at(fixture.table.getEnvironment(), Location.parse("s3://earlier/t"));
    Table source = Table.at(fixture.table.getEnvironment(), Location.parse("s3://source/t"));
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, earlier);
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    TableCopier.copyTable(fixture.table, source);
    new TableDropper(fixture.table).dropTable(false);
    if (isUpdate) {
      TableCopier.copyTable(earlier, fixture.table);
    }
    Map<Location, StoredObject> initialObjects = Map.copyOf(fixture.store.getObjects());
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture.store.getObjects().clear();
      fixture.store.getObjects().putAll(initialObjects);
      AtomicBoolean isDropped = new AtomicBoolean();
      TestTable.Fault pause =
          TestTable.runAtStep(
              step,
              wasReached,
              () -> {
                isDropped.set(!JobStateMachine.listJobIds(fixture.table).isEmpty());
                if (isDropped.get()) {
                  new TableDropper(fixture.table).dropTable(false);
                  if (isCreatedDuringPause) {
                    fixture.commitJob("first", APPEND, "x");
                  }
                }
              });
      Table paused =
          fixture.openHandle(
              (operation, location, request) ->
                  isDelayedWrite(operation, location)
                      ? pause.sendRequest(operation, location, request)
                      : request.get());

      Throwable failure = catchThrowable(() -> TableCopier.copyTable(source, paused));

      assertThat(failure != null).as("step=%d: %s", step, failure).isEqualTo(isDropped.get());
      if (isDropped.get()) {
        if (!isCreatedDuringPause) {
          fixture.commitJob("first", APPEND, "x");
        }
        fixture.commitJob("second", APPEND, "y");
        new GarbageCollector(fixture.table).collectTable(false);
        assertThat(fixture.readRows()).as("step=%d", step).containsExactly("x", "y");
      }
    }
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  /** Selects every PUT but the creation of a state, which no condition can tie to one table. */
  private boolean isDelayedWrite(Operation operation, Location location) {
    return operation == Operation.PUT
        && !(location.getName().endsWith("state") && fixture.store.headObject(location).isEmpty());
  }

  /** A store that ignores the condition of a delete applies it to any pointer. */
  @Test
  void knownIssueDelayedDeleteWithoutConditionSparesNextPointer() {
    fixture.commitJob("first", APPEND, "a");
    List<Location> deletedPointers = new ArrayList<>();
    Table recording =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.DELETE && location.getName().equals("version-hint.text")) {
                deletedPointers.add(location);
              }
              return request.get();
            });
    new TableDropper(recording).dropTable(false);
    fixture.commitJob("second", APPEND, "b");

    fixture.store.deleteObjects(deletedPointers);

    assertThatThrownBy(() -> assertThatCode(fixture.table::loadHead).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class);
    new TableRepairer(fixture.table).restorePointer(false);
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void repeatedMarkerNeitherRefusesNorDropsNextTable() {
    fixture.commitJob("first", APPEND, "a");
    String uuid = getUuid();
    List<Supplier<Object>> requests = recordRequests("_dropping");
    new TableDropper(fixture.table).dropTableWithUuid(uuid);
    fixture.commitJob("first", APPEND, "b");

    requests.get(0).get();
    new TableDropper(fixture.table).dropTableWithUuid(uuid);

    assertThat(fixture.readRows()).containsExactly("b");
    assertThat(new TableRepairer(fixture.table).restorePointer(false).version()).isEqualTo(1);
    new TableDropper(fixture.table).dropTableWithUuid(getUuid());
    assertThat(fixture.listPaths("")).containsExactly("_dropped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedFirstPointerUpdateLeavesLocationWithoutTable(boolean isDuringNextJob) {
    List<Supplier<Object>> requests = recordRequests("version-hint.text");
    fixture.commitJob("first", APPEND, "a");
    new TableDropper(fixture.table).dropTable(false);
    if (isDuringNextJob) {
      fixture.stageJob("first", APPEND, "b");
    }

    requests.get(0).get();

    assertThat(fixture.table.findHead()).isEmpty();
    assertThat(fixture.commitJob("first", APPEND, "b").version()).isEqualTo(1);
    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void finishesInterruptedDropOfEarlierRelease() {
    fixture.commitJob("first", APPEND, "a");
    fixture.table.writeFile(
        fixture.table.getLayout().getDropMarker(), new UUID(1, 2).toString().getBytes(UTF_8));
    fixture.table.writeFile(
        fixture.table.getLayout().getTombstone(),
        ReleasedFormat.encodeRecord(2, Map.of("lastPointerNumber", 2)));
    assertFailure(fixture.table::findHead, ErrorCode.INVALID_INPUT, "is being dropped");

    new TableDropper(fixture.table).dropTableWithUuid(null);

    assertThat(fixture.listPaths("")).containsExactly("_dropped");
  }

  private String getUuid() {
    return fixture.table.loadHead().metadata().uuid();
  }

  private List<Supplier<Object>> recordRequests(String name) {
    List<Supplier<Object>> requests = new ArrayList<>();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT && location.getName().equals(name)) {
            requests.add(request);
          }
          return request.get();
        };
    return requests;
  }
}
