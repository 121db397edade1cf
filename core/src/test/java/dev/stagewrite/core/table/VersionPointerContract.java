package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What jobs can rely on with every kind of {@link VersionPointer}. */
abstract class VersionPointerContract {
  /** Returns a fixture for a table that does not exist yet. */
  abstract TestTable createFixture();

  @Test
  void publishesEachModeAsOneVersion() {
    TestTable fixture = createFixture();
    assertThat(fixture.commitJob("first", APPEND, "eu:1", "us:1").version()).isEqualTo(1);
    fixture.commitJob("second", APPEND, "eu:2");
    assertThat(fixture.commitJob("third", OVERWRITE_PARTITIONS, "eu:3").removedRowCount())
        .isEqualTo(2);
    Schema otherSchema = new Schema(Types.NestedField.optional(1, "port", Types.StringType.get()));
    Job job = fixture.openJob("fourth", OVERWRITE, otherSchema, 1, "port");
    stageBatch(job, 0, "oslo:4");
    assertThat(new Committer(job).commitJob().removedRowCount()).isEqualTo(2);
    fixture.commitJob("fifth", OVERWRITE, "5");
    assertThat(fixture.readVersion(2)).containsExactly("eu:1", "eu:2", "us:1");
    assertThat(fixture.readVersion(3)).containsExactly("eu:3", "us:1");
    assertThat(fixture.readVersion(4)).containsExactly("oslo:4");
    assertThat(fixture.readRows()).containsExactly("5");
  }

  @Test
  void setsPropertiesAndFormatVersionWithTheCommit() {
    TestTable fixture = createFixture();
    fixture.commitJob("first", APPEND, "a");
    Job job =
        new JobOpener(fixture.table)
            .openJob(
                "second",
                Map.of(),
                head ->
                    TestTable.defineAppend(head, 1)
                        .withProperties(Map.of("owner", "billing", "format-version", "3")))
            .job();
    stageBatch(job, 0, "b");
    new Committer(job).commitJob();
    assertThat(fixture.table.loadHead().metadata().properties()).containsEntry("owner", "billing");
    assertThat(fixture.table.loadHead().metadata().nextRowId()).isEqualTo(2);
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesCommitThatStoppedAtAnyRequest(boolean shouldAbort) {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      TestTable fixture = createFixture();
      fixture.commitJob("base", APPEND, "a");
      Job job = fixture.stageJob("job", APPEND, "b");
      Table stopping =
          fixture.openHandle(
              TestTable.runAtStep(
                  step,
                  wasReached,
                  () -> {
                    throw new Error("Injected crash");
                  }));
      catchThrowable(() -> new Committer(Job.load(stopping, "job")).commitJob());
      boolean isCommitted =
          (shouldAbort
                  ? job.getStateMachine().abortJob("test").result()
                  : new Committer(job).commitJob())
              != null;
      new GarbageCollector(fixture.table).collectTable(false);
      assertThat(fixture.readRows())
          .as("step %d", step)
          .isEqualTo(isCommitted ? List.of("a", "b") : List.of("a"));
    }
  }

  @Test
  void rebasesAppendAndRefusesOverwriteAfterRivalAtAnyRequest() {
    for (WriteMode mode : List.of(APPEND, OVERWRITE)) {
      AtomicBoolean wasReached = new AtomicBoolean(true);
      for (int step = 0; wasReached.get(); step++) {
        TestTable fixture = createFixture();
        fixture.stageJob("job", mode, "a");
        Committer rival = new Committer(fixture.stageJob("rival", APPEND, "b"));
        Table paused = fixture.openHandle(TestTable.runAtStep(step, wasReached, rival::commitJob));
        Throwable failure =
            catchThrowable(() -> new Committer(Job.load(paused, "job")).commitJob());
        boolean isRefused = rival.commitJob().version() == 1 && mode == OVERWRITE;
        assertThat(failure == null ? null : StagewriteException.getCodeOf(failure))
            .isEqualTo(isRefused ? ErrorCode.CONFLICT : null);
        assertThat(fixture.readRows()).isEqualTo(isRefused ? List.of("b") : List.of("a", "b"));
      }
    }
  }

  @Test
  void collectsOnlyLosingAttemptsAndAbortedJobs() {
    TestTable fixture = createFixture();
    Job job = fixture.stageJob("job", APPEND, "a");
    Location loser = TestTable.writeRow(job.startAttempt(0), "loser").location();
    new Committer(job).commitJob();
    Job aborted = fixture.openJob("aborted", APPEND, 2);
    Location abandoned = stageBatch(aborted, 0, "abandoned").files().get(0).location();
    assertFailure(() -> new Committer(aborted).commitJob(), ErrorCode.FRAGMENTS_MISSING);
    aborted.getStateMachine().abortJob("test");
    Job open = fixture.stageJob("open", APPEND, "b");
    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.store.getObjects()).doesNotContainKeys(loser, abandoned);
    new Committer(open).commitJob();
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  @Test
  void commitThatStallsAtItsIntentIsDatedAfterIt() {
    TestTable fixture = createFixture();
    fixture.commitJob("base", APPEND, "a");
    Job job = fixture.stageJob("job", APPEND, "b");
    AtomicLong stallEndMillis = new AtomicLong();
    fixture.fault =
        (operation, location, request) -> {
          if (operation == Operation.PUT
              && location.equals(fixture.table.getLayout().getJobState("job"))) {
            fixture.fault = TestTable.NO_FAULT;
            fixture.advanceClock(Duration.ofSeconds(6));
            stallEndMillis.set(fixture.table.getEnvironment().clock().millis());
          }
          return request.get();
        };

    new Committer(job).commitJob();

    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.table.loadHead().metadata().currentSnapshot().timestampMillis())
        .isGreaterThanOrEqualTo(stallEndMillis.get());
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }
}
