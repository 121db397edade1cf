package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.Snapshot;

/** Checks that the files of snapshots exist. */
final class SnapshotChecker {
  private final Table table;
  private final ObjectStore store;

  SnapshotChecker(Table table) {
    this.table = table;
    this.store = table.getStore();
  }

  /** Returns the snapshots of which a file is missing or corrupt; refuses if the current one is. */
  List<Snapshot> findIncompleteSnapshots(TableHead head) {
    Set<Location> completeManifests = new HashSet<>();
    List<Snapshot> incompleteSnapshots = new ArrayList<>();
    for (Snapshot snapshot : head.metadata().snapshots()) {
      try {
        for (ManifestDescriptor manifest : SnapshotFiles.readManifestList(store, snapshot)) {
          if (!completeManifests.contains(manifest.location())) {
            checkDataFiles(manifest);
            completeManifests.add(manifest.location());
          }
        }
      } catch (StagewriteException e) {
        if (e.getCode() != ErrorCode.OBJECT_CHANGED && e.getCode() != ErrorCode.CORRUPT_DATA) {
          throw e;
        }
        if (snapshot.sequenceNumber() == head.getCurrentVersion()) {
          throw StagewriteException.of(
              ErrorCode.CORRUPT_DATA,
              "Pointer %s cannot be accepted, because its version %d is incomplete: %s",
              head.pointerValue(),
              head.getCurrentVersion(),
              e.getMessage());
        }
        incompleteSnapshots.add(snapshot);
      }
    }
    return incompleteSnapshots;
  }

  private void checkDataFiles(ManifestDescriptor manifest) {
    List<String> files = new ArrayList<>();
    SnapshotFiles.forEachLiveLocation(manifest, store.readObject(manifest.location()), files::add);
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            files,
            file -> {
              if (store.headObject(Location.parse(file)).isEmpty()) {
                throw StagewriteException.of(
                    ErrorCode.OBJECT_CHANGED, "Object %s does not exist", file);
              }
            });
  }
}
