package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.DropMarker;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.NewTableChecker;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.SnapshotChecker;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.Tombstone;
import dev.stagewrite.core.table.WriterVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Copies the retained versions and the ended jobs of a table to an independent table at another
 * location. Jobs and maintenance may run on the source meanwhile. Repeating a copy transfers only
 * what the target lacks. The source may itself have been moved by other means.
 */
public final class TableCopier {

  /**
   * The result of a copy.
   *
   * @param version the current version of the copy
   * @param copiedFileCount the data files that this call transferred
   * @param skippedJobs jobs that had not ended in the copied version
   */
  public record CopyReport(
      Location table,
      long version,
      long copiedFileCount,
      long copiedSizeBytes,
      List<String> skippedJobs) {}

  private final Table source;
  private final Table target;
  private final Tombstone tombstone;
  private final Parallelism parallelism;
  private final @Nullable TableHead previous;
  private final SnapshotCopier snapshotCopier;

  private TableCopier(Table source, Table target) {
    this.source = source;
    this.target = target;
    this.tombstone = Tombstone.read(target);
    this.parallelism = source.getEnvironment().parallelism();
    this.previous = target.findHead().orElse(null);
    this.snapshotCopier =
        new SnapshotCopier(source, target, new TargetNames(target, tombstone, previous));
  }

  /** Copies {@code source} to {@code target}, which must be new or an unchanged earlier copy. */
  public static CopyReport copyTable(Table source, Table target) {
    source.checkNotInCatalog("copies");
    target.checkNotInCatalog("copies");
    if (source.getLayout().isRoot(target.getLocation())) {
      throw StagewriteException.ofInvalidInput(
          "Cannot copy table %s to itself", source.getLocation());
    }
    NewTableChecker.checkLocation(target);
    return new TableCopier(source, target).copyVersions();
  }

  private CopyReport copyVersions() {
    if (previous != null) {
      new PrefixLister(target).awaitFreshListings();
    }
    Map<String, JobState> targetStates = new TreeMap<>(new JobInspector(target).listStates());
    TableHead head = source.loadHeadOfAnyLocation();
    new PointerHistory(source).requireCheckedHead(Optional.of(head));
    WriterVersion.checkPointerValue(source.getLocation(), head.pointerValue());
    PointerRecordCopier recordCopier = checkTarget(head, targetStates);
    if (previous == null) {
      checkNotDropped();
      new JobStateMachine(target, TableLayout.COPY_MARKER_JOB_ID)
          .writeState(
              null,
              StateReconciler.createUnknownState(target.getEnvironment().clock().millis())
                  .toAborted("it marks an unfinished copy"));
    }
    EvidenceValidator validator = new EvidenceValidator(source, Optional.of(head));
    Map<String, JobState> states;
    List<String> skippedJobs;
    while (true) {
      head = copySnapshots(head, targetStates, validator);
      new PrefixLister(source).awaitFreshListings();
      states = readSourceStates(head);
      skippedJobs = copyPlans(head, states);
      TableHead newHead = source.loadHeadOfAnyLocation();
      validator.validateTable();
      // Cleanup may have deleted the plan of a version that has expired meanwhile.
      if (head.metadata().snapshots().stream()
          .allMatch(snapshot -> newHead.metadata().snapshot(snapshot.snapshotId()) != null)) {
        break;
      }
      head = newHead;
    }
    targetStates.putAll(
        JobStateMachine.findStates(
            target,
            states.keySet().stream().filter(jobId -> !targetStates.containsKey(jobId)).toList()));
    String pointerValue =
        previous != null && isSameUpdate(previous, head.pointerValue())
            ? previous.pointerValue()
            : recordCopier.renumberPointer(head.pointerValue());
    StateCopier stateCopier =
        new StateCopier(source, target, head, states, targetStates, this::checkNotDropped);
    Map<Location, JobState> pendingCopies =
        stateCopier.prepareUpdate(
            pointerValue, previous == null ? 0 : previous.metadata().lastSequenceNumber());

    Location metadataFile = target.getLayout().getMetadataFile(pointerValue);
    byte[] metadata =
        MetadataEditor.encodeCopy(
            head.metadata(),
            target.getLayout().root(),
            uri -> snapshotCopier.resolveTargetFile(uri).uri(),
            StoredChecks.recordFormerNames(head.metadata()));
    if (previous != null && previous.pointerValue().equals(pointerValue)) {
      checkCopy(previous.metadata().snapshots());
    } else {
      checkCopy(Table.parseMetadata(metadataFile, metadata).snapshots());
      target.writeFile(metadataFile, metadata);
      // A drop that starts later sees this file, so its tombstone covers the pointer.
      if (isTargetDropped()) {
        deleteObject(metadataFile);
        throw target.describeReplacement();
      }
      if (!target.applyUpdate(
              new PointerUpdate(previous == null ? null : previous.pointerEtag(), pointerValue))
          && !target.loadHead().pointerValue().equals(pointerValue)) {
        deleteObject(metadataFile);
        throw StagewriteException.of(
            ErrorCode.CONFLICT, "Table %s changed during the copy", target.getLocation());
      }
    }
    target.createPointerRecord(pointerValue);
    stateCopier.writeCommittedStates(pendingCopies);
    if (previous == null || targetStates.containsKey(TableLayout.COPY_MARKER_JOB_ID)) {
      deleteState(TableLayout.COPY_MARKER_JOB_ID);
    }
    recordCopier.copyRecords(pointerValue);
    checkNotDropped();
    return new CopyReport(
        target.getLocation(),
        head.getCurrentVersion(),
        snapshotCopier.getCopiedFileCount(),
        snapshotCopier.getCopiedSizeBytes(),
        skippedJobs);
  }

  /** A listing can omit the state of a retained job that expiry is rewriting. */
  private Map<String, JobState> readSourceStates(TableHead head) {
    Set<String> jobIds = new JobInspector(source).listJobIds();
    head.metadata().snapshots().forEach(snapshot -> jobIds.add(CommitResult.of(snapshot).jobId()));
    return JobStateMachine.findStates(source, jobIds);
  }

  private void checkCopy(List<Snapshot> snapshots) {
    SnapshotChecker checker = new SnapshotChecker(target);
    for (Snapshot snapshot : snapshots) {
      Optional<String> damage = checker.findDamage(snapshot);
      if (damage.isPresent()) {
        throw StagewriteException.of(
            ErrorCode.CONFLICT,
            "Version %d of the copy %s is incomplete: %s. Run copy again",
            snapshot.sequenceNumber(),
            target.getLocation(),
            damage.get());
      }
    }
  }

  /** Refuses a target with changes of its own, and returns the numbering of its updates. */
  private PointerRecordCopier checkTarget(TableHead head, Map<String, JobState> targetStates) {
    List<String> ownJobs =
        targetStates.entrySet().stream()
            .filter(job -> !TableLayout.isInspection(job.getKey()))
            .filter(job -> !hasEndedIn(job.getValue(), head))
            .map(Map.Entry::getKey)
            .toList();
    Optional<PointerRecordCopier> recordCopier =
        ownJobs.isEmpty()
            ? PointerRecordCopier.find(source, head, target, tombstone, previous)
            : Optional.empty();
    if (recordCopier.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "%s holds a table that is not an unchanged earlier copy of %s%s",
          target.getLocation(),
          source.getLocation(),
          ownJobs.isEmpty() ? "" : ": it has the unfinished or additional jobs " + ownJobs);
    }
    return recordCopier.get();
  }

  private static boolean hasEndedIn(JobState state, TableHead head) {
    return state.hasEnded() && StateReconciler.findExclusion(state, head).isEmpty();
  }

  /**
   * Deletes each ABORTED state of the target whose id is published in the source. Cleanup of the
   * target would delete that job's copied files; without a state it keeps them.
   */
  private void deleteSupersededStates(TableHead head, Map<String, JobState> targetStates) {
    List<String> abortedJobs =
        targetStates.entrySet().stream()
            .filter(job -> job.getValue().status() == JobState.Status.ABORTED)
            .map(Map.Entry::getKey)
            .toList();
    Map<String, JobState> sourceStates = JobStateMachine.findStates(source, abortedJobs);
    for (String jobId : abortedJobs) {
      JobState state = sourceStates.get(jobId);
      if (head.hasPublished(jobId) || (state != null && state.result() != null)) {
        targetStates.remove(jobId);
        deleteState(jobId);
      }
    }
  }

  /** The marker is read first, because a drop changes the tombstone before it deletes that. */
  private boolean isTargetDropped() {
    return DropMarker.isActive(target) || !Tombstone.read(target).equals(tombstone);
  }

  /** Throws CONFLICT if a drop of the target has started since this copy did (rule 27). */
  private void checkNotDropped() {
    if (isTargetDropped()) {
      throw target.describeReplacement();
    }
  }

  private void deleteState(String jobId) {
    checkNotDropped();
    deleteObject(target.getLayout().getJobState(jobId));
  }

  private void deleteObject(Location location) {
    List<ObjectStore.DeleteFailure> failures = target.getStore().deleteObjects(List.of(location));
    if (!failures.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "Cannot delete %s: %s", location, failures.get(0).reason());
    }
  }

  private static boolean isSameUpdate(TableHead head, String pointerValue) {
    return TableHead.parseUpdateId(head.pointerValue())
        .equals(TableHead.parseUpdateId(pointerValue));
  }

  /** Returns the head that was copied, which is a later one if cleanup deleted a file meanwhile. */
  private TableHead copySnapshots(
      TableHead head, Map<String, JobState> targetStates, EvidenceValidator validator) {
    deleteSupersededStates(head, targetStates);
    try {
      head.metadata().snapshots().forEach(snapshot -> snapshotCopier.copySnapshot(head, snapshot));
      return head;
    } catch (StagewriteException e) {
      TableHead newHead =
          e.getCode() == ErrorCode.OBJECT_CHANGED ? source.loadHeadOfAnyLocation() : head;
      if (newHead.pointerValue().equals(head.pointerValue())) {
        throw e;
      }
      validator.validateTable();
      return copySnapshots(newHead, targetStates, validator);
    }
  }

  /**
   * Copies the plan of each retained job. Removes from {@code states}, and returns, the jobs that
   * had not ended in {@code head}.
   */
  private List<String> copyPlans(TableHead head, Map<String, JobState> states) {
    parallelism.forEach(
        head.metadata().snapshots(),
        snapshot -> {
          CommitResult result = CommitResult.of(snapshot);
          String jobId = result.jobId();
          JobState state = states.get(jobId);
          if (state != null && !state.planId().equals(StateReconciler.UNKNOWN)) {
            copyMissingObjects(layout -> layout.getPlanPrefix(jobId, state.planId()));
            copyMissingObjects(layout -> layout.getStageRecordPrefix(jobId));
            if (tombstone.lastPointerNumber() > 0) {
              // Plans keep their keys, so a delayed delete of the dropped table can remove them.
              InventoryKeeper.keepInventory(
                  source, target, jobId, state.toCommitted(result, head.metadata().uuid()));
            }
          }
          if (state != null && !state.hasEnded()) {
            states.put(jobId, state.toCommitted(result, head.metadata().uuid()));
          }
        });
    List<String> skippedJobs =
        states.entrySet().stream()
            .filter(job -> !hasEndedIn(job.getValue(), head))
            .map(Map.Entry::getKey)
            .toList();
    skippedJobs.forEach(states::remove);

    return skippedJobs;
  }

  private void copyMissingObjects(Function<TableLayout, Location> getPrefix) {
    Location sourcePrefix = getPrefix.apply(source.getLayout());
    Location targetPrefix = getPrefix.apply(target.getLayout());
    Set<String> names = new PrefixLister(source).listNames(sourcePrefix);
    names.removeAll(new PrefixLister(target).listNames(targetPrefix));
    parallelism.forEach(
        List.copyOf(names),
        name ->
            source
                .getStore()
                .getObject(sourcePrefix.resolve(name))
                .ifPresent(
                    object -> target.writeFile(targetPrefix.resolve(name), object.content())));
  }
}
