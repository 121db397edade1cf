package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Maps Iceberg types to the DuckDB types in which inputs are read. */
final class IcebergTypes {
  private IcebergTypes() {}

  static List<Column> toColumns(Schema schema) {
    return schema.columns().stream()
        .map(field -> new Column(field.name(), toSqlType(field)))
        .toList();
  }

  private static String toSqlType(Types.NestedField field) {
    if (field.initialDefaultLiteral() != null) {
      throw StagewriteException.ofInvalidInput(
          "Iceberg field '%s' has a default value, which is not supported", field.name());
    }
    Type type = field.type();
    return switch (type.typeId()) {
      case BOOLEAN, INTEGER, FLOAT, DOUBLE, DATE, TIME, UUID -> type.typeId().name();
      case LONG -> "BIGINT";
      case STRING -> "VARCHAR";
      case BINARY, FIXED -> "BLOB";
      case DECIMAL ->
          "DECIMAL("
              + ((Types.DecimalType) type).precision()
              + ","
              + ((Types.DecimalType) type).scale()
              + ")";
      case TIMESTAMP ->
          ((Types.TimestampType) type).shouldAdjustToUTC() ? SqlTypes.TIMESTAMPTZ : "TIMESTAMP";
      case LIST -> toSqlType(type.asListType().fields().get(0)) + "[]";
      case MAP ->
          type.asMapType().fields().stream()
              .map(IcebergTypes::toSqlType)
              .collect(Collectors.joining(", ", "MAP(", ")"));
      case STRUCT ->
          SqlTypes.formatStruct(
              type.asStructType().fields().stream()
                  .map(child -> new Column(child.name(), toSqlType(child)))
                  .toList());
      default ->
          throw StagewriteException.ofInvalidInput(
              "Iceberg field '%s' has type %s, which is not supported", field.name(), type);
    };
  }
}
