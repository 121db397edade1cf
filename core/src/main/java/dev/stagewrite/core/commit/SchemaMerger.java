package dev.stagewrite.core.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;

/**
 * Adds to a job's schema what another engine may have changed since the job was planned: comments,
 * defaults and the order of fields. It edits the JSON form, in which all nested types look alike.
 */
final class SchemaMerger {
  private SchemaMerger() {}

  /** Returns {@code tableSchema} with the new fields and the wider types of {@code jobSchema}. */
  static Schema mergeExtension(Schema jobSchema, Schema tableSchema) {
    ObjectNode merged = toJson(jobSchema);
    Map<Integer, ObjectNode> tableFields = indexFields(toJson(tableSchema));
    copyAttributes(tableFields, merged, id -> true);
    Map<Integer, Integer> positions = new LinkedHashMap<>();
    tableFields.keySet().forEach(id -> positions.put(id, positions.size()));
    sortFields(merged, positions);
    return SchemaParser.fromJson(merged);
  }

  /** Returns the schema of an overwrite, which keeps only comments that the table never had. */
  static Schema mergeReplacement(Schema jobSchema, TableMetadata metadata) {
    ObjectNode merged = toJson(jobSchema);
    copyAttributes(
        indexFields(toJson(metadata.schema())),
        merged,
        id ->
            metadata.schemas().stream()
                .map(schema -> schema.findField(id))
                .anyMatch(
                    field ->
                        field != null
                            && Objects.equals(field.doc(), jobSchema.findField(id).doc())));
    return SchemaParser.fromJson(merged);
  }

  private static void copyAttributes(
      Map<Integer, ObjectNode> tableFields, ObjectNode schema, IntPredicate inheritsComment) {
    indexFields(schema)
        .forEach(
            (id, field) -> {
              ObjectNode tableField = tableFields.get(id);
              if (tableField != null) {
                List<String> names = new ArrayList<>(List.of("initial-default", "write-default"));
                if (inheritsComment.test(id)) {
                  names.add("doc");
                }
                field.remove(names).setAll(tableField.deepCopy().retain(names));
              }
            });
  }

  /** Orders the fields of each struct by {@code positions}, and puts the others last. */
  private static void sortFields(JsonNode node, Map<Integer, Integer> positions) {
    if (node instanceof ObjectNode type) {
      List.of("type", "element", "key", "value")
          .forEach(name -> sortFields(type.path(name), positions));
      if (type.has("fields")) {
        List<JsonNode> fields =
            type.get("fields")
                .valueStream()
                .sorted(
                    Comparator.comparing(
                        field ->
                            positions.getOrDefault(field.get("id").intValue(), Integer.MAX_VALUE)))
                .toList();
        fields.forEach(field -> sortFields(field, positions));
        type.putArray("fields").addAll(fields);
      }
    }
  }

  /** Returns the fields of all structs by id, those of one struct in their order. */
  private static Map<Integer, ObjectNode> indexFields(JsonNode node) {
    Map<Integer, ObjectNode> fields = new LinkedHashMap<>();
    if (node.has("id")) {
      fields.put(node.get("id").intValue(), (ObjectNode) node);
    }
    node.forEach(child -> fields.putAll(indexFields(child)));
    return fields;
  }

  private static ObjectNode toJson(Schema schema) {
    return Json.decodeValue(SchemaParser.toJson(schema).getBytes(UTF_8), ObjectNode.class);
  }
}
