package dev.stagewrite.core.job;

import dev.stagewrite.core.storage.Location;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;

/** A data file that the store has acknowledged. */
public record StagedFile(Location location, long sizeBytes, int crc32c, FileMetrics metrics) {
  /** Returns the manifest entry of this file. */
  public DataFile toDataFile(PartitionSpec spec) {
    DataFiles.Builder builder =
        DataFiles.builder(spec)
            .withPath(location.uri())
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(sizeBytes)
            .withMetrics(metrics.toIcebergMetrics())
            .withSplitOffsets(metrics.splitOffsets().isEmpty() ? null : metrics.splitOffsets());
    if (spec.isPartitioned()) {
      PartitionData partition = new PartitionData(spec.partitionType());
      for (int index = 0; index < partition.size(); index++) {
        Object value =
            Conversions.fromByteBuffer(partition.getType(index), metrics.partition().get(index));
        partition.set(index, value instanceof CharSequence text ? text.toString() : value);
      }
      builder.withPartition(partition);
    }
    return builder.build();
  }
}
