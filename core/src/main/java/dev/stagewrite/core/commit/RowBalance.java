package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.ManifestDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a new version adds and removes, by its manifests.
 *
 * @param deletedFileCount the data files that the version removes
 * @param deletedRowCount the rows of those files, with the rows that were deleted before
 */
record RowBalance(
    long stagedRowCount,
    long deletedFileCount,
    long deletedRowCount,
    DeleteManifestEditor.Result deletes) {
  static RowBalance of(
      StagedTotals totals,
      List<ManifestDescriptor> manifests,
      long version,
      DeleteManifestEditor.Result deletes) {
    List<ManifestDescriptor> newManifests =
        manifests.stream().filter(manifest -> manifest.sequenceNumber() == version).toList();
    return new RowBalance(
        totals.rowCount(),
        newManifests.stream().mapToLong(ManifestDescriptor::deletedFileCount).sum(),
        newManifests.stream().mapToLong(ManifestDescriptor::deletedRowCount).sum(),
        deletes);
  }

  /** Returns the parent's rows that readers no longer see; exact if all deletes are vectors. */
  long countHiddenRows() {
    return deletedRowCount
        + deletes.countAddedPositions()
        - (deletes.hasOnlyVectors() ? deletes.countDroppedPositions() : 0);
  }

  /** Returns {@link #countHiddenRows} if it is exact, and otherwise null. */
  @Nullable Long findExactHiddenRowCount() {
    return deletes.hasOnlyVectors() ? countHiddenRows() : null;
  }

  /**
   * Returns the rows that a job deletes or replaces. It refuses a job that would lose other rows of
   * its {@code changedFiles}, that would restore deleted rows, or that names a file which the table
   * lacks.
   */
  long countMatchedRows(Job job, List<Fragment.RemovedFile> changedFiles) {
    long matchedRowCount =
        changedFiles.stream().mapToLong(Fragment.RemovedFile::matchedRowCount).sum();
    long keptRowCount = countHiddenRows() - matchedRowCount;
    long foundFileCount = deletedFileCount + deletes.addedFiles().size();
    long namedFileCount =
        changedFiles.stream().filter(file -> file.vector() != null).count()
            + changedFiles.stream()
                .filter(file -> file.vector() == null)
                .map(Fragment.RemovedFile::location)
                .distinct()
                .count();
    if (foundFileCount != namedFileCount
        || keptRowCount < 0
        || (deletes.hasOnlyVectors() && stagedRowCount < keptRowCount)
        || (!job.getPlan().mode().addsRows() && stagedRowCount > keptRowCount)) {
      throw StagewriteException.of(
          ErrorCode.VERIFICATION_MISMATCH,
          "Commit of job '%s' refused: it removes rows of %d files, of which the table has %d with %d rows to keep, but it staged %d rows",
          job.getId(),
          namedFileCount,
          foundFileCount,
          keptRowCount,
          stagedRowCount);
    }
    return matchedRowCount;
  }
}
