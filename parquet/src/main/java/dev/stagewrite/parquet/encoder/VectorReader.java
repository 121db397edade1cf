package dev.stagewrite.parquet.encoder;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.NumberConverter;
import dev.stagewrite.engine.EnumLayout;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Converts the values of a primitive DuckDB vector to the stored form of a leaf column. */
final class VectorReader {
  private static final long MICROSECONDS_PER_DAY = 86_400_000_000L;
  private static final long MAXIMUM_DECIMAL_HIGH_BITS =
      BigInteger.TEN.pow(38).shiftRight(64).longValue();
  private static final long MAXIMUM_DECIMAL_LOW_BITS = BigInteger.TEN.pow(38).longValue();
  private static final int MAXIMUM_VALUE_BYTES = 256 << 20;

  private final LeafColumn column;
  private final Kind sourceKind;
  private final boolean isUnsigned;
  private final boolean isString;
  private final @Nullable ValueBuffer enumLabels;
  private final int fixedLength;
  private final boolean isUuid;
  private final boolean needsConversion;
  private final int sourceScale;
  private int widthBytes;
  private ByteBuffer data = ByteBuffer.allocate(0);
  private int[] integers = new int[0];
  private byte[] bytes = new byte[0];

  /** A copy of the vector for reads of scattered entries, which an array serves faster. */
  private long[] vectorWords = new long[0];

  private boolean hasVectorWords;
  private boolean hasOnlyInlineStrings;

  /** A null {@code source} has only NULL values. */
  VectorReader(LeafColumn column, @Nullable SqlType source) {
    this.column = column;
    fixedLength = ParquetSchema.getFixedLength(column.type());
    isUuid = column.type().typeId() == Type.TypeID.UUID;
    sourceKind = source == null ? Kind.NULL : source.getKind();
    isUnsigned =
        Set.of(Kind.UTINYINT, Kind.USMALLINT, Kind.UINTEGER, Kind.UBIGINT, Kind.UHUGEINT, Kind.ENUM)
            .contains(sourceKind);
    isString = Set.of(Kind.VARCHAR, Kind.JSON, Kind.BLOB).contains(sourceKind);
    enumLabels = sourceKind == Kind.ENUM ? new ValueBuffer(true) : null;
    needsConversion =
        source != null
            && NumberConverter.needsConversion(
                ColumnTypes.toPrimitiveType(column.name(), source), column.type());
    sourceScale = sourceKind == Kind.DECIMAL ? requireNonNull(source).getScale() : 0;
    widthBytes =
        switch (sourceKind) {
          case BOOLEAN, TINYINT, UTINYINT -> 1;
          case SMALLINT, USMALLINT -> 2;
          case INTEGER, UINTEGER, FLOAT, DATE -> 4;
          case HUGEINT, UHUGEINT, UUID, VARCHAR, JSON, BLOB -> 16;
          case DECIMAL -> {
            int precision = requireNonNull(source).getPrecision();
            yield precision <= 4 ? 2 : precision <= 9 ? 4 : precision <= 18 ? 8 : 16;
          }
          default -> 8;
        };
  }

  LeafColumn getColumn() {
    return column;
  }

  boolean isString() {
    return isString;
  }

  /** Returns the bytes of a string of the bound vector that is not NULL. */
  int getStringLength(int index) {
    return data.getInt(16 * index);
  }

  /** Returns null unless the source is an ENUM. The labels are loaded with the first vector. */
  @Nullable ValueBuffer getEnumLabels() {
    return enumLabels;
  }

  /** Binds the vector of the current chunk, and returns the size of its values in bytes. */
  long loadVector(ByteBuffer vector, int count, long @Nullable [] validity) {
    if (enumLabels != null && enumLabels.getCount() == 0) {
      loadEnumLabels(vector, enumLabels);
    }
    data = NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) widthBytes * count);
    hasVectorWords = false;
    return data.capacity() + (isString ? sumExternalStringBytes(count, validity) : 0);
  }

  private void loadEnumLabels(ByteBuffer vector, ValueBuffer labels) {
    ByteBuffer type = NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vector);
    long labelCount = NativeFunction.ENUM_DICTIONARY_SIZE.callForLong(type);
    for (long index = 0; index < labelCount; index++) {
      byte[] label =
          (byte[]) requireNonNull(NativeFunction.ENUM_DICTIONARY_VALUE.call(type, index));
      labels.addBytes(label, 0, label.length);
    }
    NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
    widthBytes = EnumLayout.getWidthBytes(labelCount);
  }

  private long sumExternalStringBytes(int count, long @Nullable [] validity) {
    ByteBuffer strings = data;
    long sizeBytes = 0;
    for (int index = 0; index < count; index++) {
      long length = Integer.toUnsignedLong(strings.getInt(16 * index));
      // Masks, because branches on the length and on NULL are often mispredicted.
      length &= (MAXIMUM_INLINE_BYTES - length) >> 63;
      if (validity != null) {
        length &= -(validity[index >>> 6] >>> index & 1);
      }
      if (length > MAXIMUM_VALUE_BYTES) {
        throw StagewriteException.ofInvalidInput(
            "Column '%s' has a value of %d bytes; the limit is %d",
            column.name(), length, MAXIMUM_VALUE_BYTES);
      }
      sizeBytes += length;
    }
    hasOnlyInlineStrings = sizeBytes == 0;
    return sizeBytes;
  }

  /**
   * Appends the values of the entries that are not NULL. A {@code target} of numbers receives an
   * ENUM as the indexes of its labels.
   */
  void readValues(Entries entries, ValueBuffer target) {
    int start = target.getCount();
    if (isString) {
      readStrings(entries, target);
    } else if (needsConversion) {
      for (int index : entries.indexes()) {
        if (index >= 0) {
          readConvertedNumber(index, target);
        }
      }
    } else if (target.isBinary()) {
      for (int index : entries.indexes()) {
        if (index >= 0) {
          readAsBinary(index, target);
        }
      }
    } else {
      target.setCount(readWords(entries, target.reserveWords(entries.count()), start));
      convertNumbers(target.getWords(), start, target.getCount());
    }
  }

  private void readStrings(Entries entries, ValueBuffer target) {
    int start = target.getCount();
    int end = readWords(entries, target.reserveWords(entries.count()), start);
    target.setCount(end);
    if (!hasOnlyInlineStrings) {
      target.copyExternalStrings(start);
    }
    if (column.type() instanceof Types.FixedType fixed) {
      for (int index = start; index < end; index++) {
        if (target.getLength(index) != fixed.length()) {
          throw column.refuseValue("a value of " + target.getLength(index) + " bytes");
        }
      }
    }
  }

  /**
   * Copies numbers or strings to the values from {@code start}, and returns the index after the
   * last.
   */
  private int readWords(Entries entries, long[] words, int start) {
    if (entries.isDense()) {
      copyRange(entries.indexes()[0], entries.count(), words, start);
      return start + entries.count();
    }
    if (!hasVectorWords) {
      hasVectorWords = true;
      int wordCount = data.capacity() / Math.min(widthBytes, Long.BYTES);
      vectorWords = vectorWords.length < wordCount ? new long[wordCount] : vectorWords;
      copyRange(0, data.capacity() / widthBytes, vectorWords, 0);
    }
    return isString
        ? gatherPairs(vectorWords, entries.indexes(), words, start)
        : gatherWords(vectorWords, entries.indexes(), words, start);
  }

  private static int gatherWords(long[] source, int[] indexes, long[] target, int start) {
    int end = start;
    for (int index : indexes) {
      if (index >= 0) {
        target[end++] = source[index];
      }
    }
    return end;
  }

  private static int gatherPairs(long[] source, int[] indexes, long[] target, int start) {
    int end = start;
    for (int index : indexes) {
      if (index >= 0) {
        target[2 * end] = source[2 * index];
        target[2 * end++ + 1] = source[2 * index + 1];
      }
    }
    return end;
  }

  private void copyRange(int firstIndex, int count, long[] words, int start) {
    if (widthBytes >= Long.BYTES) {
      int wordsPerValue = widthBytes / Long.BYTES;
      data.asLongBuffer()
          .get(wordsPerValue * firstIndex, words, wordsPerValue * start, wordsPerValue * count);
    } else if (widthBytes == 4 && !isUnsigned) {
      integers = integers.length < count ? new int[count] : integers;
      data.asIntBuffer().get(firstIndex, integers, 0, count);
      for (int index = 0; index < count; index++) {
        words[start + index] = integers[index];
      }
    } else if (widthBytes == 1) {
      bytes = bytes.length < count ? new byte[count] : bytes;
      data.get(firstIndex, bytes, 0, count);
      int mask = isUnsigned ? 0xff : -1;
      for (int index = 0; index < count; index++) {
        words[start + index] = bytes[index] & mask;
      }
    } else {
      for (int index = 0; index < count; index++) {
        words[start + index] = readNumber(firstIndex + index);
      }
    }
  }

  private long readNumber(int index) {
    long value =
        switch (widthBytes) {
          case 1 -> data.get(index);
          case 2 -> data.getShort(2 * index);
          case 4 -> data.getInt(4 * index);
          default -> data.getLong(8 * index);
        };
    return isUnsigned ? value & -1L >>> (64 - 8 * widthBytes) : value;
  }

  /** Converts to the column's time unit or to double, and refuses the values that Iceberg lacks. */
  private void convertNumbers(long[] words, int start, int end) {
    switch (column.type().typeId()) {
      case DATE -> checkFinite(words, start, end, Integer.MAX_VALUE);
      case TIMESTAMP, TIMESTAMP_NANO -> {
        checkFinite(words, start, end, Long.MAX_VALUE);
        convertTimeUnit(words, start, end);
      }
      case TIME -> {
        convertTimeUnit(words, start, end);
        if (Arrays.stream(words, start, end).anyMatch(time -> time >= MICROSECONDS_PER_DAY)) {
          throw column.refuseValue("the time 24:00:00");
        }
      }
      case DOUBLE -> {
        for (int index = start; widthBytes == 4 && index < end; index++) {
          words[index] = Double.doubleToRawLongBits(Float.intBitsToFloat((int) words[index]));
        }
      }
      default -> {}
    }
  }

  private void checkFinite(long[] words, int start, int end, long infinity) {
    for (int index = start; index < end; index++) {
      if (words[index] == infinity || words[index] == -infinity) {
        throw column.refuseValue("an infinite value");
      }
    }
  }

  private void convertTimeUnit(long[] words, int start, int end) {
    long sourceUnitNanos =
        switch (sourceKind) {
          case TIME_NS, TIMESTAMP_NS, TIMESTAMPTZ_NS -> 1;
          case TIMESTAMP_MS -> 1_000_000;
          case TIMESTAMP_S -> 1_000_000_000;
          default -> 1000;
        };
    long columnUnitNanos = column.type().typeId() == Type.TypeID.TIMESTAMP_NANO ? 1 : 1000;
    if (sourceUnitNanos < columnUnitNanos) {
      for (int index = start; index < end; index++) {
        if (words[index] % columnUnitNanos != 0) {
          throw column.refuseValue(
              "a value with a fraction of a microsecond (a cast to TIMESTAMP or TIMESTAMPTZ drops it, and a new column with --property format-version=3 keeps it)");
        }
        words[index] /= columnUnitNanos;
      }
    } else if (sourceUnitNanos > columnUnitNanos) {
      long factor = sourceUnitNanos / columnUnitNanos;
      long limit = Long.MAX_VALUE / factor;
      for (int index = start; index < end; index++) {
        if (words[index] > limit || words[index] < -limit) {
          throw column.refuseValue("a value beyond the 64-bit range of its time unit");
        }
        words[index] *= factor;
      }
    }
  }

  private void readConvertedNumber(int index, ValueBuffer target) {
    long low = readLowBits(index);
    long high = readHighBits(index, low);
    BigDecimal value;
    if (high == low >> 63 && (high == 0 || !isUnsigned)) {
      value = BigDecimal.valueOf(low, sourceScale);
    } else {
      byte[] digits = ByteBuffer.allocate(16).putLong(high).putLong(low).array();
      value =
          new BigDecimal(
              isUnsigned ? new BigInteger(1, digits) : new BigInteger(digits), sourceScale);
    }
    Number converted = NumberConverter.convertNumber(value, column.type(), column.name());
    if (target.isBinary()) {
      BigInteger unscaled = ((BigDecimal) converted).unscaledValue();
      target.addBigEndian(unscaled.shiftRight(64).longValue(), unscaled.longValue(), fixedLength);
      return;
    }
    target.reserveWords(1)[target.getCount()] =
        switch (column.type().typeId()) {
          case FLOAT -> Float.floatToRawIntBits(converted.floatValue());
          case DOUBLE -> Double.doubleToRawLongBits(converted.doubleValue());
          case DECIMAL -> ((BigDecimal) converted).unscaledValue().longValue();
          default -> converted.longValue();
        };
    target.setCount(target.getCount() + 1);
  }

  private long readLowBits(int index) {
    return widthBytes == 16 ? data.getLong(16 * index) : readNumber(index);
  }

  private long readHighBits(int index, long lowBits) {
    return widthBytes == 16 ? data.getLong(16 * index + 8) : isUnsigned ? 0 : lowBits >> 63;
  }

  /** Appends an enum's label, or the big-endian bytes of a UUID or a wide decimal. */
  private void readAsBinary(int index, ValueBuffer target) {
    if (enumLabels != null) {
      target.addValue(enumLabels, (int) readNumber(index));
      return;
    }
    long low = readLowBits(index);
    long high = readHighBits(index, low);
    if (isUuid) {
      high ^= Long.MIN_VALUE; // DuckDB inverts this bit so that UUIDs sort as signed integers.
    } else if ((isUnsigned && high < 0) || !hasAtMost38Digits(high, low)) {
      throw column.refuseValue("a value of more than 38 digits");
    }
    target.addBigEndian(high, low, fixedLength);
  }

  private static boolean hasAtMost38Digits(long high, long low) {
    long absoluteHigh = high >= 0 ? high : low == 0 ? -high : ~high;
    int order = Long.compareUnsigned(absoluteHigh, MAXIMUM_DECIMAL_HIGH_BITS);
    return order < 0
        || (order == 0
            && Long.compareUnsigned(high >= 0 ? low : -low, MAXIMUM_DECIMAL_LOW_BITS) < 0);
  }
}
