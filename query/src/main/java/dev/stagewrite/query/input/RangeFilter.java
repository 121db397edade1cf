package dev.stagewrite.query.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.input.InputFilter.Operator;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An {@link InputFilter} that can be decided from bounds.
 *
 * @param values in the form of the bounds of {@link ValueRange}
 */
public record RangeFilter(Column column, Operator operator, List<Object> values) {
  private static final Set<String> INTEGER_TYPES =
      Set.of("TINYINT", "SMALLINT", "INTEGER", "BIGINT");
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("-?[0-9]+(\\.[0-9]+)?(e[+-]?[0-9]{1,3})?");

  /**
   * Returns the filters that can be used. Leaving out one term of a conjunction only prunes less.
   */
  static List<RangeFilter> parseFilters(List<InputFilter> filters, List<Column> columns) {
    return filters.stream()
        .flatMap(
            filter ->
                columns.stream()
                    .filter(column -> column.name().equals(filter.column()))
                    .flatMap(column -> parseFilter(filter, column).stream()))
        .toList();
  }

  private static Optional<RangeFilter> parseFilter(InputFilter filter, Column column) {
    Operator operator = filter.operator();
    // NaN is greater than every number in DuckDB, and writers leave it out of their bounds.
    if ((operator == Operator.GT || operator == Operator.GE) && isFloatingPoint(column)) {
      return Optional.empty();
    }
    List<Object> values = new ArrayList<>();
    for (String text : filter.values()) {
      Object value = parseValue(column.type(), text);
      if (value == null) {
        return Optional.empty();
      }
      values.add(value);
    }
    boolean isComplete =
        switch (operator) {
          case IS_NULL, IS_NOT_NULL -> true;
          case IN -> !values.isEmpty();
          default -> values.size() == 1;
        };
    return isComplete ? Optional.of(new RangeFilter(column, operator, values)) : Optional.empty();
  }

  static boolean isFloatingPoint(Column column) {
    return column.type().equals("FLOAT") || column.type().equals("DOUBLE");
  }

  static @Nullable Object parseValue(String type, String text) {
    if (INTEGER_TYPES.contains(type) || type.matches("DECIMAL\\([0-9, ]+\\)")) {
      return NUMBER_PATTERN.matcher(text).matches() ? new BigDecimal(text) : null;
    }
    try {
      return switch (type) {
        case "VARCHAR" -> text.getBytes(UTF_8);
        case "FLOAT" -> ValueRange.toFiniteNumber(Float.parseFloat(text));
        case "DOUBLE" -> ValueRange.toFiniteNumber(Double.parseDouble(text));
        case "DATE" ->
            BigDecimal.valueOf(LocalDate.parse(text).toEpochDay() * ValueRange.SECONDS_PER_DAY);
        case "TIMESTAMP" ->
            toSeconds(LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC));
        case "TIMESTAMP WITH TIME ZONE" ->
            toSeconds(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
        default -> null;
      };
    } catch (NumberFormatException | DateTimeParseException e) {
      return null;
    }
  }

  private static BigDecimal toSeconds(Instant instant) {
    return BigDecimal.valueOf(instant.getEpochSecond())
        .add(BigDecimal.valueOf(instant.getNano(), 9));
  }

  /** Returns false only if no value in {@code range} satisfies the filter. */
  boolean mayMatch(ValueRange range) {
    if (operator == Operator.IS_NULL) {
      return range.mayHaveNull();
    }
    return range.mayHaveValue()
        && switch (operator) {
          case LT -> compareBound(range.lower(), values.get(0), -1) < 0;
          case LE -> compareBound(range.lower(), values.get(0), -1) <= 0;
          case GT -> compareBound(range.upper(), values.get(0), 1) > 0;
          case GE -> compareBound(range.upper(), values.get(0), 1) >= 0;
          case EQ, IN ->
              values.stream()
                  .anyMatch(
                      value ->
                          compareBound(range.lower(), value, -1) <= 0
                              && compareBound(range.upper(), value, 1) >= 0);
          case IS_NULL, IS_NOT_NULL -> true;
        };
  }

  private static int compareBound(@Nullable Object bound, Object value, int unknownResult) {
    return bound == null || (bound instanceof BigDecimal) != (value instanceof BigDecimal)
        ? unknownResult
        : ValueRange.compareBounds(bound, value);
  }
}
