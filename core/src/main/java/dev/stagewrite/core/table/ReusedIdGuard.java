package dev.stagewrite.core.table;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/**
 * Selects an unused schema or spec by updates that fail if a rival has expired it meanwhile. No
 * requirement covers that, and the rival can give its id to other fields.
 *
 * <p>The updates add it again between two dummies. A catalog assigns no id to one that it has, so
 * only then do the dummies get the next two ids. They are removed in the same request.
 */
final class ReusedIdGuard {
  private static final String DUMMY_PREFIX = "stagewrite_dummy_";

  private ReusedIdGuard() {}

  /** Returns the updates that make {@code schema}, which {@code base} has, the current one. */
  static List<MetadataUpdate> listSchemaUpdates(TableMetadata base, Schema schema) {
    return listUpdates(
        schema.schemaId(),
        Collections.max(base.schemasById().keySet()),
        new MetadataUpdate.AddSchema(schema),
        id -> {
          List<Types.NestedField> columns = new ArrayList<>(schema.columns());
          columns.set(0, Types.NestedField.from(columns.get(0)).withDoc(DUMMY_PREFIX + id).build());
          return new MetadataUpdate.AddSchema(new Schema(id, columns, schema.identifierFieldIds()));
        },
        MetadataUpdate.SetCurrentSchema::new,
        MetadataUpdate.RemoveSchemas::new);
  }

  /**
   * Returns the updates that make the spec of {@code next}, which {@code base} has, the default.
   * There are none without a primitive column, which a dummy needs.
   */
  static List<MetadataUpdate> listSpecUpdates(TableMetadata base, TableMetadata next) {
    Schema schema = next.schema();
    return schema.columns().stream()
        .filter(column -> column.type().isPrimitiveType())
        .findFirst()
        .map(
            column ->
                listUpdates(
                    next.defaultSpecId(),
                    Collections.max(base.specsById().keySet()),
                    new MetadataUpdate.AddPartitionSpec(
                        requireNonNull(base.specsById().get(next.defaultSpecId()))),
                    // Its field has the lowest id, which one of the table's two specs has used.
                    id ->
                        new MetadataUpdate.AddPartitionSpec(
                            PartitionSpec.builderFor(schema)
                                .withSpecId(id)
                                .alwaysNull(column.name(), DUMMY_PREFIX + id)
                                .build()),
                    MetadataUpdate.SetDefaultPartitionSpec::new,
                    MetadataUpdate.RemovePartitionSpecs::new))
        .orElse(List.of());
  }

  private static List<MetadataUpdate> listUpdates(
      int reusedId,
      int highestId,
      MetadataUpdate addReused,
      IntFunction<MetadataUpdate> addDummy,
      IntFunction<MetadataUpdate> selectId,
      Function<Set<Integer>, MetadataUpdate> removeIds) {
    return List.of(
        addDummy.apply(highestId + 1),
        // Fails if the rival has lowered the highest id.
        selectId.apply(highestId + 1),
        addReused,
        addDummy.apply(highestId + 2),
        selectId.apply(CatalogRequests.LAST_ADDED_ID),
        // Fails if the second dummy has a higher id, because the selected one cannot be removed.
        removeIds.apply(CatalogRequests.listIdsAbove(highestId + 2)),
        selectId.apply(reusedId),
        removeIds.apply(Set.of(highestId + 1, highestId + 2)));
  }
}
