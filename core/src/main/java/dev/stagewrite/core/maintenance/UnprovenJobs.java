package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;

/**
 * The committed jobs that nothing connects to an accepted pointer, each with its version. Release
 * 0.1.0 stored no table UUID in a state, and started a table again after a lost pointer.
 *
 * @param foreignJobs those that a metadata file with another table UUID has published
 * @param unknownJobs the others
 */
record UnprovenJobs(Map<String, Long> foreignJobs, Map<String, Long> unknownJobs) {
  static final String ABORT_REASON =
      "it is unknown whether the pointer that repair accepted descends from its commit, which was published as version ";

  /**
   * Examines {@code jobsWithoutUuid}.
   *
   * @param droppedSnapshots the snapshots of {@code head} that cannot be read
   * @param pointerValues those of all metadata files
   */
  static UnprovenJobs find(
      Table table,
      TableHead head,
      Map<String, Long> jobsWithoutUuid,
      List<Snapshot> droppedSnapshots,
      List<String> pointerValues) {
    Map<String, Long> unknownJobs = new TreeMap<>(jobsWithoutUuid);
    unknownJobs.keySet().removeIf(head::hasPublished);
    for (Snapshot snapshot : head.findSnapshotsWithExpiredParent()) {
      if (!unknownJobs.isEmpty() && !droppedSnapshots.contains(snapshot)) {
        removeReferencedJobs(table, snapshot, unknownJobs);
      }
    }
    Map<String, Long> foreignJobs = new TreeMap<>(unknownJobs);
    if (!unknownJobs.isEmpty()) {
      pointerValues.stream()
          .flatMap(value -> DiscardedHistory.findIntactHead(table, value).stream())
          .filter(other -> !other.metadata().uuid().equals(head.metadata().uuid()))
          .forEach(other -> unknownJobs.keySet().removeIf(other::hasPublished));
    }
    foreignJobs.keySet().removeAll(unknownJobs.keySet());
    return new UnprovenJobs(foreignJobs, unknownJobs);
  }

  private static void removeReferencedJobs(Table table, Snapshot snapshot, Map<String, Long> jobs) {
    byte[] list = table.getStore().readObject(table.locateFile(snapshot.manifestListLocation()));
    SnapshotFiles.decodeManifestList(snapshot, list)
        .forEach(
            manifest ->
                SnapshotFiles.forEachLiveLocation(
                    manifest,
                    table.getStore().readObject(table.locateFile(manifest.location().uri())),
                    location -> jobs.remove(TableLayout.getJobIdOfFile(location))));
  }
}
