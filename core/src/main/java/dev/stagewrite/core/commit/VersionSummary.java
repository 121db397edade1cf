package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.util.ScanTaskUtil;
import org.jspecify.annotations.Nullable;

/** Builds the summary properties of a job's snapshot. */
final class VersionSummary {
  private final Map<String, String> properties;
  private final @Nullable Snapshot parent;
  private final WriteMode mode;

  private VersionSummary(WriteMode mode, CommitResult result, @Nullable Snapshot parent) {
    this.properties = new TreeMap<>(result.toSummary());
    this.parent = parent;
    this.mode = mode;
  }

  /** {@code deletedSizeBytes} is the size of the data files that the version removes. */
  static Map<String, String> summarizeVersion(
      JobPlan plan,
      CommitResult result,
      @Nullable Snapshot parent,
      List<ManifestDescriptor> manifests,
      RowBalance balance,
      long deletedSizeBytes) {
    WriteMode mode = plan.mode();
    VersionSummary summary = new VersionSummary(mode, result, parent);
    Optional.ofNullable(plan.rights())
        .ifPresent(rights -> summary.properties.put(TableHead.USER_PROPERTY, rights.name()));
    summary.putOperation(result);
    long removedSizeBytes = deletedSizeBytes + sumSizeBytes(balance.deletes().droppedFiles());
    if (parent != null && mode != WriteMode.APPEND) {
      summary.putNumber("deleted-records", balance.deletedRowCount());
      summary.putNumber("deleted-data-files", balance.deletedFileCount());
      summary.putNumber("removed-files-size", removedSizeBytes);
    }
    summary.putTotal(
        "total-files-size",
        result.sizeBytes()
            + sumSizeBytes(balance.deletes().addedFiles())
            - (mode == WriteMode.OVERWRITE ? 0 : removedSizeBytes));
    summary.putNumber(
        "total-records",
        manifests.stream()
            .mapToLong(manifest -> manifest.addedRowCount() + manifest.existingRowCount())
            .sum());
    summary.putNumber("total-data-files", countLiveFiles(manifests));
    summary.putDeletes(balance.deletes());
    return summary.properties;
  }

  private void putOperation(CommitResult result) {
    properties.put(
        "operation",
        switch (mode) {
          case APPEND -> DataOperations.APPEND;
          case COMPACT -> DataOperations.REPLACE;
          case DELETE -> result.fileCount() == 0 ? DataOperations.DELETE : DataOperations.OVERWRITE;
          default -> DataOperations.OVERWRITE;
        });
    properties.put(TableHead.MODE_PROPERTY, mode.getOptionValue());
    if (mode == WriteMode.OVERWRITE_PARTITIONS) {
      properties.put("replace-partitions", "true");
    }
  }

  private void putDeletes(DeleteManifestEditor.Result deletes) {
    if (!deletes.addedFiles().isEmpty()) {
      putNumber("added-delete-files", deletes.addedFiles().size());
      putNumber("added-dvs", deletes.addedFiles().size());
      putNumber("added-position-deletes", deletes.countAddedPositions());
    }
    if (!deletes.droppedFiles().isEmpty()) {
      putNumber("removed-delete-files", deletes.droppedFiles().size());
      putNumber("removed-position-deletes", deletes.countDroppedPositions());
    }
    long fileCount = countLiveFiles(deletes.manifests());
    putNumber("total-delete-files", fileCount);
    long positionChange = deletes.countAddedPositions() - deletes.countDroppedPositions();
    if (fileCount == deletes.addedFiles().size()) {
      // The parent may be of a release that stated no totals.
      putNumber("total-position-deletes", deletes.countAddedPositions());
      putNumber("total-equality-deletes", 0);
    } else {
      putTotal("total-position-deletes", positionChange);
      putTotal("total-equality-deletes", 0);
    }
  }

  /** Adds {@code change} to the parent's total, unless another engine has omitted that. */
  private void putTotal(String name, long change) {
    String total = parent == null || mode == WriteMode.OVERWRITE ? "0" : parent.summary().get(name);
    if (total != null) {
      putNumber(name, Long.parseLong(total) + change);
    }
  }

  private void putNumber(String name, long value) {
    properties.put(name, String.valueOf(value));
  }

  private static long countLiveFiles(List<ManifestDescriptor> manifests) {
    return manifests.stream().mapToLong(ManifestDescriptor::countLiveFiles).sum();
  }

  private static long sumSizeBytes(List<DeleteFile> files) {
    return files.stream().mapToLong(ScanTaskUtil::contentSizeInBytes).sum();
  }
}
