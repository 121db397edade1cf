package dev.stagewrite.core.commit;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.jspecify.annotations.Nullable;

/** Keeps the properties by which other engines refer to columns in step with a new schema. */
final class ColumnProperties {
  private static final Pattern COLUMN_PROPERTY_PATTERN =
      Pattern.compile("write\\..+?\\.column\\.(.+)");

  private ColumnProperties() {}

  /**
   * Returns the changes for a commit that sets {@code schema}; an empty value removes a property.
   */
  static Map<String, String> listChanges(TableMetadata metadata, Schema schema) {
    Map<String, String> changes = new TreeMap<>();
    if (schema.sameSchema(metadata.schema())) {
      return changes;
    }
    for (String key : metadata.properties().keySet()) {
      Matcher matcher = COLUMN_PROPERTY_PATTERN.matcher(key);
      if (matcher.matches()
          && metadata.schema().findField(matcher.group(1)) != null
          && schema.findField(matcher.group(1)) == null) {
        changes.put(key, "");
      }
    }
    String mapping = metadata.properties().get(DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      changes.put(
          DEFAULT_NAME_MAPPING,
          NameMappingParser.toJson(
              NameMapping.of(
                  addFields(
                      NameMappingParser.fromJson(mapping).asMappedFields(),
                      MappingUtil.create(schema).asMappedFields(),
                      metadata.lastColumnId(),
                      !metadata.snapshots().isEmpty()))));
    }
    return changes;
  }

  /**
   * Adds the fields of {@code current} above {@code lastUsedId}. With {@code keepsNames}, a field
   * whose name is already mapped is omitted, because the imported files of every snapshot depend on
   * that entry. Otherwise it takes the name.
   */
  private static MappedFields addFields(
      @Nullable MappedFields existing, MappedFields current, int lastUsedId, boolean keepsNames) {
    List<MappedField> added =
        current.fields().stream()
            .filter(field -> field.id() > lastUsedId)
            .filter(
                field ->
                    !keepsNames
                        || existing == null
                        || existing.fields().stream()
                            .allMatch(other -> Collections.disjoint(other.names(), field.names())))
            .toList();
    List<MappedField> fields = new ArrayList<>();
    for (MappedField field : existing == null ? List.<MappedField>of() : existing.fields()) {
      Set<String> names = new TreeSet<>(field.names());
      added.forEach(other -> names.removeAll(other.names()));
      MappedField match = field.id() == null ? null : current.field(field.id());
      fields.add(
          MappedField.of(
              field.id(),
              names,
              match == null || match.nestedMapping() == null
                  ? field.nestedMapping()
                  : addFields(
                      field.nestedMapping(), match.nestedMapping(), lastUsedId, keepsNames)));
    }
    fields.addAll(added);
    return MappedFields.of(fields);
  }
}
