package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Optional;

/** Decides whether a job may be published on a version other than its base. */
final class ConflictChecker {
  private ConflictChecker() {}

  /**
   * Throws {@link ErrorCode#CONFLICT} if data that the job read or would replace differs between
   * {@code baseVersion} and the head.
   */
  static void checkData(Job job, long baseVersion, CommitBase base, PartitionReplacer replacer) {
    TableHead head = base.head();
    long currentVersion = base.getVersion();
    WriteMode mode = job.getPlan().mode();
    if (currentVersion == baseVersion
        || (!job.getPlan().readsTable() && mode == WriteMode.APPEND)) {
      return;
    }
    String reason = job.getPlan().readsTable() ? " and the job read the table" : "";
    if (!job.getPlan().readsTable() && mode == WriteMode.OVERWRITE_PARTITIONS && head != null) {
      Optional<List<ManifestDescriptor>> baseManifests =
          baseVersion == 0
              ? Optional.of(List.of())
              : head.findSnapshot(baseVersion)
                  .map(
                      snapshot ->
                          SnapshotFiles.readManifestList(job.getTable().getStore(), snapshot));
      if (baseManifests.isPresent()
          && replacer.hasSameFiles(baseManifests.get(), base.parentManifests())) {
        return;
      }
      reason =
          baseManifests.isPresent()
              ? " and the job's partitions changed"
              : " and the base version is not retained";
    }
    throw StagewriteException.of(
        ErrorCode.CONFLICT,
        "Commit of job '%s' refused: baseVersion=%d, but the table is at version %d%s. The staged batches are kept; to publish them anyway, run: stagewrite job commit --table %s --job-id %s --base-version %d",
        job.getId(),
        baseVersion,
        currentVersion,
        reason,
        job.getTable().getLocation(),
        job.getId(),
        currentVersion);
  }
}
