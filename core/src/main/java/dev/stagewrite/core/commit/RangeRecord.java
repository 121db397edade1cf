package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.ManifestDescriptor;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

  /** Returns a new set of the files that a job with {@code ranges} removes. */
  static Set<Location> collectRemovedFiles(List<RangeRecord> ranges) {
    return ranges.stream()
        .flatMap(range -> range.removedFiles().stream())
        .map(Fragment.RemovedFile::location)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
