package dev.stagewrite.planner.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.parquet.LegacyCalendar;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.expressions.UnboundPredicate;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Converts a predicate to an Iceberg expression, which prunes by partition transforms and column
 * bounds.
 */
final class IcebergFilters {
  /** A whole day, beyond any time zone's offset from the end of the legacy calendar. */
  private static final BigDecimal LEGACY_CALENDAR_END =
      BigDecimal.valueOf(LegacyCalendar.END_EPOCH_SECOND + 2 * ValueRange.SECONDS_PER_DAY);

  private IcebergFilters() {}

  static Expression toExpression(RowPredicate predicate, Schema schema, List<PartitionSpec> specs) {
    if (predicate instanceof RowPredicate.Membership membership) {
      try {
        return toExpression(membership, schema.asStruct().field(membership.column().name()), specs);
      } catch (ArithmeticException e) {
        return Expressions.alwaysTrue();
      }
    }
    if (predicate instanceof RowPredicate.Or disjunction) {
      return disjunction.operands().stream()
          .map(operand -> toExpression(operand, schema, specs))
          .reduce(Expressions.alwaysFalse(), Expressions::or);
    }
    return predicate.listConjuncts().stream()
        .map(operand -> toExpression(operand, schema, specs))
        .reduce(Expressions.alwaysTrue(), Expressions::and);
  }

  private static Expression toExpression(
      RowPredicate.Membership membership, Types.NestedField column, List<PartitionSpec> specs) {
    String name = column.name();
    Type type = column.type();
    // Iceberg takes a dot for a nested field, and its bounds omit NaN.
    if (name.contains(".") || !type.isPrimitiveType() || membership.acceptsNan()) {
      return Expressions.alwaysTrue();
    }
    Expression alternatives =
        membership.values().hasNull() ? Expressions.isNull(name) : Expressions.alwaysFalse();
    List<Object> points = new ArrayList<>();
    for (ValueSet.Interval interval : membership.values().intervals()) {
      if (isEarlyTime(type, interval.lower()) || isEarlyTime(type, interval.upper())) {
        alternatives =
            Expressions.or(
                alternatives, toExpression(widenEarlyLimits(type, interval), column, specs));
      } else if (interval.isPoint()) {
        points.add(toValue(type, requireNonNull(interval.lower())));
      } else {
        alternatives = Expressions.or(alternatives, toExpression(interval, column, specs));
      }
    }
    return points.isEmpty()
        ? alternatives
        : Expressions.or(alternatives, Expressions.in(name, points));
  }

  private static Expression toExpression(
      ValueSet.Interval interval, Types.NestedField column, List<PartitionSpec> specs) {
    String name = column.name();
    Expression limits = Expressions.notNull(name);
    if (interval.lower() != null) {
      Object value = toValue(column.type(), interval.lower());
      UnboundPredicate<?> limit =
          interval.includesLower()
              ? Expressions.greaterThanOrEqual(name, value)
              : Expressions.greaterThan(name, value);
      limits = mayOverflow(column, limit.literal(), specs) ? limits : limit;
    }
    if (interval.upper() != null) {
      Object value = toValue(column.type(), interval.upper());
      limits =
          Expressions.and(
              limits,
              interval.includesUpper()
                  ? Expressions.lessThanOrEqual(name, value)
                  : Expressions.lessThan(name, value));
    }
    return limits;
  }

  private static boolean isEarlyTime(Type type, @Nullable Object limit) {
    return (type instanceof Types.DateType || type instanceof Types.TimestampType)
        && limit instanceof BigDecimal seconds
        && seconds.compareTo(LEGACY_CALENDAR_END) < 0;
  }

  /** A file in the legacy calendar has other bounds before 1900 than the values that are read. */
  private static ValueSet.Interval widenEarlyLimits(Type type, ValueSet.Interval interval) {
    return isEarlyTime(type, interval.upper())
        ? new ValueSet.Interval(null, false, LEGACY_CALENDAR_END, true)
        : new ValueSet.Interval(null, false, interval.upper(), interval.includesUpper());
  }

  /** Iceberg truncates a lower limit near the lowest integer to a positive one. */
  private static boolean mayOverflow(
      Types.NestedField column, Literal<?> limit, List<PartitionSpec> specs) {
    return (column.type() instanceof Types.IntegerType || column.type() instanceof Types.LongType)
        && specs.stream()
            .flatMap(spec -> spec.getFieldsBySourceId(column.fieldId()).stream())
            .map(PartitionField::transform)
            .filter(Transform::preservesOrder)
            .anyMatch(transform -> isIncreased(transform, column.type(), limit));
  }

  private static boolean isIncreased(Transform<?, ?> transform, Type type, Literal<?> limit) {
    // The specs are bound to the current schema, which may have a wider type than this version.
    @SuppressWarnings("unchecked")
    Transform<Object, ?> unbound =
        (Transform<Object, ?>) Transforms.fromString(transform.toString());
    Object value = limit.to(type).value();
    return ((Number) unbound.bind(type).apply(value)).longValue() > ((Number) value).longValue();
  }

  /**
   * Returns whether a file has bounds from before a date column was promoted to a timestamp.
   * Iceberg's evaluator would take their days for microseconds.
   */
  static boolean hasDateBounds(DataFile file, Schema schema) {
    return Stream.of(file.lowerBounds(), file.upperBounds())
        .filter(Objects::nonNull)
        .flatMap(bounds -> bounds.entrySet().stream())
        .anyMatch(
            bound ->
                schema.findType(bound.getKey()) instanceof Types.TimestampType
                    && bound.getValue().remaining() == Integer.BYTES);
  }

  /** Throws {@link ArithmeticException} if {@code type} cannot hold the value exactly. */
  private static Object toValue(Type type, Object value) {
    if (!(value instanceof BigDecimal number)) {
      return new String((byte[]) value, UTF_8);
    }
    if (number.signum() == 0
        && (type instanceof Types.FloatType || type instanceof Types.DoubleType)) {
      throw new ArithmeticException("Iceberg orders -0.0 before 0.0");
    }
    return switch (type.typeId()) {
      case INTEGER -> Integer.valueOf(number.intValueExact());
      case LONG -> Long.valueOf(number.longValueExact());
      case FLOAT -> Float.valueOf(number.floatValue());
      case DOUBLE -> Double.valueOf(number.doubleValue());
      case DATE ->
          Integer.valueOf(Math.toIntExact(number.longValueExact() / ValueRange.SECONDS_PER_DAY));
      case TIMESTAMP -> Long.valueOf(number.movePointRight(6).longValueExact());
      case DECIMAL -> number.setScale(((Types.DecimalType) type).scale());
      default -> throw new ArithmeticException("Type " + type + " does not prune");
    };
  }
}
