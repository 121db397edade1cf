package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.ManifestDescriptor;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The finished manifests of one range of batches. Create-only.
 *
 * @param partitions the partitions of the files; filled only for a partition overwrite
 */
record RangeRecord(
    List<ManifestDescriptor> manifests,
    StagedTotals totals,
    List<List<@Nullable ByteBuffer>> partitions,
    List<Fragment.RemovedFile> removedFiles) {
  static final RecordFormat<RangeRecord> FORMAT =
      RecordFormat.of("range", RangeRecord.class)
          .withVersion1Upgrade(range -> range.putArray("removedFiles"));

  /** Returns the files that lose rows by a job with {@code ranges}. */
  static List<Fragment.RemovedFile> listChangedFiles(List<RangeRecord> ranges) {
    return ranges.stream().flatMap(range -> range.removedFiles().stream()).toList();
  }
}
