package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager.RollbackReport;
import dev.stagewrite.systemtests.promises.Violation.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes a valid history in one way at a time, and expects the checker to name the broken promise.
 */
class HistoryCheckerTest {
  private static final String TABLE = "invoices";
  private static final JobSpecification FIRST = specifyJob("first", WriteMode.OVERWRITE, 1);
  private static final JobSpecification SECOND = specifyJob("second", WriteMode.APPEND, 2);
  private static final JobSpecification THIRD = specifyJob("third", WriteMode.OVERWRITE, 3);
  private static final Map<Long, String> JOBS = Map.of(1L, "first", 2L, "second", 3L, "third");
  private static final RowGroup GROUP = new RowGroup("third", 1, false);
  private final Map<RowGroup, RowDigest> rows = new HashMap<>(THIRD.computeExpectedRows());
  private final List<Event> events =
      new ArrayList<>(
          List.of(
              new Event.Submission(TABLE, FIRST),
              createAcknowledgment(FIRST, 1),
              new Event.Submission(TABLE, SECOND),
              createAcknowledgment(SECOND, 2),
              new Event.Submission(TABLE, THIRD),
              new Event.Planning(TABLE, "third", 2, 25),
              createAcknowledgment(THIRD, 3),
              new Event.Read(TABLE, Event.Source.POINTER, 40, 41, 3, JOBS, 3, rows, null, false),
              new Event.Inventory(TABLE, List.of())));

  private static JobSpecification specifyJob(String jobId, WriteMode mode, int factor) {
    return new JobSpecification(
        jobId, mode, factor, JobSpecification.Query.PROJECTION, Dataset.SMALL);
  }

  private static Event.Call createRollback(long previousVersion, long version, long endNanos) {
    return new Event.Call(
        TABLE,
        Event.Operation.ROLLBACK,
        null,
        version,
        endNanos - 1,
        endNanos,
        null,
        Json.MAPPER.valueToTree(new RollbackReport(false, previousVersion, version)),
        null);
  }

  private static Event.Read createLateRead(long version, JobSpecification job) {
    return new Event.Read(
        TABLE,
        Event.Source.POINTER,
        70,
        71,
        version,
        JOBS,
        version,
        job.computeExpectedRows(),
        null,
        false);
  }

  private static Event.Call createAcknowledgment(JobSpecification job, long version) {
    long rowCount =
        job.computeExpectedRows().values().stream().mapToLong(RowDigest::rowCount).sum();
    return new Event.Call(
        TABLE,
        Event.Operation.RUN,
        job.jobId(),
        null,
        0,
        version * 10,
        new CommitResult(job.jobId(), version, 12, rowCount, 12, 1, null),
        null,
        null);
  }

  private static Event.Call createFailure(Event.Operation operation, String jobId, ErrorCode code) {
    return new Event.Call(
        TABLE, operation, jobId, null, 50, 51, null, null, new Failure(code, "refused"));
  }

  private static Event.Read createReadOfFirstVersion(Event.Source source, long startNanos) {
    return new Event.Read(
        TABLE,
        source,
        startNanos,
        60,
        1,
        Map.of(1L, "first"),
        1,
        FIRST.computeExpectedRows(),
        null,
        false);
  }

  private List<Promise> findBrokenPromises(Event... addedEvents) {
    return HistoryChecker.findViolations(
            Stream.concat(events.stream(), Stream.of(addedEvents)).toList())
        .stream()
        .map(Violation::promise)
        .distinct()
        .toList();
  }

  @Test
  void acceptsValidHistoryFromItsFile(@TempDir Path directory) throws IOException {
    try (History history = new History(directory.resolve("history.jsonl"))) {
      events.forEach(history::addEvent);
    }
    assertThat(History.readEvents(directory.resolve("history.jsonl"))).isEqualTo(events);
    assertThat(findBrokenPromises(createReadOfFirstVersion(Event.Source.CATALOG, 15))).isEmpty();
  }

  @Test
  void findsMixOfTwoVersions() {
    rows.putAll(SECOND.computeExpectedRows());
    assertThat(findBrokenPromises()).containsExactly(Promise.P1);
  }

  @Test
  void findsDoubledRows() {
    rows.merge(GROUP, rows.get(GROUP), RowDigest::addRows);
    assertThat(findBrokenPromises()).containsExactly(Promise.P2);
  }

  @Test
  void findsOtherRowsWithTheSameCount() {
    rows.put(GROUP, new RowDigest(rows.get(GROUP).rowCount(), rows.get(GROUP).checksum() + 1));
    assertThat(findBrokenPromises()).containsExactly(Promise.P2);
  }

  @Test
  void findsJobThatWasPublishedTwice() {
    assertThat(findBrokenPromises(createAcknowledgment(SECOND, 4))).contains(Promise.P2);
  }

  @Test
  void findsLostCommitAndStaleCatalog() {
    assertThat(findBrokenPromises(createReadOfFirstVersion(Event.Source.POINTER, 25)))
        .containsExactly(Promise.P3);
    assertThat(findBrokenPromises(createReadOfFirstVersion(Event.Source.CATALOG, 25)))
        .containsExactly(Promise.CATALOG_FRESHNESS);
  }

  @Test
  void findsPublishedJobThatWasReportedAsAborted() {
    assertThat(
            findBrokenPromises(
                createFailure(Event.Operation.ABORT, "second", ErrorCode.JOB_ABORTED)))
        .containsExactly(Promise.P3);
  }

  @Test
  void findsTwoWinnersOfOneVersion() {
    JobSpecification rival = specifyJob("rival", WriteMode.APPEND, 4);
    assertThat(
            findBrokenPromises(new Event.Submission(TABLE, rival), createAcknowledgment(rival, 3)))
        .containsExactly(Promise.P4);
  }

  @Test
  void findsOverwriteOfRowsThatAreNewerThanItsBase() {
    assertThat(findBrokenPromises(new Event.Planning(TABLE, "third", 1, 15)))
        .containsExactly(Promise.P4);
  }

  @Test
  void findsDeleteOfNewerRowsUnlessItWasRestarted() {
    JobSpecification delete = specifyJob("fourth", WriteMode.DELETE, 1);
    events.add(new Event.Submission(TABLE, delete));
    events.add(new Event.Planning(TABLE, "fourth", 2, 25));
    events.add(createAcknowledgment(delete, 4));
    Event.Call restart =
        createFailure(Event.Operation.RESTART, "fourth", ErrorCode.OUTCOME_UNKNOWN);
    assertThat(findBrokenPromises()).containsExactly(Promise.P4);
    assertThat(findBrokenPromises(restart)).isEmpty();
    assertThat(findBrokenPromises(restart, new Event.Planning(TABLE, "fourth", 2, 51)))
        .containsExactly(Promise.P4);
  }

  @Test
  void findsPublishedJobWhoseCheckFails() {
    JobSpecification job = specifyJob("fourth", WriteMode.APPEND, 10);
    assertThat(findBrokenPromises(new Event.Submission(TABLE, job), createAcknowledgment(job, 4)))
        .containsExactly(Promise.CHECKS);
  }

  @Test
  void findsLostRollbackAndRollbackThatNoClientRequested() {
    assertThat(findBrokenPromises(createRollback(3, 1, 60), createLateRead(1, FIRST))).isEmpty();
    assertThat(findBrokenPromises(createRollback(3, 1, 60), createLateRead(3, THIRD)))
        .containsExactly(Promise.P3);
    assertThat(findBrokenPromises(createLateRead(1, FIRST))).containsExactly(Promise.P3);
  }

  @Test
  void findsAppendThatRestoresRolledBackRows() {
    JobSpecification fourth = specifyJob("fourth", WriteMode.APPEND, 4);
    Map<Long, String> jobs = new HashMap<>(JOBS);
    jobs.put(4L, "fourth");
    Map<RowGroup, RowDigest> appendedRows = new HashMap<>(rows);
    appendedRows.putAll(fourth.computeExpectedRows());
    events.add(new Event.Submission(TABLE, fourth));
    events.add(
        new Event.Read(TABLE, Event.Source.POINTER, 70, 71, 4, jobs, 4, appendedRows, null, false));
    events.add(createAcknowledgment(fourth, 4));
    assertThat(findBrokenPromises()).isEmpty();
    assertThat(findBrokenPromises(createRollback(3, 1, 60))).containsExactly(Promise.P1);
  }

  @Test
  void findsRowsThatDeleteKeptOrCompactionLost() {
    Map<Long, String> jobs = new HashMap<>(JOBS);
    jobs.put(4L, "fourth");
    for (WriteMode mode : List.of(WriteMode.DELETE, WriteMode.COMPACT)) {
      JobSpecification fourth = specifyJob("fourth", mode, 1);
      for (Map<RowGroup, RowDigest> readRows : List.of(rows, Map.<RowGroup, RowDigest>of())) {
        assertThat(
                findBrokenPromises(
                    new Event.Submission(TABLE, fourth),
                    createAcknowledgment(fourth, 4),
                    new Event.Read(
                        TABLE, Event.Source.POINTER, 70, 71, 4, jobs, 4, readRows, null, false)))
            .isEqualTo(
                readRows.isEmpty() == (mode == WriteMode.DELETE) ? List.of() : List.of(Promise.P1));
      }
    }
  }

  @Test
  void acceptsMissingBaseFileOnlyAfterConcurrentReplacement() {
    Event submission = new Event.Submission(TABLE, specifyJob("fourth", WriteMode.COMPACT, 1));
    Event failure = createFailure(Event.Operation.RUN, "fourth", ErrorCode.OBJECT_CHANGED);
    Event abort = createFailure(Event.Operation.ABORT, "fourth", ErrorCode.JOB_ABORTED);
    assertThat(findBrokenPromises(submission, failure, abort))
        .containsExactly(Promise.DOCUMENTED_ERRORS);
    assertThat(findBrokenPromises(submission, failure, abort, createRollback(3, 2, 51))).isEmpty();
    Event requestBeforeThirdJob =
        new Event.Call(TABLE, Event.Operation.STAGE, "fourth", null, 25, 26, null, null, null);
    assertThat(findBrokenPromises(submission, failure, abort, requestBeforeThirdJob)).isEmpty();
  }

  @Test
  void findsRewriteThatReportsMoreRowsThanItCanCopy() {
    Event submission = new Event.Submission(TABLE, specifyJob("fourth", WriteMode.COMPACT, 1));
    long tableRowCount = rows.values().stream().mapToLong(RowDigest::rowCount).sum();
    for (long rowCount : List.of(tableRowCount, tableRowCount + 1)) {
      CommitResult result = new CommitResult("fourth", 4, 12, rowCount, 12, 1, null);
      Event call =
          new Event.Call(TABLE, Event.Operation.RUN, "fourth", null, 50, 51, result, null, null);
      assertThat(findBrokenPromises(submission, call))
          .isEqualTo(rowCount == tableRowCount ? List.of() : List.of(Promise.P2));
    }
  }

  @Test
  void findsMissingRows() {
    rows.put(GROUP, RowDigest.ofRow("third"));
    assertThat(findBrokenPromises()).containsExactly(Promise.P5);
  }

  @Test
  void findsDeletedFileOnlyOfRetainedVersion() {
    assertThat(
            findBrokenPromises(
                new Event.Read(
                    TABLE, Event.Source.POINTER, 50, 51, 3, JOBS, 1, Map.of(), "0.parquet", true)))
        .containsExactly(Promise.P6);
    assertThat(
            findBrokenPromises(
                new Event.Read(
                    TABLE, Event.Source.POINTER, 50, 51, 3, JOBS, 1, Map.of(), "0.parquet", false)))
        .isEmpty();
  }

  @Test
  void findsEarlyExpiry() {
    assertThat(
            findBrokenPromises(
                new Event.Read(
                    TABLE,
                    Event.Source.POINTER,
                    50,
                    51,
                    3,
                    Map.of(3L, "third"),
                    3,
                    rows,
                    null,
                    false)))
        .containsExactly(Promise.RETENTION);
  }

  @Test
  void findsUnfinishedJobLeakedFileAndRefusedAppend() {
    assertThat(
            findBrokenPromises(
                new Event.Submission(TABLE, specifyJob("late", WriteMode.APPEND, 5)),
                new Event.Inventory(TABLE, List.of("orphan.parquet")),
                createFailure(Event.Operation.RUN, "second", ErrorCode.CONFLICT)))
        .containsExactlyInAnyOrder(
            Promise.COMPLETION, Promise.RECLAMATION, Promise.DOCUMENTED_ERRORS);
  }
}
