package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.util.function.Function;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Computes partition values as Iceberg's specification defines them, including where Iceberg's Java
 * library differs from it.
 */
public final class PartitionTransform {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private final PartitionField field;
  private final String columnName;
  private final Type columnType;
  private final Function<Object, Object> transform;

  @SuppressWarnings("unchecked") // The spec has checked the transform against the column's type.
  public PartitionTransform(PartitionField field, String columnName, Type columnType) {
    this.field = field;
    this.columnName = columnName;
    this.columnType = columnType;
    transform = (Function<Object, Object>) field.transform().bind(columnType);
  }

  /** Returns the partition value of {@code value}, and refuses one that overflows its type. */
  public Object applyTransform(Object value) {
    if (!field.transform().preservesOrder() || field.transform().isIdentity()) {
      return transform.apply(value);
    }
    // Iceberg Java assigns 00:00:00.999999 before 1970 to the previous unit; whole seconds are
    // exact.
    Object result =
        transform.apply(
            switch (columnType.typeId()) {
              case TIMESTAMP -> (Long) value - Math.floorMod((Long) value, MICROS_PER_SECOND);
              case TIMESTAMP_NANO -> (Long) value - Math.floorMod((Long) value, NANOS_PER_SECOND);
              default -> value;
            });
    boolean hasOverflowed =
        result instanceof BigDecimal decimal
            ? decimal.precision() > ((Types.DecimalType) columnType).precision()
            : result instanceof Number number
                && (number.longValue() < 0) != (((Number) value).longValue() < 0);
    if (hasOverflowed) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has the value %s, whose partition value under %s overflows its type",
          columnName, value, field.transform());
    }
    return result instanceof CharSequence text ? text.toString() : result;
  }
}
