package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import java.sql.SQLException;
import java.util.Optional;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBLogicalType;
import org.jspecify.annotations.Nullable;

/** A flat Parquet column, and the type that DuckDB's own reader gives it. */
record ScanColumn(SchemaElement element, DuckDBColumnType type) {
  /** Returns the column, unless the scan does not support its type. */
  static Optional<ScanColumn> of(SchemaElement element) {
    boolean isFlat =
        element.isSetType()
            && element.getNum_children() == 0
            && element.isSetRepetition_type()
            && element.getRepetition_type() != FieldRepetitionType.REPEATED;
    return Optional.ofNullable(isFlat ? findType(element) : null)
        .map(type -> new ScanColumn(element, type));
  }

  /** Returns a column of a scan's result that no file stores. */
  static ScanColumn ofResult(SqlType.Field field) {
    SqlType sqlType = field.type();
    SchemaElement element =
        new SchemaElement(field.name())
            .setType(sqlType.equals(SqlType.VARCHAR) ? Type.BYTE_ARRAY : Type.INT64);
    if (sqlType.getKind() == SqlType.Kind.DECIMAL) {
      element.setPrecision(sqlType.getPrecision()).setScale(sqlType.getScale());
    }
    return new ScanColumn(
        element,
        sqlType.equals(SqlType.TIMESTAMPTZ)
            ? DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE
            : DuckDBColumnType.valueOf(sqlType.getKind().name()));
  }

  private static @Nullable DuckDBColumnType findType(SchemaElement element) {
    Type physical = element.getType();
    LogicalType logical = element.getLogicalType();
    if (logical != null && logical.isSetTIMESTAMP()) {
      return physical == Type.INT64 ? findTimestampType(logical.getTIMESTAMP()) : null;
    }
    if (!element.isSetConverted_type()) {
      return logical == null ? findUnannotatedType(physical) : null;
    }
    if (logical != null
        && !(logical.isSetSTRING()
            || logical.isSetINTEGER()
            || logical.isSetDECIMAL()
            || logical.isSetDATE())) {
      return null;
    }
    return switch (element.getConverted_type()) {
      case UTF8 -> physical == Type.BYTE_ARRAY ? DuckDBColumnType.VARCHAR : null;
      case INT_8 -> physical == Type.INT32 ? DuckDBColumnType.TINYINT : null;
      case INT_16 -> physical == Type.INT32 ? DuckDBColumnType.SMALLINT : null;
      case INT_32 -> physical == Type.INT32 ? DuckDBColumnType.INTEGER : null;
      case INT_64 -> physical == Type.INT64 ? DuckDBColumnType.BIGINT : null;
      case DATE -> physical == Type.INT32 ? DuckDBColumnType.DATE : null;
      case DECIMAL -> isValidDecimal(element) ? DuckDBColumnType.DECIMAL : null;
      default -> null;
    };
  }

  private static @Nullable DuckDBColumnType findTimestampType(TimestampType timestamp) {
    if (timestamp.getUnit().isSetMILLIS() || timestamp.getUnit().isSetMICROS()) {
      return timestamp.isIsAdjustedToUTC()
          ? DuckDBColumnType.TIMESTAMP_WITH_TIME_ZONE
          : DuckDBColumnType.TIMESTAMP;
    }
    return timestamp.getUnit().isSetNANOS() && !timestamp.isIsAdjustedToUTC()
        ? DuckDBColumnType.TIMESTAMP_NS
        : null;
  }

  private static @Nullable DuckDBColumnType findUnannotatedType(Type physical) {
    return switch (physical) {
      case BOOLEAN -> DuckDBColumnType.BOOLEAN;
      case INT32 -> DuckDBColumnType.INTEGER;
      case INT64 -> DuckDBColumnType.BIGINT;
      case INT96 -> DuckDBColumnType.TIMESTAMP;
      case FLOAT -> DuckDBColumnType.FLOAT;
      case DOUBLE -> DuckDBColumnType.DOUBLE;
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> null;
    };
  }

  private static boolean isValidDecimal(SchemaElement element) {
    int maximumPrecision =
        switch (element.getType()) {
          case INT32 -> 9;
          case INT64 -> 18;
          case FIXED_LEN_BYTE_ARRAY ->
              element.getType_length() >= 1 && element.getType_length() <= 16 ? 38 : 0;
          default -> 0;
        };
    return element.isSetScale()
        && element.getScale() >= 0
        && element.getPrecision() >= Math.max(1, element.getScale())
        && element.getPrecision() <= maximumPrecision;
  }

  String getName() {
    return element.getName();
  }

  boolean isOptional() {
    return element.getRepetition_type() == FieldRepetitionType.OPTIONAL;
  }

  boolean isString() {
    return element.getType() == Type.BYTE_ARRAY;
  }

  boolean isInMilliseconds() {
    return element.isSetLogicalType()
        && element.getLogicalType().isSetTIMESTAMP()
        && element.getLogicalType().getTIMESTAMP().getUnit().isSetMILLIS();
  }

  /** Returns the size of a plain value in the file; for a string, that of its length. */
  int getStoredBytes() {
    return switch (element.getType()) {
      case BOOLEAN -> 1;
      case INT32, FLOAT, BYTE_ARRAY -> 4;
      case INT64, DOUBLE -> 8;
      case INT96 -> 12;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
    };
  }

  /** Returns the size of a value in a vector. */
  int getVectorBytes() {
    int precision = element.getPrecision();
    return switch (type) {
      case BOOLEAN, TINYINT -> 1;
      case SMALLINT -> 2;
      case INTEGER, FLOAT, DATE -> 4;
      case VARCHAR -> 16;
      case DECIMAL -> precision <= 4 ? 2 : precision <= 9 ? 4 : precision <= 18 ? 8 : 16;
      default -> 8;
    };
  }

  SqlType getSqlType() {
    return switch (type) {
      case DECIMAL -> SqlType.ofDecimal(element.getPrecision(), element.getScale());
      case TIMESTAMP_WITH_TIME_ZONE -> SqlType.TIMESTAMPTZ;
      default -> SqlType.parse(type.name());
    };
  }

  DuckDBLogicalType createLogicalType() throws SQLException {
    return type == DuckDBColumnType.DECIMAL
        ? DuckDBLogicalType.decimal(element.getPrecision(), element.getScale())
        : DuckDBLogicalType.of(type);
  }
}
