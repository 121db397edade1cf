package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first value of each shape in one column, in file order. Values of one shape differ only in
 * digits that affect neither their type nor their format, so inference examines only these.
 */
public final class ValueSample {
  /** Bounds the heap. Timestamps with month names and fractions have a few thousand shapes. */
  private static final int MAXIMUM_SHAPE_COUNT = 10_000;

  /** With this many shapes of words, no further value can give the column a type. */
  private static final int MAXIMUM_WORD_COUNT = 16;

  /** A power of two, above the number of shapes in a column of numbers. */
  private static final int CACHE_SIZE = 64;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MICROSECOND_DIGITS = 6;

  /** The limits of months, offsets, hours and days, at which a field's validity changes. */
  private static final int[] FIELD_LIMITS = {0, 12, 14, 23, 31};

  private final Map<Long, Example> examples = new LinkedHashMap<>();
  private final @Nullable Example[] cache = new Example[CACHE_SIZE];
  private int wordCount;

  /** By separator and quoting, the first plain decimal. It also counts those that are not kept. */
  private final Map<Integer, DecimalLengths> lengthsByKind = new HashMap<>();

  /** The numbers of digits that the kept decimals have, as sets of bits. */
  private static final class DecimalLengths {
    final Example first;
    long integerLengths;
    long fractionLengths;
    long totalLengths;

    DecimalLengths(Example first) {
      this.first = first;
    }
  }

  /** The first value of a shape, the offset of its row, and the number of such values. */
  public static final class Example {
    private final long shape;
    private final String text;
    private final boolean isQuoted;
    private final long rowOffset;
    private long count;

    private Example(long shape, String text, boolean isQuoted, long rowOffset) {
      this.shape = shape;
      this.text = text;
      this.isQuoted = isQuoted;
      this.rowOffset = rowOffset;
    }

    public String getText() {
      return text;
    }

    public boolean isQuoted() {
      return isQuoted;
    }

    public long getRowOffset() {
      return rowOffset;
    }

    public long getCount() {
      return count;
    }
  }

  /** Returns whether further values are ignored. */
  public boolean isFull() {
    return wordCount == MAXIMUM_WORD_COUNT || examples.size() >= MAXIMUM_SHAPE_COUNT;
  }

  /** Adds the UTF-8 value from {@code start} to {@code end}. */
  public void addValue(byte[] text, int start, int end, boolean isQuoted, long rowOffset) {
    if (isFull()) {
      return;
    }
    int length = Math.min(end - start, ValueFormat.MAXIMUM_VALUE_LENGTH + 1);
    long shape = hashShape(text, start, start + length, isQuoted);
    int slot = (int) (shape >>> Integer.SIZE) & (CACHE_SIZE - 1);
    Example example = cache[slot];
    if (example == null || example.shape != shape) {
      example = examples.get(shape);
      if (example == null) {
        example = new Example(shape, new String(text, start, length, UTF_8), isQuoted, rowOffset);
        Example similar = findSimilarDecimal(example);
        if (similar != null) {
          similar.count++;
          return;
        }
        examples.put(shape, example);
        wordCount += ValueFormat.isWord(example.text) ? 1 : 0;
      }
      cache[slot] = example;
    }
    example.count++;
  }

  /** Takes over the values of a later part of the input. */
  public void addSample(ValueSample later) {
    wordCount = Math.max(wordCount, later.wordCount);
    for (Example example : later.examples.values()) {
      Example earlier = examples.get(example.shape);
      earlier = earlier == null ? findSimilarDecimal(example) : earlier;
      if (earlier == null) {
        examples.put(example.shape, example);
      } else {
        earlier.count += example.count;
      }
    }
  }

  /**
   * Returns an example that stands for {@code example}, if that is a plain decimal none of whose
   * lengths is new. Otherwise the caller must keep it. Such decimals have over 1,000 shapes.
   */
  private @Nullable Example findSimilarDecimal(Example example) {
    String text = example.text;
    int start = text.startsWith("-") ? 1 : 0;
    int separator = skipDigits(text, start);
    int integerLength = separator - start;
    int fractionLength = text.length() - separator - 1;
    if (integerLength == 0
        || fractionLength <= 0
        || text.length() >= Long.SIZE
        || (text.charAt(separator) != '.' && text.charAt(separator) != ',')
        || skipDigits(text, separator + 1) < text.length()
        || (text.charAt(start) == '0' && integerLength > 1)) {
      return null;
    }
    // Only a number such as 1.234 has two readings, so those are a kind of their own.
    boolean mayBeGrouped = fractionLength == 3 && integerLength <= 3 && text.charAt(start) != '0';
    int kind = text.charAt(separator) << 2 | (example.isQuoted ? 2 : 0) | (mayBeGrouped ? 1 : 0);
    DecimalLengths kept =
        lengthsByKind.computeIfAbsent(kind, unused -> new DecimalLengths(example));
    boolean isSimilar =
        (kept.integerLengths >>> integerLength
                & kept.fractionLengths >>> fractionLength
                & kept.totalLengths >>> text.length()
                & 1)
            != 0;
    kept.integerLengths |= 1L << integerLength;
    kept.fractionLengths |= 1L << fractionLength;
    kept.totalLengths |= 1L << text.length();
    return isSimilar ? kept.first : null;
  }

  private static int skipDigits(String text, int start) {
    int index = start;
    while (index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9') {
      index++;
    }
    return index;
  }

  public List<Example> listExamples() {
    return List.copyOf(examples.values());
  }

  /** A collision can only hide a value from inference. The reader of its row still checks it. */
  private static long hashShape(byte[] text, int start, int end, boolean isQuoted) {
    long hash = isQuoted ? 1 : 2;
    for (int index = start; index < end; ) {
      int next = index + 1;
      long token = text[index];
      if (PlainValues.isDigit(text[index])) {
        next = PlainValues.skipDigits(text, next, end);
        token = (long) (next - index) << 32 | (long) classifyDigits(text, start, index, next) << 1;
      }
      hash = (Long.rotateLeft(hash, 23) + token) * HASH_MULTIPLIER;
      index = next;
    }
    return hash;
  }

  /**
   * Returns what matters, besides their number, about the digits from {@code start} to {@code end}.
   */
  private static int classifyDigits(byte[] text, int valueStart, int start, int end) {
    int leadingZero = text[start] == '0' ? 1 : 0;
    if (end - start > 3) {
      boolean isFraction = start > valueStart && text[start - 1] == '.';
      for (int index = start + MICROSECOND_DIGITS; isFraction && index < end; index++) {
        if (text[index] != '0') {
          return 2 + leadingZero;
        }
      }
      return leadingZero;
    }
    int value = 0;
    for (int index = start; index < end; index++) {
      value = 10 * value + text[index] - '0';
    }
    int previous = start - 1;
    if (previous >= valueStart && text[previous] == ':') {
      return value < 60 ? 0 : 1;
    }
    if (previous > valueStart && (text[previous] == '-' || text[previous] == '+')) {
      previous--;
    }
    if (previous >= valueStart && (text[previous] == 'e' || text[previous] == 'E')) {
      return value;
    }
    int category = leadingZero;
    for (int limit : FIELD_LIMITS) {
      category += value > limit ? 2 : 0;
    }
    return category;
  }
}
