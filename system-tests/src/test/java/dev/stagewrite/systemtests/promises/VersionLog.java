package dev.stagewrite.systemtests.promises;

import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.systemtests.promises.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The versions of a ledger or report, as its clients saw them. Such a table has no rollback, and an
 * automatic compaction can expire before any client has seen it.
 */
final class VersionLog {
  private final String tableName;
  private final List<Event.Call> calls;
  private final List<Event.Read> reads;
  private final Set<Violation> violations;
  private final NavigableMap<Long, String> jobByVersion = new TreeMap<>();
  private final Map<String, Long> versionByJob = new HashMap<>();

  /** Adds to {@code violations}. */
  VersionLog(List<Event> events, Set<Violation> violations) {
    this.tableName = events.get(0).table();
    this.calls = Event.selectEvents(events, Event.Call.class);
    this.reads = Event.selectEvents(events, Event.Read.class);
    this.violations = violations;
    calls.stream()
        .filter(call -> call.result() != null)
        .forEach(call -> assignVersion(call.result().version(), call.jobId()));
    reads.forEach(read -> read.retainedJobs().forEach(this::assignVersion));
  }

  private void assignVersion(long version, String jobId) {
    if (!jobByVersion.computeIfAbsent(version, key -> jobId).equals(jobId)) {
      addViolation(
          Promise.P4,
          "version " + version + " belongs to both " + jobId + " and " + jobByVersion.get(version));
    }
    if (versionByJob.computeIfAbsent(jobId, key -> version) != version) {
      addViolation(
          Promise.P2,
          jobId + " was published as both version " + version + " and " + versionByJob.get(jobId));
    }
  }

  /** Checks all that does not depend on the rows. */
  void checkVersions(Predicate<String> isSubmitted) {
    versionByJob.forEach(
        (jobId, version) -> {
          if (!isSubmitted.test(jobId) && !AutomaticCompactions.isAutomatic(jobId)) {
            addViolation(Promise.P3, "version " + version + " belongs to no submitted job");
          }
        });
    for (Event.Call call : calls) {
      if (call.operation() == Event.Operation.ABORT
          && call.result() == null
          && call.failure() == null
          && versionByJob.containsKey(call.jobId())) {
        addViolation(Promise.P3, call.jobId() + " was reported as aborted, but has a version");
      }
    }
    reads.forEach(this::checkRead);
  }

  private void checkRead(Event.Read read) {
    long visibleVersion = getVisibleVersion(read.startNanos());
    if (read.currentVersion() < visibleVersion) {
      addViolation(
          read.source() == Event.Source.CATALOG ? Promise.CATALOG_FRESHNESS : Promise.P3,
          "the read at startNanos=%d got version %d after version %d was visible"
              .formatted(read.startNanos(), read.currentVersion(), visibleVersion));
    }
    if (read.isStillRetained()) {
      addViolation(
          Promise.P6,
          "retained version " + read.version() + " lacks a file: " + read.missingFile());
    }
    LongStream.iterate(read.currentVersion(), version -> version > 0, version -> version - 1)
        .limit(LedgerStatement.RETAINED_VERSION_COUNT)
        .filter(version -> !read.retainedJobs().containsKey(version))
        .forEach(
            version ->
                addViolation(
                    Promise.RETENTION,
                    "version " + version + " had expired at version " + read.currentVersion()));
  }

  /** Returns the last version that was acknowledged or read before {@code nanos}, or 0. */
  long getVisibleVersion(long nanos) {
    return LongStream.concat(
            calls.stream()
                .filter(call -> call.result() != null && call.endNanos() < nanos)
                .mapToLong(call -> call.result().version()),
            reads.stream()
                .filter(read -> read.endNanos() < nanos)
                .mapToLong(Event.Read::currentVersion))
        .max()
        .orElse(0);
  }

  List<Event.Call> getCalls() {
    return calls;
  }

  /** Returns the reads that got all files of a version. */
  List<Event.Read> listCompleteReads() {
    return reads.stream().filter(read -> read.version() > 0 && read.missingFile() == null).toList();
  }

  long getLastVersion() {
    return jobByVersion.isEmpty() ? 0 : jobByVersion.lastKey();
  }

  Optional<String> findJobId(long version) {
    return Optional.ofNullable(jobByVersion.get(version));
  }

  /** Returns the last job up to {@code version} that is no automatic compaction. */
  Optional<String> findLastWriter(long version) {
    return jobByVersion.headMap(version, true).descendingMap().values().stream()
        .filter(jobId -> !AutomaticCompactions.isAutomatic(jobId))
        .findFirst();
  }

  /** Returns when the first request of a job was sent, or 0 if it has got no response. */
  long getStartNanos(String jobId) {
    return calls.stream()
        .filter(call -> jobId.equals(call.jobId()))
        .mapToLong(Event.Call::startNanos)
        .min()
        .orElse(0);
  }

  /** Returns when a job was first reported as committed. */
  long getAcknowledgmentNanos(String jobId) {
    return calls.stream()
        .filter(call -> jobId.equals(call.jobId()) && call.result() != null)
        .mapToLong(Event.Call::endNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void addViolation(Promise promise, String description) {
    violations.add(new Violation(promise, tableName + ": " + description));
  }
}
