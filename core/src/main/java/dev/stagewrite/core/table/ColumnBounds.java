package dev.stagewrite.core.table;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** The bounds of one column in one or more data files; a null bound is unknown. */
public record ColumnBounds(Type type, @Nullable Object lower, @Nullable Object upper) {
  /** Decodes bounds in Iceberg's binary single-value form. */
  public static ColumnBounds decode(
      Type type, @Nullable ByteBuffer lower, @Nullable ByteBuffer upper) {
    return switch (type.typeId()) {
      // Floating-point bounds omit NaN, and writers disagree on the order of UUIDs.
      case FLOAT, DOUBLE, UUID -> new ColumnBounds(type, null, null);
      default -> new ColumnBounds(type, decodeBound(type, lower), decodeBound(type, upper));
    };
  }

  /** A bound of another width was written for another type. Only an int is also a valid long. */
  private static @Nullable Object decodeBound(Type type, @Nullable ByteBuffer bound) {
    boolean hasExpectedWidth =
        bound != null
            && switch (type.typeId()) {
              case INTEGER, DATE -> bound.remaining() == Integer.BYTES;
              case TIMESTAMP, TIMESTAMP_NANO -> bound.remaining() == Long.BYTES;
              default -> true;
            };
    return hasExpectedWidth ? Conversions.fromByteBuffer(type, bound) : null;
  }

  /** Returns the bound of a field among a data file's lower or upper {@code bounds}. */
  public static @Nullable ByteBuffer getBound(
      @Nullable Map<Integer, ByteBuffer> bounds, int fieldId) {
    return bounds == null ? null : bounds.get(fieldId);
  }

  /** Returns false only if no row can be within both lists of bounds of the same columns. */
  public static boolean mayOverlap(List<ColumnBounds> first, List<ColumnBounds> second) {
    for (int index = 0; index < first.size(); index++) {
      if (first.get(index).isBelow(second.get(index))
          || second.get(index).isBelow(first.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the narrowest bounds that include these and {@code other}. */
  public ColumnBounds mergeBounds(ColumnBounds other) {
    return new ColumnBounds(
        type,
        lower == null || other.lower == null
            ? null
            : Collections.min(List.of(lower, other.lower), getOrder()),
        upper == null || other.upper == null
            ? null
            : Collections.max(List.of(upper, other.upper), getOrder()));
  }

  private boolean isBelow(ColumnBounds other) {
    return upper != null && other.lower != null && getOrder().compare(upper, other.lower) < 0;
  }

  private Comparator<Object> getOrder() {
    return Comparators.forType(type.asPrimitiveType());
  }
}
