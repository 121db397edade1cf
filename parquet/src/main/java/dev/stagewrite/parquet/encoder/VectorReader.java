package dev.stagewrite.parquet.encoder;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.NumberConverter;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.EnumLayout;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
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
  private VectorData data;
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
    int widthBytes =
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
    data = new VectorData(widthBytes, isUnsigned);
  }

  LeafColumn getColumn() {
    return column;
  }

  boolean isString() {
    return isString;
  }

  /** Returns the bytes of a string of the bound vector that is not NULL. */
  int getStringLength(int index) {
    return data.getStringLength(index);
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
    ByteBuffer values =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) data.getWidthBytes() * count);
    data.bindVector(values);
    return values.capacity() + (isString ? sumExternalStringBytes(values, count, validity) : 0);
  }

  /** Binds a block of the column {@code columnIndex} of {@code source}. */
  void loadBlock(ColumnSource source, int columnIndex, ColumnSource.Block block) {
    if (enumLabels != null && enumLabels.getCount() == 0) {
      addEnumLabels(
          source.getLabels(columnIndex).stream().map(label -> label.getBytes(UTF_8)).toList(),
          enumLabels);
    }
    hasOnlyInlineStrings = false;
    data.bindBlock(block);
  }

  private void loadEnumLabels(ByteBuffer vector, ValueBuffer labels) {
    ByteBuffer type = NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vector);
    addEnumLabels(
        LongStream.range(0, NativeFunction.ENUM_DICTIONARY_SIZE.callForLong(type))
            .mapToObj(
                index ->
                    (byte[]) requireNonNull(NativeFunction.ENUM_DICTIONARY_VALUE.call(type, index)))
            .toList(),
        labels);
    NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
  }

  private void addEnumLabels(List<byte[]> labels, ValueBuffer target) {
    labels.forEach(label -> target.addBytes(label, 0, label.length));
    data = new VectorData(EnumLayout.getWidthBytes(labels.size()), isUnsigned);
  }

  private long sumExternalStringBytes(ByteBuffer strings, int count, long @Nullable [] validity) {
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
    } else if (needsConversion || target.isBinary()) {
      for (int entry = 0; entry < entries.count(); entry++) {
        int index = entries.indexes()[entry];
        if (index >= 0 && needsConversion) {
          readConvertedNumber(index, target);
        } else if (index >= 0) {
          readAsBinary(index, target);
        }
      }
    } else {
      target.setCount(data.readWords(entries, target.reserveWords(entries.count()), start));
      convertNumbers(target.getWords(), start, target.getCount());
    }
  }

  private void readStrings(Entries entries, ValueBuffer target) {
    int start = target.getCount();
    int end = data.readWords(entries, target.reserveWords(entries.count()), start);
    target.setCount(end);
    if (!hasOnlyInlineStrings) {
      data.copyStrings(target, start);
    }
    if (column.type() instanceof Types.FixedType fixed) {
      for (int index = start; index < end; index++) {
        if (target.getLength(index) != fixed.length()) {
          throw column.refuseValue("a value of " + target.getLength(index) + " bytes");
        }
      }
    }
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
        for (int index = start; sourceKind == Kind.FLOAT && index < end; index++) {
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
    return data.getWords()[data.getWidthBytes() == 16 ? 2 * index : index];
  }

  private long readHighBits(int index, long lowBits) {
    return data.getWidthBytes() == 16
        ? data.getWords()[2 * index + 1]
        : isUnsigned ? 0 : lowBits >> 63;
  }

  /** Appends an enum's label, or the big-endian bytes of a UUID or a wide decimal. */
  private void readAsBinary(int index, ValueBuffer target) {
    if (enumLabels != null) {
      target.addValue(enumLabels, (int) readLowBits(index));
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
