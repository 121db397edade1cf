package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.ObjectInfo;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;

/** Changes the locations in a manifest or manifest list, and keeps everything else. */
public final class AvroRewriter {
  private AvroRewriter() {}

  /** Returns a manifest whose data files are relocated, with {@code properties} in its header. */
  public static byte[] relocateManifest(
      byte[] content, UnaryOperator<String> relocateFile, Map<String, String> properties) {
    return rewriteRecords(
        content,
        properties,
        entry -> {
          GenericRecord file = (GenericRecord) entry.get("data_file");
          file.put("file_path", relocateFile.apply(file.get("file_path").toString()));
        });
  }

  /**
   * Returns a delete manifest whose Puffin files, and the data files of their vectors, are
   * relocated. {@code sizesByPath} has the size of each copy that is live, by its original path.
   */
  public static byte[] relocateDeleteManifest(
      byte[] content, UnaryOperator<String> relocateFile, Map<String, Long> sizesByPath) {
    return rewriteRecords(
        content,
        Map.of(),
        entry -> {
          GenericRecord file = (GenericRecord) entry.get("data_file");
          Optional.ofNullable(sizesByPath.get(file.get("file_path").toString()))
              .ifPresent(sizeBytes -> file.put("file_size_in_bytes", sizeBytes));
          for (String field : List.of("file_path", "referenced_data_file")) {
            file.put(field, relocateFile.apply(file.get(field).toString()));
          }
        });
  }

  /** Returns a manifest in which every entry has {@code snapshotId}. */
  public static byte[] setSnapshotId(byte[] content, long snapshotId) {
    return rewriteRecords(content, Map.of(), entry -> entry.put("snapshot_id", snapshotId));
  }

  /** Returns the paths that {@link #relocateManifest} would replace. */
  public static List<String> listFilePaths(byte[] content) {
    return listFileValues(content, "file_path");
  }

  /** Returns the size of each file of a manifest, in the order of {@link #listFilePaths}. */
  public static List<Long> listFileSizes(byte[] content) {
    return listFileValues(content, "file_size_in_bytes").stream().map(Long::valueOf).toList();
  }

  private static List<String> listFileValues(byte[] content, String field) {
    List<String> values = new ArrayList<>();
    try (DataFileStream<GenericRecord> reader =
        new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>())) {
      reader.forEach(
          entry -> values.add(((GenericRecord) entry.get("data_file")).get(field).toString()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  /** Returns a manifest list in which each manifest is replaced by its copy. */
  public static byte[] relocateManifestList(byte[] content, Function<String, ObjectInfo> getCopy) {
    return rewriteRecords(
        content,
        Map.of(),
        entry -> {
          ObjectInfo copy = getCopy.apply(entry.get("manifest_path").toString());
          entry.put("manifest_path", copy.location().uri());
          entry.put("manifest_length", copy.sizeBytes());
        });
  }

  private static byte[] rewriteRecords(
      byte[] content, Map<String, String> properties, Consumer<GenericRecord> editRecord) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(content.length);
    try (DataFileStream<GenericRecord> reader =
            new DataFileStream<>(new ByteArrayInputStream(content), new GenericDatumReader<>());
        DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      for (String name : reader.getMetaKeys()) {
        if (!DataFileWriter.isReservedMeta(name)
            && !name.equals(AvroHeader.CHECKSUM_PROPERTY)
            && !properties.containsKey(name)) {
          writer.setMeta(name, reader.getMeta(name));
        }
      }
      writer.setCodec(CodecFactory.deflateCodec(1)).create(reader.getSchema(), output);
      for (GenericRecord record : reader) {
        editRecord.accept(record);
        writer.append(record);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return AvroHeader.addChecksum(output.toByteArray(), properties);
  }
}
