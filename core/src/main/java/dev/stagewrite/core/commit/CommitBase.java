package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit builds on. It may be out of date: both conditional updates then fail, and nothing
 * is published.
 *
 * @param openState read before {@code head}
 * @param head null if the table does not exist
 * @param parentManifests the live manifests of the current version; empty for an overwrite
 */
record CommitBase(
    JobStateMachine.Observation openState,
    @Nullable TableHead head,
    List<ManifestDescriptor> parentManifests) {
  /**
   * Refuses a job that {@code head} already contains (rule 26), and reads the parent's manifest
   * list if the job's mode needs it.
   */
  static CommitBase read(Job job, JobStateMachine.Observation openState, @Nullable TableHead head) {
    if (head != null) {
      StateReconciler reconciler = new StateReconciler(job.getTable(), job.getId());
      if (head.findSnapshotOfJob(job.getId()).isPresent()) {
        // The state changes in any case, so the committer reads it again and reports the outcome.
        reconciler.recordCommit(openState, head);
        throw StagewriteException.of(
            ErrorCode.CONFLICT, "Job '%s' is already published", job.getId());
      }
      reconciler.checkUnpublished(head, job.getPlan().baseVersion());
    }
    return new CommitBase(
        openState,
        head,
        head == null || job.getPlan().mode() == WriteMode.OVERWRITE
            ? List.of()
            : SnapshotFiles.readManifestList(
                    job.getTable().getStore(), head.metadata().currentSnapshot())
                .stream()
                .filter(manifest -> manifest.countLiveFiles() > 0)
                .toList());
  }

  /** Returns the current version, or 0 if the table does not exist. */
  long getVersion() {
    return head == null ? 0 : head.getCurrentVersion();
  }
}
