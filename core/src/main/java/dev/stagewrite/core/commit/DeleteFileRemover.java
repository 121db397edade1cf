package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.util.ContentFileUtil;
import org.apache.iceberg.util.ScanTaskUtil;

/**
 * Carries another engine's delete manifests into a new version, without the delete files that refer
 * only to a data file that the version removes. Iceberg requires that for deletion vectors.
 */
record DeleteFileRemover(
    Job job, TableMetadata metadata, int formatVersion, long snapshotId, long sequenceNumber) {
  /** Returns {@code manifest}, or a replacement that it has written. */
  FileRemover.Result carryManifest(ManifestFile manifest, Set<String> removedDataFiles) {
    ManifestDescriptor original = ManifestDescriptor.of(manifest, manifest.length());
    if (removedDataFiles.isEmpty()) {
      return new FileRemover.Result(original, 0);
    }
    Table table = job.getTable();
    Predicate<DeleteFile> isRemoved =
        file -> {
          String dataFile = ContentFileUtil.referencedDataFileLocation(file);
          return dataFile != null && removedDataFiles.contains(dataFile);
        };
    PartitionSpec spec = EarlierSpecs.bindSpec(metadata, manifest.partitionSpecId());
    try (ManifestReader<DeleteFile> reader =
        ManifestFiles.readDeleteManifest(
            manifest, table.getFileIo(), Map.of(spec.specId(), spec))) {
      List<DeleteFile> files = new ArrayList<>();
      reader.forEach(file -> files.add(file.copy()));
      if (files.stream().noneMatch(isRemoved)) {
        return new FileRemover.Result(original, 0);
      }
      byte[] originalContent = table.getStore().readObject(original.location());
      SnapshotFiles.checkManifest(original, originalContent);
      List<Long> addingSnapshotIds = FileRemover.readSnapshotIds(original, originalContent);
      Location location =
          table
              .getLayout()
              .getManifestPrefix(job.getId())
              .resolve(table.getEnvironment().generateUuid() + ".avro");
      InMemoryOutputFile output = new InMemoryOutputFile(location.uri());
      ManifestWriter<DeleteFile> writer =
          ManifestFiles.writeDeleteManifest(formatVersion, spec, output, snapshotId);
      try (writer) {
        for (DeleteFile file : files) {
          if (isRemoved.test(file)) {
            writer.delete(file, file.dataSequenceNumber(), file.fileSequenceNumber());
          } else {
            EarlierSpecs.checkTypes(spec);
            writer.existing(
                file,
                addingSnapshotIds.get(Math.toIntExact(file.pos())),
                file.dataSequenceNumber(),
                file.fileSequenceNumber());
          }
        }
      }
      byte[] content = AvroHeader.addChecksum(output.toByteArray(), Map.of());
      table.writeFile(location, content);
      return new FileRemover.Result(
          ManifestDescriptor.of(writer.toManifestFile(), content.length)
              .assignSnapshot(snapshotId, sequenceNumber),
          files.stream().filter(isRemoved).mapToLong(ScanTaskUtil::contentSizeInBytes).sum());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
