package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.job.FileMetrics;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** The counts and bounds of a column in a row group or a file. */
final class ColumnStatistics {
  private static final int MANIFEST_BOUND_LENGTH = 16;
  private static final int FOOTER_BOUND_LENGTH = 64;

  /** Holds more characters than any stored bound, so the bounds of a prefix equal the value's. */
  private static final int RETAINED_PREFIX_BYTES = 1024;

  private final LeafColumn column;
  private final Comparator<Object> comparator;
  private long entryCount;
  private long nullCount;
  private long nanCount;
  private long sizeBytes;
  private @Nullable Object minimum;
  private @Nullable Object maximum;
  private boolean hasExactBounds = true;

  ColumnStatistics(LeafColumn column) {
    this.column = column;
    this.comparator = org.apache.iceberg.types.Comparators.forType(column.type().asPrimitiveType());
  }

  long getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  @Nullable Object getMinimum() {
    return minimum;
  }

  @Nullable Object getMaximum() {
    return maximum;
  }

  void addSize(long pageSizeBytes) {
    sizeBytes += pageSizeBytes;
  }

  /**
   * Counts a page. The bounds of a dictionary-encoded page can be added later, from the dictionary.
   */
  void addCounts(int pageEntryCount, ValueBuffer values) {
    entryCount += pageEntryCount;
    nullCount += pageEntryCount - values.getCount();
    for (int index = 0; isFloatingPoint() && index < values.getCount(); index++) {
      nanCount += Double.isNaN(toDouble(values.getWords()[index])) ? 1 : 0;
    }
  }

  /** Keeps only a prefix of a long string, because no memory limit counts the bounds. */
  void addBounds(ValueBuffer values) {
    addPrefixBounds(values, RETAINED_PREFIX_BYTES);
  }

  void addExactBounds(ValueBuffer values) {
    addPrefixBounds(values, Integer.MAX_VALUE);
  }

  private void addPrefixBounds(ValueBuffer values, int prefixBytes) {
    if (values.getCount() == 0) {
      return;
    }
    if (values.isBinary()) {
      addStringBounds(values, prefixBytes);
    } else if (isFloatingPoint()) {
      addFloatingPointBounds(values);
    } else {
      addIntegerBounds(values.getWords(), values.getCount());
    }
  }

  /** Adds what a footer states about a chunk of a flat column that cannot hold NaN. */
  void addChunk(ColumnMetaData metadata) {
    Statistics stated = metadata.getStatistics();
    entryCount += metadata.getNum_values();
    nullCount += stated.getNull_count();
    sizeBytes += metadata.getTotal_compressed_size();
    if (stated.getNull_count() != metadata.getNum_values()) {
      addRange(fromPlainValue(stated.getMin_value()), fromPlainValue(stated.getMax_value()));
      hasExactBounds &= stated.isIs_min_value_exact() && stated.isIs_max_value_exact();
    }
  }

  private Object fromPlainValue(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN);
    return column.isBinary()
        ? column.toObject(value)
        : column.toObject(value.length == Integer.BYTES ? buffer.getInt() : buffer.getLong());
  }

  void addStatistics(ColumnStatistics other) {
    entryCount += other.entryCount;
    nullCount += other.nullCount;
    nanCount += other.nanCount;
    sizeBytes += other.sizeBytes;
    if (other.minimum != null && other.maximum != null) {
      addRange(other.minimum, other.maximum);
    }
  }

  private boolean isFloatingPoint() {
    return column.type() instanceof Types.FloatType || column.type() instanceof Types.DoubleType;
  }

  private double toDouble(long word) {
    return column.type() instanceof Types.FloatType
        ? Float.intBitsToFloat((int) word)
        : Double.longBitsToDouble(word);
  }

  private void addIntegerBounds(long[] words, int count) {
    long lowest = words[0];
    long highest = words[0];
    for (int index = 1; index < count; index++) {
      long word = words[index];
      // One unsigned comparison tests both bounds.
      if (word - lowest + Long.MIN_VALUE > highest - lowest + Long.MIN_VALUE) {
        lowest = Math.min(lowest, word);
        highest = Math.max(highest, word);
      }
    }
    addRange(column.toObject(lowest), column.toObject(highest));
  }

  /** Readers disagree on the order of the two zeros, so a bound of zero covers both. */
  private void addFloatingPointBounds(ValueBuffer values) {
    double lowest = Double.POSITIVE_INFINITY;
    double highest = Double.NEGATIVE_INFINITY;
    for (int index = 0; index < values.getCount(); index++) {
      double value = toDouble(values.getWords()[index]);
      if (value < lowest) {
        lowest = value;
      }
      if (value > highest) {
        highest = value;
      }
    }
    lowest = lowest == 0 ? -0.0 : lowest;
    highest = highest == 0 ? 0.0 : highest;
    if (column.type() instanceof Types.FloatType) {
      addRange((float) lowest, (float) highest);
    } else {
      addRange(lowest, highest);
    }
  }

  private void addStringBounds(ValueBuffer values, int prefixBytes) {
    // Decimals are signed; inverting the top bit of other prefixes makes signed order equal byte
    // order.
    long inversion = column.type() instanceof Types.DecimalType ? 0 : Long.MIN_VALUE;
    int lowest = 0;
    int highest = 0;
    long lowestPrefix = values.getPrefix(0) ^ inversion;
    long highestPrefix = lowestPrefix;
    long lowestSecond = values.getSecondPrefix(0) ^ Long.MIN_VALUE;
    long highestSecond = lowestSecond;
    for (int index = 1; index < values.getCount(); index++) {
      long prefix = values.getPrefix(index) ^ inversion;
      if (prefix > lowestPrefix && prefix < highestPrefix) {
        continue;
      }
      long second = values.getSecondPrefix(index) ^ Long.MIN_VALUE;
      if (prefix < lowestPrefix
          || (prefix == lowestPrefix
              && (second < lowestSecond
                  || (second == lowestSecond && values.compareSuffixes(index, lowest) < 0)))) {
        lowest = index;
        lowestPrefix = prefix;
        lowestSecond = second;
      }
      if (prefix > highestPrefix
          || (prefix == highestPrefix
              && (second > highestSecond
                  || (second == highestSecond && values.compareSuffixes(index, highest) > 0)))) {
        highest = index;
        highestPrefix = prefix;
        highestSecond = second;
      }
    }
    addRange(
        column.toObject(values.getTruncatedString(lowest, prefixBytes)),
        column.toObject(values.getTruncatedString(highest, prefixBytes)));
  }

  private void addRange(Object lowest, Object highest) {
    if (minimum == null || comparator.compare(lowest, minimum) < 0) {
      minimum = lowest;
    }
    if (maximum == null || comparator.compare(highest, maximum) > 0) {
      maximum = highest;
    }
  }

  /**
   * Returns false where bounds would make some reader skip a matching row: most engines order NaN
   * above every number, yet prune by the upper bound; and Iceberg Java compares UUIDs as signed,
   * others as unsigned.
   */
  boolean hasSafeBounds() {
    return nanCount == 0 && !(column.type() instanceof Types.UUIDType);
  }

  /** Returns the statistics for the Parquet footer. */
  Statistics toFooterStatistics() {
    Statistics statistics = new Statistics().setNull_count(nullCount);
    Object lower = truncateBound(minimum, FOOTER_BOUND_LENGTH, false);
    Object upper = truncateBound(maximum, FOOTER_BOUND_LENGTH, true);
    if (lower != null
        && upper != null
        && !(column.type() instanceof Types.FixedType fixed
            && fixed.length() > FOOTER_BOUND_LENGTH)) {
      statistics
          .setMin_value(toPlainValue(lower))
          .setIs_min_value_exact(hasExactBounds && lower.equals(minimum));
      statistics
          .setMax_value(toPlainValue(upper))
          .setIs_max_value_exact(hasExactBounds && upper.equals(maximum));
    }
    return statistics;
  }

  /**
   * Returns the statistics for the manifest. Iceberg defines no counts or bounds inside lists and
   * maps.
   */
  FileMetrics.Column toManifestStatistics() {
    if (column.maximumRepetitionLevel() > 0) {
      return new FileMetrics.Column(column.fieldId(), sizeBytes, null, null, null, null, null);
    }
    Object lower = truncateBound(minimum, MANIFEST_BOUND_LENGTH, false);
    Object upper = truncateBound(maximum, MANIFEST_BOUND_LENGTH, true);
    return new FileMetrics.Column(
        column.fieldId(),
        sizeBytes,
        entryCount,
        nullCount,
        isFloatingPoint() ? Long.valueOf(nanCount) : null,
        Conversions.toByteBuffer(column.type(), lower),
        Conversions.toByteBuffer(column.type(), upper));
  }

  private @Nullable Object truncateBound(@Nullable Object bound, int length, boolean isUpper) {
    if (!hasSafeBounds()) {
      return null;
    }
    if (bound instanceof String text) {
      return isUpper
          ? UnicodeUtil.truncateStringMax(text, length)
          : UnicodeUtil.truncateStringMin(text, length);
    }
    if (bound instanceof ByteBuffer bytes) {
      return isUpper
          ? BinaryUtil.truncateBinaryMax(bytes, length)
          : BinaryUtil.truncateBinaryMin(bytes, length);
    }
    return bound;
  }

  /** Parquet's form of a single value equals Iceberg's, except for decimals. */
  private ByteBuffer toPlainValue(Object value) {
    if (!(value instanceof BigDecimal decimal)) {
      return Conversions.toByteBuffer(column.type(), value);
    }
    Types.DecimalType type = (Types.DecimalType) column.type();
    return switch (column.getPhysicalType()) {
      case INT32 ->
          Conversions.toByteBuffer(
              Types.IntegerType.get(), decimal.unscaledValue().intValueExact());
      case INT64 ->
          Conversions.toByteBuffer(Types.LongType.get(), decimal.unscaledValue().longValueExact());
      default ->
          ByteBuffer.wrap(
              org.apache.iceberg.util.DecimalUtil.toReusedFixLengthBytes(
                  type.precision(),
                  type.scale(),
                  decimal,
                  new byte[ParquetSchema.getFixedLength(type)]));
    };
  }
}
