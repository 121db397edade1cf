package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.status.JobSummary;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.junit.jupiter.api.Test;

/** Uses appends, in which a second publication would double the rows. */
class AmbiguousCommitTest {
  private final TestTable fixture = new TestTable();

  @Test
  void publishesOnceWhenEveryWriteIsAppliedAndThenResent() {
    fixture.fault =
        (operation, location, request) -> {
          assertThat(operation).isNotEqualTo(Operation.DELETE);
          request.get();
          return request.get();
        };
    assertThat(fixture.commitJob("first", APPEND, "a", "b", "c").version()).isEqualTo(1);
    assertThat(fixture.commitJob("second", APPEND, "d").version()).isEqualTo(2);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void publishesAtMostOnceAfterCrashBeforeOrAfterAnyRequest() {
    for (boolean isAborted : new boolean[] {false, true}) {
      AtomicBoolean wasReached = new AtomicBoolean(true);
      for (int step = 0; wasReached.get(); step++) {
        TestTable run = new TestTable();
        Job job = run.stageJob("job", APPEND, "a", "b", "c");
        AtomicInteger remainingCount = new AtomicInteger(step);
        Runnable crash =
            () -> {
              if (remainingCount.getAndDecrement() == 0) {
                throw new OutOfMemoryError("Injected crash");
              }
            };
        run.fault =
            (operation, location, request) -> {
              crash.run();
              Object result = request.get();
              crash.run();
              return result;
            };
        wasReached.set(catchThrowable(new Committer(job)::commitJob) instanceof OutOfMemoryError);
        run.fault = TestTable.NO_FAULT;
        assertThat(run.readRows()).isIn(List.of(), List.of("a", "b", "c"));
        boolean isCommitted =
            isAborted
                ? job.getStateMachine().abortJob("test").result() != null
                : new Committer(job).commitJob().version() == 1;
        new GarbageCollector(run.table).collectTable(false);
        assertThat(run.readRows())
            .as("step %d", step)
            .isEqualTo(isCommitted ? List.of("a", "b", "c") : List.of());
      }
    }
  }

  /** Returns a job whose pointer update failed 20 s ago. */
  private Job createUnresolvedIntent() {
    Job job = fixture.stageJob("job", APPEND, "a");
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT && location.uri().endsWith("version-hint.text")) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
    assertFailure(new Committer(job)::commitJob, ErrorCode.OUTCOME_UNKNOWN);
    fixture.fault = TestTable.NO_FAULT;
    fixture.advanceClock(Duration.ofSeconds(20));
    return job;
  }

  @Test
  void resolutionOfFirstIntentDoesNotRestoreDroppedTable() {
    Job job = createUnresolvedIntent();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT && location.uri().contains("/metadata/")) {
            fixture.fault = TestTable.NO_FAULT;
            new TableDropper(fixture.table).dropTable(false);
          }
          return request.get();
        };

    assertThatThrownBy(new Committer(job)::commitJob).isInstanceOf(StagewriteException.class);

    assertThat(fixture.table.findHead()).isEmpty();
  }

  @Test
  void intentIsDatedAtItsResolution() {
    fixture.commitJob("base", APPEND);
    Job job = createUnresolvedIntent();
    PointerUpdate intent = job.getStateMachine().readState().state().intent();
    long retryMillis = fixture.table.getEnvironment().clock().millis();

    new Committer(job).commitJob();

    assertThat(fixture.table.applyUpdate(intent)).isFalse();
    new GarbageCollector(fixture.table).collectTable(false);
    BaseTable table = fixture.loadIcebergTable();
    assertThat(table.currentSnapshot().timestampMillis()).isGreaterThanOrEqualTo(retryMillis);
    assertThat(table.history().get(1).timestampMillis())
        .isEqualTo(table.currentSnapshot().timestampMillis());
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void publishesOnceWhenRivalCommitsExpiresAndCleansAtAnyStep() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      TestTable run = new TestTable();
      run.commitJob("base", APPEND, "base");
      Job job = run.stageJob("job", APPEND, "a", "b", "c");
      Job paused =
          Job.load(
              run.openHandle(
                  TestTable.runAtStep(
                      step + 2,
                      wasReached,
                      () -> {
                        new Committer(job).commitJob();
                        run.commitJob("later", APPEND, "later");
                        new VersionManager(run.table).expireVersions(Duration.ZERO, 1, false);
                        new GarbageCollector(run.table).collectTable(false);
                      })),
              "job");
      assertThat(new Committer(paused).commitJob().version()).as("step %d", step).isEqualTo(2);
      assertThat(run.readRows())
          .filteredOn(row -> !row.equals("later"))
          .containsExactly("a", "b", "base", "c");
    }
  }

  @Test
  void ignoresPointerWriteThatLandsAfterItsResolution() {
    Job job = fixture.stageJob("job", APPEND, "a");
    List<Supplier<Object>> heldRequests = new ArrayList<>();
    failPointerWrite(heldRequests::add);
    assertFailure(new Committer(job)::commitJob, ErrorCode.OUTCOME_UNKNOWN, "job commit");
    assertThat(job.getStateMachine().abortJob("test").status())
        .isEqualTo(JobState.Status.COMMITTED);
    assertThat(heldRequests.get(0).get()).isEqualTo(Optional.empty());
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void findsLostCommitBelowLaterVersionsAndAfterRollbackAndExpiry() {
    fixture.commitJob("base", APPEND, "base");
    Job job = fixture.stageJob("job", APPEND, "a");
    failPointerWrite(Supplier::get);
    assertFailure(new Committer(job)::commitJob, ErrorCode.OUTCOME_UNKNOWN);
    JobInspector inspector = new JobInspector(fixture.table);
    assertThat(inspector.findOutcome("job"))
        .map(JobState::status)
        .contains(JobState.Status.COMMITTED);
    assertThat(job.getStateMachine().readState().state().status())
        .isEqualTo(JobState.Status.COMMITTING);
    VersionManager manager = new VersionManager(fixture.table);
    manager.rollBack(1, false);
    fixture.commitJob("later", APPEND, "later");
    manager.expireVersions(Duration.ZERO, 1, false);
    assertThat(new Committer(job).commitJob().version()).isEqualTo(2);
    assertThat(inspector.summarizeJob("job").status()).isEqualTo(JobSummary.Status.ROLLED_BACK);
    assertThat(fixture.readRows()).containsExactly("base", "later");
  }

  /** Fails the next pointer write, after passing it to {@code handler}. */
  private void failPointerWrite(Consumer<Supplier<Object>> handler) {
    fixture.fault =
        (operation, location, request) -> {
          if (operation != Operation.PUT
              || !location.equals(fixture.table.getLayout().getPointer())) {
            return request.get();
          }
          fixture.fault = TestTable.NO_FAULT;
          handler.accept(request);
          throw TestTable.createOutage();
        };
  }
}
