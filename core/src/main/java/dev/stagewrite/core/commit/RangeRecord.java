package dev.stagewrite.core.commit;

import dev.stagewrite.core.RecordFormat;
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
    List<List<@Nullable ByteBuffer>> partitions) {
  static final RecordFormat<RangeRecord> FORMAT = RecordFormat.of("range", RangeRecord.class, 2);
}
