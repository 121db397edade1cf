package dev.stagewrite.planner.source;

import dev.stagewrite.input.FieldMapping;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Type;

/** Reads a table's name mapping, which identifies the columns of files without field ids. */
final class IcebergNameMapping {
  private IcebergNameMapping() {}

  /** Returns {@link FieldMapping#idsByName}, which is empty if the table has no name mapping. */
  static Map<String, Integer> readColumnIds(TableMetadata metadata, Schema schema) {
    Map<String, Integer> idsByName = new TreeMap<>();
    String json = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    for (MappedField field :
        json == null
            ? List.<MappedField>of()
            : NameMappingParser.fromJson(json).asMappedFields().fields()) {
      if (field.id() != null) {
        boolean hasChanged =
            metadata.schemas().stream()
                        .map(version -> version.findType(field.id()))
                        .filter(type -> type != null && type.isNestedType())
                        .distinct()
                        .count()
                    > 1
                || hasNestedAliases(field, schema);
        field
            .names()
            .forEach(
                alias ->
                    idsByName.put(alias, hasChanged ? FieldMapping.UNMATCHABLE_ID : field.id()));
      }
    }
    return idsByName;
  }

  /** Returns whether the mapping of a column names a nested field otherwise than the schema. */
  private static boolean hasNestedAliases(MappedField column, Schema schema) {
    Type type = schema.findType(column.id());
    if (type == null || type.isPrimitiveType() || column.nestedMapping() == null) {
      return false;
    }
    return type.asNestedType().fields().stream()
        .anyMatch(
            field -> {
              MappedField mapped = column.nestedMapping().field(field.fieldId());
              return mapped == null
                  || (type.isStructType() && !mapped.names().equals(Set.of(field.name())))
                  || hasNestedAliases(mapped, schema);
            });
  }
}
