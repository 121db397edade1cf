package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.BaseFiles;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.PlannedBase;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
   *
   * @param hasSameRows whether only compactions lie between the job's base and {@code head}
   */
  Optional<String> findConflict(@Nullable TableHead head, boolean hasSameRows) {
    if (head != null && job.getPlan().mode() != WriteMode.COMPACT) {
      Optional<String> widenedColumn = findWidenedColumn(head.metadata().schema());
      if (widenedColumn.isPresent()) {
        return Optional.of(
            "column '" + widenedColumn.get() + "' has a wider type, in which other rows may match");
      }
    }
    BaseFiles baseFiles = BaseFiles.read(job);
    Set<Location> changedFiles =
        RangeRecord.listChangedFiles(ranges).stream()
            .map(Fragment.RemovedFile::location)
            .collect(Collectors.toSet());
    Set<Location> unseenFiles = new HashSet<>(changedFiles);
    if (job.getPlan().mode() == WriteMode.MERGE && !hasSameRows) {
      // A row that a MERGE leaves unchanged can still have prevented an insert.
      baseFiles
          .deleteFilesByDataFile()
          .keySet()
          .forEach(path -> unseenFiles.add(Location.parse(path)));
    }
    List<DataFile> unreadFiles = new ArrayList<>();
    for (FileScanTask task :
        BaseFiles.scanFiles(job.getTable(), head, rewrite, job.getSpec().schema())) {
      Location location = Location.parse(task.file().location());
      unseenFiles.remove(location);
      if (!baseFiles.containsFile(task)) {
        if (changedFiles.contains(location)) {
          return Optional.of("the delete files of " + task.file().location() + " changed");
        }
        unreadFiles.add(task.file());
      }
    }
    if (!unseenFiles.isEmpty()) {
      Location file = Collections.min(unseenFiles);
      return Optional.of(
          "no longer has %s, which the job %s"
              .formatted(file, changedFiles.contains(file) ? "replaces" : "read"));
    }
    if (unreadFiles.isEmpty() || hasSameRows || job.getPlan().mode() == WriteMode.COMPACT) {
      return Optional.empty();
    }
    return unreadFiles.stream()
        .filter(rewrite.keyFieldIds().isEmpty() ? file -> true : createKeyFilter())
        .findFirst()
        .map(file -> file.location() + " may hold matching rows that the job has not read");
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

  /** Returns why the job's files would lose something under the definition of {@code head}. */
  Optional<String> findDefinitionConflict(TableHead head) {
    JobPlan plan = job.getPlan();
    PlannedBase base = plan.base();
    int formatVersion =
        base != null
            ? base.formatVersion()
            : TableProperties.getFormatVersion(plan.definition().writerProperties());
    if (plan.baseVersion() > 0 && formatVersion != head.metadata().formatVersion()) {
      // Version 2 has no deletion vectors, and its copied rows lack their row ids.
      return Optional.of(
          "has format version %d in place of %d"
              .formatted(head.metadata().formatVersion(), formatVersion));
    }
    Schema tableSchema = head.metadata().schema();
    return tableSchema.idToName().keySet().stream()
        .filter(id -> job.getSpec().schema().findField(id) == null && mayHaveValues(head, id))
        .min(Comparator.naturalOrder())
        .map(
            id ->
                "a rollback may have restored column '%s', which the job's files lack"
                    .formatted(tableSchema.findColumnName(id)));
  }

  /**
   * Returns whether the job's base files can have values in a field that it does not copy. Without
   * the base's last column id, only a head that descends from the base proves that it is newer.
   */
  private boolean mayHaveValues(TableHead head, int fieldId) {
    PlannedBase base = job.getPlan().base();
    long baseVersion = job.getPlan().baseVersion();
    return baseVersion > 0
        && (base != null
            ? fieldId <= base.lastColumnId()
            : head.isRolledBack(baseVersion) || !head.isAncestryKnown(baseVersion));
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
