package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Chooses the field ids and the partition spec of a job's output, given the table's head. */
public final class SchemaAssigner {
  /** The {@code partitionBy} with which an overwrite removes the table's partitioning. */
  public static final List<String> UNPARTITIONED = List.of("()");

  private final boolean isOverwrite;
  private final boolean checksNulls;
  private final List<String> differences = new ArrayList<>();

  /** The ids of the table's identifier fields, and of the structs that contain them. */
  private final Set<Integer> identifierIds;

  private int lastFieldId;

  private SchemaAssigner(boolean isOverwrite, boolean checksNulls, TableMetadata metadata) {
    this.checksNulls = checksNulls;
    this.isOverwrite = isOverwrite;
    this.lastFieldId = metadata.lastColumnId();
    this.identifierIds =
        TypeUtil.select(metadata.schema(), metadata.schema().identifierFieldIds())
            .idToName()
            .keySet();
  }

  /**
   * Returns the table's definition after the job. Writers match its columns by name, ignoring case,
   * and convert values to its types.
   *
   * <p>An overwrite takes the order and types of {@code columns}; a column keeps its id, comment
   * and defaults unless its type changes other than by widening. The other modes keep the table's
   * order, may add nullable columns and widen types. They ignore the case of names, keep the
   * table's type where {@link NumberConverter} applies, and refuse any other difference.
   *
   * <p>In every mode, a column of type {@code unknown}, which is an untyped NULL, takes the table's
   * type, or {@code int} if the table lacks it.
   *
   * @param columns the output columns; their ids are ignored
   * @param partitionBy partition fields such as {@code day(event_timestamp)}; empty keeps the
   *     table's, and {@link #UNPARTITIONED} removes them
   */
  public static TableDefinition assignDefinition(
      Schema columns, List<String> partitionBy, WriteMode mode, Optional<TableHead> head) {
    return assignDefinition(columns, partitionBy, mode, head, /* checksNulls= */ false);
  }

  /**
   * As above. With {@code checksNulls}, the writer refuses a NULL in a required column, so a
   * nullable column may be written to one, and an overwrite keeps identifier fields required.
   */
  public static TableDefinition assignDefinition(
      Schema columns,
      List<String> partitionBy,
      WriteMode mode,
      Optional<TableHead> head,
      boolean checksNulls) {
    TableMetadata metadata = head.map(TableHead::metadata).orElse(null);
    Schema schema =
        metadata == null
            ? TypeUtil.assignIncreasingFreshIds(
                new Schema(
                    replaceUnknownTypes(columns.asStruct()).asStructType().fields(),
                    columns.identifierFieldIds()))
            : evolveSchema(metadata, columns, mode, checksNulls);
    return TableDefinition.of(
            PartitionSpecAssigner.assignSpec(schema, partitionBy, mode, head.orElse(null)))
        .withInheritedSortOrder(metadata != null && metadata.sortOrder().isSorted())
        .withWriterProperties(
            metadata == null ? Map.of() : TableProperties.selectWriterProperties(metadata));
  }

  /** Returns {@code partitionBy}, or {@link #UNPARTITIONED} if {@code isUnpartitioned}. */
  public static List<String> choosePartitionFields(
      List<String> partitionBy, boolean isUnpartitioned) {
    if (isUnpartitioned && !partitionBy.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "--unpartitioned excludes --partition-by %s", String.join(",", partitionBy));
    }
    return isUnpartitioned ? UNPARTITIONED : partitionBy;
  }

  /**
   * Refuses a partition overwrite by a job whose days or hours, in {@code zone}, are not those of
   * the table's time partitions.
   */
  public static void checkTimeZone(TableDefinition definition, WriteMode mode, ZoneId zone) {
    if (mode == WriteMode.OVERWRITE_PARTITIONS) {
      PartitionOverwriteRules.checkTimeZone(definition.parseSpec(), zone);
    }
  }

  /**
   * Returns the type of an empty map without key and value types. Iceberg allows no key of type
   * {@code unknown}, so the key is an {@code int}.
   */
  public static Type createUntypedMap(int keyId, int valueId) {
    return Types.MapType.ofOptional(
        keyId, valueId, Types.IntegerType.get(), Types.UnknownType.get());
  }

  private static Schema evolveSchema(
      TableMetadata metadata, Schema columns, WriteMode mode, boolean checksNulls) {
    if (!mode.addsRows() || mode == WriteMode.UPDATE || mode == WriteMode.MERGE) {
      return metadata.schema();
    }
    SchemaAssigner assigner =
        new SchemaAssigner(mode == WriteMode.OVERWRITE, checksNulls, metadata);
    Types.StructType struct =
        assigner.mergeStruct("", metadata.schema().asStruct(), columns.asStruct());
    if (!assigner.differences.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Mode %s may only add columns and widen types, but the output differs from table %s: %s",
          mode.getOptionValue(), metadata.location(), String.join("; ", assigner.differences));
    }
    return new Schema(struct.fields());
  }

  private Types.StructType mergeStruct(
      String prefix, Types.StructType table, Types.StructType output) {
    List<Types.NestedField> fields = new ArrayList<>();
    if (!isOverwrite) {
      for (Types.NestedField tableField : table.fields()) {
        Types.NestedField outputField = findMatchingField(tableField, table, output);
        if (outputField == null) {
          differences.add("column '" + prefix + tableField.name() + "' is missing");
        }
        fields.add(outputField == null ? tableField : mergeField(prefix, tableField, outputField));
      }
    }
    for (Types.NestedField outputField : output.fields()) {
      Types.NestedField tableField =
          isOverwrite
              ? table.field(outputField.name())
              : findMatchingField(outputField, output, table);
      if (tableField == null) {
        fields.add(createField(isOverwrite ? outputField : outputField.asOptional()));
      } else if (isOverwrite) {
        fields.add(mergeField(prefix, tableField, outputField));
      }
    }
    return Types.StructType.of(fields);
  }

  /** Ignores case, unless either struct has several fields that only case distinguishes. */
  private static Types.@Nullable NestedField findMatchingField(
      Types.NestedField field, Types.StructType parent, Types.StructType other) {
    List<Types.NestedField> matches = listFieldsIgnoringCase(other, field.name());
    return matches.size() == 1 && listFieldsIgnoringCase(parent, field.name()).size() == 1
        ? matches.get(0)
        : other.field(field.name());
  }

  private static List<Types.NestedField> listFieldsIgnoringCase(
      Types.StructType struct, String name) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    return struct.fields().stream()
        .filter(field -> field.name().toLowerCase(Locale.ROOT).equals(lowerCaseName))
        .toList();
  }

  private Types.NestedField mergeField(
      String prefix, Types.NestedField table, Types.NestedField output) {
    String path = prefix + table.name();
    Type type = mergeType(path + ".", table.type(), output.type());
    if (isOverwrite) {
      return type == null
          ? createField(output)
          : Types.NestedField.from(table)
              .ofType(type)
              .isOptional(
                  output.isOptional() && !(checksNulls && identifierIds.contains(table.fieldId())))
              .withDoc(output.doc() != null ? output.doc() : table.doc())
              .build();
    }
    if (type == null) {
      differences.add(
          "column '"
              + path
              + "' is "
              + table.type()
              + " in the table and "
              + output.type()
              + " in the output");
      return table;
    }
    if (table.isRequired() && output.isOptional() && !checksNulls) {
      differences.add("column '" + path + "' is required in the table and nullable in the output");
    }
    return Types.NestedField.from(table).ofType(type).build();
  }

  /** Returns null if the two types cannot share a field id. */
  private @Nullable Type mergeType(String prefix, Type table, Type output) {
    if (output.typeId() == Type.TypeID.UNKNOWN) {
      return table;
    }
    if (table.isPrimitiveType() && output.isPrimitiveType()) {
      if (TypeUtil.isPromotionAllowed(table, output.asPrimitiveType())) {
        return output;
      }
      return !isOverwrite
              && (TypeUtil.isPromotionAllowed(output, table.asPrimitiveType())
                  || NumberConverter.needsConversion(output, table)
                  || differsInTimeUnit(output, table)
                  || (output.typeId() == Type.TypeID.BINARY && table.typeId() == Type.TypeID.FIXED))
          ? table
          : null;
    }
    if (table.isStructType() && output.isStructType()) {
      return mergeStruct(prefix, table.asStructType(), output.asStructType());
    }
    if (table.isListType() && output.isListType()) {
      Types.NestedField element =
          mergeField(
              prefix, table.asListType().fields().get(0), output.asListType().fields().get(0));
      return createListType(element);
    }
    if (table.isMapType() && output.isMapType()) {
      if (output.equals(
          createUntypedMap(output.asMapType().keyId(), output.asMapType().valueId()))) {
        return table;
      }
      Types.NestedField key =
          mergeField(prefix, table.asMapType().fields().get(0), output.asMapType().fields().get(0));
      if (!key.type().equals(table.asMapType().keyType())) {
        return null; // Iceberg does not allow a map key to evolve.
      }
      Types.NestedField value =
          mergeField(prefix, table.asMapType().fields().get(1), output.asMapType().fields().get(1));
      return createMapType(key, value);
    }
    return null;
  }

  /**
   * Returns whether one type is a timestamp in microseconds, and the other the same in nanoseconds.
   */
  public static boolean differsInTimeUnit(Type first, Type second) {
    if (first instanceof Types.TimestampNanoType) {
      return second instanceof Types.TimestampType
          && differsInTimeUnit(/* first= */ second, /* second= */ first);
    }
    return first instanceof Types.TimestampType microseconds
        && second instanceof Types.TimestampNanoType nanoseconds
        && microseconds.shouldAdjustToUTC() == nanoseconds.shouldAdjustToUTC();
  }

  private Types.NestedField createField(Types.NestedField output) {
    return TypeUtil.assignFreshIds(
            replaceUnknownTypes(Types.StructType.of(output)), () -> ++lastFieldId)
        .asStructType()
        .fields()
        .get(0);
  }

  private static Type replaceUnknownTypes(Type type) {
    if (!type.isNestedType()) {
      return type.typeId() == Type.TypeID.UNKNOWN ? Types.IntegerType.get() : type;
    }
    List<Types.NestedField> fields =
        type.asNestedType().fields().stream()
            .map(
                field ->
                    Types.NestedField.from(field).ofType(replaceUnknownTypes(field.type())).build())
            .toList();
    if (type.isListType()) {
      return createListType(fields.get(0));
    }
    return type.isMapType()
        ? createMapType(fields.get(0), fields.get(1))
        : Types.StructType.of(fields);
  }

  private static Type createListType(Types.NestedField element) {
    return element.isOptional()
        ? Types.ListType.ofOptional(element.fieldId(), element.type())
        : Types.ListType.ofRequired(element.fieldId(), element.type());
  }

  private static Type createMapType(Types.NestedField key, Types.NestedField value) {
    return value.isOptional()
        ? Types.MapType.ofOptional(key.fieldId(), value.fieldId(), key.type(), value.type())
        : Types.MapType.ofRequired(key.fieldId(), value.fieldId(), key.type(), value.type());
  }
}
