package dev.stagewrite.parquet.scan;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.JsonFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Drops the rows that are sure to fail a {@link JsonFilter} without an error, while their texts are
 * still in the page (journal/json-fields.md). Every row that it cannot decide goes to DuckDB.
 */
final class JsonFieldFilter {
  /** Trying this many templates takes about as long as DuckDB's parser. */
  private static final int MAXIMUM_TEMPLATE_COUNT = 8;

  /** Creating a template takes as long as matching a hundred texts. */
  private static final int MAXIMUM_PARSE_COUNT_PER_BLOCK = 4;

  /**
   * Matching costs a third of DuckDB's parser, so it must drop more than that share of the rows.
   */
  private static final int MAXIMUM_ROWS_PER_DROPPED_ROW = 3;

  private static final int PAUSED_BLOCK_COUNT = 15;

  /** A double has every integer of this many digits. */
  private static final int MAXIMUM_DOUBLE_DIGIT_COUNT = 15;

  private final String pointer;
  private final ValueSet values;
  private final boolean isText;
  private final boolean acceptsFractions;

  /** The cast of a number of at most this absolute value, however it rounds, is no error. */
  private final long maximumMagnitude;

  /** The inclusive limits of the integers in each accepted interval. */
  private final long[] lowerLimits;

  private final long[] upperLimits;

  /** A template moves forward when it matches. */
  private final List<JsonTemplate> templates = new ArrayList<>();

  private int remainingParseCount;
  private int remainingPausedCount;

  JsonFieldFilter(JsonFilter filter) {
    SqlType type = filter.type();
    pointer = filter.pointer();
    values = filter.listValues();
    isText = type.equals(SqlType.VARCHAR);
    acceptsFractions = !type.isInteger();
    maximumMagnitude =
        switch (type.getKind()) {
          case DOUBLE -> BigInteger.TEN.pow(MAXIMUM_DOUBLE_DIGIT_COUNT).longValue();
          case DECIMAL ->
              BigInteger.TEN
                      .pow(
                          Math.min(
                              MAXIMUM_DOUBLE_DIGIT_COUNT, type.getPrecision() - type.getScale()))
                      .longValue()
                  - 2;
          default -> type.isInteger() ? ScanTerm.findMaximumMagnitude(type) - 1 : -1;
        };
    List<ValueSet.Interval> intervals =
        isText
            ? List.of()
            : values.intervals().stream()
                .map(interval -> interval.roundInward(BigDecimal.ONE))
                .toList();
    lowerLimits =
        intervals.stream()
            .mapToLong(interval -> toLimit(interval.lower(), Long.MIN_VALUE))
            .toArray();
    upperLimits =
        intervals.stream()
            .mapToLong(interval -> toLimit(interval.upper(), Long.MAX_VALUE))
            .toArray();
  }

  private static long toLimit(@Nullable Object bound, long unlimited) {
    return bound instanceof BigDecimal number
        ? ColumnFilter.toStoredNumber(number, BigDecimal.ONE)
        : unlimited;
  }

  /**
   * Returns whether to apply the filter to the next block. It pauses after one where it dropped
   * few.
   */
  boolean startBlock() {
    remainingParseCount = MAXIMUM_PARSE_COUNT_PER_BLOCK;
    remainingPausedCount = Math.max(-1, remainingPausedCount - 1);
    return remainingPausedCount < 0;
  }

  /**
   * Copies to {@code target} those of the first {@code count} of {@code rows} that may pass, and
   * returns their count.
   */
  int selectRows(Values texts, int[] indexes, int[] rows, int count, int[] target) {
    long[] words = texts.getWords();
    byte[] bytes = texts.getStringBytes();
    int passedCount = 0;
    for (int position = 0; position < count; position++) {
      int row = rows[position];
      int length = (int) words[2 * indexes[row]];
      int start = (int) words[2 * indexes[row] + 1];
      target[passedCount] = row;
      // A NULL has the length 0.
      passedCount += length <= MAXIMUM_INLINE_BYTES ? 1 : testText(bytes, start, start + length);
    }
    if ((count - passedCount) * MAXIMUM_ROWS_PER_DROPPED_ROW < count) {
      remainingPausedCount = PAUSED_BLOCK_COUNT;
    }
    return passedCount;
  }

  /** Returns 0 if the text fails, and otherwise 1. */
  private int testText(byte[] bytes, int start, int end) {
    long field =
        templates.isEmpty() ? JsonTemplate.MISMATCH : templates.get(0).findField(bytes, start, end);
    if (field == JsonTemplate.MISMATCH) {
      field = findFieldInOtherTemplate(bytes, start, end);
    }
    if (field == JsonTemplate.MISMATCH) {
      return 1;
    }
    int valueStart = (int) (field >>> Integer.SIZE);
    if (field == JsonTemplate.ABSENT || bytes[valueStart] == 'n') {
      return values.hasNull() ? 1 : 0;
    }
    return isText
        ? testString(bytes, valueStart, (int) field)
        : testNumber(bytes, valueStart, (int) field);
  }

  private long findFieldInOtherTemplate(byte[] bytes, int start, int end) {
    for (int index = 1; index < templates.size(); index++) {
      long field = templates.get(index).findField(bytes, start, end);
      if (field != JsonTemplate.MISMATCH) {
        Collections.swap(templates, index, index - 1);
        return field;
      }
    }
    if (remainingParseCount == 0) {
      return JsonTemplate.MISMATCH;
    }
    remainingParseCount--;
    Optional<JsonTemplate> template = JsonTemplate.parseTemplate(bytes, start, end, pointer);
    if (template.isEmpty()) {
      return JsonTemplate.MISMATCH;
    }
    if (templates.size() == MAXIMUM_TEMPLATE_COUNT) {
      templates.remove(MAXIMUM_TEMPLATE_COUNT - 1);
    }
    templates.add(template.get());
    return template.get().findField(bytes, start, end);
  }

  private int testString(byte[] bytes, int start, int end) {
    if (bytes[start] != '"') {
      return 1;
    }
    for (int offset = start + 1; offset < end; offset++) {
      if (bytes[offset] == '\\') {
        return 1;
      }
    }
    byte[] text = Arrays.copyOfRange(bytes, start + 1, end - 1);
    return values.mayOverlap(new ValueRange(text, text, false, true)) ? 1 : 0;
  }

  private int testNumber(byte[] bytes, int start, int end) {
    int first = bytes[start] == '-' ? start + 1 : start;
    int integerEnd = JsonScalars.skipDigits(bytes, first, end);
    // A fraction is only known to lie within 1 of its integer part.
    int margin = integerEnd < end ? 1 : 0;
    if (integerEnd == first
        || integerEnd - first > ScanTerm.MAXIMUM_PRECISION
        || (margin > 0 && !acceptsFractions)) {
      return 1;
    }
    long magnitude = JsonScalars.parseDigits(bytes, first, integerEnd);
    long number = first > start ? -magnitude : magnitude;
    int passes = magnitude > maximumMagnitude ? 1 : 0;
    for (int index = 0; index < lowerLimits.length; index++) {
      passes |=
          (number + margin >= lowerLimits[index] ? 1 : 0)
              & (number - margin <= upperLimits[index] ? 1 : 0);
    }
    return passes;
  }
}
