package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.MountChecker;
import dev.stagewrite.core.table.PointerRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what the protocol proves unreferenced. It is safe at any moment, and in any number of
 * processes at once. Listings only find candidates: the proof is a job's final state, and a head
 * that was read after that state. Both are validated after each listing, because a drop frees job
 * ids.
 */
public final class GarbageCollector {
  private static final int JOB_CONCURRENCY = 8;
  private static final Pattern PROBE_PATTERN = Pattern.compile("\\.probe-[0-9a-f-]{36}$");

  /** A head, and files that its retained versions reference. */
  private record Evidence(
      Optional<TableHead> head, ReferencedFiles files, EvidenceValidator validator) {}

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final Parallelism parallelism;
  private final PrefixLister lister;

  public GarbageCollector(Table table) {
    this.table = table;
    this.layout = table.getLayout();
    this.lister = new PrefixLister(table);
    this.store = table.getStore();
    this.parallelism = table.getEnvironment().parallelism();
  }

  /**
   * Aborts the jobs that are past their deadline, then deletes the garbage of every ended job and
   * old metadata files. If the table is damaged it throws and deletes nothing. It first waits until
   * listings reflect all earlier writes.
   */
  public GarbageReport collectTable(boolean isDryRun) {
    lister.awaitFreshListings();
    List<ObjectInfo> looseObjects = new ArrayList<>();
    List<Location> jobPrefixes = new ArrayList<>();
    List<ObjectStore.IncompleteUpload> uploads = new ArrayList<>();
    for (Location prefix : getParentPrefixes()) {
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
    Optional<TableHead> firstHead = table.findHead();
    new PointerHistory(table).requireCheckedHead(firstHead);
    if (table.isInCatalog()) {
      states.values().removeIf(state -> !StateReconciler.belongsToTable(state, firstHead));
    }
    List<String> abortedJobs = resolveJobs(states, isDryRun);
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
        readEvidence(
            states,
            isDryRun,
            head ->
                new ReferencedFiles(table)
                    .readSnapshots(head.metadata().snapshots(), manifest -> true));
    if (!isDryRun) {
      evidence.head().ifPresent(head -> completeStates(head, unknownLocations));
    }
    Deleter deleter = new Deleter(store, isDryRun);
    parallelism
        .limitTo(JOB_CONCURRENCY)
        .forEach(
            List.copyOf(states.entrySet()),
            job -> collectUnlessClean(job.getKey(), job.getValue(), evidence, deleter));
    Predicate<Location> isOldMetadata =
        findOldMetadata(evidence.head().filter(head -> !head.isInCatalog()));
    List<ObjectInfo> looseGarbage =
        ForeignMetadata.excludeFiles(
            table,
            looseObjects.stream()
                .filter(file -> isProbe(file.location()) || isOldMetadata.test(file.location()))
                .toList(),
            unknownLocations);
    evidence.validator().validateTable();
    deleter.deleteObjects(looseGarbage);
    List<ObjectStore.IncompleteUpload> temporaryFiles =
        listTemporaryFiles(uploads, states.keySet());
    parallelism.forEach(temporaryFiles, deleter::abortUpload);
    uploads.removeAll(temporaryFiles);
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
                    && layout.findPointerValue(location).isEmpty())
        .forEach(unknownLocations::add);
    return deleter.createReport(abortedJobs, activeJobs, unknownLocations);
  }

  /** Rebuilds the lost states of retained jobs and, in a catalog, creates missing second copies. */
  private void completeStates(TableHead head, Set<Location> unknownLocations) {
    for (Snapshot snapshot : head.metadata().snapshots()) {
      String jobId =
          snapshot.summary() == null ? null : snapshot.summary().get(TableHead.JOB_ID_PROPERTY);
      if (jobId != null && unknownLocations.removeAll(getJobPrefixes(jobId))) {
        new StateReconciler(table, jobId).reconcileState();
      }
    }
    if (head.isInCatalog()) {
      StateReconciler.completeExpiredStates(table, head);
    }
  }

  /** Deletes the garbage of one job if it has ended, as {@link #collectTable} does. */
  public GarbageReport collectJob(String jobId, boolean isDryRun) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    JobState state = (isDryRun ? stateMachine.readState() : stateMachine.resolveState()).state();
    Deleter deleter = new Deleter(store, isDryRun);
    if (!state.hasEnded()) {
      return deleter.createReport(List.of(), List.of(jobId), List.of());
    }
    lister.awaitFreshListings();
    Evidence evidence =
        readEvidence(Map.of(jobId, state), isDryRun, head -> readJobReferences(jobId, head));
    deleteJobGarbage(jobId, state, evidence, deleter);
    evidence
        .head()
        .filter(head -> !head.isInCatalog())
        .ifPresent(head -> deleteRecentOldMetadata(head, evidence.validator(), deleter));
    parallelism.forEach(
        getJobPrefixes(jobId),
        prefix -> {
          List<ObjectStore.IncompleteUpload> uploads = store.listIncompleteUploads(prefix);
          if (!uploads.isEmpty()) {
            evidence.validator().validateJob(jobId, state);
            parallelism.forEach(uploads, deleter::abortUpload);
          }
        });
    return deleter.createReport(List.of(), List.of(), List.of());
  }

  /**
   * Aborts abandoned jobs and records published ones, updates {@code states}, and returns the
   * aborted jobs.
   */
  private List<String> resolveJobs(Map<String, JobState> states, boolean isDryRun) {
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
          state = abortAbandonedJob(job.getKey(), state);
        }
        if (isDryRun || state.status() == JobState.Status.ABORTED) {
          abortedJobs.add(job.getKey());
        }
      }
      states.put(job.getKey(), state);
    }
    return abortedJobs;
  }

  /** Aborts only the plan of {@code abandoned}, and returns the job's state afterwards. */
  private JobState abortAbandonedJob(String jobId, JobState abandoned) {
    Optional<TableHead> head = new StateReconciler(table, jobId).reconcileState().head();
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    while (true) {
      JobStateMachine.Observation current = stateMachine.resolveState();
      if (current.state().hasEnded() || !current.state().planId().equals(abandoned.planId())) {
        return current.state();
      }
      stateMachine.writeState(
          current,
          stateMachine.createFinalState(
              current.state(),
              head,
              "it was abandoned; its deadline was "
                  + Instant.ofEpochMilli(abandoned.deadlineMillis())));
    }
  }

  /** Reads the head and its references, and refuses all damage before anything is deleted. */
  private Evidence readEvidence(
      Map<String, JobState> states,
      boolean isDryRun,
      Function<TableHead, ReferencedFiles> readReferences) {
    MountChecker.checkTable(table);
    return table.callWithHead(
        head -> {
          states.forEach(
              (jobId, state) -> {
                StateReconciler reconciler = new StateReconciler(table, jobId);
                reconciler.checkTableUuid(state, head);
                reconciler.checkCommit(state, head);
              });
          ReferencedFiles files =
              head.map(readReferences).orElseGet(() -> new ReferencedFiles(table));
          parallelism
              .limitTo(JOB_CONCURRENCY)
              .forEach(
                  List.copyOf(table.isInCatalog() ? states.keySet() : files.getJobIds()),
                  files::verifyReferences);
          if (!isDryRun) {
            head.ifPresent(table::ensurePointerRecord);
          }
          return new Evidence(head, files, new EvidenceValidator(table, head));
        });
  }

  /**
   * Outside a catalog, a snapshot references a file of another job only if its parent does. So each
   * referenced file of the job was added by one of its retained snapshots, of which an id that was
   * published twice has two, or is in a snapshot whose parent has expired.
   */
  private ReferencedFiles readJobReferences(String jobId, TableHead head) {
    ReferencedFiles files = new ReferencedFiles(table);
    if (head.isInCatalog()) {
      return files.readSnapshots(head.metadata().snapshots(), manifest -> true);
    }
    for (Snapshot snapshot : head.metadata().snapshots()) {
      if (jobId.equals(snapshot.summary().get(TableHead.JOB_ID_PROPERTY))) {
        files.readSnapshots(
            List.of(snapshot), manifest -> manifest.snapshotId() == snapshot.snapshotId());
      }
    }
    return files.readSnapshots(head.findSnapshotsWithExpiredParent(), manifest -> true);
  }

  private void collectUnlessClean(
      String jobId, JobState state, Evidence evidence, Deleter deleter) {
    CleanupRecord record = new CleanupRecord(evidence.files().getFingerprint(jobId));
    boolean needsRecord =
        evidence.files().getJobIds().contains(jobId)
            && table.getEnvironment().clock().millis() - state.deadlineMillis()
                >= CleanupRecord.DELAY.toMillis();
    if (needsRecord && record.isStored(table, jobId)) {
      return;
    }
    deleteJobGarbage(jobId, state, evidence, deleter);
    if (needsRecord && deleter.hasDeletedAll()) {
      record.writeRecord(table, jobId);
    }
  }

  /**
   * Deletes the metadata files that recently left the metadata log. Their pointer records name
   * them.
   */
  private void deleteRecentOldMetadata(
      TableHead head, EvidenceValidator validator, Deleter deleter) {
    Predicate<Location> isOldMetadata = findOldMetadata(Optional.of(head));
    for (long number = head.getNumber() - head.getMetadataFileNames().size();
        number > 0;
        number--) {
      Location record = layout.getPointerRecord(number);
      Optional<ObjectInfo> file =
          store
              .getObject(record)
              .flatMap(object -> PointerRecord.decodeValue(record, object))
              .map(layout::getMetadataFile)
              .filter(isOldMetadata)
              .flatMap(store::headObject);
      if (file.isEmpty()) {
        return;
      }
      validator.validateTable();
      deleter.deleteObjects(List.of(file.get()));
    }
  }

  private void deleteJobGarbage(String jobId, JobState state, Evidence evidence, Deleter deleter) {
    boolean isRetained = evidence.head().flatMap(head -> head.findSnapshotOfJob(jobId)).isPresent();
    Location planPrefix =
        state.planId().equals(StateReconciler.UNKNOWN)
            ? layout.getJobPrefix(jobId)
            : layout.getPlanPrefix(jobId, state.planId());
    // A catalog that hides a snapshot cannot be told from one that has expired it (rule 23).
    Predicate<Location> isReferenced =
        table.isInCatalog() && state.result() != null && !isRetained
            ? location ->
                Stream.of(layout.getDataPrefix(), layout.getMetadataPrefix())
                    .anyMatch(prefix -> prefix.relativize(location).isPresent())
            : evidence.files().loadReferences(jobId);
    boolean keepsProfile =
        isRetained || table.getEnvironment().clock().millis() < state.deadlineMillis();
    Predicate<Location> isGarbage =
        location ->
            isProbe(location)
                || !(isReferenced.test(location)
                    || (keepsProfile && location.equals(layout.getProfile(jobId)))
                    || (isRetained
                        && (planPrefix.relativize(location).isPresent()
                            || layout
                                .getStageRecordPrefix(jobId)
                                .relativize(location)
                                .isPresent())));
    parallelism.forEach(
        getJobPrefixes(jobId),
        prefix ->
            lister.forEachPage(
                prefix,
                objects -> {
                  List<ObjectInfo> garbage =
                      objects.stream().filter(object -> isGarbage.test(object.location())).toList();
                  if (!garbage.isEmpty()) {
                    evidence.validator().validateJob(jobId, state);
                    Location inventory =
                        TableLayout.getAttachment(planPrefix, TableLayout.INVENTORY_NAME);
                    if (!deleter.isDryRun()
                        && garbage.stream()
                            .anyMatch(object -> object.location().equals(inventory))) {
                      InventoryKeeper.keepInventory(table, table, jobId, state);
                    }
                    deleter.deleteObjects(garbage);
                  }
                }));
    lister.forEachPage(
        layout.getStatesPrefix().resolve(jobId),
        objects ->
            deleter.deleteObjects(
                objects.stream().filter(object -> isProbe(object.location())).toList()));
  }

  /**
   * Returns the temporary files of a local table's metadata, pointer, pointer records and states.
   * They need no proof: a writer that is still running repeats a write whose temporary file was
   * removed.
   */
  private List<ObjectStore.IncompleteUpload> listTemporaryFiles(
      List<ObjectStore.IncompleteUpload> uploads, Set<String> endedJobs) {
    return Stream.concat(
            uploads.stream()
                .filter(
                    upload ->
                        upload.location().isLocal() && getOwnerName(upload.location()).isEmpty()),
            Stream.concat(
                    Stream.of(layout.getPointerRecordPrefix()),
                    endedJobs.stream().map(layout.getStatesPrefix()::resolve))
                .filter(Location::isLocal)
                .flatMap(prefix -> store.listIncompleteUploads(prefix).stream()))
        .toList();
  }

  /**
   * Collects one job, or without {@code jobId} the table. It refuses a location that has no table.
   */
  public GarbageReport collectExisting(@Nullable String jobId, boolean isDryRun) {
    if (jobId != null) {
      return collectJob(jobId, isDryRun);
    }
    GarbageReport report = collectTable(isDryRun);
    // A table whose first job has not committed has no version, but can have garbage.
    if (table.findHead().isEmpty()
        && store
            .listPage(layout.getStatesPrefix(), ObjectStore.Depth.DESCENDANTS, null)
            .objects()
            .isEmpty()) {
      throw table.describeAbsence();
    }
    return report;
  }

  private List<Location> getJobPrefixes(String jobId) {
    return List.of(
        layout.getDataPrefix().resolve(jobId),
        layout.getManifestPrefix(jobId),
        layout.getJobPrefix(jobId),
        layout.getExchangePrefix().resolve(jobId));
  }

  /**
   * A file with a higher number than the pointer's may be the target of an intent, so it is never
   * old.
   */
  private Predicate<Location> findOldMetadata(Optional<TableHead> head) {
    long currentNumber = head.map(TableHead::getNumber).orElse(0L);
    Set<String> retainedNames = head.map(TableHead::getMetadataFileNames).orElse(Set.of());
    return location ->
        layout
                .findPointerValue(location)
                .filter(value -> TableHead.parseNumber(value).orElseThrow() <= currentNumber)
                .isPresent()
            && !retainedNames.contains(location.getName());
  }

  /** Returns the prefixes that have one child for each job. */
  private List<Location> getParentPrefixes() {
    return List.of(
        layout.getDataPrefix(),
        layout.getMetadataPrefix(),
        layout.getJobsPrefix(),
        layout.getExchangePrefix());
  }

  /** Returns the job id in the key of a job's object, and otherwise an empty string. */
  private String getOwnerName(Location location) {
    return getParentPrefixes().stream()
        .flatMap(prefix -> prefix.relativize(location).stream())
        .findFirst()
        .map(path -> path.substring(0, Math.max(0, path.indexOf('/'))))
        .orElse("");
  }

  private static boolean isProbe(Location location) {
    return PROBE_PATTERN.matcher(location.getName()).find();
  }
}
