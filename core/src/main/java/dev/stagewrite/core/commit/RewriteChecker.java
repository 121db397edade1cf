package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.BaseFiles;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** Decides whether a job that replaces single files may be published on a head (rule 18). */
record RewriteChecker(Job job, Rewrite rewrite, List<RangeRecord> ranges) {
  /**
   * Returns why the job would not give the same rows if it ran on {@code head}, if there is a
   * reason.
   */
  Optional<String> findConflict(@Nullable TableHead head) {
    if (head != null && job.getPlan().mode() != WriteMode.COMPACT) {
      Optional<String> widenedColumn = findWidenedColumn(head.metadata().schema());
      if (widenedColumn.isPresent()) {
        return Optional.of(
            "column '" + widenedColumn.get() + "' has a wider type, in which other rows may match");
      }
    }
    BaseFiles baseFiles = BaseFiles.read(job);
    Set<Location> unseenFiles = RangeRecord.collectRemovedFiles(ranges);
    List<DataFile> unreadFiles = new ArrayList<>();
    for (FileScanTask task :
        BaseFiles.scanFiles(job.getTable(), head, rewrite, job.getSpec().schema())) {
      boolean isRemoved = unseenFiles.remove(Location.parse(task.file().location()));
      if (!baseFiles.containsFile(task)) {
        if (isRemoved) {
          return Optional.of("the delete files of " + task.file().location() + " changed");
        }
        unreadFiles.add(task.file());
      }
    }
    if (!unseenFiles.isEmpty()) {
      return Optional.of(
          "no longer has " + Collections.min(unseenFiles) + ", which the job replaces");
    }
    if (unreadFiles.isEmpty() || job.getPlan().mode() == WriteMode.COMPACT) {
      return Optional.empty();
    }
    return unreadFiles.stream()
        .filter(rewrite.keyFieldIds().isEmpty() ? file -> true : createKeyFilter())
        .findFirst()
        .map(file -> file.location() + " may hold matching rows that the job has not read");
  }

  /**
   * Returns the rows that a job deletes or replaces, given the {@code manifests} of its new {@code
   * version}. It refuses a job that would lose other rows of the files that it removes, or that
   * names a file which the table lacks.
   */
  static long countMatchedRows(
      Job job,
      List<RangeRecord> ranges,
      StagedTotals totals,
      List<ManifestDescriptor> manifests,
      long version,
      boolean hasDeleteFiles) {
    List<ManifestDescriptor> newManifests =
        manifests.stream().filter(manifest -> manifest.sequenceNumber() == version).toList();
    long matchedRowCount =
        ranges.stream()
            .flatMap(range -> range.removedFiles().stream())
            .mapToLong(Fragment.RemovedFile::matchedRowCount)
            .sum();
    long keptRowCount =
        newManifests.stream().mapToLong(ManifestDescriptor::deletedRowCount).sum()
            - matchedRowCount;
    long foundFileCount =
        newManifests.stream().mapToLong(ManifestDescriptor::deletedFileCount).sum();
    int namedFileCount = RangeRecord.collectRemovedFiles(ranges).size();
    boolean addsRows =
        job.getPlan().mode() == WriteMode.UPSERT
            || job.getPlan().mode() == WriteMode.OVERWRITE_WHERE;
    if (foundFileCount != namedFileCount
        || (!hasDeleteFiles && totals.rowCount() < keptRowCount)
        || (!addsRows && totals.rowCount() > keptRowCount)) {
      throw StagewriteException.of(
          ErrorCode.VERIFICATION_MISMATCH,
          "Commit of job '%s' refused: it removes %d files, of which the table has %d with %d rows to keep, but it staged %d rows",
          job.getId(),
          namedFileCount,
          foundFileCount,
          keptRowCount,
          totals.rowCount());
    }
    return matchedRowCount;
  }

  /**
   * Returns a key or filter column whose values in {@code tableSchema} the job's type cannot hold.
   */
  private Optional<String> findWidenedColumn(Schema tableSchema) {
    Schema jobSchema = job.getSpec().schema();
    return Stream.concat(
            rewrite.keyFieldIds().stream(), rewrite.findFilterFieldIds(jobSchema).stream())
        .filter(
            id ->
                tableSchema.findField(id) != null
                    && !TypeUtil.isPromotionAllowed(
                        tableSchema.findType(id), jobSchema.findType(id).asPrimitiveType()))
        .map(jobSchema::findColumnName)
        .findFirst();
  }

  /** Every key of an upsert's result lies within the bounds of one of its staged files. */
  private Predicate<DataFile> createKeyFilter() {
    Queue<List<ColumnBounds>> stagedBounds = new ConcurrentLinkedQueue<>();
    job.getTable()
        .getEnvironment()
        .parallelism()
        .forEach(
            ranges.stream().flatMap(range -> range.manifests().stream()).toList(),
            manifest ->
                SnapshotFiles.forEachLiveFile(
                    manifest.assignSnapshot(0, 0),
                    job.getTable().getStore().readObject(manifest.location()),
                    job.getSpec(),
                    file -> stagedBounds.add(readKeyBounds(file.copy()))));
    return file -> {
      List<ColumnBounds> bounds = readKeyBounds(file);
      return stagedBounds.stream().anyMatch(staged -> ColumnBounds.mayOverlap(staged, bounds));
    };
  }

  private List<ColumnBounds> readKeyBounds(DataFile file) {
    return rewrite.keyFieldIds().stream()
        .map(
            fieldId ->
                ColumnBounds.decode(
                    job.getSpec().schema().findType(fieldId),
                    ColumnBounds.getBound(file.lowerBounds(), fieldId),
                    ColumnBounds.getBound(file.upperBounds(), fieldId)))
        .toList();
  }
}
