package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;

/**
 * Deletes what the protocol proves unreferenced. It is safe at any moment, and in any number of
 * processes at once. Listings only find candidates: the proof is a job's final state, and a head
 * that was read after that state.
 */
public final class GarbageCollector {
  private static final int JOB_CONCURRENCY = 8;
  private static final Pattern PROBE_PATTERN = Pattern.compile("\\.probe-[0-9a-f-]{36}$");
  private static final String METADATA_SUFFIX = ".metadata.json";

  /** A head, and files that its retained versions reference. */
  private record Evidence(Optional<TableHead> head, ReferencedFiles files) {}

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final Parallelism parallelism;

  public GarbageCollector(Table table) {
    this.table = table;
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.parallelism = table.getEnvironment().parallelism();
  }

  /**
   * Aborts the jobs that are past their deadline, then deletes the garbage of every ended job and
   * old metadata files. If a manifest is unreadable it throws and deletes nothing. It first waits
   * until listings reflect all earlier writes.
   */
  public GarbageReport collectTable(boolean isDryRun) {
    awaitFreshListings();
    List<ObjectInfo> looseObjects = new ArrayList<>();
    List<Location> jobPrefixes = new ArrayList<>();
    List<ObjectStore.IncompleteUpload> uploads = new ArrayList<>();
    for (Location prefix :
        List.of(
            layout.getDataPrefix(),
            layout.getMetadataPrefix(),
            layout.getJobsPrefix(),
            layout.getExchangePrefix())) {
      store.forEachPage(
          prefix,
          ObjectStore.Depth.CHILDREN,
          page -> {
            looseObjects.addAll(page.objects());
            jobPrefixes.addAll(page.prefixes());
          });
      uploads.addAll(store.listIncompleteUploads(prefix));
    }
    Map<String, JobState> states =
        JobStateMachine.findStates(
            table,
            Stream.concat(
                    jobPrefixes.stream().map(Location::getName),
                    uploads.stream().map(upload -> getOwnerName(upload.location())))
                .distinct()
                .toList());
    List<String> abortedJobs = settleJobs(states, isDryRun);
    List<String> activeJobs =
        states.keySet().stream()
            .filter(
                jobId ->
                    !requireNonNull(states.get(jobId)).hasEnded() && !abortedJobs.contains(jobId))
            .toList();
    Set<Location> unknownLocations =
        new TreeSet<>(
            jobPrefixes.stream().filter(prefix -> !states.containsKey(prefix.getName())).toList());
    activeJobs.forEach(states::remove);

    Evidence evidence =
        table.callWithHead(
            head ->
                new Evidence(
                    head,
                    ReferencedFiles.read(
                        table,
                        head.map(found -> found.metadata().snapshots()).orElse(List.of()),
                        manifest -> true)));
    Deleter deleter = new Deleter(store, isDryRun);
    parallelism
        .limitTo(JOB_CONCURRENCY)
        .forEach(
            List.copyOf(states.entrySet()),
            job -> deleteJobGarbage(job.getKey(), job.getValue(), evidence, deleter));
    Predicate<Location> isOldMetadata = findOldMetadata(evidence.head());
    deleter.deleteObjects(
        looseObjects.stream()
            .filter(object -> isProbe(object.location()) || isOldMetadata.test(object.location()))
            .toList());
    parallelism.forEach(
        uploads.stream()
            .filter(upload -> states.containsKey(getOwnerName(upload.location())))
            .toList(),
        deleter::abortUpload);
    uploads.stream()
        .map(ObjectStore.IncompleteUpload::location)
        .filter(location -> getOwnerName(location).isEmpty())
        .forEach(unknownLocations::add);
    looseObjects.stream()
        .map(ObjectInfo::location)
        .filter(
            location ->
                !isProbe(location)
                    && !location.equals(layout.getPointer())
                    && parseMetadataNumber(location).isEmpty())
        .forEach(unknownLocations::add);
    return deleter.createReport(abortedJobs, activeJobs, unknownLocations);
  }

  /**
   * Deletes the garbage of one job if it has ended, as {@link #collectTable} does. While the job's
   * version is retained it reads no other job's manifests.
   */
  public GarbageReport collectJob(String jobId, boolean isDryRun) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    JobState state = (isDryRun ? stateMachine.readState() : stateMachine.resolveState()).state();
    Deleter deleter = new Deleter(store, isDryRun);
    if (!state.hasEnded()) {
      return deleter.createReport(List.of(), List.of(jobId), List.of());
    }
    awaitFreshListings();
    deleteJobGarbage(
        jobId,
        state,
        table.callWithHead(head -> new Evidence(head, readJobReferences(jobId, state, head))),
        deleter);
    parallelism.forEach(
        getJobPrefixes(jobId),
        prefix -> parallelism.forEach(store.listIncompleteUploads(prefix), deleter::abortUpload));
    return deleter.createReport(List.of(), List.of(), List.of());
  }

  private void awaitFreshListings() {
    Duration staleness = store.getListingStaleness(table.getLocation());
    if (!staleness.isZero()) {
      table.getEnvironment().sleeper().sleep(staleness);
    }
  }

  /**
   * Aborts abandoned jobs and records published ones, updates {@code states}, and returns the
   * aborted jobs.
   */
  private List<String> settleJobs(Map<String, JobState> states, boolean isDryRun) {
    List<String> abortedJobs = new ArrayList<>();
    for (Map.Entry<String, JobState> job : List.copyOf(states.entrySet())) {
      JobState state = job.getValue();
      if (state.status() == JobState.Status.COMMITTING) {
        state =
            isDryRun
                ? new JobInspector(table).findOutcome(job.getKey()).orElse(state)
                : new JobStateMachine(table, job.getKey()).resolveState().state();
      }
      if (state.status() == JobState.Status.OPEN
          && table.getEnvironment().clock().millis() >= state.deadlineMillis()) {
        if (!isDryRun) {
          state =
              new JobStateMachine(table, job.getKey())
                  .abortJob(
                      "it was abandoned; its deadline was "
                          + Instant.ofEpochMilli(state.deadlineMillis()));
        }
        if (state.status() != JobState.Status.COMMITTED) {
          abortedJobs.add(job.getKey());
        }
      }
      states.put(job.getKey(), state);
    }
    return abortedJobs;
  }

  private ReferencedFiles readJobReferences(
      String jobId, JobState state, Optional<TableHead> head) {
    Optional<Snapshot> ownSnapshot = head.flatMap(found -> found.findSnapshotOfJob(jobId));
    if (ownSnapshot.isPresent()) {
      // Later versions reference no file of this job that its own version does not.
      return ReferencedFiles.read(
          table,
          List.of(ownSnapshot.get()),
          manifest -> manifest.snapshotId() == ownSnapshot.get().snapshotId());
    }
    return ReferencedFiles.read(
        table,
        state.status() == JobState.Status.ABORTED || head.isEmpty()
            ? List.of()
            : head.get().metadata().snapshots(),
        manifest -> true);
  }

  private void deleteJobGarbage(String jobId, JobState state, Evidence evidence, Deleter deleter) {
    CommitResult result = state.result();
    if (result != null
        && evidence
            .head()
            .filter(head -> head.metadata().lastSequenceNumber() >= result.version())
            .isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' committed version %d, but %s is missing or older. The job's files were not deleted",
          jobId,
          result.version(),
          layout.getPointer());
    }
    boolean isRetained = evidence.head().flatMap(head -> head.findSnapshotOfJob(jobId)).isPresent();
    Location planPrefix = layout.getPlanPrefix(jobId, state.planId());
    Predicate<Location> isGarbage =
        location ->
            isProbe(location)
                || !(evidence.files().containsFile(location)
                    || (isRetained
                        && (planPrefix.relativize(location).isPresent()
                            || layout
                                .getStageRecordPrefix(jobId)
                                .relativize(location)
                                .isPresent())));
    parallelism.forEach(
        getJobPrefixes(jobId),
        prefix ->
            forEachPage(
                prefix,
                objects ->
                    deleter.deleteObjects(
                        objects.stream()
                            .filter(object -> isGarbage.test(object.location()))
                            .toList())));
    forEachPage(
        layout.getStatesPrefix().resolve(jobId),
        objects ->
            deleter.deleteObjects(
                objects.stream().filter(object -> isProbe(object.location())).toList()));
  }

  private List<Location> getJobPrefixes(String jobId) {
    return List.of(
        layout.getDataPrefix().resolve(jobId),
        layout.getManifestPrefix(jobId),
        layout.getJobPrefix(jobId),
        layout.getExchangePrefix().resolve(jobId));
  }

  /**
   * Lists a prefix in one request if it fits in a page, and otherwise lists its children in
   * parallel.
   */
  private void forEachPage(Location prefix, Consumer<List<ObjectInfo>> consumer) {
    ListPage firstPage = store.listPage(prefix, ObjectStore.Depth.DESCENDANTS, null);
    if (firstPage.nextToken() == null) {
      consumer.accept(firstPage.objects());
      return;
    }
    List<Location> children = new ArrayList<>();
    store.forEachPage(
        prefix,
        ObjectStore.Depth.CHILDREN,
        page -> {
          consumer.accept(page.objects());
          children.addAll(page.prefixes());
        });
    parallelism.forEach(children, child -> forEachPage(child, consumer));
  }

  /**
   * A file with a higher number than the pointer's may be the target of an intent, so it is never
   * old.
   */
  private Predicate<Location> findOldMetadata(Optional<TableHead> head) {
    long currentNumber = head.map(TableHead::getNumber).orElse(0L);
    Set<String> retainedNames = head.map(TableHead::getMetadataFileNames).orElse(Set.of());
    return location ->
        parseMetadataNumber(location).orElse(Long.MAX_VALUE) <= currentNumber
            && !retainedNames.contains(location.getName());
  }

  private OptionalLong parseMetadataNumber(Location location) {
    String path = layout.getMetadataPrefix().relativize(location).orElse("");
    return path.endsWith(METADATA_SUFFIX)
        ? TableHead.parseNumber(path.substring(0, path.length() - METADATA_SUFFIX.length()))
        : OptionalLong.empty();
  }

  /**
   * Returns the second segment of the path below the table, which for a job's object is the job id.
   */
  private String getOwnerName(Location location) {
    String[] segments = table.getLocation().relativize(location).orElse("").split("/", 3);
    return segments.length == 3 ? segments[1] : "";
  }

  private static boolean isProbe(Location location) {
    return PROBE_PATTERN.matcher(location.getName()).find();
  }
}
