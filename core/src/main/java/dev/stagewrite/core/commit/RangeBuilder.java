package dev.stagewrite.core.commit;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.ChecksumFile;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/**
 * Encodes the manifest of one range as its fragments arrive, so that little work follows the last
 * one. Thread-safe.
 */
final class RangeBuilder {
  private final Job job;
  private final int firstIndex;
  private final int batchCount;
  private final BitSet addedOffsets = new BitSet();
  private final Map<String, Integer> checksums = new LinkedHashMap<>();
  private final InMemoryOutputFile manifestFile;
  private final ManifestWriter<DataFile> writer;
  private long dataSizeBytes;

  RangeBuilder(Job job, int rangeIndex) {
    this.job = job;
    this.firstIndex = rangeIndex * job.getPlan().rangeSize();
    this.batchCount = Math.min(job.getPlan().rangeSize(), job.getPlan().batchCount() - firstIndex);
    Table table = job.getTable();
    this.manifestFile =
        new InMemoryOutputFile(
            table
                .getLayout()
                .getManifestPrefix(job.getId())
                .resolve(rangeIndex + "-" + table.getEnvironment().generateUuid() + ".avro")
                .uri());
    this.writer = ManifestFiles.write(2, job.getSpec(), manifestFile, null);
  }

  /**
   * Adds a fragment unless its batch was added before; returns the range if this call completed it.
   */
  synchronized Optional<EncodedRange> addFragment(Fragment fragment) {
    int offset = fragment.batchIndex() - firstIndex;
    if (addedOffsets.get(offset)) {
      return Optional.empty();
    }
    if (fragment.batchIndex() >= job.getPlan().intermediateBatchCount()) {
      // Converted first, so that an invalid file leaves the manifest unchanged.
      fragment.files().stream()
          .map(file -> file.toDataFile(job.getSpec()))
          .toList()
          .forEach(writer::add);
      fragment.files().forEach(file -> checksums.put(file.location().getName(), file.crc32c()));
      dataSizeBytes += fragment.sumSizeBytes();
    }
    addedOffsets.set(offset);
    return addedOffsets.cardinality() == batchCount ? Optional.of(finishRange()) : Optional.empty();
  }

  private EncodedRange finishRange() {
    try {
      writer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (checksums.isEmpty()) {
      return new EncodedRange(new RangeRecord(List.of(), 0), Map.of());
    }
    ManifestDescriptor manifest = ManifestDescriptor.of(writer.toManifestFile());
    return new EncodedRange(
        new RangeRecord(List.of(manifest), dataSizeBytes),
        new TreeMap<>(
            Map.of(
                manifest.location(),
                manifestFile.toByteArray(),
                ChecksumFile.getLocation(manifest.location()),
                Json.encodeRecord(new ChecksumFile(checksums)))));
  }
}
