package dev.stagewrite.core.commit;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ChecksumFile;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.jspecify.annotations.Nullable;

/** Encodes one manifest and its checksum file in memory. Not thread-safe. */
final class ManifestEncoder {
  /** Iceberg defaults to gzip level 9. journal/manifest-size.md compares the levels. */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(TableProperties.AVRO_COMPRESSION_LEVEL, "1");

  private final InMemoryOutputFile output;
  private final ManifestWriter<DataFile> writer;
  private final Map<String, Integer> checksums = new LinkedHashMap<>();

  /** With a null {@code snapshotId}, the entries inherit it from the manifest list. */
  ManifestEncoder(Job job, PartitionSpec spec, @Nullable Long snapshotId) {
    Table table = job.getTable();
    output =
        new InMemoryOutputFile(
            table
                .getLayout()
                .getManifestPrefix(job.getId())
                .resolve(table.getEnvironment().generateUuid() + ".avro")
                .uri());
    writer = ManifestFiles.write(2, spec, output, snapshotId, WRITER_PROPERTIES);
  }

  void addFile(DataFile file, int crc32c) {
    writer.add(file);
    checksums.put(new Location(file.location()).getName(), crc32c);
  }

  void keepFile(DataFile file, long addingSnapshotId, ChecksumFile source) {
    writer.existing(file, addingSnapshotId, file.dataSequenceNumber(), file.fileSequenceNumber());
    String name = new Location(file.location()).getName();
    checksums.put(name, requireNonNull(source.crc32cByName().get(name), name));
  }

  void deleteFile(DataFile file) {
    writer.delete(file, file.dataSequenceNumber(), file.fileSequenceNumber());
  }

  int getLiveFileCount() {
    return checksums.size();
  }

  /** Returns the descriptor, and puts the content of both files into {@code files}. */
  ManifestDescriptor finishManifest(Map<Location, byte[]> files) {
    try {
      writer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ManifestDescriptor manifest = ManifestDescriptor.of(writer.toManifestFile());
    files.put(manifest.location(), output.toByteArray());
    files.put(
        ChecksumFile.getLocation(manifest.location()),
        Json.encodeRecord(new ChecksumFile(checksums)));
    return manifest;
  }
}
