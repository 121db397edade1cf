package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DropMarker;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableDropperTest {
  private TestTable fixture = new TestTable();

  @Test
  void deletesOnlyItsOwnObjectsAndFreesJobIds() {
    fixture.commitJob("first", APPEND, "a");
    fixture.stageJob("open", APPEND, "b");
    Location foreignFile = TestTable.LOCATION.resolve("data/events/0.parquet");
    int objectCount = fixture.listPaths("").size();
    fixture.table.writeFile(foreignFile, new byte[1]);
    assertThat(new TableDropper(fixture.table).dropTable(true).deletedObjectCount())
        .isEqualTo(objectCount);
    assertThat(fixture.readRows()).containsExactly("a");
    assertThat(new TableDropper(fixture.table).dropTable(false).unknownLocations())
        .containsExactly(foreignFile);
    assertThat(fixture.listPaths("")).containsExactly("_dropped", "data/events/0.parquet");
    assertFailure(
        () -> new TableDropper(fixture.table).dropTable(false),
        ErrorCode.INVALID_INPUT,
        "No Stagewrite table");
    assertThat(fixture.commitJob("first", APPEND, "c").version()).isEqualTo(1);
    assertThat(fixture.readRows()).containsExactly("c");
  }

  @Test
  void deletesStateThatItsOwnAbortHidesFromListings() {
    fixture.commitJob("first", APPEND, "a");
    fixture.stageJob("open", APPEND, "b");
    Location state = fixture.table.getLayout().getJobState("open");
    // Another process rewrites the state during the first wait for the staleness bound.
    AtomicInteger remainingWaitCount = new AtomicInteger(2);
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.GET_STALENESS) {
            remainingWaitCount.decrementAndGet();
          } else if (operation == Operation.PUT && location.equals(state)) {
            remainingWaitCount.set(1);
          }
          Object response = request.get();
          return response instanceof ListPage page && remainingWaitCount.get() > 0
              ? new ListPage(
                  page.objects().stream()
                      .filter(object -> !object.location().equals(state))
                      .toList(),
                  page.prefixes().stream()
                      .filter(prefix -> prefix.relativize(state).isEmpty())
                      .toList(),
                  null)
              : response;
        };
    new TableDropper(fixture.table).dropTable(false);
    assertThat(fixture.listPaths("")).containsExactly("_dropped");
  }

  @Test
  void interruptedDropRefusesOtherCommandsUntilItIsRepeated() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      Table table =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    throw TestTable.createOutage();
                  }));
      try {
        new TableDropper(table).dropTable(false);
      } catch (StagewriteException e) {
        if (fixture.listPaths("_dropping").isEmpty()) {
          assertThat(fixture.readRows()).containsExactly("a");
        } else if (!DropMarker.isActive(fixture.table)) {
          assertThat(fixture.listPaths("")).containsExactly("_dropped", "_dropping");
        } else {
          assertFailure(
              () -> fixture.openJob("next", APPEND, 1),
              ErrorCode.INVALID_INPUT,
              "is being dropped");
          assertFailure(
              () -> new GarbageCollector(fixture.table).collectTable(false),
              ErrorCode.INVALID_INPUT,
              "is being dropped");
          assertFailure(
              () -> new TableRepairer(fixture.table).restorePointer(false),
              ErrorCode.INVALID_INPUT,
              "is being dropped");
        }
        new TableDropper(fixture.table).dropTable(false);
      }
      assertThat(fixture.listPaths("")).containsExactly("_dropped");
    }
  }

  @Test
  void commitThatRacesWithDropLeavesNoPointer() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      fixture.stageJob("racing", APPEND, "b");
      Table table =
          fixture.openHandle(
              TestTable.runAtStep(
                  step, wasReached, () -> new TableDropper(fixture.table).dropTable(false)));
      try {
        new Committer(Job.load(table, "racing")).commitJob();
      } catch (StagewriteException e) {
        assertThat(wasReached).isTrue();
      }
      if (wasReached.get()) {
        assertThat(fixture.readRows()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata/version-hint.text", "_states/first/state"})
  void deleteThatIsDelayedAcrossAnotherDropSparesNextTable(String delayedPath) {
    fixture.commitJob("first", APPEND, "a");
    AtomicBoolean wasDelayed = new AtomicBoolean();
    Table paused =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.DELETE
                  && location.equals(TestTable.LOCATION.resolve(delayedPath))
                  && !wasDelayed.getAndSet(true)) {
                new TableDropper(fixture.table).dropTable(false);
                fixture.commitJob("first", APPEND, "b");
              }
              return request.get();
            });

    new TableDropper(paused).dropTable(false);

    assertThat(wasDelayed).isTrue();
    assertThat(fixture.listPaths("")).contains(delayedPath);
    assertThat(fixture.commitJob("second", APPEND, "c").version()).isEqualTo(2);
    assertThat(fixture.readRows()).containsExactlyInAnyOrder("b", "c");
  }

  @ParameterizedTest
  @CsvSource({"s3://warehouse/invoices/a/b,inside table", "s3://warehouse,is a namespace"})
  void refusesNestedTable(String location, String expectedMessage) {
    fixture.commitJob("first", APPEND, "a");
    Table nested = Table.at(fixture.table.getEnvironment(), Location.parse(location));
    assertFailure(
        () ->
            new JobOpener(nested).openJob("job", Map.of(), head -> TestTable.defineAppend(head, 1)),
        ErrorCode.INVALID_INPUT,
        expectedMessage,
        TestTable.LOCATION.uri());
  }
}
