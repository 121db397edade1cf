package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A schema and partition spec with their ids, in Iceberg's JSON forms.
 *
 * @param schemaJson the schema
 * @param specJson the partition spec
 * @param writerProperties the table's properties that affect how data files are encoded
 * @param sortOrderJson the sort order that the commit makes the default; null keeps the table's
 * @param hasSortOrder whether the table has a sort order after the job; null in format version 1
 * @param replacedDefinition the result of {@link #identifyDefinition} for the only definition that
 *     the commit may replace; null if the job's files must fit the table instead
 */
public record TableDefinition(
    JsonNode schemaJson,
    JsonNode specJson,
    Map<String, String> writerProperties,
    @Nullable JsonNode sortOrderJson,
    @Nullable Boolean hasSortOrder,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String replacedDefinition) {
  /** A plan of format version 1 has no {@code writerProperties}. */
  public TableDefinition {
    writerProperties =
        writerProperties == null
            ? Map.of()
            : Collections.unmodifiableMap(new TreeMap<>(writerProperties));
  }

  /** Returns a copy with other {@code writerProperties}. */
  public TableDefinition withWriterProperties(Map<String, String> value) {
    return new TableDefinition(
        schemaJson, specJson, value, sortOrderJson, hasSortOrder, replacedDefinition);
  }

  /** Returns a copy with another {@code hasSortOrder}. */
  public TableDefinition withInheritedSortOrder(boolean value) {
    return new TableDefinition(
        schemaJson, specJson, writerProperties, sortOrderJson, value, replacedDefinition);
  }

  /** Returns a copy whose commit sets the table's sort order. */
  public TableDefinition withSortOrder(SortOrder order) {
    return new TableDefinition(
        schemaJson,
        specJson,
        writerProperties,
        Json.decodeValue(SortOrderParser.toJson(order).getBytes(UTF_8), JsonNode.class),
        order.isSorted(),
        replacedDefinition);
  }

  /** Returns a copy with another {@code replacedDefinition}. */
  public TableDefinition withReplacedDefinition(String value) {
    return new TableDefinition(
        schemaJson, specJson, writerProperties, sortOrderJson, hasSortOrder, value);
  }

  /**
   * Returns a copy in which each top-level column whose name satisfies {@code isRequired} is
   * required.
   */
  public TableDefinition withRequiredColumns(Predicate<String> isRequired) {
    JsonNode schema = schemaJson.deepCopy();
    for (JsonNode field : schema.get("fields")) {
      if (isRequired.test(field.get("name").textValue())) {
        ((ObjectNode) field).put("required", true);
      }
    }
    return new TableDefinition(
        schema, specJson, writerProperties, sortOrderJson, hasSortOrder, replacedDefinition);
  }

  /** Returns a text that differs after any change of the table's definition or of its used ids. */
  public static String identifyDefinition(TableMetadata metadata) {
    return List.of(
            metadata.uuid(),
            metadata.currentSchemaId(),
            metadata.lastColumnId(),
            metadata.defaultSpecId(),
            metadata.specs().size(),
            metadata.defaultSortOrderId())
        .toString();
  }

  /** Returns the definition of a spec and its schema. */
  public static TableDefinition of(PartitionSpec spec) {
    return new TableDefinition(
        Json.decodeValue(SchemaParser.toJson(spec.schema()).getBytes(UTF_8), JsonNode.class),
        Json.decodeValue(PartitionSpecParser.toJson(spec).getBytes(UTF_8), JsonNode.class),
        Map.of(),
        null,
        null,
        null);
  }

  /** Parses the spec; {@code PartitionSpec.schema()} is the schema. */
  public PartitionSpec parseSpec() {
    return PartitionSpecParser.fromJson(SchemaParser.fromJson(schemaJson), specJson);
  }
}
