package dev.stagewrite.spark.task;

import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/**
 * Counts rows and sums their hashes. The sums are stored, so the function must never change.
 *
 * <p>It hashes values, because equal rows can have different bytes in Spark's row format. Spark's
 * own {@code xxhash64} skips nulls and omits lengths, so it confuses {@code (1, NULL)} with {@code
 * (NULL, 1)}.
 */
final class RowHasher {
  private final ValueHasher[] columns;
  private long rowCount;
  private long hashSum;

  /** Combines {@code seed} with a value that is not null. */
  private interface ValueHasher {
    long hashValue(SpecializedGetters values, int index, long seed);
  }

  RowHasher(StructType schema) {
    columns = createHashers(schema);
  }

  void addRow(InternalRow row) {
    rowCount++;
    hashSum += hashStruct(columns, row, 0);
  }

  long getRowCount() {
    return rowCount;
  }

  long getHashSum() {
    return hashSum;
  }

  private static ValueHasher[] createHashers(StructType struct) {
    return Stream.of(struct.fields())
        .map(field -> createHasher(field.dataType()))
        .toArray(ValueHasher[]::new);
  }

  private static ValueHasher createHasher(DataType type) {
    if (type instanceof StructType struct) {
      ValueHasher[] fields = createHashers(struct);
      return (values, index, seed) ->
          hashStruct(
              fields, values.getStruct(index, fields.length), XXH64.hashInt(fields.length, seed));
    }
    if (type instanceof ArrayType array) {
      ValueHasher element = createHasher(array.elementType());
      return (values, index, seed) -> hashArray(element, values.getArray(index), seed);
    }
    if (type instanceof MapType map) {
      ValueHasher key = createHasher(map.keyType());
      ValueHasher value = createHasher(map.valueType());
      return (values, index, seed) -> hashMap(key, value, values.getMap(index), seed);
    }
    if (type instanceof DecimalType decimal) {
      return createDecimalHasher(decimal.precision(), decimal.scale());
    }
    if (type instanceof StringType) {
      return (values, index, seed) -> XXH64.hashUTF8String(values.getUTF8String(index), seed);
    }
    return switch (type.typeName()) {
      case "void" -> (values, index, seed) -> seed;
      case "boolean" ->
          (values, index, seed) -> XXH64.hashInt(values.getBoolean(index) ? 1 : 0, seed);
      case "byte" -> (values, index, seed) -> XXH64.hashInt(values.getByte(index), seed);
      case "short" -> (values, index, seed) -> XXH64.hashInt(values.getShort(index), seed);
      case "integer", "date" -> (values, index, seed) -> XXH64.hashInt(values.getInt(index), seed);
      case "long", "timestamp", "timestamp_ntz" ->
          (values, index, seed) -> XXH64.hashLong(values.getLong(index), seed);
      case "float" ->
          (values, index, seed) ->
              XXH64.hashInt(Float.floatToIntBits(values.getFloat(index)), seed);
      case "double" ->
          (values, index, seed) ->
              XXH64.hashLong(Double.doubleToLongBits(values.getDouble(index)), seed);
      case "binary" -> (values, index, seed) -> hashBytes(values.getBinary(index), seed);
      default -> throw new IllegalArgumentException("Type " + type.sql() + " cannot be hashed");
    };
  }

  private static ValueHasher createDecimalHasher(int precision, int scale) {
    if (precision <= Decimal.MAX_LONG_DIGITS()) {
      return (values, index, seed) ->
          XXH64.hashLong(values.getDecimal(index, precision, scale).toUnscaledLong(), seed);
    }
    return (values, index, seed) ->
        hashBytes(
            values
                .getDecimal(index, precision, scale)
                .toJavaBigDecimal()
                .unscaledValue()
                .toByteArray(),
            seed);
  }

  private static long hashNullable(
      ValueHasher hasher, SpecializedGetters values, int index, long seed) {
    // The complement of the seed separates a null from every value.
    return values.isNullAt(index) ? XXH64.hashInt(0, ~seed) : hasher.hashValue(values, index, seed);
  }

  private static long hashStruct(ValueHasher[] fields, InternalRow struct, long seed) {
    long hash = seed;
    for (int index = 0; index < fields.length; index++) {
      hash = hashNullable(fields[index], struct, index, hash);
    }
    return hash;
  }

  private static long hashArray(ValueHasher element, ArrayData array, long seed) {
    long hash = XXH64.hashInt(array.numElements(), seed);
    for (int index = 0; index < array.numElements(); index++) {
      hash = hashNullable(element, array, index, hash);
    }
    return hash;
  }

  /** The entries of a map have no order. */
  private static long hashMap(ValueHasher key, ValueHasher value, MapData map, long seed) {
    long entrySum = 0;
    for (int index = 0; index < map.numElements(); index++) {
      entrySum +=
          hashNullable(value, map.valueArray(), index, key.hashValue(map.keyArray(), index, seed));
    }
    return XXH64.hashLong(entrySum, seed);
  }

  private static long hashBytes(byte[] bytes, long seed) {
    return XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length, seed);
  }
}
