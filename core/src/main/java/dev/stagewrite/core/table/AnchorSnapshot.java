package dev.stagewrite.core.table;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * An empty, tagged snapshot that is the parent of commits and fences while a table has no current
 * snapshot. Only a catalog that requires parents to exist gets one (rule 20).
 */
public final class AnchorSnapshot {
  private static final String TAG_NAME = "stagewrite-anchor";

  private AnchorSnapshot() {}

  /**
   * Returns the parent id of a new snapshot. It must have one, because Iceberg accepts a snapshot
   * without a parent under a used sequence number.
   */
  public static long chooseParentId(TableMetadata metadata, long snapshotId) {
    return findParent(metadata).map(Snapshot::snapshotId).orElse(snapshotId ^ 1);
  }

  /**
   * Returns the requirement that the table still has no anchor. A delayed request for one lowers
   * the sequence number, after which a fenced commit could apply. An empty table needs none: a
   * catalog that gets anchors refuses its invented parent, and pyiceberg the requirement.
   */
  static Optional<UpdateRequirement> findAbsenceRequirement(TableMetadata metadata) {
    return metadata.currentSnapshot() != null && metadata.ref(TAG_NAME) == null
        ? Optional.of(new UpdateRequirement.AssertRefSnapshotID(TAG_NAME, null))
        : Optional.empty();
  }

  /** Returns the current snapshot, or else the anchor. */
  static Optional<Snapshot> findParent(TableMetadata metadata) {
    return Optional.ofNullable(metadata.currentSnapshot())
        .or(
            () ->
                Optional.ofNullable(metadata.ref(TAG_NAME))
                    .map(tag -> metadata.snapshot(tag.snapshotId())));
  }

  /**
   * Stores the anchor's manifest list, and returns the request that adds it. A second anchor could
   * lower the table's sequence number, so all requests have one snapshot id, which a catalog
   * refuses while the tag retains it.
   */
  static UpdateTableRequest prepareRequest(TableMetadata metadata, Environment environment) {
    long snapshotId = UUID.fromString(metadata.uuid()).getLeastSignificantBits() & Long.MAX_VALUE;
    long sequenceNumber = metadata.lastSequenceNumber() + 1;
    Snapshot snapshot =
        CatalogRequests.createEmptySnapshot(
            metadata, snapshotId, null, sequenceNumber, environment);
    byte[] manifestList =
        ManifestListEncoder.encodeManifestList(
            metadata.formatVersion(), snapshotId, null, sequenceNumber, List.of(), Map.of());
    environment
        .store()
        .putObject(
            Location.parse(snapshot.manifestListLocation()),
            Payload.of(manifestList),
            WriteCondition.IF_ABSENT);
    ObjectNode tag =
        Json.MAPPER
            .createObjectNode()
            .put("action", "set-snapshot-ref")
            .put("ref-name", TAG_NAME)
            .put("type", "tag")
            .put("snapshot-id", snapshotId)
            .put("max-ref-age-ms", Long.MAX_VALUE);
    return new UpdateTableRequest(
        List.of(
            new UpdateRequirement.AssertTableUUID(metadata.uuid()),
            new UpdateRequirement.AssertRefSnapshotID(SnapshotRef.MAIN_BRANCH, null)),
        List.of(new MetadataUpdate.AddSnapshot(snapshot), MetadataUpdateParser.fromJson(tag)));
  }
}
