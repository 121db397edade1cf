package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.systemtests.promises.LedgerStatement.Kind;
import dev.stagewrite.systemtests.promises.Violation.Promise;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the events of one ledger and its reports. It learns from the responses only which job has
 * which version. Each version of the ledger must have the rows that its statement gives on the
 * version before it, and each version of a report those of one version of the ledger.
 */
final class LedgerChecker {
  private final String ledgerName;
  private final Set<Violation> violations = new LinkedHashSet<>();
  private final Map<String, VersionLog> logs = new HashMap<>();
  private final Map<String, LedgerStatement> statements = new HashMap<>();
  private final Map<String, LedgerReport> reports = new HashMap<>();

  /**
   * A read of a report that no version of the ledger has explained yet.
   *
   * @param firstVersion the ledger's version that was visible before the report's job started
   * @param endNanos when that job had been acknowledged
   */
  private record ReportRead(
      Event.Read read, String jobId, LedgerReport report, long firstVersion, long endNanos) {}

  LedgerChecker(String ledgerName, List<Event> events) {
    this.ledgerName = ledgerName;
    events.stream()
        .collect(Collectors.groupingBy(Event::table))
        .forEach((table, tableEvents) -> logs.put(table, new VersionLog(tableEvents, violations)));
    for (Event event : events) {
      if (event instanceof Event.StatementSubmission submission) {
        statements.put(submission.statement().getJobId(ledgerName), submission.statement());
      } else if (event instanceof Event.ReportSubmission submission) {
        reports.put(submission.jobId(), submission.report());
      }
    }
  }

  /** Returns the name of the ledger to which {@code tableName} belongs. */
  static String getLedgerName(String tableName) {
    return tableName.split(LedgerClients.REPORT_SEPARATOR, -1)[0];
  }

  List<Violation> findViolations() {
    for (VersionLog log : logs.values()) {
      log.checkVersions(jobId -> statements.containsKey(jobId) || reports.containsKey(jobId));
      log.getCalls().forEach(call -> checkFailure(log, call));
    }
    replayVersions(logs.get(ledgerName));
    return List.copyOf(violations);
  }

  private void replayVersions(VersionLog log) {
    LedgerModel ledger = new LedgerModel();
    List<ReportRead> pendingReads = listReportReads(log);
    Map<Long, List<Event.Read>> readsByVersion =
        log.listCompleteReads().stream().collect(Collectors.groupingBy(Event.Read::version));
    long startNanos = 0;
    for (long version = 1; version <= log.getLastVersion(); version++) {
      String jobId = log.findJobId(version).orElse("");
      // Any other version is an automatic compaction, which changes no row.
      if (statements.containsKey(jobId)) {
        checkRemovedRowCount(log, jobId, statements.get(jobId).applyTo(ledger));
        startNanos = Math.max(startNanos, log.getStartNanos(jobId));
      }
      if (readsByVersion.containsKey(version)) {
        checkRows(log, readsByVersion.get(version), ledger.digestEntries());
      }
      removeExplainedReads(pendingReads, ledger, version, startNanos);
    }
    for (ReportRead pending : pendingReads) {
      logs.get(pending.read().table())
          .addViolation(
              Promise.REPORT_ROWS,
              "version %d of job %s has %s, which no ledger version from %d to the job's end gives"
                  .formatted(
                      pending.read().version(),
                      pending.jobId(),
                      pending.read().rows(),
                      pending.firstVersion()));
    }
  }

  private void checkRows(
      VersionLog log, List<Event.Read> reads, Map<RowGroup, RowDigest> expectedRows) {
    for (Event.Read read : reads) {
      if (!read.rows().equals(expectedRows)) {
        String jobId = read.retainedJobs().get(read.version());
        log.addViolation(
            Promise.STATEMENT_ROWS,
            "version %d of %s has %s; expected %s"
                .formatted(
                    read.version(),
                    statements.containsKey(jobId) ? statements.get(jobId) : jobId,
                    read.rows(),
                    expectedRows));
      }
    }
  }

  private void checkRemovedRowCount(VersionLog log, String jobId, long expectedCount) {
    for (Event.Call call : log.getCalls()) {
      CommitResult result = call.result();
      if (result != null
          && jobId.equals(call.jobId())
          && result.removedRowCount() != null
          && result.removedRowCount() != expectedCount) {
        log.addViolation(
            Promise.STATEMENT_ROWS,
            result + " was acknowledged; expected removedRowCount=" + expectedCount);
      }
    }
  }

  private List<ReportRead> listReportReads(VersionLog ledgerLog) {
    List<ReportRead> reads = new ArrayList<>();
    for (VersionLog log : logs.values()) {
      for (Event.Read read : log.listCompleteReads()) {
        log.findLastWriter(read.version())
            .filter(reports::containsKey)
            .ifPresent(
                jobId ->
                    reads.add(
                        new ReportRead(
                            read,
                            jobId,
                            reports.get(jobId),
                            ledgerLog.getVisibleVersion(log.getStartNanos(jobId)),
                            log.getAcknowledgmentNanos(jobId))));
      }
    }
    return reads;
  }

  /** No job that ended before {@code startNanos} can have read {@code version}. */
  private static void removeExplainedReads(
      List<ReportRead> reads, LedgerModel ledger, long version, long startNanos) {
    Map<LedgerReport, Map<RowGroup, RowDigest>> expectedRows = new EnumMap<>(LedgerReport.class);
    reads.removeIf(
        pending ->
            pending.firstVersion() <= version
                && startNanos < pending.endNanos()
                && expectedRows
                    .computeIfAbsent(pending.report(), report -> report.computeExpectedRows(ledger))
                    .equals(pending.read().rows()));
  }

  private void checkFailure(VersionLog log, Event.Call call) {
    if (call.failure() == null) {
      return;
    }
    LedgerStatement statement = statements.get(call.jobId());
    LedgerReport report = reports.get(call.jobId());
    boolean isDocumented =
        switch (call.failure().code()) {
          case CONFLICT -> statement == null || statement.kind() != Kind.CREATE;
          // A refresh is refused after a change of the columns, or the expiry of its old rows. A
          // report that failed while it was planned has no job to abort.
          case INVALID_INPUT ->
              report != null
                  && (call.operation() == Event.Operation.ABORT
                      || call.failure().message().contains("--incremental=required"));
          // Expiry keeps neither the version that a refresh compares its input with, nor the input
          // of a job that was opened in this process and is not submitted yet.
          case OBJECT_CHANGED -> report != null;
          case JOB_ABORTED -> statement != null && statement.kind() == Kind.COMPACT;
          default -> TableChecker.TRANSIENT_CODES.contains(call.failure().code());
        };
    if (!isDocumented) {
      log.addViolation(
          Promise.DOCUMENTED_ERRORS,
          call.operation() + " of " + call.jobId() + " failed with " + call.failure());
    }
  }
}
