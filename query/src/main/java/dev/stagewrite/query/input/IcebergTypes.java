package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.type.SqlType;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Maps Iceberg types to the DuckDB types in which inputs are read. */
final class IcebergTypes {
  private IcebergTypes() {}

  static List<Column> toColumns(Schema schema) {
    return schema.columns().stream()
        .map(field -> new Column(field.name(), toSqlType(field).toString()))
        .toList();
  }

  private static SqlType toSqlType(Types.NestedField field) {
    if (field.initialDefaultLiteral() != null) {
      throw StagewriteException.ofInvalidInput(
          "Iceberg field '%s' has a default value, which is not supported", field.name());
    }
    Type type = field.type();
    return switch (type.typeId()) {
      case BOOLEAN, INTEGER, FLOAT, DOUBLE, DATE, TIME, UUID -> SqlType.parse(type.typeId().name());
      case LONG -> SqlType.BIGINT;
      case STRING -> SqlType.VARCHAR;
      case BINARY, FIXED -> SqlType.BLOB;
      case DECIMAL ->
          SqlType.ofDecimal(
              ((Types.DecimalType) type).precision(), ((Types.DecimalType) type).scale());
      case TIMESTAMP ->
          ((Types.TimestampType) type).shouldAdjustToUTC()
              ? SqlType.TIMESTAMPTZ
              : SqlType.TIMESTAMP;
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
}
