package dev.stagewrite.exchange.block;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.EnumLayout;
import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How DuckDB stores the values of a type in a vector.
 *
 * @param size the width of a FIXED_WIDTH value in bytes, or the length of a LIST that is an array
 */
record VectorLayout(Kind kind, int size, List<VectorLayout> children) {
  /** The constants of {@code duckdb_type} in duckdb.h, in the order of their values. */
  private static final List<String> TYPE_NAMES =
      List.of(
          """
          INVALID BOOLEAN TINYINT SMALLINT INTEGER BIGINT UTINYINT USMALLINT UINTEGER UBIGINT FLOAT
          DOUBLE TIMESTAMP DATE TIME INTERVAL HUGEINT VARCHAR BLOB DECIMAL TIMESTAMP_S TIMESTAMP_MS
          TIMESTAMP_NS ENUM LIST STRUCT MAP UUID UNION BIT TIME_TZ TIMESTAMP_TZ UHUGEINT ARRAY ANY
          BIGNUM SQLNULL STRING_LITERAL INTEGER_LITERAL TIME_NS GEOMETRY VARIANT TIMESTAMP_TZ_NS
          GEOGRAPHY
          """
              .split("\\s"));

  enum Kind {
    FIXED_WIDTH,
    STRING,
    LIST,
    STRUCT
  }

  static VectorLayout of(ByteBuffer vector) {
    ByteBuffer type = NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vector);
    try {
      return of(vector, type, NativeFunction.GET_TYPE_ID);
    } finally {
      NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
    }
  }

  /** Returns the labels of an ENUM vector, and null for any other. */
  static @Nullable List<byte[]> findEnumLabels(ByteBuffer vector) {
    ByteBuffer type = NativeFunction.VECTOR_GET_COLUMN_TYPE.callForBuffer(vector);
    try {
      return getTypeName(type, NativeFunction.GET_TYPE_ID).equals("ENUM")
          ? EnumLayout.readLabels(type)
          : null;
    } finally {
      NativeFunction.DESTROY_LOGICAL_TYPE.call(type);
    }
  }

  private static String getTypeName(ByteBuffer type, NativeFunction typeIdFunction) {
    return TYPE_NAMES.get((Integer) requireNonNull(typeIdFunction.call(type)));
  }

  private static VectorLayout of(
      ByteBuffer vector, ByteBuffer type, NativeFunction typeIdFunction) {
    String name = getTypeName(type, typeIdFunction);
    return switch (name) {
      case "BOOLEAN", "TINYINT", "UTINYINT" -> ofWidth(1);
      case "SMALLINT", "USMALLINT" -> ofWidth(2);
      case "INTEGER", "UINTEGER", "FLOAT", "DATE", "SQLNULL" -> ofWidth(4);
      case "BIGINT", "UBIGINT", "DOUBLE", "TIME", "TIME_NS", "TIME_TZ" -> ofWidth(8);
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> ofWidth(8);
      case "TIMESTAMP_TZ", "TIMESTAMP_TZ_NS" -> ofWidth(8);
      case "HUGEINT", "UHUGEINT", "UUID", "INTERVAL" -> ofWidth(16);
      case "DECIMAL" -> of(vector, type, NativeFunction.DECIMAL_INTERNAL_TYPE);
      case "ENUM" -> of(vector, type, NativeFunction.ENUM_INTERNAL_TYPE);
      case "VARCHAR", "BLOB", "BIT", "BIGNUM", "GEOMETRY", "GEOGRAPHY" ->
          new VectorLayout(Kind.STRING, 0, List.of());
      case "LIST", "MAP" -> ofList(vector, 0);
      case "ARRAY" -> ofList(vector, (int) NativeFunction.ARRAY_TYPE_ARRAY_SIZE.callForLong(type));
      case "STRUCT", "UNION", "VARIANT" ->
          new VectorLayout(
              Kind.STRUCT,
              0,
              LongStream.range(0, NativeFunction.STRUCT_TYPE_CHILD_COUNT.callForLong(type))
                  .mapToObj(index -> of(StructBuffer.getField(vector, index)))
                  .toList());
      default ->
          throw StagewriteException.ofInvalidInput(
              "A value of type %s cannot pass from one query stage to another", name);
    };
  }

  private static VectorLayout ofWidth(int widthBytes) {
    return new VectorLayout(Kind.FIXED_WIDTH, widthBytes, List.of());
  }

  private static VectorLayout ofList(ByteBuffer vector, int arrayLength) {
    return new VectorLayout(
        Kind.LIST, arrayLength, List.of(of(ListBuffer.getElements(vector, arrayLength))));
  }

  /** Returns the bytes of a vector for each row, without the elements of lists and long strings. */
  long getRowBytes() {
    return switch (kind) {
      case FIXED_WIDTH -> size;
      case STRING -> 16;
      case LIST -> size == 0 ? 16 : size * children.get(0).getRowBytes();
      case STRUCT -> children.stream().mapToLong(VectorLayout::getRowBytes).sum();
    };
  }

  boolean containsList() {
    return kind == Kind.LIST || children.stream().anyMatch(VectorLayout::containsList);
  }

  ColumnBuffer createBuffer() {
    return switch (kind) {
      case FIXED_WIDTH -> new FixedWidthBuffer(size);
      case STRING -> new StringColumnBuffer();
      case LIST -> new ListBuffer(children.get(0), size);
      case STRUCT -> new StructBuffer(children.stream().map(VectorLayout::createBuffer).toList());
    };
  }
}
