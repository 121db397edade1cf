package dev.stagewrite.query.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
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
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Converts filters to an Iceberg expression, which prunes by partition transforms and column
 * bounds.
 */
final class IcebergFilters {
  private IcebergFilters() {}

  static Expression toExpression(
      List<RangeFilter> filters, Schema schema, List<PartitionSpec> specs) {
    Expression conjunction = Expressions.alwaysTrue();
    for (RangeFilter filter : filters) {
      String name = filter.column().name();
      Type type = schema.asStruct().fieldType(name);
      // Iceberg takes a dot for a nested field, and orders -0.0 before 0.0.
      boolean hasZero =
          RangeFilter.isFloatingPoint(filter.column())
              && filter.values().stream().anyMatch(value -> ((BigDecimal) value).signum() == 0);
      if (!name.contains(".")
          && type.isPrimitiveType()
          && !hasZero
          && !mayOverflow(filter, schema, specs)) {
        conjunction = Expressions.and(conjunction, toPredicate(filter, type));
      }
    }
    return conjunction;
  }

  /** Iceberg truncates a lower limit near the lowest integer to a positive one. */
  private static boolean mayOverflow(RangeFilter filter, Schema schema, List<PartitionSpec> specs) {
    Types.NestedField column = schema.asStruct().field(filter.column().name());
    return (column.type() instanceof Types.IntegerType || column.type() instanceof Types.LongType)
        && toPredicate(filter, column.type()) instanceof UnboundPredicate<?> predicate
        && (predicate.op() == Expression.Operation.GT
            || predicate.op() == Expression.Operation.GT_EQ)
        && specs.stream()
            .flatMap(spec -> spec.getFieldsBySourceId(column.fieldId()).stream())
            .map(PartitionField::transform)
            .filter(Transform::preservesOrder)
            .anyMatch(transform -> isIncreased(transform, column.type(), predicate.literal()));
  }

  private static <S> boolean isIncreased(Transform<S, ?> transform, Type type, Literal<?> limit) {
    S value = limit.<S>to(type).value();
    return ((Number) transform.bind(type).apply(value)).longValue() > ((Number) value).longValue();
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

  private static Expression toPredicate(RangeFilter filter, Type type) {
    List<Object> values;
    try {
      values = filter.values().stream().map(value -> toValue(type, value)).toList();
    } catch (ArithmeticException e) {
      return Expressions.alwaysTrue();
    }
    String name = filter.column().name();
    return switch (filter.operator()) {
      case EQ, IN -> Expressions.in(name, values);
      case LT -> Expressions.lessThan(name, values.get(0));
      case LE -> Expressions.lessThanOrEqual(name, values.get(0));
      case GT -> Expressions.greaterThan(name, values.get(0));
      case GE -> Expressions.greaterThanOrEqual(name, values.get(0));
      case IS_NULL -> Expressions.isNull(name);
      case IS_NOT_NULL -> Expressions.notNull(name);
    };
  }

  /** Throws {@link ArithmeticException} if {@code type} cannot hold the value exactly. */
  private static Object toValue(Type type, Object value) {
    if (!(value instanceof BigDecimal number)) {
      return new String((byte[]) value, UTF_8);
    }
    return switch (type.typeId()) {
      case INTEGER -> Integer.valueOf(number.intValueExact());
      case LONG -> Long.valueOf(number.longValueExact());
      case FLOAT -> Float.valueOf(number.floatValue());
      case DOUBLE -> Double.valueOf(number.doubleValue());
      case DATE ->
          Integer.valueOf(Math.toIntExact(number.longValueExact() / ValueRange.SECONDS_PER_DAY));
      case TIMESTAMP -> Long.valueOf(number.movePointRight(6).longValueExact());
      default -> number.setScale(((Types.DecimalType) type).scale());
    };
  }
}
