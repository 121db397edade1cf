package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a commit builds on. It may be out of date: both conditional updates then fail, and nothing
 * is published.
 *
 * @param openState read before {@code head}
 * @param head null if the table does not exist
 * @param parentManifests the live manifests of the current version; empty without {@link
 *     TableChange#findParent}
 * @param deleteManifests the live delete manifests that the new version inherits
 */
record CommitBase(
    JobStateMachine.Observation openState,
    @Nullable TableHead head,
    List<ManifestDescriptor> parentManifests,
    List<ManifestDescriptor> deleteManifests,
    ManifestMerger merger) {
  /**
   * Refuses a job that {@code head} already contains (rule 26), and reads the parent's manifest
   * list if the job's mode needs it.
   */
  static CommitBase read(Job job, JobStateMachine.Observation openState, @Nullable TableHead head) {
    StateReconciler reconciler = new StateReconciler(job.getTable(), job.getId());
    reconciler.checkTableUuid(openState.state(), Optional.ofNullable(head));
    if (head != null) {
      if (head.hasPublished(job.getId())) {
        // The state changes in any case, so the committer reads it again and reports the outcome.
        reconciler.recordCommit(openState, head);
        throw StagewriteException.of(
            ErrorCode.CONFLICT, "Job '%s' is already published", job.getId());
      }
      Optional<CommitResult> otherResult =
          job.getStateMachine()
              .findOutcomeUnderOtherName(head)
              .map(found -> found.state().result());
      if (otherResult.isPresent()) {
        job.getStateMachine()
            .writeState(
                openState,
                openState.state().toCommitted(otherResult.get(), head.metadata().uuid()));
        throw StagewriteException.of(
            ErrorCode.CONFLICT,
            "Job '%s' is already published under another name of the table",
            job.getId());
      }
      reconciler.checkUnpublished(head, job.getPlan().baseVersion());
    }
    Snapshot parent = head == null ? null : TableChange.of(job).findParent(head);
    Map<Boolean, List<ManifestDescriptor>> manifests =
        Stream.ofNullable(parent)
            .flatMap(
                found -> SnapshotFiles.readAllManifests(job.getTable().getStore(), found).stream())
            .filter(manifest -> manifest.countLiveFiles() > 0)
            .collect(Collectors.partitioningBy(ManifestDescriptor::listsDeleteFiles));
    return new CommitBase(
        openState,
        head,
        requireNonNull(manifests.get(false)),
        job.getPlan().mode() == WriteMode.OVERWRITE
            ? List.of()
            : requireNonNull(manifests.get(true)),
        new ManifestMerger(job));
  }

  /** Returns the current version, or 0 if the table does not exist. */
  long getVersion() {
    return head == null ? 0 : head.getCurrentVersion();
  }
}
