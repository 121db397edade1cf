package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.TableUpgrader;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes and checks the files of the version that a job would publish on a base. Nothing references
 * them until {@link Committer} moves the pointer. Thread-safe.
 */
final class CandidateWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateWriter.class);

  /** Files are checked again after this time for each file, so that this costs a fixed share. */
  private static final long CHECK_AGE_MILLIS_PER_FILE = 100;

  private static final long MAXIMUM_CHECK_AGE_MILLIS = Duration.ofMinutes(10).toMillis();

  /** After a catalog's commit, more files are checked again only if their checks are old. */
  private static final long AUDITED_FILE_LIMIT = 1000;

  private final Job job;
  private final Table table;
  private final TableChange change;
  private final FragmentCollector collector;
  private final CommitChecks commitChecks;
  private final AtomicBoolean hasPublishedBatch = new AtomicBoolean();

  /** No check of a file is older. */
  private volatile long oldestCheckMillis;

  private volatile @Nullable String contentDigest;
  private volatile @Nullable AddedManifests statedManifests;

  CandidateWriter(Job job, FragmentCollector collector, CommitChecks commitChecks) {
    this.job = job;
    this.table = job.getTable();
    this.change = TableChange.of(job);
    this.collector = collector;
    this.commitChecks = commitChecks;
    this.oldestCheckMillis = table.getEnvironment().clock().millis();
  }

  void setContentDigest(String digest) {
    contentDigest = digest;
  }

  /**
   * Called before {@code fragment} is registered. No file is checked before that, so the time of
   * earlier stages does not count toward the age of the checks.
   */
  void startCheckAge(Fragment fragment) {
    if (job.getPlan().isPublished(fragment.batchIndex())
        && !hasPublishedBatch.getAndSet(true)
        && collector.getTotals().fileCount() == 0) {
      oldestCheckMillis = table.getEnvironment().clock().millis();
    }
  }

  /** Makes the next candidate use a new snapshot id, and new copies of the job's manifests. */
  void discardStatedManifests() {
    statedManifests = null;
  }

  /** Sends the writes and file checks that the collector has left to the commit. */
  void sendPendingRequests() {
    StagingReader.getSmallRequestParallelism(job)
        .forEach(collector.getPendingRequests(), Runnable::run);
  }

  VersionChecker.Proposal proposeVersion(List<RangeRecord> ranges, CommitBase base) {
    if (job.getPlan().mode().isRewrite()) {
      checkConflicts(ranges, base, job.getPlan().baseVersion());
    }
    VersionBuilder.Candidate candidate = buildTrialVersion(ranges, base);
    StagingReader.getSmallRequestParallelism(job).forEach(listRequests(candidate), Runnable::run);
    return writeProposal(candidate, base);
  }

  /** Returns once the store has acknowledged every file that the candidate references. */
  VersionBuilder.Candidate writeCandidate(
      List<RangeRecord> ranges, CommitBase base, long baseVersion, PhaseTimer timer) {
    timer.endPhase("read");
    checkConflicts(ranges, base, baseVersion);
    VersionBuilder.Candidate candidate =
        VersionBuilder.buildVersion(job, ranges, chooseManifests(ranges), base, contentDigest);
    List<Runnable> requests = listWrites(candidate.files());
    TableHead head = base.head();
    List<String> checks = commitChecks.listChecks(head);
    if (checks.isEmpty()) {
      requests.addAll(listWrites(candidate.prepared().files()));
    }
    requests.addAll(collector.getPendingRequests());
    if (head != null && !head.hasPointerRecord()) {
      requests.add(() -> table.ensurePointerRecord(head));
    }
    timer.endPhase("build");
    StagingReader.getSmallRequestParallelism(job).forEach(requests, Runnable::run);
    timer.addField("requestCount", requests.size());
    timer.endPhase("write");
    if (!checks.isEmpty()) {
      commitChecks.runChecks(writeProposal(candidate, base), checks);
      candidate = candidate.renewTimestamp(table, base);
      listWrites(candidate.prepared().files()).forEach(Runnable::run);
      timer.endPhase("check");
    }
    if (head != null) {
      TableUpgrader.prepareFirstUpdate(table, head);
    }
    repeatOldFileChecks(ranges, timer);
    new StagedFileChecker(job).checkVectors(ranges);
    if (!change.guardsProperties()
        && !commitChecks.listChecks(table.findHead().orElse(null)).equals(checks)) {
      throw StagewriteException.of(
          ErrorCode.OBJECT_CHANGED,
          "The stored checks of table %s changed during the commit of job '%s'",
          table.getLocation(),
          job.getId());
    }
    return candidate;
  }

  /** Describes the defect of {@code candidate}, which a catalog has applied to {@code base}. */
  Optional<String> findDefect(
      List<RangeRecord> ranges, CommitBase base, VersionBuilder.Candidate candidate) {
    return new CommitAuditor(job, requireNonNull(base.head()), candidate, commitChecks)
        .findDefect(
            () -> {
              if (collector.getTotals().fileCount() <= AUDITED_FILE_LIMIT || hasOldFileChecks()) {
                checkFiles(ranges);
              }
              new StagedFileChecker(job).checkVectors(ranges);
            },
            checks -> commitChecks.runChecks(writeProposal(candidate, base), checks));
  }

  /** Encodes a commit of the real size and discards it. */
  void warmUpEncoding(CommitBase base) {
    ManifestDescriptor manifest =
        new ManifestEncoder(job, job.getSpec(), null).finishManifest(new HashMap<>());
    List<RangeRecord> ranges =
        Collections.nCopies(
            collector.countRanges(),
            new RangeRecord(List.of(manifest), StagedTotals.ZERO, List.of(), List.of()));
    VersionBuilder.Candidate candidate = buildTrialVersion(ranges, base);
    int sizeBytes =
        Stream.concat(
                candidate.files().values().stream(), candidate.prepared().files().values().stream())
            .mapToInt(encoder -> encoder.get().length)
            .sum();
    LOGGER.debug(
        "job={} would commit now with {} requests and {} bytes of metadata",
        job.getId(),
        listRequests(candidate).size() + candidate.prepared().files().size(),
        sizeBytes);
    JobState.FORMAT.encodeRecord(base.openState().state().toCommitting(candidate.update()));
  }

  /** A catalog table has no metadata file of the candidate, and cleanup can delete any other's. */
  private VersionChecker.Proposal writeProposal(
      VersionBuilder.Candidate candidate, CommitBase base) {
    Location file =
        table.getLayout().getProposal(job.getId(), table.getEnvironment().generateUuid());
    table.writeFile(file, candidate.editor().encodeMetadata(file));
    return new VersionChecker.Proposal(file, base.getVersion());
  }

  private VersionBuilder.Candidate buildTrialVersion(List<RangeRecord> ranges, CommitBase base) {
    return VersionBuilder.buildVersion(
        job, ranges, AddedManifests.inheritId(job, ranges), base, contentDigest);
  }

  /** Omits the metadata file, which is written only once the version's time is known. */
  private List<Runnable> listRequests(VersionBuilder.Candidate candidate) {
    List<Runnable> requests = listWrites(candidate.files());
    requests.addAll(collector.getPendingRequests());
    return requests;
  }

  private List<Runnable> listWrites(Map<Location, Supplier<byte[]>> files) {
    List<Runnable> requests = new ArrayList<>();
    files.forEach(
        (location, encoder) -> requests.add(() -> table.writeFile(location, encoder.get())));
    return requests;
  }

  /** The copies for a catalog are written once, so that a retry after a rival's commit is short. */
  private AddedManifests chooseManifests(List<RangeRecord> ranges) {
    if (change.inheritsSnapshotIds()) {
      return AddedManifests.inheritId(job, ranges);
    }
    AddedManifests manifests = statedManifests;
    if (manifests == null) {
      sendPendingRequests();
      manifests = AddedManifests.inheritId(job, ranges).writeStatedIds(job);
      statedManifests = manifests;
    }
    return manifests;
  }

  /** Another engine's orphan cleaner can delete a staged file at any time before the commit. */
  private void repeatOldFileChecks(List<RangeRecord> ranges, PhaseTimer timer) {
    long nowMillis = table.getEnvironment().clock().millis();
    if (hasOldFileChecks()) {
      checkFiles(ranges);
      oldestCheckMillis = nowMillis;
      timer.endPhase("recheck");
    }
  }

  private boolean hasOldFileChecks() {
    long fileCount = collector.getTotals().fileCount();
    return fileCount > 0
        && table.getEnvironment().clock().millis() - oldestCheckMillis
            > Math.min(MAXIMUM_CHECK_AGE_MILLIS, fileCount * CHECK_AGE_MILLIS_PER_FILE);
  }

  private void checkFiles(List<RangeRecord> ranges) {
    StagedFileChecker fileChecker = new StagedFileChecker(job);
    ranges.forEach(range -> range.manifests().forEach(fileChecker::addAdoptedManifest));
    fileChecker.checkAdoptedFiles();
  }

  private void checkConflicts(List<RangeRecord> ranges, CommitBase base, long baseVersion) {
    ConflictChecker checker = new ConflictChecker(job, ranges, base);
    if (job.getPlan().mode() == WriteMode.UPSERT && !checker.isAtBase(baseVersion)) {
      // The conflict check reads the key bounds from the job's own manifests.
      sendPendingRequests();
    }
    checker.checkData(baseVersion);
  }
}
