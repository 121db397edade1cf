package dev.stagewrite.core.job;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.status.JobSummary;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobTest {
  private final TestTable fixture = new TestTable();

  @Test
  void racingOpenersAdoptOnePlan() {
    AtomicBoolean wasReached = new AtomicBoolean(true);
    for (int step = 0; wasReached.get(); step++) {
      TestTable run = new TestTable();
      Set<String> planIds = new HashSet<>();
      Table table =
          run.openHandle(
              TestTable.runAtStep(
                  step, wasReached, () -> planIds.add(run.openJob("job", APPEND, 7).getPlanId())));
      planIds.add(requireNonNull(openJob(table, Map.of()).job()).getPlanId());
      assertThat(planIds).hasSize(1);
    }
  }

  @Test
  void reportsOutcomeForSameOptionsAndRefusesOthers() {
    Job job = requireNonNull(openJob(fixture.table, Map.of("sql", "A")).job());
    assertFailure(
        () -> openJob(fixture.table, Map.of("sql", "B")),
        ErrorCode.INVALID_INPUT,
        "sql was 'A' and is now 'B'");
    stageBatch(job, 0, "a");
    CommitResult result = new Committer(job).commitJob();
    assertThat(openJob(fixture.table, Map.of("sql", "A")).state().result()).isEqualTo(result);
    assertFailure(
        () -> openJob(fixture.table, Map.of("sql", "B")), ErrorCode.INVALID_INPUT, "COMMITTED");
  }

  @Test
  void reportsOutcomeOfJobWhosePlanIsDeletedWhileItIsResumed() {
    Job job = fixture.openJob("job", APPEND, 1);
    Table table =
        fixture.openHandle(
            TestTable.runAtStep(
                1,
                new AtomicBoolean(),
                () -> {
                  job.getStateMachine().abortJob("test");
                  new GarbageCollector(fixture.table).collectJob("job", false);
                }));
    assertThat(openJob(table, Map.of()).state().status()).isEqualTo(JobState.Status.ABORTED);
  }

  @Test
  void stagesNothingAfterFailedUpload() {
    Job job = fixture.openJob("job", APPEND, 1);
    Attempt attempt = job.startAttempt(0);
    TestTable.writeRow(attempt, "first half");
    fixture.fault =
        (operation, location, request) -> {
          throw TestTable.createOutage();
        };
    assertFailure(() -> TestTable.writeRow(attempt, "second half"), ErrorCode.STORE_UNAVAILABLE);
    fixture.fault = TestTable.NO_FAULT;
    assertFailure(attempt::stageFragment, ErrorCode.FAILURE, "1 of its 2 files");
    assertFailure(attempt::stageFragment, ErrorCode.FAILURE, "1 of its 2 files");
    assertThat(job.findFragment(0, null)).isEmpty();
  }

  @Test
  void refusesFileAfterStaging() {
    Attempt attempt = fixture.openJob("job", APPEND, 1).startAttempt(0);
    attempt.stageFragment();
    assertFailure(() -> TestTable.writeRow(attempt, "late"), ErrorCode.FAILURE, "already staged");
  }

  @Test
  void givesEveryAttemptItsOwnKeys() {
    fixture.openJob("job", APPEND, 1);
    IntStream.range(0, 600)
        .forEach(
            index ->
                stageBatch(
                    Job.load(Table.at(Environment.of(fixture.store), TestTable.LOCATION), "job"),
                    0,
                    "same"));
    assertThat(fixture.listPaths("data/")).hasSize(600);
  }

  @Test
  void refusesUnsafeIdsAndNewerRecords() {
    Stream.of("", "..", "a/b", "version-hint.text")
        .forEach(
            id ->
                assertFailure(
                    () -> fixture.openJob(id, APPEND, 1), ErrorCode.INVALID_INPUT, "Job id"));
    fixture.table.writeFile(
        fixture.table.getLayout().getJobState("job"), "{\"formatVersion\": 5}".getBytes(UTF_8));
    assertFailure(
        () -> Job.load(fixture.table, "job"), ErrorCode.UNSUPPORTED_FORMAT, "formatVersion=5");
  }

  @Test
  void summarizesJobsWithoutWriting() {
    fixture.commitJob("committed", APPEND, "a");
    fixture.advanceClock(Duration.ofSeconds(1));
    Job job = fixture.openJob("open", APPEND, 5);
    Committer committer = new Committer(job);
    IntStream.of(0, 1, 3).forEach(index -> committer.addFragment(stageBatch(job, index, "ab")));
    JobInspector inspector =
        new JobInspector(
            fixture.openHandle(
                (operation, location, request) -> {
                  assertThat(operation).isNotEqualTo(InterceptingObjectStore.Operation.PUT);
                  return request.get();
                }));
    assertThat(inspector.summarizeJob("open"))
        .extracting(
            JobSummary::stagedBatchCount,
            JobSummary::rowCount,
            JobSummary::sizeBytes,
            JobSummary::missingBatches)
        .containsExactly(3, 3L, 6L, "2, 4");
    assertThat(inspector.findOutcome("open")).isEmpty();
    assertThat(inspector.listJobs())
        .extracting(JobSummary::status)
        .containsExactly(JobSummary.Status.OPEN, JobSummary.Status.COMMITTED);
  }

  private static JobOpener.OpenedJob openJob(Table table, Map<String, String> options) {
    return new JobOpener(table)
        .openDerivedJob("job", options, head -> TestTable.defineAppend(head, 1));
  }
}
