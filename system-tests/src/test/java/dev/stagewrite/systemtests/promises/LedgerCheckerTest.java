package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.systemtests.promises.LedgerStatement.Kind;
import dev.stagewrite.systemtests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Adds one wrong event at a time to a valid history, and expects the broken promise. */
class LedgerCheckerTest {
  private static final String LEDGER = LedgerClients.NAME_PREFIX + "0";
  private static final String REPORT = LedgerReport.TOTALS.getTableName(LEDGER);
  private static final LedgerFeed FEED = new LedgerFeed(2000, 1);
  private static final LedgerStatement CREATE = new LedgerStatement(1, Kind.CREATE, 0, FEED);
  private static final LedgerStatement UPDATE = new LedgerStatement(2, Kind.UPDATE, 11, FEED);
  private static final LedgerStatement MERGE = new LedgerStatement(3, Kind.MERGE, 22, FEED);
  private static final LedgerStatement ADD_FEE = new LedgerStatement(4, Kind.ADD_FEE, 0, FEED);
  private final List<Event> events = new ArrayList<>();
  private final Map<Long, String> jobs = new HashMap<>();

  /** Version N is requested at 100 N nanoseconds, and acknowledged 10 later. */
  @BeforeEach
  void recordValidHistory() {
    LedgerModel ledger = new LedgerModel();
    for (LedgerStatement statement : List.of(CREATE, UPDATE, MERGE, ADD_FEE)) {
      long version = statement.number();
      jobs.put(version, statement.getJobId(LEDGER));
      events.add(new Event.StatementSubmission(LEDGER, statement));
      addAcknowledgment(
          LEDGER, jobs.get(version), version, 100 * version, statement.applyTo(ledger));
    }
    jobs.put(5L, AutomaticCompactions.JOB_ID_PREFIX + "1");
    addRead(5, ledger);
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void findsStatementsThatTookEffectInAnotherOrder() {
    addRead(3, applyStatements(CREATE, MERGE, UPDATE));
    assertThat(findBrokenPromises()).containsOnly(Promise.STATEMENT_ROWS);
  }

  @Test
  void findsACompactionThatUndidAnAlteration() {
    addRead(5, applyStatements(CREATE, UPDATE, MERGE));
    assertThat(findBrokenPromises()).containsOnly(Promise.STATEMENT_ROWS);
  }

  @Test
  void findsAWrongRemovedRowCount() {
    addAcknowledgment(LEDGER, jobs.get(2L), 2, 900, 0L);
    assertThat(findBrokenPromises()).containsOnly(Promise.STATEMENT_ROWS);
  }

  @Test
  void findsAStatementThatWasPublishedTwice() {
    addAcknowledgment(LEDGER, jobs.get(4L), 6, 2000, null);
    assertThat(findBrokenPromises()).containsOnly(Promise.P2);
  }

  @Test
  void findsALostCommit() {
    addAcknowledgment(LEDGER, AutomaticCompactions.JOB_ID_PREFIX + "2", 6, 900, null);
    assertThat(findBrokenPromises()).containsOnly(Promise.P3);
  }

  @Test
  void findsAVersionThatExpiredTooEarly() {
    jobs.remove(3L);
    addRead(5, applyStatements(CREATE, UPDATE, MERGE, ADD_FEE));
    assertThat(findBrokenPromises()).containsOnly(Promise.RETENTION);
  }

  @Test
  void findsAStatementThatLostItsBaseFiles() {
    Failure failure = new Failure(ErrorCode.OBJECT_CHANGED, "A file was deleted");
    events.add(
        new Event.Call(LEDGER, Event.Operation.RUN, jobs.get(2L), null, 1, 2, null, null, failure));
    assertThat(findBrokenPromises()).containsOnly(Promise.DOCUMENTED_ERRORS);
  }

  @Test
  void acceptsAReportOfEitherVersionDuringACommit() {
    addReport(1, 295, applyStatements(CREATE, UPDATE));
    addReport(2, 306, applyStatements(CREATE, UPDATE, MERGE));
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void findsAReportThatMissesAnAcknowledgedStatement() {
    addReport(1, 320, applyStatements(CREATE, UPDATE));
    assertThat(findBrokenPromises()).containsOnly(Promise.REPORT_ROWS);
  }

  @Test
  void findsAReportOfAStatementThatHadNotStarted() {
    addReport(1, 220, applyStatements(CREATE, UPDATE, MERGE));
    assertThat(findBrokenPromises()).containsOnly(Promise.REPORT_ROWS);
  }

  private static LedgerModel applyStatements(LedgerStatement... statements) {
    LedgerModel ledger = new LedgerModel();
    List.of(statements).forEach(statement -> statement.applyTo(ledger));
    return ledger;
  }

  private void addAcknowledgment(
      String table, String jobId, long version, long startNanos, @Nullable Long removedRowCount) {
    CommitResult result = new CommitResult(jobId, version, 1, 0, 0, 0, removedRowCount);
    events.add(
        new Event.Call(
            table,
            Event.Operation.RUN,
            jobId,
            null,
            startNanos,
            startNanos + 10,
            result,
            null,
            null));
  }

  private void addRead(long version, LedgerModel ledger) {
    events.add(
        new Event.Read(
            LEDGER,
            Event.Source.POINTER,
            1000,
            1001,
            5,
            Map.copyOf(jobs),
            version,
            ledger.digestEntries(),
            null,
            false));
  }

  private void addReport(long version, long startNanos, LedgerModel ledger) {
    String jobId = "report-" + version;
    events.add(new Event.ReportSubmission(REPORT, jobId, LedgerReport.TOTALS));
    addAcknowledgment(REPORT, jobId, version, startNanos, null);
    Map<Long, String> reportJobs = new HashMap<>(Map.of(1L, "report-1"));
    reportJobs.put(version, jobId);
    events.add(
        new Event.Read(
            REPORT,
            Event.Source.POINTER,
            startNanos + 10,
            startNanos + 11,
            version,
            reportJobs,
            version,
            ledger.digestTotals(),
            null,
            false));
  }

  private List<Promise> findBrokenPromises() {
    return HistoryChecker.findViolations(events).stream().map(Violation::promise).toList();
  }
}
