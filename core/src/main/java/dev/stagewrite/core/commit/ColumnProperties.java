package dev.stagewrite.core.commit;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.PlannedBase;
import dev.stagewrite.core.job.TableProperties;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Keeps the properties that refer to columns in step with a new schema. */
final class ColumnProperties {
  private static final Pattern COLUMN_PROPERTY_PATTERN =
      Pattern.compile("write\\..+?\\.column\\.(.+)");

  private ColumnProperties() {}

  /**
   * Returns the changes for a commit that sets {@code schema}; an empty value removes a property.
   */
  static Map<String, String> listChanges(TableMetadata metadata, Schema schema) {
    Map<String, String> changes = new TreeMap<>();
    Map<String, String> movedProperties = new TreeMap<>();
    metadata
        .properties()
        .forEach(
            (key, value) -> {
              Matcher matcher = COLUMN_PROPERTY_PATTERN.matcher(key);
              Types.NestedField field =
                  matcher.matches() ? metadata.schema().findField(matcher.group(1)) : null;
              if (field != null && schema.findField(matcher.group(1)) == null) {
                changes.put(key, "");
                String newName = schema.findColumnName(field.fieldId());
                if (newName != null) {
                  movedProperties.put(key.substring(0, matcher.start(1)) + newName, value);
                }
              }
            });
    changes.putAll(movedProperties);
    String mapping = metadata.properties().get(DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      updateMapping(metadata, schema, mapping)
          .ifPresent(json -> changes.put(DEFAULT_NAME_MAPPING, json));
    }
    return changes;
  }

  /** Returns the removals of the JSON declarations whose string fields {@code schema} lacks. */
  static Map<String, String> listJsonRemovals(TableMetadata metadata, Schema schema) {
    return PlannedBase.listJsonColumns(metadata).stream()
        .filter(path -> isStringField(metadata.schema(), path) && !isStringField(schema, path))
        .collect(Collectors.toMap(path -> TableProperties.JSON_COLUMN_PREFIX + path, path -> ""));
  }

  private static boolean isStringField(Schema schema, String path) {
    return Types.StringType.get().equals(schema.findType(path));
  }

  private static Optional<String> updateMapping(
      TableMetadata metadata, Schema schema, String json) {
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
    return Optional.of(addFields(existing, current, metadata))
        .filter(fields -> !fields.equals(existing))
        .map(fields -> NameMappingParser.toJson(NameMapping.of(fields)));
  }

  /**
   * Adds the fields of {@code current} that are new to {@code metadata}, and the new names of
   * renamed ones. One mapping serves all snapshots and has one id for each name, so a name that is
   * mapped already is refused.
   */
  private static MappedFields addFields(
      @Nullable MappedFields existing, MappedFields current, TableMetadata metadata) {
    List<MappedField> added =
        current.fields().stream()
            .filter(
                field ->
                    field.id() > metadata.lastColumnId()
                        && (existing == null || existing.field(field.id()) == null))
            .toList();
    List<MappedField> renamed =
        current.fields().stream().filter(field -> isRenamed(field, metadata.schema())).toList();
    List<MappedField> fields = new ArrayList<>();
    for (MappedField field : existing == null ? List.<MappedField>of() : existing.fields()) {
      added.forEach(newField -> checkDistinctNames(field, newField));
      MappedField match = field.id() == null ? null : current.field(field.id());
      Set<String> names = new LinkedHashSet<>(field.names());
      for (MappedField newField : renamed) {
        if (newField.id().equals(field.id())) {
          names.addAll(newField.names());
        } else {
          checkDistinctNames(field, newField);
        }
      }
      fields.add(
          MappedField.of(
              field.id(),
              names,
              match == null || match.nestedMapping() == null
                  ? field.nestedMapping()
                  : addFields(field.nestedMapping(), match.nestedMapping(), metadata)));
    }
    fields.addAll(added);
    return MappedFields.of(fields);
  }

  private static boolean isRenamed(MappedField field, Schema previousSchema) {
    Types.NestedField previous = previousSchema.findField(field.id());
    return previous != null && !field.names().contains(previous.name());
  }

  private static void checkDistinctNames(MappedField mapped, MappedField added) {
    if (!Collections.disjoint(mapped.names(), added.names())) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "The commit is refused: it gives the name %s to fieldId=%d, but the table property %s maps that name to fieldId=%s. Either earlier or later imported files would read it wrongly. Use another name, or remove the name from that property and commit again",
          added.names(),
          added.id(),
          DEFAULT_NAME_MAPPING,
          mapped.id());
    }
  }
}
