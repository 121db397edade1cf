package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.FooterReader;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.parquet.format.SchemaElement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches a catalog table for data files without field ids, which depend on its name mapping. */
final class ImportedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportedFiles.class);

  /** A commit reads the footers of at most this many files of other engines. */
  private static final int FOOTER_COUNT_LIMIT = 1000;

  private ImportedFiles() {}

  /** Returns false only if every data file of every retained snapshot has field ids. */
  static boolean mayExist(Table table, TableMetadata metadata) {
    Set<Location> visitedFiles = new HashSet<>();
    Set<Location> visitedManifests = new HashSet<>();
    try {
      for (Snapshot snapshot : metadata.snapshots()) {
        if (snapshot.manifestListLocation() == null) {
          return true;
        }
        for (ManifestDescriptor manifest :
            SnapshotFiles.readManifestList(table.getStore(), snapshot)) {
          if (!visitedManifests.add(manifest.location())) {
            continue;
          }
          List<ObjectInfo> files = listForeignFiles(table, manifest, visitedFiles);
          if (visitedFiles.size() > FOOTER_COUNT_LIMIT || hasImportedFile(table, files)) {
            return true;
          }
        }
      }
      return false;
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      LOGGER.debug("table={} may have imported files: {}", table.getLocation(), e.getMessage());
      return true;
    }
  }

  /** Returns the files of other engines that are not yet in {@code visitedFiles}, and adds them. */
  private static List<ObjectInfo> listForeignFiles(
      Table table, ManifestDescriptor manifest, Set<Location> visitedFiles) {
    Location ownPrefix = table.getLayout().getDataPrefix();
    List<ObjectInfo> files = new ArrayList<>();
    SnapshotFiles.forEachLiveFileSize(
        manifest,
        table.getStore().readObject(manifest.location()),
        file -> {
          Location location = Location.parse(file.location());
          if (ownPrefix.relativize(location).isEmpty() && visitedFiles.add(location)) {
            files.add(new ObjectInfo(location, file.fileSizeInBytes(), ""));
          }
        });
    return files;
  }

  private static boolean hasImportedFile(Table table, List<ObjectInfo> files) {
    AtomicBoolean isFound = new AtomicBoolean();
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            files,
            file -> {
              if (!isFound.get() && !hasFieldIds(table.getStore(), file)) {
                isFound.set(true);
              }
            });
    return isFound.get();
  }

  private static boolean hasFieldIds(ObjectStore store, ObjectInfo file) {
    return FooterReader.readFooter(
            file.sizeBytes(),
            (offset, length) -> Payload.of(store.readBytes(file.location(), null, offset, length)))
        .getSchema()
        .stream()
        .filter(SchemaElement::isSetType)
        .allMatch(SchemaElement::isSetField_id);
  }
}
