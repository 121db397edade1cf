package dev.stagewrite.core.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.storage.Location;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a manifest list.
 *
 * @param snapshotId the snapshot that added the manifest; meaningless before {@link
 *     #assignSnapshot}
 * @param firstRowId the first id of the rows whose entries have none; null before format version 3
 * @param originalPath the text of {@code location} in the list that named the manifest, if another
 *     engine spelled it differently
 * @param listsDeleteFiles false if the entries are data files
 */
public record ManifestDescriptor(
    Location location,
    long sizeBytes,
    int specId,
    long sequenceNumber,
    long minimumSequenceNumber,
    long snapshotId,
    int addedFileCount,
    int existingFileCount,
    int deletedFileCount,
    long addedRowCount,
    long existingRowCount,
    long deletedRowCount,
    List<FieldSummary> partitions,
    @Nullable Long firstRowId,
    @Nullable String originalPath,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean listsDeleteFiles) {
  private static final long UNASSIGNED = -1;

  /** The range of one partition field in a manifest. */
  public record FieldSummary(
      boolean containsNull,
      @Nullable Boolean containsNan,
      @Nullable ByteBuffer lowerBound,
      @Nullable ByteBuffer upperBound) {}

  /** Describes a manifest that Iceberg wrote or read, which is stored with {@code sizeBytes}. */
  public static ManifestDescriptor of(ManifestFile file, long sizeBytes) {
    Location location = Location.parse(file.path());
    return new ManifestDescriptor(
        location,
        sizeBytes,
        file.partitionSpecId(),
        file.sequenceNumber(),
        file.minSequenceNumber(),
        file.snapshotId() == null ? UNASSIGNED : file.snapshotId(),
        file.addedFilesCount(),
        file.existingFilesCount(),
        file.deletedFilesCount(),
        file.addedRowsCount(),
        file.existingRowsCount(),
        file.deletedRowsCount(),
        file.partitions().stream()
            .map(
                field ->
                    new FieldSummary(
                        field.containsNull(),
                        field.containsNaN(),
                        field.lowerBound(),
                        field.upperBound()))
            .toList(),
        file.firstRowId(),
        location.uri().equals(file.path()) ? null : file.path(),
        file.content() == ManifestContent.DELETES);
  }

  /**
   * Returns the path for a manifest list. Iceberg's expiry compares paths as text, and would delete
   * a manifest that a later list spells differently.
   */
  public String formatPath() {
    return originalPath == null ? location.uri() : originalPath;
  }

  /** Returns this new manifest as part of a snapshot. Its added entries inherit both values. */
  public ManifestDescriptor assignSnapshot(long newSnapshotId, long newSequenceNumber) {
    return new ManifestDescriptor(
        location,
        sizeBytes,
        specId,
        newSequenceNumber,
        minimumSequenceNumber == UNASSIGNED ? newSequenceNumber : minimumSequenceNumber,
        newSnapshotId,
        addedFileCount,
        existingFileCount,
        deletedFileCount,
        addedRowCount,
        existingRowCount,
        deletedRowCount,
        partitions,
        firstRowId,
        originalPath,
        listsDeleteFiles);
  }

  /** Describes a copy of this manifest. */
  public ManifestDescriptor withFile(Location newLocation, long newSizeBytes) {
    return new ManifestDescriptor(
        newLocation,
        newSizeBytes,
        specId,
        sequenceNumber,
        minimumSequenceNumber,
        snapshotId,
        addedFileCount,
        existingFileCount,
        deletedFileCount,
        addedRowCount,
        existingRowCount,
        deletedRowCount,
        partitions,
        firstRowId,
        null,
        listsDeleteFiles);
  }

  /** Returns this manifest with row ids from {@code newFirstRowId}. */
  ManifestDescriptor assignRowIds(long newFirstRowId) {
    return new ManifestDescriptor(
        location,
        sizeBytes,
        specId,
        sequenceNumber,
        minimumSequenceNumber,
        snapshotId,
        addedFileCount,
        existingFileCount,
        deletedFileCount,
        addedRowCount,
        existingRowCount,
        deletedRowCount,
        partitions,
        newFirstRowId,
        originalPath,
        listsDeleteFiles);
  }

  ManifestContent toContent() {
    return listsDeleteFiles ? ManifestContent.DELETES : ManifestContent.DATA;
  }

  /** Returns the number of entries that are not DELETED. */
  public long countLiveFiles() {
    return (long) addedFileCount + existingFileCount;
  }
}
