package dev.stagewrite.query.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.query.input.parquet.ParquetField;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the values of one column in some rows. A bound is a {@link BigDecimal} (for a
 * date or timestamp, the seconds since the epoch) or the UTF-8 bytes of a string; null is unknown.
 * A bound need not be a value of the column, so truncated bounds are valid.
 */
public record ValueRange(
    @Nullable Object lower, @Nullable Object upper, boolean mayHaveNull, boolean mayHaveValue) {
  static final ValueRange UNKNOWN = new ValueRange(null, null, true, true);
  static final ValueRange ALL_NULL = new ValueRange(null, null, true, false);
  static final long SECONDS_PER_DAY = 86_400;
  private static final Set<ConvertedType> SIGNED_TYPES =
      Set.of(ConvertedType.INT_8, ConvertedType.INT_16, ConvertedType.INT_32, ConvertedType.INT_64);

  /** Returns the range of a column that has one value. */
  static ValueRange ofText(@Nullable String value) {
    return value == null
        ? ALL_NULL
        : new ValueRange(value.getBytes(UTF_8), value.getBytes(UTF_8), false, true);
  }

  /**
   * Reads a row group's statistics. The deprecated min and max, whose order is undefined, are
   * ignored.
   */
  public static ValueRange of(ParquetField field, RowGroup rowGroup) {
    SchemaElement element = field.getRoot();
    Statistics statistics =
        rowGroup.getColumns().get(field.firstLeafIndex()).getMeta_data().getStatistics();
    if (statistics == null
        || field.elements().size() > 1
        || element.getRepetition_type() == FieldRepetitionType.REPEATED) {
      return UNKNOWN;
    }
    return new ValueRange(
        decodeBound(element, statistics.getMin_value()),
        decodeBound(element, statistics.getMax_value()),
        !statistics.isSetNull_count() || statistics.getNull_count() != 0,
        !statistics.isSetNull_count() || statistics.getNull_count() != rowGroup.getNum_rows());
  }

  /** Returns a range that covers both ranges. */
  ValueRange mergeWith(ValueRange other) {
    boolean hasNull = mayHaveNull || other.mayHaveNull;
    if (!mayHaveValue || !other.mayHaveValue) {
      ValueRange values = mayHaveValue ? this : other;
      return new ValueRange(values.lower, values.upper, hasNull, values.mayHaveValue);
    }
    return new ValueRange(
        lower == null || other.lower == null
            ? null
            : compareBounds(lower, other.lower) <= 0 ? lower : other.lower,
        upper == null || other.upper == null
            ? null
            : compareBounds(upper, other.upper) >= 0 ? upper : other.upper,
        hasNull,
        true);
  }

  static int compareBounds(Object left, Object right) {
    return left instanceof BigDecimal number
        ? number.compareTo((BigDecimal) right)
        : Arrays.compareUnsigned((byte[]) left, (byte[]) right);
  }

  private static @Nullable Object decodeBound(SchemaElement element, byte @Nullable [] bytes) {
    if (bytes == null || !element.isSetType()) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return switch (element.getType()) {
      case INT32 -> bytes.length == Integer.BYTES ? decodeInteger(element, buffer.getInt()) : null;
      case INT64 -> bytes.length == Long.BYTES ? decodeInteger(element, buffer.getLong()) : null;
      case FLOAT -> bytes.length == Float.BYTES ? toFiniteNumber(buffer.getFloat()) : null;
      case DOUBLE -> bytes.length == Double.BYTES ? toFiniteNumber(buffer.getDouble()) : null;
      case BYTE_ARRAY -> element.getConverted_type() == ConvertedType.UTF8 ? bytes : null;
      // Other decimals in byte arrays are left out, because some writers ordered them as unsigned
      // bytes.
      default -> null;
    };
  }

  static @Nullable BigDecimal toFiniteNumber(double value) {
    return Double.isFinite(value) ? BigDecimal.valueOf(value) : null;
  }

  private static @Nullable BigDecimal decodeInteger(SchemaElement element, long value) {
    LogicalType logicalType = element.getLogicalType();
    ConvertedType convertedType = element.getConverted_type();
    if (logicalType != null && logicalType.isSetTIMESTAMP()) {
      org.apache.parquet.format.TimeUnit unit = logicalType.getTIMESTAMP().getUnit();
      // DuckDB truncates nanoseconds with a time zone, so that a value may lie below its bound.
      return unit.isSetMILLIS()
          ? BigDecimal.valueOf(value, 3)
          : unit.isSetMICROS() ? BigDecimal.valueOf(value, 6) : null;
    }
    if (convertedType == ConvertedType.DECIMAL) {
      return BigDecimal.valueOf(value, element.getScale());
    }
    if (convertedType == ConvertedType.DATE) {
      return BigDecimal.valueOf(value * SECONDS_PER_DAY);
    }
    return (convertedType == null ? logicalType == null : SIGNED_TYPES.contains(convertedType))
        ? BigDecimal.valueOf(value)
        : null;
  }
}
