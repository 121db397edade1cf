package dev.stagewrite.input;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DeletionVector;
import org.jspecify.annotations.Nullable;

/**
 * An Iceberg delete file that applies to a data file: a deletion vector, equality deletes, or else
 * position deletes.
 *
 * @param vectorRange the bytes of a deletion vector within its Puffin file
 */
public record InputDelete(
    Location location,
    long sizeBytes,
    long rowCount,
    InputFile.@Nullable Range vectorRange,
    @Nullable Equality equality) {
  /**
   * Describes equality deletes.
   *
   * @param fieldIds the ids of the compared fields, as a key of {@link
   *     FieldMapping#equalitySchemas}
   * @param scope identifies the partition whose older rows are deleted
   */
  public record Equality(String fieldIds, String scope, long sequenceNumber) {}

  /** Describes {@code vector}. */
  public static InputDelete of(DeletionVector vector) {
    return new InputDelete(
        vector.location(),
        vector.sizeBytes(),
        vector.cardinality(),
        new InputFile.Range(vector.offset(), vector.length()),
        null);
  }

  public InputFile toInputFile() {
    return new InputFile(location, sizeBytes, null);
  }
}
