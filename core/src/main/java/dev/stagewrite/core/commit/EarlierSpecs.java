package dev.stagewrite.core.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;

/**
 * Binds partition specs whose source columns may have been dropped. Iceberg gives such a partition
 * field the type {@code unknown} and writes NULL for it, which detaches a file from its delete
 * files.
 */
public final class EarlierSpecs {
  private EarlierSpecs() {}

  /** Returns a spec in which each dropped source has the last type that the table gave it. */
  static PartitionSpec bindSpec(TableMetadata metadata, int specId) {
    PartitionSpec spec = metadata.spec(specId);
    List<Types.NestedField> columns = new ArrayList<>(metadata.schema().columns());
    for (int sourceId : spec.fields().stream().map(PartitionField::sourceId).distinct().toList()) {
      if (metadata.schema().findField(sourceId) == null) {
        metadata.schemas().stream()
            .filter(schema -> schema.findField(sourceId) != null)
            .max(Comparator.comparingInt(Schema::schemaId))
            .ifPresent(
                schema ->
                    columns.add(
                        Types.NestedField.optional(
                            sourceId,
                            "stagewrite_dropped_" + sourceId,
                            schema.findType(sourceId))));
      }
    }
    return columns.size() == metadata.schema().columns().size()
        ? spec
        : bindSpec(spec, new Schema(metadata.currentSchemaId(), columns));
  }

  /**
   * Binds {@code spec} to a schema that may lack its sources. Iceberg refuses a partition field
   * with the name of another column, so such a field is renamed; readers match it by id.
   */
  public static PartitionSpec bindSpec(PartitionSpec spec, Schema schema) {
    JsonNode json =
        Json.decodeValue(PartitionSpecParser.toJson(spec).getBytes(UTF_8), JsonNode.class);
    for (JsonNode field : json.get("fields")) {
      Types.NestedField column = schema.findField(field.get("name").textValue());
      if (column != null && column.fieldId() != field.get("source-id").intValue()) {
        ((ObjectNode) field).put("name", column.name() + "_" + field.get("field-id"));
      }
    }
    return PartitionSpecParser.fromJson(schema, json);
  }

  /** Refuses to copy a live manifest entry with a spec that would erase its partition values. */
  static void checkTypes(PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      if (!field.transform().isVoid() && spec.schema().findField(field.sourceId()) == null) {
        throw StagewriteException.ofInvalidInput(
            "Cannot rewrite a manifest of spec id %d: no schema of the table has the source of its partition field '%s'. Rewrite the data files of that spec with one of the catalog's engines",
            spec.specId(), field.name());
      }
    }
  }
}
