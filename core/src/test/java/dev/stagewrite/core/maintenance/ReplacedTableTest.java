package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pauses maintenance at each request, while its table is dropped and the job ids are used again.
 */
class ReplacedTableTest {
  private static final Location BACKUP = Location.parse("s3://backup/invoices");

  private TestTable fixture = new TestTable();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupKeepsFilesOfNewJobWithSameId(boolean isWholeTable) {
    pauseAtEveryRequest(
        () -> fixture.commitJob("job", APPEND, "old"),
        table -> collectGarbage(table, isWholeTable),
        () -> fixture.commitJob("job", APPEND, "new"),
        () -> assertThat(fixture.readRows()).containsExactly("new"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupKeepsFilesOfNewOpenJobWithSameId(boolean isWholeTable) {
    pauseAtEveryRequest(
        () -> {
          fixture.stageJob("job", APPEND, "old");
          new JobStateMachine(fixture.table, "job").abortJob("test");
        },
        table -> collectGarbage(table, isWholeTable),
        () -> fixture.stageJob("job", APPEND, "new"),
        () -> {
          new Committer(Job.load(fixture.table, "job")).commitJob();
          assertThat(fixture.readRows()).containsExactly("new");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"rollback", "expire", "tag", "untag"})
  void changeOfVersionsSparesNextTable(String command) {
    Runnable createTable =
        () -> {
          fixture.commitJob("first", APPEND, "a");
          new VersionManager(fixture.table).createTag("audit", null, false);
          fixture.commitJob("second", APPEND, "b");
          fixture.commitJob("third", APPEND, "c");
        };
    createTable.run();
    AtomicReference<String> expectedPointer = new AtomicReference<>();
    VersionManager paused =
        new VersionManager(
            fixture.openHandle(
                (operation, location, request) -> {
                  if (operation == Operation.PUT
                      && location.equals(fixture.table.getLayout().getPointer())
                      && expectedPointer.get() == null) {
                    new TableDropper(fixture.table).dropTable(false);
                    createTable.run();
                    expectedPointer.set(fixture.table.loadHead().pointerValue());
                  }
                  return request.get();
                }));

    assertFailure(
        () -> {
          switch (command) {
            case "rollback" -> paused.rollBack(1, false);
            case "expire" -> paused.expireVersions(Duration.ZERO, 1, false);
            case "tag" -> paused.createTag("invoiced", null, false);
            default -> paused.deleteTag("audit", false);
          }
        },
        ErrorCode.CONFLICT,
        "was dropped");
    assertThat(fixture.table.loadHead().pointerValue()).isEqualTo(expectedPointer.get());
  }

  @Test
  void cleanupKeepsFilesOfRestoredCopy() {
    fixture.commitJob("job", APPEND, "a");
    Table backup = Table.at(fixture.table.getEnvironment(), BACKUP);
    TableCopier.copyTable(fixture.table, backup);
    fixture.commitJob("second", OVERWRITE, "b");
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    AtomicBoolean isReplaced = new AtomicBoolean();
    Table paused =
        fixture.openHandle(
            (operation, location, request) -> {
              if (operation == Operation.LIST
                  && location.uri().endsWith("/data/job")
                  && !isReplaced.getAndSet(true)) {
                new TableDropper(fixture.table).dropTable(false);
                TableCopier.copyTable(backup, fixture.table);
              }
              return request.get();
            });

    assertFailure(() -> collectGarbage(paused, true), ErrorCode.CONFLICT, "dropped, restored");
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void expiryDoesNotCommitNewJobWithSameId() {
    pauseAtEveryRequest(
        () ->
            List.of("first", "job", "last")
                .forEach(jobId -> fixture.commitJob(jobId, APPEND, "old")),
        table -> new VersionManager(table).expireVersions(Duration.ZERO, 1, false),
        () -> {
          fixture.commitJob("first", APPEND, "a");
          fixture.stageJob("job", APPEND, "b");
        },
        () ->
            assertThat(new JobStateMachine(fixture.table, "job").readState().state().status())
                .isEqualTo(JobState.Status.OPEN));
  }

  @Test
  void copyDoesNotFollowSourceThatWasCreatedAgain() {
    pauseAtEveryRequest(
        () -> {
          fixture.commitJob("first", APPEND, "a");
          TableCopier.copyTable(fixture.table, Table.at(fixture.table.getEnvironment(), BACKUP));
          fixture.commitJob("second", APPEND, "b");
        },
        table -> TableCopier.copyTable(table, Table.at(fixture.table.getEnvironment(), BACKUP)),
        () -> fixture.commitJob("other", APPEND, "c"),
        () ->
            assertThat(
                    Table.at(fixture.table.getEnvironment(), BACKUP)
                        .loadHead()
                        .hasPublished("first"))
                .isTrue());
  }

  private static void collectGarbage(Table table, boolean isWholeTable) {
    if (isWholeTable) {
      new GarbageCollector(table).collectTable(false);
    } else {
      new GarbageCollector(table).collectJob("job", false);
    }
  }

  private void pauseAtEveryRequest(
      Runnable createTable, Consumer<Table> command, Runnable createAgain, Runnable checkTable) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      createTable.run();
      Runnable replaceTable =
          () -> {
            new TableDropper(fixture.table).dropTable(false);
            createAgain.run();
          };
      try {
        command.accept(fixture.openHandle(TestTable.runAtStep(step, wasReached, replaceTable)));
      } catch (StagewriteException e) {
        assertThat(wasReached).as(e.getMessage()).isTrue();
      }
      if (wasReached.get()) {
        checkTable.run();
      }
    }
  }
}
