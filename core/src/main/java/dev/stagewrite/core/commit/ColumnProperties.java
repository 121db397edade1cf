package dev.stagewrite.core.commit;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import dev.stagewrite.core.table.Table;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
  static Map<String, String> listChanges(Table table, TableMetadata metadata, Schema schema) {
    Map<String, String> changes = new TreeMap<>();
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
      updateMapping(table, metadata, schema, mapping)
          .ifPresent(json -> changes.put(DEFAULT_NAME_MAPPING, json));
    }
    return changes;
  }

  /**
   * One mapping serves all snapshots, and has one id for each name. A name therefore moves from a
   * dropped field to its successor only in a commit that finds no imported file in any snapshot.
   */
  private static Optional<String> updateMapping(
      Table table, TableMetadata metadata, Schema schema, String json) {
    MappedFields existing;
    try {
      existing = NameMappingParser.fromJson(json).asMappedFields();
    } catch (IllegalArgumentException | UncheckedIOException e) {
      if (schema.sameSchema(metadata.schema())) {
        return Optional.empty();
      }
      throw e;
    }
    MappedFields current = MappingUtil.create(schema).asMappedFields();
    MappedFields kept = addFields(existing, current, metadata.lastColumnId(), true);
    MappedFields moved = addFields(existing, current, metadata.lastColumnId(), false);
    return Optional.of(moved.equals(kept) || ImportedFiles.mayExist(table, metadata) ? kept : moved)
        .filter(fields -> !fields.equals(existing))
        .map(fields -> NameMappingParser.toJson(NameMapping.of(fields)));
  }

  /**
   * Adds the fields of {@code current} above {@code lastUsedId}, and those whose name a dropped
   * field has. With {@code keepsNames}, a field whose name is already mapped is omitted. Otherwise
   * it takes the name.
   */
  private static MappedFields addFields(
      @Nullable MappedFields existing, MappedFields current, int lastUsedId, boolean keepsNames) {
    List<MappedField> existingFields = existing == null ? List.of() : existing.fields();
    List<MappedField> added = new ArrayList<>();
    for (MappedField field : current.fields()) {
      if ((existing == null || existing.field(field.id()) == null)
          && existingFields.stream()
              .filter(other -> !Collections.disjoint(other.names(), field.names()))
              .findAny()
              .map(
                  other ->
                      !keepsNames
                          && (field.id() > lastUsedId
                              || (other.id() != null && current.field(other.id()) == null)))
              .orElse(field.id() > lastUsedId)) {
        added.add(field);
      }
    }
    List<MappedField> fields = new ArrayList<>();
    for (MappedField field : existingFields) {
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
