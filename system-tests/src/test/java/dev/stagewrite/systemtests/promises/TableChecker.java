package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager.RollbackReport;
import dev.stagewrite.systemtests.promises.Violation.Promise;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Checks the events of one table. It learns from the responses only which job has which version and
 * which version each rollback undid, and computes each version's rows itself, by applying the jobs
 * in version order.
 */
final class TableChecker {
  static final Set<ErrorCode> TRANSIENT_CODES =
      Set.of(ErrorCode.STORE_UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN);
  private final List<Event> events;
  private final List<Event.Call> calls;
  private final List<Event.Read> reads;
  private final Map<String, JobSpecification> jobs = new HashMap<>();
  private final NavigableMap<Long, String> jobByVersion = new TreeMap<>();
  private final Map<String, Long> versionByJob = new HashMap<>();
  private final Map<Long, Map<RowGroup, RowDigest>> expectedRows =
      new HashMap<>(Map.of(0L, Map.of()));
  private final Map<String, Map<RowGroup, RowDigest>> rowsByJob;

  /** The version that a rollback restored, by the last version at that time. */
  private final Map<Long, Long> restoredVersions = new HashMap<>();

  private final Set<Violation> violations = new LinkedHashSet<>();

  TableChecker(List<Event> events) {
    this.events = events;
    this.calls = selectEvents(Event.Call.class);
    this.reads = selectEvents(Event.Read.class);
    selectEvents(Event.Submission.class)
        .forEach(submission -> jobs.put(submission.job().jobId(), submission.job()));
    rowsByJob =
        jobs.values().parallelStream()
            .collect(
                Collectors.toMap(JobSpecification::jobId, JobSpecification::computeExpectedRows));
  }

  List<Violation> findViolations() {
    calls.stream()
        .map(Event.Call::result)
        .filter(Objects::nonNull)
        .forEach(result -> assignVersion(result.version(), result.jobId()));
    reads.forEach(read -> read.retainedJobs().forEach(this::assignVersion));
    calls.stream()
        .flatMap(call -> findRollback(call).stream())
        .forEach(report -> restoredVersions.put(report.previousVersion(), report.version()));
    computeExpectedRows();
    reads.forEach(this::checkRows);
    checkRealTimeOrder();
    checkRetention();
    selectEvents(Event.Planning.class).forEach(this::checkConflict);
    calls.forEach(this::checkResponse);
    checkCompletion();
    return List.copyOf(violations);
  }

  private void assignVersion(long version, String jobId) {
    if (jobs.containsKey(jobId) && jobs.get(jobId).hasFailingCheck()) {
      addViolation(Promise.CHECKS, jobId + " has a failing check, and version " + version);
    }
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

  /** Returns the response of a rollback that changed the table. */
  private static Optional<RollbackReport> findRollback(Event.Call call) {
    return Optional.ofNullable(call.operation() == Event.Operation.ROLLBACK ? call.report() : null)
        .map(report -> Json.MAPPER.convertValue(report, RollbackReport.class))
        .filter(report -> report.version() != report.previousVersion());
  }

  /** Returns the version that was current when {@code version} was committed. */
  private long getPredecessor(long version) {
    // In a REST catalog, a commit that failed can leave a gap, and the load has no rollback.
    return isInRestCatalog()
        ? Objects.requireNonNullElse(jobByVersion.lowerKey(version), 0L)
        : restoredVersions.getOrDefault(version - 1, version - 1);
  }

  private boolean isInRestCatalog() {
    return events.get(0).table().startsWith("promises_" + LoadDriver.REST_TABLE_NAME);
  }

  /** Numbers the table's states in order: each commit, then the rollback that may follow it. */
  private static long computeStateIndex(long lastVersion, boolean isRolledBack) {
    return 2 * lastVersion + (isRolledBack ? 1 : 0);
  }

  private static long computeStateIndex(Event.Read read) {
    long lastVersion = read.computeLastVersion();
    return computeStateIndex(lastVersion, read.currentVersion() != lastVersion);
  }

  private long getCurrentVersion(long stateIndex) {
    return stateIndex % 2 == 0 ? stateIndex / 2 : getPredecessor(stateIndex / 2 + 1);
  }

  private void computeExpectedRows() {
    for (Map.Entry<Long, String> entry : jobByVersion.entrySet()) {
      JobSpecification job = jobs.get(entry.getValue());
      Map<RowGroup, RowDigest> previous = expectedRows.get(getPredecessor(entry.getKey()));
      if (job == null || previous == null) {
        addViolation(
            Promise.P3,
            "version " + entry.getKey() + " or its predecessor belongs to no submitted job");
        return;
      }
      Map<RowGroup, RowDigest> rows = new HashMap<>(previous);
      rows.keySet().removeAll(selectReplacedGroups(job, previous));
      rows.putAll(rowsByJob.get(job.jobId()));
      expectedRows.put(entry.getKey(), rows);
    }
  }

  private Set<RowGroup> selectReplacedGroups(JobSpecification job, Map<RowGroup, RowDigest> rows) {
    if (job.mode() == WriteMode.DELETE || job.mode() == WriteMode.OVERWRITE_WHERE) {
      return rows.keySet().stream().filter(job::matchesCondition).collect(Collectors.toSet());
    }
    if (job.mode() != WriteMode.OVERWRITE_PARTITIONS && job.mode() != WriteMode.UPSERT) {
      return job.mode() == WriteMode.OVERWRITE ? rows.keySet() : Set.of();
    }
    Set<Long> writtenRegions =
        rowsByJob.get(job.jobId()).keySet().stream()
            .map(RowGroup::region)
            .collect(Collectors.toSet());
    return rows.keySet().stream()
        .filter(group -> writtenRegions.contains(group.region()))
        .collect(Collectors.toSet());
  }

  private void checkRows(Event.Read read) {
    Map<RowGroup, RowDigest> expected = expectedRows.get(read.version());
    if (read.missingFile() != null) {
      if (read.isStillRetained()) {
        addViolation(
            Promise.P6,
            "retained version " + read.version() + " lacks a file: " + read.missingFile());
      }
    } else if (expected != null && !expected.keySet().equals(read.rows().keySet())) {
      addViolation(
          Promise.P1,
          "version "
              + read.version()
              + " has the groups "
              + read.rows().keySet()
              + "; expected "
              + expected.keySet());
    } else if (expected != null) {
      read.rows()
          .forEach(
              (group, digest) -> {
                if (!digest.equals(expected.get(group))) {
                  addViolation(
                      digest.rowCount() < expected.get(group).rowCount() ? Promise.P5 : Promise.P2,
                      "version "
                          + read.version()
                          + " has "
                          + digest
                          + " in "
                          + group
                          + "; expected "
                          + expected.get(group));
                }
              });
    }
  }

  /** A read reflects every commit and rollback that was acknowledged or read before it started. */
  private void checkRealTimeOrder() {
    NavigableMap<Long, Long> indexByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    for (Event.Call call : calls) {
      Optional.ofNullable(call.result())
          .map(result -> computeStateIndex(result.version(), false))
          .or(
              () ->
                  findRollback(call)
                      .map(report -> computeStateIndex(report.previousVersion(), true)))
          .ifPresent(index -> indexByTime.merge(call.endNanos(), index, Math::max));
    }
    reads.forEach(read -> indexByTime.merge(read.endNanos(), computeStateIndex(read), Math::max));
    long maximumIndex = 0;
    for (Map.Entry<Long, Long> entry : indexByTime.entrySet()) {
      maximumIndex = Math.max(maximumIndex, entry.getValue());
      entry.setValue(maximumIndex);
    }
    for (Event.Read read : reads) {
      long knownIndex = indexByTime.lowerEntry(read.startNanos()).getValue();
      long readIndex = computeStateIndex(read);
      if (readIndex < knownIndex || read.currentVersion() != getCurrentVersion(readIndex)) {
        addViolation(
            read.source() == Event.Source.CATALOG ? Promise.CATALOG_FRESHNESS : Promise.P3,
            "the read at startNanos="
                + read.startNanos()
                + " got version "
                + read.currentVersion()
                + " after version "
                + getCurrentVersion(Math.max(knownIndex, readIndex))
                + " was visible");
      }
    }
  }

  private void checkRetention() {
    List<Event.Call> tags =
        calls.stream()
            .filter(call -> call.operation() == Event.Operation.TAG && call.failure() == null)
            .toList();
    for (Event.Read read : reads) {
      LongStream.concat(
              LongStream.iterate(computeStateIndex(read), index -> index > 1, index -> index - 1)
                  .map(this::getCurrentVersion)
                  .filter(version -> !isInRestCatalog() || jobByVersion.containsKey(version))
                  .distinct()
                  .limit(TableClients.RETAINED_VERSION_COUNT),
              tags.stream()
                  .filter(tag -> tag.endNanos() < read.startNanos())
                  .mapToLong(Event.Call::version))
          .filter(version -> !read.retainedJobs().containsKey(version))
          .forEach(
              version ->
                  addViolation(
                      Promise.RETENTION,
                      "version " + version + " had expired at version " + read.currentVersion()));
    }
  }

  /**
   * A job replaces only rows that existed when it was last planned, or in a base version that a
   * client named.
   */
  private void checkConflict(Event.Planning planning) {
    Long version = versionByJob.get(planning.jobId());
    long baseVersion =
        calls.stream()
            .filter(call -> planning.jobId().equals(call.jobId()))
            .map(Event.Call::version)
            .filter(Objects::nonNull)
            .reduce(planning.version(), Math::max);
    boolean wasRestartedLater =
        calls.stream()
            .filter(call -> call.operation() == Event.Operation.RESTART)
            .anyMatch(
                call ->
                    planning.jobId().equals(call.jobId()) && call.startNanos() > planning.nanos());
    if (version != null && expectedRows.containsKey(version) && !wasRestartedLater) {
      selectReplacedGroups(jobs.get(planning.jobId()), expectedRows.get(getPredecessor(version)))
          .stream()
          .filter(group -> versionByJob.get(group.jobId()) > baseVersion)
          .forEach(
              group ->
                  addViolation(
                      Promise.P4,
                      planning.jobId()
                          + " replaced "
                          + group
                          + ", which is newer than its base version "
                          + baseVersion));
    }
  }

  private void checkResponse(Event.Call call) {
    if (call.result() != null && jobs.containsKey(call.jobId())) {
      checkRemovedRowCount(call.result());
      long expectedCount =
          rowsByJob.get(call.jobId()).values().stream().mapToLong(RowDigest::rowCount).sum();
      long copiedRowCount = call.result().rowCount() - expectedCount;
      if (copiedRowCount < 0
          || copiedRowCount > countCopyableRows(jobs.get(call.jobId()), call.result().version())
          || !call.result().jobId().equals(call.jobId())) {
        addViolation(
            Promise.P2,
            call.jobId()
                + " was acknowledged with "
                + call.result()
                + "; expected rowCount="
                + expectedCount);
      }
    }
    if (call.failure() == null) {
      return;
    }
    ErrorCode code = call.failure().code();
    if (code == ErrorCode.JOB_ABORTED && versionByJob.containsKey(call.jobId())) {
      addViolation(
          Promise.P3,
          call.jobId()
              + " was reported as aborted, but has version "
              + versionByJob.get(call.jobId()));
    }
    boolean isRollback = call.operation() == Event.Operation.ROLLBACK;
    boolean isDocumented =
        switch (code) {
          case CONFLICT ->
              isRollback
                  || (jobs.containsKey(call.jobId())
                      && jobs.get(call.jobId()).mode() != WriteMode.APPEND);
          case INVALID_INPUT ->
              isRollback
                  && reads.stream()
                      .filter(read -> read.startNanos() > call.endNanos())
                      .noneMatch(read -> read.retainedJobs().containsKey(call.version()));
          case JOB_ABORTED ->
              calls.stream()
                  .anyMatch(
                      other ->
                          other.operation() == Event.Operation.ABORT
                              && other.jobId().equals(call.jobId()));
          // Cleanup can delete the base files of a rewrite once a rival has replaced them.
          case OBJECT_CHANGED ->
              jobs.containsKey(call.jobId())
                  && jobs.get(call.jobId()).mode().isRewrite()
                  && hasConcurrentReplacement(call);
          case VERIFICATION_MISMATCH ->
              jobs.containsKey(call.jobId()) && jobs.get(call.jobId()).hasFailingCheck();
          case FRAGMENTS_MISSING -> call.operation() == Event.Operation.COMMIT;
          default -> TRANSIENT_CODES.contains(code);
        };
    if (!isDocumented) {
      addViolation(
          Promise.DOCUMENTED_ERRORS,
          call.operation() + " of " + call.jobId() + " failed with " + call.failure());
    }
  }

  /** The count of a rewrite includes the rows that it copied: at most those that it kept. */
  private long countCopyableRows(JobSpecification job, long version) {
    if (!job.mode().isRewrite()) {
      return 0;
    }
    Map<RowGroup, RowDigest> previous = expectedRows.get(getPredecessor(version));
    if (previous == null) {
      return Long.MAX_VALUE;
    }
    Set<RowGroup> replacedGroups = selectReplacedGroups(job, previous);
    return previous.entrySet().stream()
        .filter(entry -> !replacedGroups.contains(entry.getKey()))
        .mapToLong(entry -> entry.getValue().rowCount())
        .sum();
  }

  /**
   * Returns whether a rollback, or a published job other than an append, can have taken effect
   * between the first request of {@code failedCall}'s job and that failure.
   */
  private boolean hasConcurrentReplacement(Event.Call failedCall) {
    long startNanos = getFirstStartNanos(failedCall.jobId());
    Set<String> earlierJobIds =
        calls.stream()
            .filter(call -> call.result() != null && call.endNanos() < startNanos)
            .map(Event.Call::jobId)
            .collect(Collectors.toSet());
    return calls.stream()
        .filter(call -> call.startNanos() < failedCall.endNanos())
        .anyMatch(
            call ->
                call.operation() == Event.Operation.ROLLBACK
                    ? call.endNanos() > startNanos
                        && (call.failure() != null || findRollback(call).isPresent())
                    : versionByJob.containsKey(call.jobId())
                        && !earlierJobIds.contains(call.jobId())
                        && jobs.get(call.jobId()).mode() != WriteMode.APPEND);
  }

  private long getFirstStartNanos(String jobId) {
    return calls.stream()
        .filter(call -> jobId.equals(call.jobId()))
        .mapToLong(Event.Call::startNanos)
        .min()
        .orElseThrow();
  }

  private void checkRemovedRowCount(CommitResult result) {
    Map<RowGroup, RowDigest> previous = expectedRows.get(getPredecessor(result.version()));
    if (previous == null || result.removedRowCount() == null) {
      return;
    }
    long expectedCount =
        selectReplacedGroups(jobs.get(result.jobId()), previous).stream()
            .mapToLong(group -> previous.get(group).rowCount())
            .sum();
    if (result.removedRowCount() != expectedCount) {
      addViolation(
          Promise.P2, result + " was acknowledged; expected removedRowCount=" + expectedCount);
    }
  }

  private void checkCompletion() {
    Set<String> unfinishedJobs = new TreeSet<>(jobs.keySet());
    calls.stream()
        .filter(
            call ->
                call.result() != null
                    || (call.failure() != null && call.failure().code() == ErrorCode.JOB_ABORTED))
        .forEach(call -> unfinishedJobs.remove(call.jobId()));
    List<Event.Inventory> inventories = selectEvents(Event.Inventory.class);
    if (!unfinishedJobs.isEmpty() || inventories.isEmpty()) {
      addViolation(
          Promise.COMPLETION, "the run did not finish; jobs without an outcome: " + unfinishedJobs);
    }
    inventories.stream()
        .flatMap(inventory -> inventory.unreferencedObjects().stream())
        .forEach(object -> addViolation(Promise.RECLAMATION, "gc left " + object));
  }

  private <T> List<T> selectEvents(Class<T> type) {
    return Event.selectEvents(events, type);
  }

  private void addViolation(Promise promise, String description) {
    violations.add(new Violation(promise, events.get(0).table() + ": " + description));
  }
}
