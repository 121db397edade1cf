package dev.stagewrite.spark.parquet;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.NumberConverter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.StructType;

/** Adapts the fields of Spark rows to table columns that have another letter case or type. */
public final class SparkValues {
  private SparkValues() {}

  /** Returns the index of a field, ignoring case. */
  public static int findOrdinal(StructType struct, String name) {
    for (int ordinal = 0; ordinal < struct.size(); ordinal++) {
      if (struct.fields()[ordinal].name().equalsIgnoreCase(name)) {
        return ordinal;
      }
    }
    throw StagewriteException.ofInvalidInput("Column '%s' is not in %s", name, struct.sql());
  }

  /** Returns whether values must pass through {@link #convertNumber}. */
  public static boolean needsConversion(DataType type, Type columnType, String columnName) {
    Type source;
    if (type instanceof DecimalType decimal) {
      source = Types.DecimalType.of(decimal.precision(), decimal.scale());
    } else if (type instanceof IntegralType) {
      source = type instanceof LongType ? Types.LongType.get() : Types.IntegerType.get();
    } else {
      return false;
    }
    if (TypeUtil.isPromotionAllowed(source, columnType.asPrimitiveType())) {
      return false;
    }
    if (!NumberConverter.needsConversion(source, columnType)) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has type %s; expected a type that converts to %s without loss",
          columnName, source, columnType);
    }
    return true;
  }

  /** Converts one of Spark's timestamps for a column in nanoseconds. */
  public static long convertToNanoseconds(long microseconds, String columnName) {
    try {
      return Math.multiplyExact(microseconds, 1000);
    } catch (ArithmeticException e) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has the value %s; expected a timestamp from 1677-09-22 to 2262-04-11, since the column is in nanoseconds",
          columnName, Instant.EPOCH.plus(microseconds, ChronoUnit.MICROS));
    }
  }

  /** Converts an integer or decimal in Spark's internal representation. */
  public static Number convertNumber(Object value, Type columnType, String columnName) {
    return NumberConverter.convertNumber(
        value instanceof Decimal decimal
            ? decimal.toJavaBigDecimal()
            : BigDecimal.valueOf(((Number) value).longValue()),
        columnType,
        columnName);
  }
}
