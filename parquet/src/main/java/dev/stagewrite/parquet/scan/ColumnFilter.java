package dev.stagewrite.parquet.scan;

import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column that the query accepts. They are checked once for each value of a
 * dictionary. Other numbers are only compared with a range, and other strings all pass.
 */
final class ColumnFilter {
  private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

  private final ValueSet values;
  private final boolean isString;

  /** The inclusive limits of the accepted intervals, as stored numbers in ascending order. */
  private final long[] lowerLimits;

  private final long[] upperLimits;
  private final long minimum;
  private final long maximum;

  /** For each dictionary id and for NULL, 1 if it passes and otherwise 0. */
  private byte[] matches = new byte[0];

  private boolean rejectsIds;

  /** {@code filters} has the accepted values by column name. Floats and wide decimals all pass. */
  ColumnFilter(ScanColumn column, Map<String, ValueSet> filters) {
    isString = column.isString();
    BigDecimal unit = findUnit(column);
    values =
        isString || unit != null
            ? filters.getOrDefault(column.getName(), ValueSet.ALL)
            : ValueSet.ALL;
    lowerLimits = new long[values.intervals().size()];
    upperLimits = new long[lowerLimits.length];
    Arrays.fill(lowerLimits, Long.MIN_VALUE);
    Arrays.fill(upperLimits, Long.MAX_VALUE);
    for (int index = 0; unit != null && index < lowerLimits.length; index++) {
      ValueSet.Interval interval = values.intervals().get(index).roundInward(unit);
      if (interval.lower() instanceof BigDecimal limit) {
        lowerLimits[index] = toStoredNumber(limit, unit);
      }
      if (interval.upper() instanceof BigDecimal limit) {
        upperLimits[index] = toStoredNumber(limit, unit);
      }
    }
    boolean hasLimits = !isString && lowerLimits.length > 0;
    minimum = hasLimits ? lowerLimits[0] : Long.MIN_VALUE;
    maximum = hasLimits ? upperLimits[upperLimits.length - 1] : Long.MAX_VALUE;
  }

  /** Returns the value of the stored number 1, in the form of a {@link ValueSet}'s limits. */
  private static @Nullable BigDecimal findUnit(ScanColumn column) {
    return switch (column.type()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> BigDecimal.ONE;
      case DECIMAL ->
          column.getVectorBytes() > Long.BYTES
              ? null
              : BigDecimal.valueOf(1, column.element().getScale());
      case DATE -> SECONDS_PER_DAY;
      case TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> BigDecimal.valueOf(1, 6);
      default -> null;
    };
  }

  static long toStoredNumber(BigDecimal limit, BigDecimal unit) {
    return limit
        .divideToIntegralValue(unit)
        .max(BigDecimal.valueOf(Long.MIN_VALUE))
        .min(BigDecimal.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  boolean isEmpty() {
    return values.equals(ValueSet.ALL);
  }

  void loadDictionary(Values dictionary) {
    if (isEmpty()) {
      return;
    }
    matches = new byte[dictionary.getCount() + 1];
    matches[dictionary.getCount()] = (byte) (values.hasNull() ? 1 : 0);
    rejectsIds = false;
    for (int id = 0; id < dictionary.getCount(); id++) {
      matches[id] = (byte) (acceptsValue(dictionary, id) ? 1 : 0);
      rejectsIds |= matches[id] == 0;
    }
  }

  /** Returns the fraction of the loaded dictionary's values that pass. */
  double getPassingFraction() {
    return IntStream.range(0, matches.length - 1).map(id -> matches[id]).average().orElse(1);
  }

  private boolean acceptsValue(Values dictionary, int id) {
    if (isString) {
      byte[] text = dictionary.getString(id);
      return values.mayOverlap(new ValueRange(text, text, false, true));
    }
    long number = dictionary.getWords()[id];
    if (lowerLimits.length == 1) {
      return number >= minimum && number <= maximum;
    }
    int position = Arrays.binarySearch(lowerLimits, number);
    return position >= 0 || (position < -1 && number <= upperLimits[-position - 2]);
  }

  /**
   * Copies to {@code target} those of the first {@code count} of {@code rows} whose ids pass, and
   * returns their count.
   */
  int selectIds(int[] ids, int[] rows, int count, int[] target) {
    byte[] table = matches;
    int passedCount = 0;
    if (rows == BlockCursor.ALL_ROWS) {
      for (int row = 0; row < count; row++) {
        target[passedCount] = row;
        passedCount += table[ids[row]];
      }
      return passedCount;
    }
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      target[passedCount] = row;
      passedCount += table[ids[row]];
    }
    return passedCount;
  }

  /** As {@link #selectIds}, for indexes into the values of a block. */
  int selectValues(Values block, int[] indexes, int[] rows, int count, int[] target) {
    long[] words = block.getWords();
    words[block.getCount()] = values.hasNull() ? minimum : minimum - 1;
    // Halving the unsigned distances avoids an overflow, and lets at most one more value pass.
    long lowest = minimum;
    long halfSpan = maximum < minimum ? 0 : (maximum - minimum) >>> 1;
    int passedCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      target[passedCount] = row;
      passedCount += (int) (~(halfSpan - ((words[indexes[row]] - lowest) >>> 1)) >>> 63);
    }
    return passedCount;
  }

  /** Returns whether a value of the loaded dictionary fails. */
  boolean rejectsIds() {
    return rejectsIds;
  }

  /** Returns whether {@link #selectValues} can reject a value. */
  boolean rejectsValues() {
    return minimum != Long.MIN_VALUE || maximum != Long.MAX_VALUE;
  }
}
