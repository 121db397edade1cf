package dev.stagewrite.input;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.parquet.FieldNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Gives the columns of an Iceberg data file their names in the table's schema.
 *
 * @param namesById the name of each struct field, and "" for list elements and map keys and values
 * @param idsByName the ids of top-level columns, for imported files that have no field ids
 * @param nestedPartitionIds the ids of nested fields that are identity partition sources, by their
 *     full names; null if there are none
 * @param defaults the initial defaults of the columns, as its children; null if there are none
 * @param equalitySchemas the JSON Iceberg schema of each set of fields that equality deletes
 *     compare
 */
public record FieldMapping(
    Map<Integer, String> namesById,
    Map<String, Integer> idsByName,
    @Nullable Map<String, Integer> nestedPartitionIds,
    @Nullable DefaultValue defaults,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> equalitySchemas) {
  /**
   * Marks a column of {@code idsByName} whose nested fields changed, so that their names prove
   * nothing.
   */
  public static final int UNMATCHABLE_ID = -1;

  /** Replaces the map that JSON omits by an empty one. */
  public FieldMapping {
    equalitySchemas = Objects.requireNonNullElse(equalitySchemas, Map.of());
  }

  public static FieldMapping of(
      Schema schema,
      Map<String, Integer> idsByName,
      Map<String, Integer> nestedPartitionIds,
      Map<String, String> equalitySchemas) {
    Map<Integer, Integer> parentIds = TypeUtil.indexParents(schema.asStruct());
    Map<Integer, String> namesById = new TreeMap<>();
    TypeUtil.indexById(schema.asStruct())
        .forEach(
            (id, field) -> {
              Integer parentId = parentIds.get(id);
              namesById.put(
                  id,
                  parentId == null || schema.findType(parentId).isStructType() ? field.name() : "");
            });
    return new FieldMapping(
        namesById,
        idsByName,
        nestedPartitionIds.isEmpty() ? null : nestedPartitionIds,
        IcebergTypes.findDefaults(schema.asStruct(), null),
        equalitySchemas);
  }

  /** Returns a mapping that also has the top-level columns {@code addedNames}, by field id. */
  public FieldMapping withAddedNames(Map<Integer, String> addedNames) {
    Map<Integer, String> names = new TreeMap<>(namesById);
    names.putAll(addedNames);
    return new FieldMapping(names, idsByName, nestedPartitionIds, defaults, equalitySchemas);
  }

  /** Refuses a file whose nested field would have to be filled in from its partition value. */
  public void checkNestedPartitionFields(InputFile file, List<SchemaElement> elements)
      throws IOException {
    if (nestedPartitionIds == null) {
      return;
    }
    for (Map.Entry<String, Integer> field : nestedPartitionIds.entrySet()) {
      if (file.partitionValues().get(field.getKey()) != null
          && elements.stream()
              .noneMatch(
                  element ->
                      element.isSetField_id() && element.getField_id() == field.getValue())) {
        throw new IOException(
            "it has no field with the id of the nested partition field '"
                + field.getKey()
                + "'; rewrite the file");
      }
    }
  }

  /** Returns the column's current name, or null if it was dropped. */
  public @Nullable String findName(FieldNode column) throws IOException {
    if (column.id() != null) {
      return namesById.get(column.id());
    }
    if (idsByName.isEmpty()) {
      throw new IOException(
          "column '" + column.name() + "' has no field id, and the table has no name mapping");
    }
    Integer id = idsByName.get(column.name());
    if (id != null && id == UNMATCHABLE_ID) {
      throw new IOException(
          "column '"
              + column.name()
              + "' has no field ids, and its nested fields changed; rewrite the file");
    }
    return id == null ? null : namesById.get(id);
  }

  /**
   * Returns the current name of a nested field. A dropped field gets a name that matches no field.
   */
  public String getNestedName(FieldNode field) {
    String name =
        field.id() == null
            ? ""
            : namesById.getOrDefault(field.id(), "stagewrite_dropped_" + field.id());
    return name.isEmpty() ? field.name() : name;
  }
}
