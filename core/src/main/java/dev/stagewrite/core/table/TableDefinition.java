package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/**
 * A schema and partition spec with their ids, in Iceberg's JSON forms.
 *
 * @param schemaJson the schema
 * @param specJson the partition spec
 */
public record TableDefinition(JsonNode schemaJson, JsonNode specJson) {
  /** Returns the definition of a spec and its schema. */
  public static TableDefinition of(PartitionSpec spec) {
    return new TableDefinition(
        Json.decodeValue(SchemaParser.toJson(spec.schema()).getBytes(UTF_8), JsonNode.class),
        Json.decodeValue(PartitionSpecParser.toJson(spec).getBytes(UTF_8), JsonNode.class));
  }

  /** Parses the spec; {@code PartitionSpec.schema()} is the schema. */
  public PartitionSpec parseSpec() {
    return PartitionSpecParser.fromJson(SchemaParser.fromJson(schemaJson), specJson);
  }
}
