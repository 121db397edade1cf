package dev.stagewrite.query.input.scan;

import dev.stagewrite.query.input.InputFilter.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The conjunction of one column's {@link RowFilter}s. It is evaluated once for each value of a
 * dictionary. Other numbers are only compared with a range, and other strings all pass.
 */
final class ColumnFilter {
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

  private final ScanColumn column;
  private final List<ValuePredicate> predicates = new ArrayList<>();
  private boolean acceptsNull = true;
  private long minimum = Long.MIN_VALUE;
  private long maximum = Long.MAX_VALUE;

  /** For each dictionary id and for NULL, 1 if it passes and otherwise 0. */
  private byte[] matches = new byte[0];

  @FunctionalInterface
  private interface ValuePredicate {
    boolean acceptsValue(Values values, int index);
  }

  /** Ignores the filters of other columns, and all filters if the view casts the column. */
  ColumnFilter(ScanColumn column, List<RowFilter> filters) {
    this.column = column;
    for (RowFilter filter : filters) {
      if (filter.column().name().equals(column.getName())
          && filter.column().type().replace(", ", ",").equals(column.formatSqlType())) {
        addFilter(filter);
      }
    }
  }

  private void addFilter(RowFilter filter) {
    acceptsNull &= filter.acceptsNull();
    Operator operator = filter.operator();
    if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
      predicates.add((values, index) -> operator == Operator.IS_NOT_NULL);
    } else if (column.isString()) {
      byte[][] constants =
          filter.values().stream()
              .map(byte[].class::cast)
              .sorted(Arrays::compareUnsigned)
              .toArray(byte[][]::new);
      predicates.add(
          (values, index) ->
              acceptsPosition(
                  operator,
                  Arrays.binarySearch(
                      constants, values.getString(index), Arrays::compareUnsigned)));
    } else {
      long[] constants =
          filter.values().stream()
              .flatMap(value -> toStoredNumber((BigDecimal) value).stream())
              .mapToLong(BigDecimal::longValue)
              .sorted()
              .toArray();
      if (constants.length == filter.values().size()) {
        addComparison(operator, constants);
      }
    }
  }

  /** Returns nothing for floats and wide decimals, and for a constant that no value can equal. */
  private Optional<BigDecimal> toStoredNumber(BigDecimal value) {
    return Optional.ofNullable(
            switch (column.type()) {
              case TINYINT, SMALLINT, INTEGER, BIGINT -> value;
              case DECIMAL ->
                  column.getVectorBytes() > Long.BYTES
                      ? null
                      : value.movePointRight(column.element().getScale());
              case DATE -> value.divideToIntegralValue(SECONDS_PER_DAY);
              case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> value.movePointRight(6);
              default -> null;
            })
        .filter(number -> number.compareTo(BigDecimal.valueOf(number.longValue())) == 0);
  }

  private void addComparison(Operator operator, long[] constants) {
    predicates.add(
        (values, index) ->
            acceptsPosition(operator, Arrays.binarySearch(constants, values.getWords()[index])));
    if (operator != Operator.LT && operator != Operator.LE) {
      minimum = Math.max(minimum, constants[0]);
    }
    if (operator != Operator.GT && operator != Operator.GE) {
      maximum = Math.min(maximum, constants[constants.length - 1]);
    }
  }

  /** Decides a comparison from the result of a binary search for the value among the constants. */
  private static boolean acceptsPosition(Operator operator, int position) {
    return switch (operator) {
      case LT -> position == -1;
      case LE -> position >= -1;
      case GT -> position < -1;
      case GE -> position != -1;
      default -> position >= 0;
    };
  }

  boolean isEmpty() {
    return predicates.isEmpty();
  }

  void loadDictionary(Values dictionary) {
    matches = new byte[dictionary.getCount() + 1];
    Arrays.fill(matches, 0, dictionary.getCount() + (acceptsNull ? 1 : 0), (byte) 1);
    for (ValuePredicate predicate : predicates) {
      for (int id = 0; id < dictionary.getCount(); id++) {
        if (!predicate.acceptsValue(dictionary, id)) {
          matches[id] = 0;
        }
      }
    }
  }

  /** Returns a mask of the rows from {@code start} to {@code end}, at most 64, whose ids pass. */
  long matchIds(int[] ids, int start, int end) {
    byte[] table = matches;
    long mask = 0;
    for (int row = end - 1; row >= start; row--) {
      mask = 2 * mask + table[ids[row]];
    }
    return mask;
  }

  /** As {@link #matchIds}, for indexes into the values of a block. */
  long matchValues(Values values, int[] indexes, int start, int end) {
    if (minimum == Long.MIN_VALUE && maximum == Long.MAX_VALUE) {
      return -1;
    }
    long[] words = values.getWords();
    words[values.getCount()] = acceptsNull ? minimum : minimum - 1;
    // Halving the unsigned distances avoids an overflow, and lets at most one more value pass.
    long lowest = minimum;
    long halfSpan = maximum < minimum ? 0 : (maximum - minimum) >>> 1;
    long failures = 0;
    for (int row = end - 1; row >= start; row--) {
      failures = 2 * failures + ((halfSpan - ((words[indexes[row]] - lowest) >>> 1)) >>> 63);
    }
    return ~failures;
  }
}
