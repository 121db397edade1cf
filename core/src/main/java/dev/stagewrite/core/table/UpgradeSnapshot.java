package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * A snapshot of format version 1 has sequence number 0, which means "no version" to a job. Before a
 * job is planned on one, a child with the same files gives those rows a version. To the protocol
 * that child is another engine's append.
 */
final class UpgradeSnapshot {
  private UpgradeSnapshot() {}

  static boolean isNeeded(TableHead head) {
    return head.metadata().formatVersion() >= 2
        && head.metadata().currentSnapshot() != null
        && head.getCurrentVersion() == 0;
  }

  /**
   * Stores the child's manifest list, and returns the request that adds it. The two snapshots
   * cannot share a list, because Iceberg's expiry deletes that of an expired snapshot.
   */
  static UpdateTableRequest prepareRequest(Table table, TableHead head) {
    Snapshot parent = head.metadata().currentSnapshot();
    long snapshotId = table.getEnvironment().random().nextLong(2, Long.MAX_VALUE);
    MetadataEditor editor = new MetadataEditor(table, head);
    List<ManifestDescriptor> manifests =
        editor.assignRowIds(SnapshotFiles.readAllManifests(table.getStore(), parent));
    // It belongs to no job, so it lies outside the prefix that cleanup lists.
    Location manifestList =
        Location.parse(head.metadata().location()).resolve("metadata/snap-" + snapshotId + ".avro");
    table.writeFile(
        manifestList,
        ManifestListEncoder.encodeManifestList(
            editor.getFormatVersion(),
            snapshotId,
            parent.snapshotId(),
            editor.getNextSequenceNumber(),
            manifests,
            Map.of()));
    Map<String, String> summary =
        new TreeMap<>(parent.summary() == null ? Map.of() : parent.summary());
    summary.keySet().removeIf(key -> !key.startsWith("total-"));
    summary.put("operation", DataOperations.APPEND);
    editor.addSnapshot(snapshotId, parent.snapshotId(), manifestList, summary);
    Location name = table.getLocation();
    return CatalogRequests.buildCommit(
        head.metadata(),
        Table.parseMetadata(name, editor.encodeMetadata(name)),
        /* supportsSchemaRemoval= */ () -> false,
        /* guardsReusedIds= */ false);
  }
}
