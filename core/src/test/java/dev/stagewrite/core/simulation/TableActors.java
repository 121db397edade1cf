package dev.stagewrite.core.simulation;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;

/** The processes that work on the table as a whole: readers, cleanup, expiry, rollback and tags. */
record TableActors(World world) {
  void runCleaner(Table table) {
    new GarbageCollector(table).collectTable(false);
  }

  void runJobCleaner(Table table, String jobId) {
    new GarbageCollector(table).collectJob(jobId, false);
  }

  void runExpiry(Table table) {
    new VersionManager(table).expireVersions(Duration.ZERO, 1 + world.random().nextInt(2), false);
  }

  void runRollback(Table table) {
    new VersionManager(table).rollBack(drawVersion(), false);
  }

  void runTagger(Table table) {
    if (world.random().nextInt(4) == 0) {
      new VersionManager(table).deleteTag("audit", false);
    } else {
      new VersionManager(table).createTag("audit", drawVersion(), false);
    }
  }

  /** Reads the table as a dashboard does. Only the expiry of the version may interrupt it. */
  void runReader(Table table) {
    List<Long> visibleVersions = world.model().getVisibleVersions();
    int firstIndex = visibleVersions.size() - 1;
    TableHead head = table.findHead().orElse(null);
    long version = head == null ? 0 : head.getCurrentVersion();
    TableModel.checkInvariant(
        visibleVersions.subList(firstIndex, visibleVersions.size()).contains(version),
        "P1: a reader saw version %d, which was not current during its read",
        version);
    if (head == null) {
      return;
    }
    try {
      List<Location> files =
          SnapshotFiles.mapDataFiles(
              table.getEnvironment(),
              head.metadata(),
              head.metadata().currentSnapshot(),
              file -> Location.parse(file.location()));
      files.forEach(table.getStore()::readObject);
      TableModel.checkInvariant(
          new HashSet<>(files).equals(world.model().getFilesOfVersion(version)),
          "P1: a reader of version %d saw %s",
          version,
          files);
    } catch (StagewriteException e) {
      TableModel.checkInvariant(
          e.getCode() == ErrorCode.STORE_UNAVAILABLE || !world.model().isRetained(version),
          "P6: retained version %d is unreadable: %s",
          version,
          e);
    }
  }

  private long drawVersion() {
    return Math.max(1, world.model().getPublishedVersions().size() - world.random().nextInt(3));
  }
}
