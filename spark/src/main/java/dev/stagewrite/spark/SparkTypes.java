package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.SchemaAssigner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Maps Spark types to Iceberg format version 2 types, and refuses those that would lose
 * information.
 */
final class SparkTypes {
  private static final Map<DataType, Type> PRIMITIVE_TYPES =
      Map.ofEntries(
          Map.entry(DataTypes.BooleanType, Types.BooleanType.get()),
          Map.entry(DataTypes.ByteType, Types.IntegerType.get()),
          Map.entry(DataTypes.ShortType, Types.IntegerType.get()),
          Map.entry(DataTypes.IntegerType, Types.IntegerType.get()),
          Map.entry(DataTypes.LongType, Types.LongType.get()),
          Map.entry(DataTypes.FloatType, Types.FloatType.get()),
          Map.entry(DataTypes.DoubleType, Types.DoubleType.get()),
          Map.entry(DataTypes.BinaryType, Types.BinaryType.get()),
          Map.entry(DataTypes.DateType, Types.DateType.get()),
          Map.entry(DataTypes.TimestampType, Types.TimestampType.withZone()),
          Map.entry(DataTypes.TimestampNTZType, Types.TimestampType.withoutZone()));
  private int lastFieldId;

  private final Schema tableSchema;

  private SparkTypes(Schema tableSchema) {
    this.tableSchema = tableSchema;
  }

  /**
   * Returns the Iceberg columns of a Spark schema, all optional and with provisional field ids. An
   * untyped NULL is accepted only where {@code tableSchema} has a type for it.
   */
  static Schema toSchema(StructType schema, Schema tableSchema) {
    if (schema.isEmpty()) {
      throw StagewriteException.ofInvalidInput("The DataFrame has no columns");
    }
    return new Schema(new SparkTypes(tableSchema).convertFields(schema, ""));
  }

  private List<Types.NestedField> convertFields(StructType struct, String prefix) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<Types.NestedField> fields = new ArrayList<>();
    for (StructField field : struct.fields()) {
      String path = prefix + field.name();
      if (field.name().isEmpty() || !names.add(field.name())) {
        throw StagewriteException.ofInvalidInput(
            "Column name '%s' is empty or occurs twice, ignoring case; rename the column", path);
      }
      fields.add(
          Types.NestedField.optional(
              allocateFieldId(), field.name(), convertType(field.dataType(), path)));
    }
    return fields;
  }

  private int allocateFieldId() {
    return ++lastFieldId;
  }

  private Type convertType(DataType type, String path) {
    if (type instanceof NullType && tableSchema.caseInsensitiveFindField(path) != null) {
      return Types.UnknownType.get();
    }
    if (type instanceof MapType map
        && map.keyType() instanceof NullType
        && tableSchema.caseInsensitiveFindField(path) != null) {
      return SchemaAssigner.createUntypedMap(allocateFieldId(), allocateFieldId());
    }
    if (type instanceof StringType string && string.isUTF8BinaryCollation()) {
      return Types.StringType.get();
    }
    if (type instanceof DecimalType decimal && decimal.scale() >= 0) {
      return Types.DecimalType.of(decimal.precision(), decimal.scale());
    }
    if (type instanceof StructType struct && !struct.isEmpty()) {
      return Types.StructType.of(convertFields(struct, path + "."));
    }
    if (type instanceof ArrayType array) {
      return Types.ListType.ofOptional(
          allocateFieldId(), convertType(array.elementType(), path + ".element"));
    }
    if (type instanceof MapType map) {
      return Types.MapType.ofOptional(
          allocateFieldId(),
          allocateFieldId(),
          convertType(map.keyType(), path + ".key"),
          convertType(map.valueType(), path + ".value"));
    }
    Type primitiveType = PRIMITIVE_TYPES.get(type);
    if (primitiveType == null) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has type %s, which Spark cannot read back unchanged from an Iceberg format version 2 table. Cast the column to a supported type, such as STRING",
          path, type.sql());
    }
    return primitiveType;
  }
}
