package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.ColumnBounds;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.input.InputDelete;
import dev.stagewrite.input.InputFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A data file of a job's base version.
 *
 * @param originalPath the text of the location in its manifest, if another engine spelled it
 *     differently
 * @param rowCount includes the rows that delete files remove
 * @param bounds those of each key column of an upsert, or of the first sort column of a compaction
 */
public record BaseFile(
    InputFile file, @Nullable String originalPath, long rowCount, List<EncodedBounds> bounds) {
  /** The INTEGER column of the base version that numbers its partitions. */
  static final String PARTITION_COLUMN = "stagewrite_partition";

  /** Bounds in Iceberg's binary single-value form; null if unknown. */
  public record EncodedBounds(@Nullable ByteBuffer lower, @Nullable ByteBuffer upper) {}

  String getId() {
    return requireNonNull(file.partitionValues().get(ChangeColumns.FILE_ID));
  }

  List<ColumnBounds> decodeBounds(List<Types.NestedField> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                ColumnBounds.decode(
                    fields.get(index).type(), bounds.get(index).lower(), bounds.get(index).upper()))
        .toList();
  }

  /**
   * Returns the file with those of its deletes that {@code isKept} accepts, and then {@code
   * vector}.
   */
  InputFile addVector(Predicate<InputDelete> isKept, DeletionVector vector) {
    return file.withDeletes(
        new InputFile.Deletes(
            Objects.requireNonNullElse(originalPath, file.location().uri()),
            Stream.concat(
                    file.listDeletes().stream().filter(isKept), Stream.of(InputDelete.of(vector)))
                .toList()));
  }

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
