package dev.stagewrite.query.input.scan;

import dev.stagewrite.query.input.InputFilter.Operator;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Optional;

/** Evaluates a {@link RowFilter} on decoded values. */
final class ValueMatcher {
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

  private final RowFilter filter;

  /** The sorted constants. At most one of the two arrays has elements. */
  private final long[] numbers;

  private final byte[][] strings;

  /** Bit 0, 1 or 2 is set if a value that is below, equal to or above the constant passes. */
  private final int acceptedOrders;

  private ValueMatcher(RowFilter filter, long[] numbers, byte[][] strings) {
    this.filter = filter;
    this.numbers = numbers;
    this.strings = strings;
    Arrays.sort(numbers);
    Arrays.sort(strings, Arrays::compareUnsigned);
    acceptedOrders =
        switch (filter.operator()) {
          case IS_NULL -> 0b000;
          case LT -> 0b001;
          case EQ, IN -> 0b010;
          case LE -> 0b011;
          case GT -> 0b100;
          case GE -> 0b110;
          case IS_NOT_NULL -> 0b111;
        };
  }

  /**
   * Returns a matcher, unless the values are cast before the query compares them, or are floats.
   */
  static Optional<ValueMatcher> of(RowFilter filter, ScanColumn column) {
    if (!filter.column().name().equals(column.getName())
        || !filter.column().type().replace(", ", ",").equals(column.formatSqlType())) {
      return Optional.empty();
    }
    if (filter.operator() == Operator.IS_NULL || filter.operator() == Operator.IS_NOT_NULL) {
      return Optional.of(new ValueMatcher(filter, new long[0], new byte[0][]));
    }
    if (column.isString()) {
      byte[][] strings = filter.values().stream().map(byte[].class::cast).toArray(byte[][]::new);
      return Optional.of(new ValueMatcher(filter, new long[0], strings));
    }
    long[] numbers =
        filter.values().stream()
            .flatMap(value -> toStoredNumber((BigDecimal) value, column).stream())
            .mapToLong(BigDecimal::longValue)
            .toArray();
    return numbers.length == filter.values().size()
        ? Optional.of(new ValueMatcher(filter, numbers, new byte[0][]))
        : Optional.empty();
  }

  private static Optional<BigDecimal> toStoredNumber(BigDecimal value, ScanColumn column) {
    return Optional.ofNullable(
            switch (column.type()) {
              case TINYINT, SMALLINT, INTEGER, BIGINT -> value;
              case DECIMAL -> value.movePointRight(column.element().getScale());
              case DATE -> value.divideToIntegralValue(SECONDS_PER_DAY);
              case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> value.movePointRight(6);
              default -> null;
            })
        .filter(number -> number.compareTo(BigDecimal.valueOf(number.longValue())) == 0);
  }

  /**
   * Sets the element of {@code matches} to 0 for values that fail, NULL included. Strings are
   * compared only in a dictionary, since DuckDB compares other strings faster.
   */
  void clearFailures(Values values, boolean isDictionary, byte[] matches) {
    int count = values.getCount();
    if (!filter.acceptsNull()) {
      matches[count] = 0;
    }
    if (acceptedOrders == 0) {
      Arrays.fill(matches, 0, count, (byte) 0);
    } else if (numbers.length == 1) {
      compareNumbers(values.getWords(), count, matches);
    } else if (numbers.length > 1) {
      searchNumbers(values.getWords(), count, matches);
    } else if (strings.length > 0 && isDictionary) {
      compareStrings(values, matches);
    }
  }

  private void compareNumbers(long[] words, int count, byte[] matches) {
    long constant = numbers[0];
    for (int index = 0; index < count; index++) {
      int order = 1 - countIfLess(words[index], constant) + countIfLess(constant, words[index]);
      matches[index] &= (byte) (acceptedOrders >>> order);
    }
  }

  /** Returns 1 if {@code left < right} and otherwise 0, without a branch. */
  private static int countIfLess(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
  }

  private void searchNumbers(long[] words, int count, byte[] matches) {
    for (int index = 0; index < count; index++) {
      if (Arrays.binarySearch(numbers, words[index]) < 0) {
        matches[index] = 0;
      }
    }
  }

  private void compareStrings(Values values, byte[] matches) {
    for (int index = 0; index < values.getCount(); index++) {
      byte[] value = new byte[values.getLength(index)];
      values.copyString(index, value, 0);
      int position = Arrays.binarySearch(strings, value, Arrays::compareUnsigned);
      int order = position >= 0 ? 1 : position == -1 ? 0 : 2;
      matches[index] &= (byte) (acceptedOrders >>> order);
    }
  }
}
