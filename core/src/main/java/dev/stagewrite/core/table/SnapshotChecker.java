package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.BoundedRead;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.iceberg.Snapshot;

/** Checks that the files of snapshots exist with their sizes. Not thread-safe. */
public final class SnapshotChecker {
  private static final int MANIFEST_CONCURRENCY = 32;

  private final Table table;
  private final ObjectStore store;
  private final Set<Location> completeManifests = new HashSet<>();

  public SnapshotChecker(Table table) {
    this.table = table;
    this.store = table.getStore();
  }

  /** Describes a missing or corrupt file of {@code snapshot}, or returns empty if it has none. */
  public Optional<String> findDamage(Snapshot snapshot) {
    return findDamage(snapshot, manifest -> true);
  }

  /** As {@link #findDamage(Snapshot)}, for the manifests that {@code snapshot} has added. */
  public Optional<String> findAddedDamage(Snapshot snapshot) {
    return findDamage(snapshot, manifest -> manifest.snapshotId() == snapshot.snapshotId());
  }

  /** As {@link #findDamage(Snapshot)}, for the manifests that {@code filter} accepts. */
  Optional<String> findDamage(Snapshot snapshot, Predicate<ManifestDescriptor> filter) {
    try {
      byte[] list = store.readObject(table.locateFile(snapshot.manifestListLocation()));
      for (ManifestDescriptor manifest : SnapshotFiles.decodeManifestList(snapshot, list)) {
        if (filter.test(manifest) && !completeManifests.contains(manifest.location())) {
          checkDataFiles(manifest);
          completeManifests.add(manifest.location());
        }
      }
      return Optional.empty();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.OBJECT_CHANGED && e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns a manifest or data file of {@code snapshot} that lies outside a table without a
   * catalog.
   */
  public Optional<String> findForeignFile(Snapshot snapshot) {
    if (table.isInCatalog()) {
      return Optional.empty();
    }
    Map<String, String> fileOfRoot = new ConcurrentSkipListMap<>();
    Consumer<String> addFile =
        uri ->
            fileOfRoot.putIfAbsent(
                uri.substring(0, uri.length() - TableLayout.getRelativePath(uri).length()), uri);
    table
        .getEnvironment()
        .parallelism()
        .limitTo(MANIFEST_CONCURRENCY)
        .forEach(
            SnapshotFiles.readAllManifests(store, snapshot),
            manifest -> {
              addFile.accept(manifest.location().uri());
              SnapshotFiles.forEachLiveLocation(
                  manifest, store.readObject(manifest.location()), addFile);
            });
    return fileOfRoot.entrySet().stream()
        .filter(root -> !table.getLayout().isRoot(Location.parse(root.getKey())))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private void checkDataFiles(ManifestDescriptor manifest) {
    Map<Location, Long> sizes = new TreeMap<>();
    SnapshotFiles.forEachLiveFileSize(
        manifest,
        store.readObject(table.locateFile(manifest.location().uri())),
        file -> sizes.put(table.locateFile(file.location()), file.fileSizeInBytes()));
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(sizes.entrySet()), file -> checkDataFile(file.getKey(), file.getValue()));
  }

  /** A response to HEAD has no error code, so only a GET tells absence from a gateway's 404. */
  private void checkDataFile(Location location, long expectedSizeBytes) {
    long sizeBytes =
        store
            .headObject(location)
            .map(ObjectInfo::sizeBytes)
            .or(() -> store.getBoundedObject(location, 0).map(BoundedRead::sizeBytes))
            .orElseThrow(
                () ->
                    StagewriteException.of(
                        ErrorCode.OBJECT_CHANGED, "Object %s does not exist", location));
    if (sizeBytes != expectedSizeBytes) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Object %s has sizeBytes=%d; expected %d",
          location,
          sizeBytes,
          expectedSizeBytes);
    }
  }
}
