package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Set;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Converts integers and decimals to the numeric type of a column, and refuses any loss. */
public final class NumberConverter {
  private static final Set<Type.TypeID> EXACT_TYPES =
      Set.of(Type.TypeID.INTEGER, Type.TypeID.LONG, Type.TypeID.DECIMAL);
  private static final Set<Type.TypeID> FLOATING_POINT_TYPES =
      Set.of(Type.TypeID.FLOAT, Type.TypeID.DOUBLE);

  private NumberConverter() {}

  /**
   * Returns whether a writer must pass values of type {@code source} through {@link #convertNumber}
   * to store them as {@code target}. False for Iceberg's type promotions, which need no check.
   */
  public static boolean needsConversion(Type source, Type target) {
    return EXACT_TYPES.contains(source.typeId())
        && (EXACT_TYPES.contains(target.typeId()) || FLOATING_POINT_TYPES.contains(target.typeId()))
        && !TypeUtil.isPromotionAllowed(source, target.asPrimitiveType());
  }

  /**
   * Returns {@code value} in Iceberg's Java representation of {@code target}. A floating-point
   * result must equal {@code value}, or print as it.
   */
  public static Number convertNumber(BigDecimal value, Type target, String columnName) {
    Number converted =
        switch (target.typeId()) {
          case INTEGER -> (Number) value.intValue();
          case LONG -> (Number) value.longValue();
          case FLOAT -> (Number) value.floatValue();
          case DOUBLE -> (Number) value.doubleValue();
          default -> value.setScale(((Types.DecimalType) target).scale(), RoundingMode.DOWN);
        };
    if (!isLossless(value, converted, target)) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has the value %s, which the table's type %s cannot store without loss. Cast or round the column in the query",
          columnName, value.toPlainString(), target);
    }
    return converted;
  }

  private static boolean isLossless(BigDecimal value, Number converted, Type target) {
    if (converted instanceof BigDecimal decimal) {
      return decimal.compareTo(value) == 0
          && decimal.precision() <= ((Types.DecimalType) target).precision();
    }
    if (EXACT_TYPES.contains(target.typeId())) {
      return BigDecimal.valueOf(converted.longValue()).compareTo(value) == 0;
    }
    return Double.isFinite(converted.doubleValue())
        && (new BigDecimal(converted.doubleValue()).compareTo(value) == 0
            || new BigDecimal(converted.toString()).compareTo(value) == 0);
  }
}
