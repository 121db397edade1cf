package dev.stagewrite.spark.task;

import dev.stagewrite.spark.parquet.SparkValues;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Presents a Spark row to Iceberg's partition transforms, in the table's column order. */
final class RowStruct implements StructLike {
  private final List<Types.NestedField> fields;
  private final StructType sparkType;
  private final int[] ordinals;
  private InternalRow row = InternalRow.empty();

  RowStruct(Types.StructType type, StructType sparkType) {
    this.fields = type.fields();
    this.sparkType = sparkType;
    this.ordinals =
        fields.stream()
            .mapToInt(field -> SparkValues.findOrdinal(sparkType, field.name()))
            .toArray();
  }

  RowStruct wrapRow(InternalRow newRow) {
    row = newRow;
    return this;
  }

  @Override
  public int size() {
    return ordinals.length;
  }

  @Override
  public <T> @Nullable T get(int index, Class<T> javaClass) {
    int ordinal = ordinals[index];
    if (row.isNullAt(ordinal)) {
      return null;
    }
    DataType valueType = sparkType.fields()[ordinal].dataType();
    Type type = fields.get(index).type();
    Object value = row.get(ordinal, valueType);
    String name = fields.get(index).name();
    if (SparkValues.needsConversion(valueType, type, name)) {
      return javaClass.cast(SparkValues.convertNumber(value, type, name));
    }
    return javaClass.cast(
        switch (type.typeId()) {
          case INTEGER -> Integer.valueOf(((Number) value).intValue());
          case LONG -> Long.valueOf(((Number) value).longValue());
          case DOUBLE -> Double.valueOf(((Number) value).doubleValue());
          case TIMESTAMP_NANO -> Long.valueOf(SparkValues.convertToNanoseconds((Long) value, name));
          case STRING -> value.toString();
          case BINARY -> ByteBuffer.wrap(((byte[]) value).clone());
          case DECIMAL -> ((Decimal) value).toJavaBigDecimal();
          case STRUCT ->
              new RowStruct(type.asStructType(), (StructType) valueType)
                  .wrapRow((InternalRow) value);
          default -> value;
        });
  }

  @Override
  public <T> void set(int index, T value) {
    throw new UnsupportedOperationException("RowStruct is read-only");
  }
}
