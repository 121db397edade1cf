package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.jspecify.annotations.Nullable;

/** Encodes one manifest in memory. Not thread-safe. */
final class ManifestEncoder {
  /** Iceberg defaults to gzip level 9. journal/manifest-size.md compares the levels. */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(org.apache.iceberg.TableProperties.AVRO_COMPRESSION_LEVEL, "1");

  private final InMemoryOutputFile output;
  private final ManifestWriter<DataFile> writer;
  private final List<@Nullable Integer> checksums = new ArrayList<>();

  /** With a null {@code snapshotId}, the entries inherit it from the manifest list. */
  ManifestEncoder(Job job, PartitionSpec spec, @Nullable Long snapshotId) {
    this(
        job,
        spec,
        snapshotId,
        TableProperties.getFormatVersion(TableProperties.getWriterProperties(job.getPlan())));
  }

  /**
   * A manifest of existing files needs the table's current {@code formatVersion}, to keep their row
   * ids.
   */
  ManifestEncoder(Job job, PartitionSpec spec, @Nullable Long snapshotId, int formatVersion) {
    Table table = job.getTable();
    output =
        new InMemoryOutputFile(
            table
                .getLayout()
                .getManifestPrefix(job.getId())
                .resolve(table.getEnvironment().generateUuid() + ".avro")
                .uri());
    writer = ManifestFiles.write(formatVersion, spec, output, snapshotId, WRITER_PROPERTIES);
  }

  void addFile(DataFile file, int crc32c) {
    writer.add(file);
    checksums.add(crc32c);
  }

  void keepFile(DataFile file, long addingSnapshotId, DataFileChecksums source) {
    writer.existing(file, addingSnapshotId, file.dataSequenceNumber(), file.fileSequenceNumber());
    checksums.add(source.getCrc32c(file));
  }

  /** The entry omits the bounds, which can be values that the user has erased. */
  void deleteFile(DataFile file) {
    writer.delete(file.copyWithoutStats(), file.dataSequenceNumber(), file.fileSequenceNumber());
    checksums.add(null);
  }

  int getEntryCount() {
    return checksums.size();
  }

  /** Returns the descriptor, and puts the content into {@code files}. */
  ManifestDescriptor finishManifest(Map<Location, byte[]> files) {
    try {
      writer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] content =
        AvroHeader.addChecksum(output.toByteArray(), DataFileChecksums.encodeProperty(checksums));
    ManifestDescriptor manifest = ManifestDescriptor.of(writer.toManifestFile(), content.length);
    files.put(manifest.location(), content);
    return manifest;
  }
}
