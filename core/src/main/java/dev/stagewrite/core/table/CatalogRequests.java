package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdateParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotRefParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/** Builds the requests of rules 20 and 21. */
final class CatalogRequests {
  /** In an update, the id of the schema, spec or sort order that the same request added. */
  static final int LAST_ADDED_ID = -1;

  /**
   * The number of specs, and of schemas, that rivals may add during one request without going
   * unnoticed.
   */
  private static final int RIVAL_SPEC_LIMIT = 100;

  private CatalogRequests() {}

  /**
   * Returns the request that changes {@code base} to {@code next}, which has one more snapshot.
   *
   * @param supportsSchemaRemoval is called only if {@code next} adds a schema
   * @param guardsReusedIds whether the request has a {@link ReusedIdGuard}
   */
  static UpdateTableRequest buildCommit(
      TableMetadata base,
      TableMetadata next,
      BooleanSupplier supportsSchemaRemoval,
      boolean guardsReusedIds) {
    List<MetadataUpdate> updates =
        listDefinitionUpdates(base, next, supportsSchemaRemoval, guardsReusedIds);
    SnapshotRef main = base.ref(SnapshotRef.MAIN_BRANCH);
    // The branch keeps its retention settings.
    ObjectNode branch =
        main == null
            ? Json.MAPPER.createObjectNode()
            : Json.decodeValue(SnapshotRefParser.toJson(main).getBytes(UTF_8), ObjectNode.class);
    updates.add(new MetadataUpdate.AddSnapshot(next.currentSnapshot()));
    updates.add(
        MetadataUpdateParser.fromJson(
            branch
                .put("action", "set-snapshot-ref")
                .put("ref-name", SnapshotRef.MAIN_BRANCH)
                .put("type", "branch")
                .put("snapshot-id", next.currentSnapshot().snapshotId())));
    Map<String, String> changedProperties = new TreeMap<>(next.properties());
    changedProperties.entrySet().removeAll(base.properties().entrySet());
    updates.add(new MetadataUpdate.SetProperties(changedProperties));
    Set<String> removedKeys = new TreeSet<>(base.properties().keySet());
    removedKeys.removeAll(next.properties().keySet());
    if (!removedKeys.isEmpty()) {
      updates.add(new MetadataUpdate.RemoveProperties(removedKeys));
    }
    UpdateRequirement branchRequirement =
        new UpdateRequirement.AssertRefSnapshotID(
            SnapshotRef.MAIN_BRANCH, main == null ? null : main.snapshotId());
    List<UpdateRequirement> requirements =
        new ArrayList<>(
            List.of(
                new UpdateRequirement.AssertTableUUID(base.uuid()),
                branchRequirement,
                // Polaris can undo compactions, and lower the last sequence number, to apply an
                // outdated request. It never does so for a request with two requirements on refs.
                branchRequirement,
                new UpdateRequirement.AssertCurrentSchemaID(base.currentSchemaId()),
                new UpdateRequirement.AssertLastAssignedFieldId(base.lastColumnId()),
                new UpdateRequirement.AssertDefaultSpecID(base.defaultSpecId()),
                new UpdateRequirement.AssertLastAssignedPartitionId(base.lastAssignedPartitionId()),
                new UpdateRequirement.AssertDefaultSortOrderID(base.defaultSortOrderId())));
    AnchorSnapshot.findAbsenceRequirement(base).ifPresent(requirements::add);
    return new UpdateTableRequest(requirements, updates);
  }

  /**
   * Returns {@code update} with its snapshot dated no earlier than {@code nowMillis}. Both have one
   * sequence number, so at most one applies.
   */
  static PointerUpdate renewTimestamp(PointerUpdate update, long nowMillis) {
    PointerUpdate.CatalogCommit commit = requireNonNull(update.catalogCommit());
    ObjectNode request = Json.decodeValue(commit.requestJson().getBytes(UTF_8), ObjectNode.class);
    for (JsonNode entry : request.path("updates")) {
      if (entry.get("snapshot") instanceof ObjectNode snapshot) {
        snapshot.put("timestamp-ms", Math.max(nowMillis, snapshot.get("timestamp-ms").longValue()));
      }
    }
    return new PointerUpdate(
        update.baseEtag(),
        update.pointerValue(),
        new PointerUpdate.CatalogCommit(
            commit.tableUuid(),
            commit.sequenceNumber(),
            commit.deadlineMillis(),
            request.toString()));
  }

  /** Returns a request that removes a schema which does not exist. */
  static UpdateTableRequest buildSchemaRemovalProbe(TableMetadata metadata) {
    return new UpdateTableRequest(
        List.of(new UpdateRequirement.AssertTableUUID(metadata.uuid())),
        List.of(new MetadataUpdate.RemoveSchemas(Set.of(Integer.MAX_VALUE))));
  }

  /** Returns a request that uses up {@code sequenceNumber}, and changes nothing else. */
  static UpdateTableRequest buildFence(
      TableMetadata metadata, long sequenceNumber, Environment environment) {
    long snapshotId = environment.random().nextLong(2, Long.MAX_VALUE);
    Snapshot snapshot =
        createEmptySnapshot(
            metadata,
            snapshotId,
            AnchorSnapshot.chooseParentId(metadata, snapshotId),
            sequenceNumber,
            environment);
    return new UpdateTableRequest(
        List.of(new UpdateRequirement.AssertTableUUID(metadata.uuid())),
        List.of(
            new MetadataUpdate.AddSnapshot(snapshot),
            new MetadataUpdate.RemoveSnapshots(snapshotId)));
  }

  /** Returns a snapshot without rows. The caller stores its manifest list, if it is retained. */
  static Snapshot createEmptySnapshot(
      TableMetadata metadata,
      long snapshotId,
      @Nullable Long parentId,
      long sequenceNumber,
      Environment environment) {
    ObjectNode snapshot =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot-id", snapshotId)
            .put("sequence-number", sequenceNumber)
            .put(
                "timestamp-ms",
                Math.max(environment.clock().millis(), metadata.lastUpdatedMillis()))
            .put("manifest-list", metadata.location() + "/metadata/empty-" + snapshotId + ".avro");
    if (parentId != null) {
      snapshot.put("parent-snapshot-id", parentId);
    }
    snapshot.putObject("summary").put("operation", "append");
    if (metadata.formatVersion() >= 3) {
      snapshot.put("first-row-id", metadata.nextRowId()).put("added-rows", 0);
    }
    return SnapshotParser.fromJson(snapshot.toString());
  }

  private static List<MetadataUpdate> listDefinitionUpdates(
      TableMetadata base,
      TableMetadata next,
      BooleanSupplier supportsSchemaRemoval,
      boolean guardsReusedIds) {
    List<MetadataUpdate> updates = new ArrayList<>();
    if (next.formatVersion() != base.formatVersion()) {
      updates.add(new MetadataUpdate.UpgradeFormatVersion(next.formatVersion()));
    }
    if (!base.schemasById().containsKey(next.currentSchemaId())) {
      updates.add(new MetadataUpdate.AddSchema(next.schema()));
      updates.add(new MetadataUpdate.SetCurrentSchema(LAST_ADDED_ID));
      // The snapshot states the schema's id, so it is guarded as that of a spec is below.
      if (supportsSchemaRemoval.getAsBoolean()) {
        updates.add(new MetadataUpdate.RemoveSchemas(listIdsAbove(next.currentSchemaId())));
        updates.add(new MetadataUpdate.SetCurrentSchema(next.currentSchemaId()));
      }
    } else if (next.currentSchemaId() != base.currentSchemaId()) {
      updates.addAll(
          guardsReusedIds
              ? ReusedIdGuard.listSchemaUpdates(base, next.schema())
              : List.of(new MetadataUpdate.SetCurrentSchema(next.currentSchemaId())));
    }
    if (!base.specsById().containsKey(next.defaultSpecId())) {
      updates.add(new MetadataUpdate.AddPartitionSpec(next.spec()));
      // No requirement covers the set of specs. If a rival has added one, the catalog assigns a
      // higher id than the manifests state, and then refuses to remove its default spec.
      updates.add(new MetadataUpdate.SetDefaultPartitionSpec(LAST_ADDED_ID));
      updates.add(new MetadataUpdate.RemovePartitionSpecs(listIdsAbove(next.defaultSpecId())));
    } else if (next.defaultSpecId() != base.defaultSpecId() && guardsReusedIds) {
      updates.addAll(ReusedIdGuard.listSpecUpdates(base, next));
    }
    if (next.defaultSpecId() != base.defaultSpecId()) {
      // The staged manifests contain this id, so the commit must fail if the catalog reuses
      // another.
      updates.add(new MetadataUpdate.SetDefaultPartitionSpec(next.defaultSpecId()));
    }
    if (!base.sortOrdersById().containsKey(next.defaultSortOrderId())) {
      updates.add(new MetadataUpdate.AddSortOrder(next.sortOrder()));
      updates.add(new MetadataUpdate.SetDefaultSortOrder(LAST_ADDED_ID));
    } else if (next.defaultSortOrderId() != base.defaultSortOrderId()) {
      updates.add(new MetadataUpdate.SetDefaultSortOrder(next.defaultSortOrderId()));
    }
    return updates;
  }

  static Set<Integer> listIdsAbove(int id) {
    return IntStream.rangeClosed(id + 1, id + RIVAL_SPEC_LIMIT).boxed().collect(Collectors.toSet());
  }
}
