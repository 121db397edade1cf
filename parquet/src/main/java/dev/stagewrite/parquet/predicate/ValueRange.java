package dev.stagewrite.parquet.predicate;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.LeafType;
import dev.stagewrite.parquet.LegacyCalendar;
import dev.stagewrite.parquet.ParquetField;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * What is known about the values of one column in some rows. A bound is a {@link BigDecimal} (for a
 * date or timestamp, the seconds since the epoch) or the UTF-8 bytes of a string; null is unknown.
 * A bound need not be a value of the column, so truncated bounds are valid.
 */
public record ValueRange(
    @Nullable Object lower, @Nullable Object upper, boolean mayHaveNull, boolean mayHaveValue) {
  public static final ValueRange UNKNOWN = new ValueRange(null, null, true, true);
  static final ValueRange ALL_NULL = new ValueRange(null, null, true, false);
  public static final long SECONDS_PER_DAY = 86_400;

  /** Returns the range of a column whose only value is the cast of {@code text} to its type. */
  public static ValueRange ofConstant(SqlType type, @Nullable String text) {
    Object value = text == null ? null : ValueText.parseValue(type, text);
    return text == null ? ALL_NULL : new ValueRange(value, value, false, true);
  }

  /** Reads a row group's statistics. */
  public static ValueRange of(ParquetField field, RowGroup rowGroup) {
    LeafType leaf = field.node().leaf();
    Statistics statistics =
        rowGroup.getColumns().get(field.firstLeafIndex()).getMeta_data().getStatistics();
    if (statistics == null || leaf == null) {
      return UNKNOWN;
    }
    return new ValueRange(
        decodeBound(leaf, statistics.bufferForMin_value()),
        decodeBound(leaf, statistics.bufferForMax_value()),
        !statistics.isSetNull_count() || statistics.getNull_count() != 0,
        !statistics.isSetNull_count() || statistics.getNull_count() != rowGroup.getNum_rows());
  }

  /** Drops bounds that are numbers where {@code type} is text, or the reverse. */
  ValueRange restrictTo(SqlType type) {
    Object bound = lower == null ? upper : lower;
    return bound == null || (bound instanceof byte[]) == (type.getKind() == SqlType.Kind.VARCHAR)
        ? this
        : new ValueRange(null, null, mayHaveNull, mayHaveValue);
  }

  /** Returns a range that covers both ranges. */
  public ValueRange mergeWith(ValueRange other) {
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

  /** Compares two bounds of one column. */
  public static int compareBounds(Object left, Object right) {
    return left instanceof BigDecimal number
        ? number.compareTo((BigDecimal) right)
        : Arrays.compareUnsigned((byte[]) left, (byte[]) right);
  }

  private static @Nullable Object decodeBound(LeafType leaf, @Nullable ByteBuffer buffer) {
    if (buffer == null) {
      return null;
    }
    byte[] bytes = new byte[buffer.remaining()];
    buffer.order(ByteOrder.LITTLE_ENDIAN).get(buffer.position(), bytes);
    return switch (leaf.annotations().getType()) {
      case INT32 -> bytes.length == Integer.BYTES ? decodeInteger(leaf, buffer.getInt()) : null;
      case INT64 -> bytes.length == Long.BYTES ? decodeInteger(leaf, buffer.getLong()) : null;
      case FLOAT -> bytes.length == Float.BYTES ? toFiniteNumber(buffer.getFloat()) : null;
      case DOUBLE -> bytes.length == Double.BYTES ? toFiniteNumber(buffer.getDouble()) : null;
      case BYTE_ARRAY -> leaf.getKind() == SqlType.Kind.VARCHAR ? bytes : null;
      default -> null;
    };
  }

  static @Nullable BigDecimal toFiniteNumber(double value) {
    return Double.isFinite(value) ? BigDecimal.valueOf(value) : null;
  }

  private static @Nullable BigDecimal decodeInteger(LeafType leaf, long value) {
    BigDecimal number =
        switch (leaf.getKind()) {
          case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
              BigDecimal.valueOf(value, leaf.annotations().getScale());
          case DATE -> BigDecimal.valueOf(value * SECONDS_PER_DAY);
          // Nanoseconds are truncated as the values are. An infinite timestamp is no bound.
          default ->
              (leaf.isTimestamp() && Math.abs(value) != Long.MAX_VALUE)
                  ? BigDecimal.valueOf(value, leaf.timeScale()).setScale(6, RoundingMode.FLOOR)
                  : null;
        };
    return number != null
            && leaf.legacyTimeZone() != null
            && number.longValue() <= LegacyCalendar.END_EPOCH_SECOND
        ? null
        : number;
  }
}
