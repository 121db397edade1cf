package dev.stagewrite.core.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.InternalData;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Encodes a manifest list. Iceberg's own writer for it is not public. */
public final class ManifestListEncoder {
  private static final Schema SCHEMA =
      new Schema(
          ManifestFile.PATH,
          ManifestFile.LENGTH,
          ManifestFile.SPEC_ID,
          ManifestFile.MANIFEST_CONTENT.asRequired(),
          ManifestFile.SEQUENCE_NUMBER.asRequired(),
          ManifestFile.MIN_SEQUENCE_NUMBER.asRequired(),
          ManifestFile.SNAPSHOT_ID.asRequired(),
          ManifestFile.ADDED_FILES_COUNT.asRequired(),
          ManifestFile.EXISTING_FILES_COUNT.asRequired(),
          ManifestFile.DELETED_FILES_COUNT.asRequired(),
          ManifestFile.ADDED_ROWS_COUNT.asRequired(),
          ManifestFile.EXISTING_ROWS_COUNT.asRequired(),
          ManifestFile.DELETED_ROWS_COUNT.asRequired(),
          ManifestFile.PARTITION_SUMMARIES);
  private static final Schema VERSION_3_SCHEMA =
      TypeUtil.join(SCHEMA, new Schema(ManifestFile.FIRST_ROW_ID));

  private ManifestListEncoder() {}

  /** Returns the content of a snapshot's manifest list, with {@code properties} in its header. */
  public static byte[] encodeManifestList(
      int formatVersion,
      long snapshotId,
      @Nullable Long parentId,
      long sequenceNumber,
      List<ManifestDescriptor> manifests,
      Map<String, String> properties) {
    Schema schema = formatVersion < 3 ? SCHEMA : VERSION_3_SCHEMA;
    InMemoryOutputFile file = new InMemoryOutputFile("manifest-list");
    try (FileAppender<StructLike> appender =
        InternalData.write(FileFormat.AVRO, file)
            .schema(schema)
            .named("manifest_file")
            .meta("snapshot-id", String.valueOf(snapshotId))
            .meta("parent-snapshot-id", String.valueOf(parentId))
            .meta("sequence-number", String.valueOf(sequenceNumber))
            .meta("format-version", String.valueOf(formatVersion))
            .build()) {
      for (ManifestDescriptor manifest : manifests) {
        List<StructLike> partitions =
            manifest.partitions().stream()
                .map(
                    field ->
                        createRecord(
                            ManifestFile.PARTITION_SUMMARY_TYPE,
                            field.containsNull(),
                            field.containsNan(),
                            field.lowerBound(),
                            field.upperBound()))
                .toList();
        appender.add(
            createRecord(
                schema.asStruct(),
                manifest.formatPath(),
                manifest.sizeBytes(),
                manifest.specId(),
                manifest.toContent().id(),
                manifest.sequenceNumber(),
                manifest.minimumSequenceNumber(),
                manifest.snapshotId(),
                manifest.addedFileCount(),
                manifest.existingFileCount(),
                manifest.deletedFileCount(),
                manifest.addedRowCount(),
                manifest.existingRowCount(),
                manifest.deletedRowCount(),
                partitions,
                manifest.firstRowId()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return AvroHeader.addChecksum(file.toByteArray(), properties);
  }

  private static StructLike createRecord(Types.StructType type, @Nullable Object... values) {
    GenericRecord record = GenericRecord.create(type);
    for (int index = 0; index < record.size(); index++) {
      record.set(index, values[index]);
    }
    return record;
  }
}
