package dev.stagewrite.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Maps Iceberg types to the DuckDB types in which inputs are read. */
public final class IcebergTypes {
  private IcebergTypes() {}

  public static List<Column> toColumns(Schema schema) {
    return schema.columns().stream()
        .map(field -> new Column(field.name(), toSqlType(field)))
        .toList();
  }

  private static SqlType toSqlType(Types.NestedField field) {
    Type type = field.type();
    return switch (type.typeId()) {
      case BOOLEAN, INTEGER, FLOAT, DOUBLE, DATE, TIME, UUID, VARIANT ->
          SqlType.parse(type.typeId().name());
      case LONG -> SqlType.BIGINT;
      case STRING -> SqlType.VARCHAR;
      case BINARY, FIXED, GEOMETRY, GEOGRAPHY -> SqlType.BLOB;
      case DECIMAL ->
          SqlType.ofDecimal(
              ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
      case TIMESTAMP ->
          ((Types.TimestampType) type).shouldAdjustToUTC()
              ? SqlType.TIMESTAMPTZ
              : SqlType.TIMESTAMP;
      case TIMESTAMP_NANO ->
          SqlType.of(
              ((Types.TimestampNanoType) type).shouldAdjustToUTC()
                  ? SqlType.Kind.TIMESTAMPTZ_NS
                  : SqlType.Kind.TIMESTAMP_NS);
      case UNKNOWN -> SqlType.NULL;
      case LIST -> SqlType.ofList(toSqlType(type.asListType().fields().get(0)));
      case MAP ->
          SqlType.ofMap(
              toSqlType(type.asMapType().fields().get(0)),
              toSqlType(type.asMapType().fields().get(1)));
      case STRUCT ->
          SqlType.ofStruct(
              type.asStructType().fields().stream()
                  .map(child -> new SqlType.Field(child.name(), toSqlType(child)))
                  .toList());
      default ->
          throw StagewriteException.ofInvalidInput(
              "Iceberg field '%s' has type %s, which is not supported", field.name(), type);
    };
  }

  /** Returns {@code value} and the initial defaults within {@code type}; null if all are NULL. */
  public static @Nullable DefaultValue findDefaults(Type type, @Nullable Object value) {
    Map<String, DefaultValue> children = new TreeMap<>();
    if (type.isNestedType()) {
      for (Types.NestedField field : type.asNestedType().fields()) {
        DefaultValue child = findDefaults(field.type(), field.initialDefault());
        if (child != null) {
          children.put(field.name(), child);
        }
      }
    }
    return value == null && children.isEmpty()
        ? null
        : new DefaultValue(formatValue(type, value), children);
  }

  /** Returns text that DuckDB casts to the value, and that differs for different values. */
  public static @Nullable String formatValue(Type type, @Nullable Object value) {
    if (value instanceof ByteBuffer buffer) {
      return HexFormat.of().withPrefix("\\x").formatHex(ByteBuffers.toByteArray(buffer));
    }
    return value == null ? null : Transforms.identity().toHumanString(type, value);
  }
}
