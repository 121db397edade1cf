package dev.stagewrite.spark.parquet;

import dev.stagewrite.core.StagewriteException;
import java.util.stream.Stream;
import org.apache.iceberg.FieldMetrics;
import org.apache.iceberg.util.DecimalUtil;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.unsafe.types.UTF8String;

/** Encodes the values of one Parquet column. */
final class LeafEncoder {
  private final int fieldId;
  private final String columnName;
  private final ColumnDescriptor descriptor;
  private final PrimitiveTypeName physicalType;
  private final int level;

  @SuppressWarnings("NullAway.Init") // Set before the first row of each row group.
  private ColumnWriter writer;

  private long nullCount;
  private long nanCount;
  private long numberCount;
  private double minimum = Double.POSITIVE_INFINITY;
  private double maximum = Double.NEGATIVE_INFINITY;

  LeafEncoder(int fieldId, String columnName, ColumnDescriptor descriptor) {
    this.fieldId = fieldId;
    this.columnName = columnName;
    this.descriptor = descriptor;
    this.physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
    this.level = descriptor.getMaxDefinitionLevel();
  }

  void setColumnStore(ColumnWriteStore store) {
    writer = store.getColumnWriter(descriptor);
  }

  void encodeNull(int repetitionLevel, int definitionLevel) {
    if (definitionLevel == level) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is required, but a row holds NULL", columnName);
    }
    nullCount++;
    writer.writeNull(repetitionLevel, definitionLevel);
  }

  /**
   * Returns the encoder for values of {@code type}, which may be narrower than the column in an
   * append.
   */
  RowEncoder.ValueEncoder createEncoder(DataType type) {
    if (type instanceof DecimalType decimal) {
      return createDecimalEncoder(decimal.precision(), decimal.scale());
    }
    if (type instanceof ByteType) {
      return (parent, ordinal, repetition) -> encodeInteger(parent.getByte(ordinal), repetition);
    }
    if (type instanceof ShortType) {
      return (parent, ordinal, repetition) -> encodeInteger(parent.getShort(ordinal), repetition);
    }
    if (type instanceof IntegerType) {
      return (parent, ordinal, repetition) -> encodeInteger(parent.getInt(ordinal), repetition);
    }
    if (type instanceof FloatType) {
      return (parent, ordinal, repetition) -> encodeFloat(parent.getFloat(ordinal), repetition);
    }
    if (type instanceof StringType) {
      return (parent, ordinal, repetition) ->
          encodeString(parent.getUTF8String(ordinal), repetition);
    }
    return switch (physicalType) {
      case BOOLEAN ->
          (parent, ordinal, repetition) ->
              writer.write(parent.getBoolean(ordinal), repetition, level);
      case INT32 ->
          (parent, ordinal, repetition) -> writer.write(parent.getInt(ordinal), repetition, level);
      case INT64 ->
          (parent, ordinal, repetition) -> writer.write(parent.getLong(ordinal), repetition, level);
      case DOUBLE ->
          (parent, ordinal, repetition) -> {
            double value = parent.getDouble(ordinal);
            updateBounds(value);
            writer.write(value, repetition, level);
          };
      case BINARY ->
          (parent, ordinal, repetition) ->
              writer.write(
                  Binary.fromReusedByteArray(parent.getBinary(ordinal)), repetition, level);
      case FLOAT, INT96, FIXED_LEN_BYTE_ARRAY ->
          throw new IllegalArgumentException(
              "Column '"
                  + columnName
                  + "' of type "
                  + type.sql()
                  + " cannot be encoded as "
                  + physicalType);
    };
  }

  private void encodeInteger(int value, int repetitionLevel) {
    if (physicalType == PrimitiveTypeName.INT64) {
      writer.write((long) value, repetitionLevel, level);
    } else {
      writer.write(value, repetitionLevel, level);
    }
  }

  private void encodeFloat(float value, int repetitionLevel) {
    updateBounds(value);
    if (physicalType == PrimitiveTypeName.DOUBLE) {
      writer.write((double) value, repetitionLevel, level);
    } else {
      writer.write(value, repetitionLevel, level);
    }
  }

  private RowEncoder.ValueEncoder createDecimalEncoder(int precision, int scale) {
    if (physicalType == PrimitiveTypeName.INT32) {
      return (parent, ordinal, repetition) ->
          writer.write(
              Math.toIntExact(parent.getDecimal(ordinal, precision, scale).toUnscaledLong()),
              repetition,
              level);
    }
    if (physicalType == PrimitiveTypeName.INT64) {
      return (parent, ordinal, repetition) ->
          writer.write(
              parent.getDecimal(ordinal, precision, scale).toUnscaledLong(), repetition, level);
    }
    byte[] buffer = new byte[descriptor.getPrimitiveType().getTypeLength()];
    return (parent, ordinal, repetition) ->
        writer.write(
            Binary.fromReusedByteArray(
                DecimalUtil.toReusedFixLengthBytes(
                    precision,
                    scale,
                    parent.getDecimal(ordinal, precision, scale).toJavaBigDecimal(),
                    buffer)),
            repetition,
            level);
  }

  /** Spark allows any bytes in a string; Parquet readers and Iceberg's bounds require UTF-8. */
  private void encodeString(UTF8String value, int repetitionLevel) {
    byte[] bytes = value.getBytes();
    int combinedBits = 0;
    for (byte item : bytes) {
      combinedBits |= item;
    }
    if (combinedBits < 0 && !value.isValid()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' holds a string that is not valid UTF-8. Cast it to BINARY, or apply make_valid_utf8",
          columnName);
    }
    writer.write(Binary.fromReusedByteArray(bytes), repetitionLevel, level);
  }

  /** {@code Math.min} and {@code Math.max} order -0.0 before 0.0, as Iceberg does. */
  private void updateBounds(double value) {
    if (Double.isNaN(value)) {
      nanCount++;
    } else {
      numberCount++;
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
  }

  /**
   * Returns the statistics that the Parquet footer lacks: the NaN count, and bounds without NaN.
   */
  Stream<FieldMetrics<?>> getFloatingPointMetrics() {
    if (physicalType != PrimitiveTypeName.FLOAT && physicalType != PrimitiveTypeName.DOUBLE) {
      return Stream.empty();
    }
    long valueCount = nullCount + nanCount + numberCount;
    if (numberCount == 0) {
      return Stream.of(new FieldMetrics<>(fieldId, valueCount, nullCount, nanCount));
    }
    return Stream.of(
        physicalType == PrimitiveTypeName.FLOAT
            ? new FieldMetrics<>(
                fieldId, valueCount, nullCount, nanCount, (float) minimum, (float) maximum)
            : new FieldMetrics<>(fieldId, valueCount, nullCount, nanCount, minimum, maximum));
  }
}
