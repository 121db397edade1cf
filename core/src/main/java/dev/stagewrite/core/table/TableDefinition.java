package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.jspecify.annotations.Nullable;

/**
 * A schema and partition spec with their ids, in Iceberg's JSON forms.
 *
 * @param schemaJson the schema
 * @param specJson the partition spec
 * @param writerProperties the table's properties that affect how data files are encoded
 * @param sortOrderJson the sort order that the commit makes the default; null keeps the table's
 * @param hasSortOrder whether the table has a sort order after the job; null in format version 1
 */
public record TableDefinition(
    JsonNode schemaJson,
    JsonNode specJson,
    Map<String, String> writerProperties,
    @Nullable JsonNode sortOrderJson,
    @Nullable Boolean hasSortOrder) {
  /** A plan of format version 1 has no {@code writerProperties}. */
  public TableDefinition {
    writerProperties =
        writerProperties == null
            ? Map.of()
            : Collections.unmodifiableMap(new TreeMap<>(writerProperties));
  }

  /** Returns a copy with other {@code writerProperties}. */
  public TableDefinition withWriterProperties(Map<String, String> value) {
    return new TableDefinition(schemaJson, specJson, value, sortOrderJson, hasSortOrder);
  }

  /** Returns a copy with another {@code hasSortOrder}. */
  public TableDefinition withInheritedSortOrder(boolean value) {
    return new TableDefinition(schemaJson, specJson, writerProperties, sortOrderJson, value);
  }

  /** Returns a copy whose commit sets the table's sort order. */
  public TableDefinition withSortOrder(SortOrder order) {
    return new TableDefinition(
        schemaJson,
        specJson,
        writerProperties,
        Json.decodeValue(SortOrderParser.toJson(order).getBytes(UTF_8), JsonNode.class),
        order.isSorted());
  }

  /** Returns the definition of a spec and its schema. */
  public static TableDefinition of(PartitionSpec spec) {
    return new TableDefinition(
        Json.decodeValue(SchemaParser.toJson(spec.schema()).getBytes(UTF_8), JsonNode.class),
        Json.decodeValue(PartitionSpecParser.toJson(spec).getBytes(UTF_8), JsonNode.class),
        Map.of(),
        null,
        null);
  }

  /** Parses the spec; {@code PartitionSpec.schema()} is the schema. */
  public PartitionSpec parseSpec() {
    return PartitionSpecParser.fromJson(SchemaParser.fromJson(schemaJson), specJson);
  }
}
