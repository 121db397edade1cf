package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DataFileChecksums;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** A manifest of the parent version whose entries move to a new manifest. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ExistingManifest(
    Table table, ManifestDescriptor descriptor, byte[] content, List<DataFile> liveFiles) {
  private static final Pattern OWN_FILE_PATTERN =
      Pattern.compile(".*/[0-9]+-[0-9a-f-]{36}-[0-9]+\\.parquet");

  static ExistingManifest read(Table table, ManifestDescriptor descriptor, PartitionSpec spec) {
    byte[] content = table.getStore().readObject(descriptor.location());
    List<DataFile> liveFiles = new ArrayList<>();
    SnapshotFiles.forEachLiveFile(descriptor, content, spec, file -> liveFiles.add(file.copy()));
    return new ExistingManifest(table, descriptor, content, liveFiles);
  }

  /**
   * Sends the requests that a copy needs, and returns the action that adds each live file to an
   * encoder as EXISTING, unless it {@code isRemoved}.
   */
  Consumer<ManifestEncoder> prepareCopy(Predicate<DataFile> isRemoved) {
    if (!SnapshotFiles.checkManifest(descriptor, content)) {
      table
          .getEnvironment()
          .parallelism()
          .forEach(
              liveFiles.stream()
                  .filter(isRemoved.negate())
                  .map(DataFile::location)
                  .filter(OWN_FILE_PATTERN.asMatchPredicate())
                  .toList(),
              this::checkFileExists);
    }
    DataFileChecksums checksums =
        DataFileChecksums.read(table.getStore(), descriptor.location(), content);
    List<Long> addingSnapshotIds = FileRemover.readSnapshotIds(descriptor, content);
    return encoder -> {
      for (DataFile file : liveFiles) {
        if (!isRemoved.test(file)) {
          encoder.keepFile(file, addingSnapshotIds.get(Math.toIntExact(file.pos())), checksums);
        }
      }
    };
  }

  /** Cleanup would trust a damaged name once it is in a manifest with a checksum (rule 24). */
  private void checkFileExists(String location) {
    if (table.getStore().headObject(Location.parse(location)).isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.OBJECT_CHANGED,
          "Manifest %s has no checksum and names %s, which does not exist",
          descriptor.location(),
          location);
    }
  }
}
