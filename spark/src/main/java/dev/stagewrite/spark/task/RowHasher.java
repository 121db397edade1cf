package dev.stagewrite.spark.task;

import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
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
  // The odd multipliers of XXH64.
  private static final long PRIME_1 = 0x9E3779B185EBCA87L;
  private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;

  private final ValueType[] columns;
  private long rowCount;
  private long hashSum;

  /**
   * A switch on these is faster than a virtual call for each value (journal/spark-row-digest.md).
   */
  private enum Kind {
    NULL,
    BOOLEAN,
    BYTE,
    SHORT,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    SMALL_DECIMAL,
    LARGE_DECIMAL,
    STRING,
    BINARY,
    STRUCT,
    ARRAY,
    MAP
  }

  private static final class ValueType {
    private final DataType sparkType;
    private final Kind kind;
    private final ValueType[] children;

    ValueType(DataType sparkType) {
      this.sparkType = sparkType;
      this.kind = getKind(sparkType);
      this.children = listChildTypes(sparkType).map(ValueType::new).toArray(ValueType[]::new);
    }
  }

  RowHasher(StructType schema) {
    columns = new ValueType(schema).children;
  }

  void addRow(InternalRow row) {
    rowCount++;
    // The last step makes each bit of the hash depend on all others, as a sum requires.
    hashSum += XXH64.hashLong(hashStruct(columns, row, 0), 0);
  }

  long getRowCount() {
    return rowCount;
  }

  long getHashSum() {
    return hashSum;
  }

  private static Kind getKind(DataType type) {
    if (type instanceof DecimalType decimal) {
      return decimal.precision() <= Decimal.MAX_LONG_DIGITS()
          ? Kind.SMALL_DECIMAL
          : Kind.LARGE_DECIMAL;
    }
    if (type instanceof StringType) {
      return Kind.STRING;
    }
    return switch (type.typeName()) {
      case "void" -> Kind.NULL;
      case "boolean" -> Kind.BOOLEAN;
      case "byte" -> Kind.BYTE;
      case "short" -> Kind.SHORT;
      case "integer", "date" -> Kind.INT;
      case "long", "timestamp", "timestamp_ntz" -> Kind.LONG;
      case "float" -> Kind.FLOAT;
      case "double" -> Kind.DOUBLE;
      case "binary" -> Kind.BINARY;
      case "struct" -> Kind.STRUCT;
      case "array" -> Kind.ARRAY;
      case "map" -> Kind.MAP;
      default -> throw new IllegalArgumentException("Type " + type.sql() + " cannot be hashed");
    };
  }

  private static Stream<DataType> listChildTypes(DataType type) {
    if (type instanceof StructType struct) {
      return Stream.of(struct.fields()).map(field -> field.dataType());
    }
    if (type instanceof MapType map) {
      return Stream.of(map.keyType(), map.valueType());
    }
    return type instanceof ArrayType array ? Stream.of(array.elementType()) : Stream.empty();
  }

  private static long hashStruct(ValueType[] fields, InternalRow struct, long seed) {
    long hash = mixValue(fields.length, seed);
    for (int index = 0; index < fields.length; index++) {
      hash = hashNullable(fields[index], struct, index, hash);
    }
    return hash;
  }

  private static long hashNullable(
      ValueType type, SpecializedGetters values, int index, long seed) {
    // The complement of the seed separates a null from every value.
    return values.isNullAt(index)
        ? mixValue(0, ~seed)
        : mixValue(toLong(type, values, index), seed);
  }

  /** Returns the bits of a value that fits 64 bits, or else its hash. */
  private static long toLong(ValueType type, SpecializedGetters values, int index) {
    return switch (type.kind) {
      case NULL -> 0;
      case BOOLEAN -> values.getBoolean(index) ? 1 : 0;
      case BYTE -> values.getByte(index);
      case SHORT -> values.getShort(index);
      case INT -> values.getInt(index);
      case LONG -> values.getLong(index);
      case FLOAT -> Float.floatToIntBits(values.getFloat(index));
      case DOUBLE -> Double.doubleToLongBits(values.getDouble(index));
      case SMALL_DECIMAL ->
          values instanceof UnsafeRow
              ? values.getLong(index)
              : getDecimal(type, values, index).toUnscaledLong();
      case LARGE_DECIMAL ->
          hashBytes(
              getDecimal(type, values, index).toJavaBigDecimal().unscaledValue().toByteArray());
      case STRING -> XXH64.hashUTF8String(values.getUTF8String(index), 0);
      case BINARY -> hashBytes(values.getBinary(index));
      case STRUCT -> hashStruct(type.children, values.getStruct(index, type.children.length), 0);
      case ARRAY -> hashArray(type.children[0], values.getArray(index));
      case MAP -> hashMap(type.children[0], type.children[1], values.getMap(index));
    };
  }

  private static Decimal getDecimal(ValueType type, SpecializedGetters values, int index) {
    DecimalType decimal = (DecimalType) type.sparkType;
    return values.getDecimal(index, decimal.precision(), decimal.scale());
  }

  private static long hashArray(ValueType element, ArrayData array) {
    long hash = mixValue(array.numElements(), 0);
    for (int index = 0; index < array.numElements(); index++) {
      hash = hashNullable(element, array, index, hash);
    }
    return hash;
  }

  /** The entries of a map have no order. */
  private static long hashMap(ValueType key, ValueType value, MapData map) {
    long entrySum = 0;
    for (int index = 0; index < map.numElements(); index++) {
      long keyHash = XXH64.hashLong(toLong(key, map.keyArray(), index), 0);
      entrySum += XXH64.hashLong(hashNullable(value, map.valueArray(), index, keyHash), 0);
    }
    return entrySum;
  }

  private static long hashBytes(byte[] bytes) {
    return XXH64.hashUnsafeBytes(bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length, 0);
  }

  /** One accumulator round of XXH64. It is a bijection of each argument. */
  private static long mixValue(long value, long seed) {
    return Long.rotateLeft(seed + value * PRIME_2, 31) * PRIME_1;
  }
}
