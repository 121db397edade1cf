package dev.stagewrite.input;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A pinned Parquet file, or some of its row groups.
 *
 * @param etag null for an immutable file, such as a file of an Iceberg snapshot
 * @param partitionValues the text of the columns whose value is the same in every row and that the
 *     file itself may lack; a null value is SQL's NULL
 * @param byteRange selects the row groups that start in this range; null selects all
 * @param rowGroupRange selects row groups by index; null selects all
 * @param rowGroupOffsets where the row groups start, if known; used to split, and not stored
 * @param attachmentName the plan attachment that holds the content, if {@code location} is a CSV
 *     file
 * @param deletes null unless an Iceberg delete file applies to the file
 * @param crc32c the checksum of the whole file, if its manifest has one
 * @param rowCount the row count in the manifest, if the job replaces the file. A reader must then
 *     verify {@code crc32c}, or else this count and the statistics in the footer
 */
public record InputFile(
    Location location,
    long sizeBytes,
    @Nullable String etag,
    @JsonInclude(value = JsonInclude.Include.NON_EMPTY, content = JsonInclude.Include.ALWAYS)
        Map<String, @Nullable String> partitionValues,
    @Nullable Range byteRange,
    @Nullable Range rowGroupRange,
    @JsonIgnore List<Long> rowGroupOffsets,
    @Nullable String attachmentName,
    @Nullable Deletes deletes,
    @Nullable Integer crc32c,
    @Nullable Long rowCount) {
  /** The delete files of a data file, whose position deletes refer to it as {@code path}. */
  public record Deletes(String path, List<InputDelete> files) {}

  /** The {@code length} positions from {@code start}. */
  public record Range(long start, long length) {
    boolean contains(long position) {
      return position >= start && position - start < length;
    }
  }

  /** Replaces the collections that JSON omits by empty ones. */
  public InputFile {
    partitionValues = Objects.requireNonNullElse(partitionValues, Map.of());
    rowGroupOffsets = Objects.requireNonNullElse(rowGroupOffsets, List.of());
  }

  /** Describes a file without deletes. */
  public InputFile(
      Location location,
      long sizeBytes,
      @Nullable String etag,
      Map<String, @Nullable String> partitionValues,
      @Nullable Range byteRange,
      @Nullable Range rowGroupRange,
      List<Long> rowGroupOffsets,
      @Nullable String attachmentName) {
    this(
        location,
        sizeBytes,
        etag,
        partitionValues,
        byteRange,
        rowGroupRange,
        rowGroupOffsets,
        attachmentName,
        null,
        null,
        null);
  }

  /** Describes a whole file without partition values. */
  public InputFile(Location location, long sizeBytes, @Nullable String etag) {
    this(location, sizeBytes, etag, Map.of(), null, null, List.of(), null);
  }

  /** Returns the same file with other partition values. */
  public InputFile withPartitionValues(Map<String, @Nullable String> values) {
    return withDetails(values, byteRange, rowGroupRange, rowGroupOffsets, deletes, rowCount);
  }

  /** Returns the same file with other deletes. */
  public InputFile withDeletes(@Nullable Deletes otherDeletes) {
    return withDetails(
        partitionValues, byteRange, rowGroupRange, rowGroupOffsets, otherDeletes, rowCount);
  }

  /** Returns the same file with another {@link #rowCount}. */
  public InputFile withRowCount(@Nullable Long otherRowCount) {
    return withDetails(
        partitionValues, byteRange, rowGroupRange, rowGroupOffsets, deletes, otherRowCount);
  }

  /** Returns the delete files that apply, ordered by location. */
  public List<InputDelete> listDeletes() {
    return deletes == null ? List.of() : deletes.files();
  }

  /** Selects the row groups that start in the given bytes. */
  public InputFile withByteRange(long offset, long length) {
    Range range = new Range(offset, length);
    List<Long> offsets = new ArrayList<>(2);
    for (Long rowGroupOffset : rowGroupOffsets) {
      if (range.contains(rowGroupOffset)) {
        offsets.add(rowGroupOffset);
      }
    }
    return withDetails(partitionValues, range, rowGroupRange, offsets, deletes, rowCount);
  }

  /** Selects {@code count} row groups from {@code firstIndex}. */
  public InputFile withRowGroups(int firstIndex, int count) {
    return withDetails(
        partitionValues, byteRange, new Range(firstIndex, count), List.of(), deletes, rowCount);
  }

  /** Returns a copy that names the same object. */
  private InputFile withDetails(
      Map<String, @Nullable String> partitionValues,
      @Nullable Range byteRange,
      @Nullable Range rowGroupRange,
      List<Long> rowGroupOffsets,
      @Nullable Deletes deletes,
      @Nullable Long rowCount) {
    return new InputFile(
        location,
        sizeBytes,
        etag,
        partitionValues,
        byteRange,
        rowGroupRange,
        rowGroupOffsets,
        attachmentName,
        deletes,
        crc32c,
        rowCount);
  }

  /**
   * Returns the values of a column that the file does not store, as far as its partition shows
   * them.
   */
  public ValueRange getPartitionRange(Column column) {
    return partitionValues.containsKey(column.name())
        ? ValueRange.ofConstant(column.type(), partitionValues.get(column.name()))
        : ValueRange.UNKNOWN;
  }

  /** Returns the size of the byte range, or else of the file. */
  @JsonIgnore
  public long getReadSizeBytes() {
    return byteRange == null ? sizeBytes : byteRange.length();
  }

  public boolean selectsRowGroup(int index, long offset) {
    return (byteRange == null || byteRange.contains(offset))
        && (rowGroupRange == null || rowGroupRange.contains(index));
  }
}
