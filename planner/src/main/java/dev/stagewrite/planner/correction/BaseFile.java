package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.input.InputFile;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data file of a job's base version.
 *
 * @param idHash the upper 32 bits of the exchange hash of the file's id, which rise with the order
 *     of the files, so that adjacent files share exchange partitions
 * @param rowCount includes the rows that delete files remove
 * @param bounds those of each key column of an upsert, or of the first sort column of a compaction
 */
public record BaseFile(InputFile file, long idHash, long rowCount, List<EncodedBounds> bounds) {
  /** The INTEGER column of the base version that numbers its partitions. */
  static final String PARTITION_COLUMN = "stagewrite_partition";

  /** Bounds in Iceberg's binary single-value form; null if unknown. */
  public record EncodedBounds(@Nullable ByteBuffer lower, @Nullable ByteBuffer upper) {}

  String getPartition() {
    return requireNonNull(file.partitionValues().get(PARTITION_COLUMN));
  }

  static long sumSizeBytes(List<BaseFile> files) {
    return files.stream().mapToLong(base -> base.file().sizeBytes()).sum();
  }

  static List<InputFile> toInputFiles(List<BaseFile> files) {
    return files.stream().map(BaseFile::file).toList();
  }
}
