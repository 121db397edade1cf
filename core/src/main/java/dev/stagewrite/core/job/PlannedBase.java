package dev.stagewrite.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.table.TableDefinition;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The table, snapshot and definition on which a job was planned. A version number identifies none
 * of them: a later table repeats it, and another engine can reuse it or alter the table under it.
 *
 * @param snapshotId null if the table had no snapshot
 * @param schemaJson null if it equals the job's schema
 * @param jsonColumns the paths of the fields that were declared JSON
 * @param buildId the value of {@link TableProperties#BUILD_ID}; null if the table had none
 */
public record PlannedBase(
    String tableUuid,
    @Nullable Long snapshotId,
    int formatVersion,
    int lastColumnId,
    int specId,
    @Nullable JsonNode schemaJson,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> jsonColumns,
    @Nullable String buildId) {

  /** A stored plan omits an empty {@code jsonColumns}. */
  public PlannedBase {
    jsonColumns = Objects.requireNonNullElse(jsonColumns, List.of());
  }

  static PlannedBase of(TableMetadata metadata, TableDefinition jobDefinition) {
    Snapshot snapshot = metadata.currentSnapshot();
    Schema schema = metadata.schema();
    return new PlannedBase(
        metadata.uuid(),
        snapshot == null ? null : snapshot.snapshotId(),
        metadata.formatVersion(),
        metadata.lastColumnId(),
        metadata.defaultSpecId(),
        schema.sameSchema(SchemaParser.fromJson(jobDefinition.schemaJson()))
            ? null
            : Json.decodeValue(SchemaParser.toJson(schema).getBytes(UTF_8), JsonNode.class),
        listJsonColumns(metadata),
        metadata.properties().get(TableProperties.BUILD_ID));
  }

  /** Returns the paths of the fields that {@code metadata} declares JSON. */
  public static List<String> listJsonColumns(TableMetadata metadata) {
    return metadata.properties().entrySet().stream()
        .filter(property -> property.getKey().startsWith(TableProperties.JSON_COLUMN_PREFIX))
        .filter(property -> Boolean.parseBoolean(property.getValue()))
        .map(property -> property.getKey().substring(TableProperties.JSON_COLUMN_PREFIX.length()))
        .sorted()
        .toList();
  }

  /** Returns the schema that the table had, for the job with {@code jobSchema}. */
  public Schema parseSchema(Schema jobSchema) {
    return schemaJson == null ? jobSchema : SchemaParser.fromJson(schemaJson);
  }
}
