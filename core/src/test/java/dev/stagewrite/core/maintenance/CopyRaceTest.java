package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs and maintenance that run beside a copy, or after one that failed. */
class CopyRaceTest {
  private static final Location BACKUP = Location.parse("s3://backup/of/invoices");

  private TestTable fixture = new TestTable();

  @ParameterizedTest
  @ValueSource(strings = {"same version", "other version", "aborted"})
  void keepsStateOfJobThatTargetCommitsAtAnyRequest(String sourceOutcome) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      TableCopier.copyTable(fixture.table, openBackup());
      if (!sourceOutcome.equals("same version")) {
        fixture.commitJob("other", APPEND, "b");
      }
      Job job = fixture.stageJob("second", APPEND, "c");
      if (sourceOutcome.equals("aborted")) {
        job.getStateMachine().abortJob("test");
      } else {
        new Committer(job).commitJob();
      }
      Map<String, JobState> expectedStates = new HashMap<>();
      Runnable commitInTarget =
          () -> {
            if (openBackup().loadHead().getCurrentVersion() == 1 && commitInBackup("second")) {
              expectedStates.putAll(new JobInspector(openBackup()).listStates());
            }
          };
      Table target = fixture.openHandle(TestTable.runAtStep(step, wasReached, commitInTarget));

      Throwable failure =
          catchThrowable(
              () ->
                  TableCopier.copyTable(fixture.table, Table.at(target.getEnvironment(), BACKUP)));

      assertThat(failure == null).isEqualTo(expectedStates.isEmpty());
      assertThat(new JobInspector(openBackup()).listStates().entrySet())
          .containsAll(expectedStates.entrySet());
    }
  }

  @Test
  void repairIgnoresMetadataOfFailedCopyWhoseJobTheTargetRanItself() {
    fixture.commitJob("expired", APPEND, "a");
    fixture.commitJob("first", APPEND, "b");
    TableCopier.copyTable(fixture.table, openBackup());
    new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
    fixture.advanceClock(Duration.ofMinutes(1));
    fixture.commitJob("second", APPEND, "c");
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT
              && location.equals(openBackup().getLayout().getPointer())) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertThatThrownBy(() -> TableCopier.copyTable(fixture.table, openBackup()))
        .isInstanceOf(StagewriteException.class);
    fixture.fault = TestTable.NO_FAULT;
    assertThat(commitInBackup("second")).isTrue();
    String expectedPointer = openBackup().loadHead().pointerValue();

    new TableRepairer(openBackup()).restorePointer(false);

    assertThat(openBackup().loadHead().pointerValue()).isEqualTo(expectedPointer);
  }

  @Test
  void repairRebuildsStateOfAnotherCopyForJobThatTheTableHas() {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.commitJob("other", APPEND, "b");
    fixture.commitJob("second", APPEND, "c");
    assertThat(commitInBackup("second")).isTrue();
    JobState expected = new JobStateMachine(openBackup(), "second").readState().state();
    openBackup()
        .writeFile(
            openBackup().getLayout().getJobState("second"),
            fixture.store.readObject(fixture.table.getLayout().getJobState("second")));

    assertThat(new TableRepairer(openBackup()).acceptPointer(false).discardedJobs()).isEmpty();

    JobState repaired = new JobStateMachine(openBackup(), "second").readState().state();
    assertThat(repaired.result()).isEqualTo(expected.result());
    assertThat(repaired.planId()).isEqualTo(expected.planId());
  }

  @Test
  void copiesPlanOfEveryVersionWheneverSourceIsCleaned() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      fixture = new TestTable();
      fixture.commitJob("first", APPEND, "a");
      fixture.commitJob("second", APPEND, "b");
      Runnable cleanSource =
          () -> {
            new VersionManager(fixture.table).expireVersions(Duration.ZERO, 1, false);
            new GarbageCollector(fixture.table).collectTable(false);
          };

      TableCopier.copyTable(
          fixture.openHandle(TestTable.runAtStep(step, wasReached, cleanSource)), openBackup());

      assertThat(openBackup().loadHead().metadata().snapshots())
          .map(snapshot -> CommitResult.of(snapshot).jobId())
          .allSatisfy(jobId -> assertThat(Job.load(openBackup(), jobId).getId()).isEqualTo(jobId));
    }
  }

  /** Release 0.4.0 left such a record in the backup of a restored table. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void numbersItsUpdateAboveRecordsThatAreAheadOfTheTarget(int commitCount) {
    fixture.commitJob("first", APPEND, "a");
    TableCopier.copyTable(fixture.table, openBackup());
    openBackup()
        .createPointerRecord(
            TableHead.formatPointerValue(
                3, TableHead.parseUpdateId(openBackup().loadHead().pointerValue())));

    for (int index = 0; index < commitCount; index++) {
      fixture.commitJob("later-" + index, APPEND, "b");
    }
    TableCopier.copyTable(fixture.table, openBackup());
    fixture.commitJob("last", APPEND, "c");
    TableCopier.copyTable(fixture.table, openBackup());

    assertThat(new TableRepairer(openBackup()).restorePointer(false).version())
        .isEqualTo(commitCount + 2);
    assertThat(commitInBackup("own")).isTrue();
  }

  /** Returns false if the id has already ended there. */
  private boolean commitInBackup(String jobId) {
    Job job =
        new JobOpener(openBackup())
            .openJob(jobId, Map.of(), head -> TestTable.defineAppend(head, 1))
            .job();
    if (job != null) {
      TestTable.stageBatch(job, 0, "d");
      new Committer(job).commitJob();
    }
    return job != null;
  }

  private Table openBackup() {
    return Table.at(fixture.table.getEnvironment(), BACKUP);
  }
}
