package dev.stagewrite.spark.parquet;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.util.stream.Stream;
import org.apache.iceberg.FieldMetrics;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.DecimalUtil;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** Encodes the values of one Parquet column. */
final class LeafEncoder {
  private final int fieldId;
  private final String columnName;
  private final ColumnDescriptor descriptor;
  private final PrimitiveTypeName physicalType;
  private final int level;
  private final boolean isJson;

  @SuppressWarnings("NullAway.Init") // Set before the first row of each row group.
  private ColumnChunkWriter writer;

  private long nullCount;
  private long nanCount;
  private long numberCount;
  private double minimum = Double.POSITIVE_INFINITY;
  private double maximum = Double.NEGATIVE_INFINITY;

  LeafEncoder(int fieldId, String columnName, ColumnDescriptor descriptor, boolean isJson) {
    this.isJson = isJson;
    this.fieldId = fieldId;
    this.columnName = columnName;
    this.descriptor = descriptor;
    this.physicalType = descriptor.getPrimitiveType().getPrimitiveTypeName();
    this.level = descriptor.getMaxDefinitionLevel();
  }

  void setWriter(ColumnChunkWriter chunkWriter) {
    writer = chunkWriter;
  }

  void encodeNull(int repetitionLevel, int definitionLevel) {
    if (definitionLevel == level) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' is required, but a row holds NULL", columnName);
    }
    nullCount++;
    writer.appendNull(repetitionLevel, definitionLevel);
  }

  /**
   * Returns the encoder for values of {@code type}, which may differ from {@code columnType} in an
   * append.
   */
  RowEncoder.ValueEncoder createEncoder(DataType type, Type columnType) {
    if (SparkValues.needsConversion(type, columnType, columnName)) {
      return (parent, ordinal, repetition) ->
          encodeNumber(
              SparkValues.convertNumber(parent.get(ordinal, type), columnType, columnName),
              columnType,
              repetition);
    }
    if (type instanceof NullType) {
      return (parent, ordinal, repetition) -> {};
    }
    if (columnType instanceof Types.TimestampNanoType) {
      return (parent, ordinal, repetition) ->
          writer
              .startValue(repetition)
              .appendLong(SparkValues.convertToNanoseconds(parent.getLong(ordinal), columnName));
    }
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
      return this::encodeString;
    }
    return switch (physicalType) {
      case BOOLEAN ->
          (parent, ordinal, repetition) ->
              writer.startValue(repetition).appendBoolean(parent.getBoolean(ordinal));
      case INT32 ->
          (parent, ordinal, repetition) ->
              writer.startValue(repetition).appendInteger(parent.getInt(ordinal));
      case INT64 ->
          (parent, ordinal, repetition) ->
              writer.startValue(repetition).appendLong(parent.getLong(ordinal));
      case DOUBLE ->
          (parent, ordinal, repetition) -> encodeDouble(parent.getDouble(ordinal), repetition);
      case BINARY ->
          (parent, ordinal, repetition) -> {
            byte[] value = parent.getBinary(ordinal);
            writer
                .startValue(repetition)
                .appendBinary(value, Platform.BYTE_ARRAY_OFFSET, value.length);
          };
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

  private void encodeNumber(Number value, Type columnType, int repetitionLevel) {
    Number stored = value instanceof BigDecimal decimal ? decimal.unscaledValue() : value;
    switch (physicalType) {
      case INT32 -> writer.startValue(repetitionLevel).appendInteger(stored.intValue());
      case INT64 -> writer.startValue(repetitionLevel).appendLong(stored.longValue());
      case FLOAT -> encodeFloat(value.floatValue(), repetitionLevel);
      case DOUBLE -> encodeDouble(value.doubleValue(), repetitionLevel);
      default -> {
        Types.DecimalType decimal = (Types.DecimalType) columnType;
        writer
            .startValue(repetitionLevel)
            .appendFixedBytes(
                DecimalUtil.toReusedFixLengthBytes(
                    decimal.precision(),
                    decimal.scale(),
                    (BigDecimal) value,
                    new byte[descriptor.getPrimitiveType().getTypeLength()]));
      }
    }
  }

  private void encodeDouble(double value, int repetitionLevel) {
    updateBounds(value);
    writer.startValue(repetitionLevel).appendLong(Double.doubleToLongBits(value));
  }

  private void encodeInteger(int value, int repetitionLevel) {
    if (physicalType == PrimitiveTypeName.INT64) {
      writer.startValue(repetitionLevel).appendLong(value);
    } else {
      writer.startValue(repetitionLevel).appendInteger(value);
    }
  }

  private void encodeFloat(float value, int repetitionLevel) {
    updateBounds(value);
    if (physicalType == PrimitiveTypeName.DOUBLE) {
      writer.startValue(repetitionLevel).appendLong(Double.doubleToLongBits(value));
    } else {
      writer.startValue(repetitionLevel).appendInteger(Float.floatToIntBits(value));
    }
  }

  private RowEncoder.ValueEncoder createDecimalEncoder(int precision, int scale) {
    if (physicalType == PrimitiveTypeName.INT32) {
      return (parent, ordinal, repetition) ->
          writer
              .startValue(repetition)
              .appendInteger(
                  Math.toIntExact(parent.getDecimal(ordinal, precision, scale).toUnscaledLong()));
    }
    if (physicalType == PrimitiveTypeName.INT64) {
      return (parent, ordinal, repetition) ->
          writer
              .startValue(repetition)
              .appendLong(parent.getDecimal(ordinal, precision, scale).toUnscaledLong());
    }
    byte[] buffer = new byte[descriptor.getPrimitiveType().getTypeLength()];
    return (parent, ordinal, repetition) ->
        writer
            .startValue(repetition)
            .appendFixedBytes(
                DecimalUtil.toReusedFixLengthBytes(
                    precision,
                    scale,
                    parent.getDecimal(ordinal, precision, scale).toJavaBigDecimal(),
                    buffer));
  }

  /** Spark allows any bytes in a string; Parquet readers and Iceberg's bounds require UTF-8. */
  private void encodeString(SpecializedGetters parent, int ordinal, int repetitionLevel) {
    PlainValues values = writer.startValue(repetitionLevel);
    int length;
    if (parent instanceof UnsafeRow row) {
      // Avoids a UTF8String, whose constructor writes volatile fields.
      long offsetAndLength = row.getLong(ordinal);
      length = (int) offsetAndLength;
      values.appendBinary(
          row.getBaseObject(), row.getBaseOffset() + (offsetAndLength >> Integer.SIZE), length);
    } else {
      UTF8String value = parent.getUTF8String(ordinal);
      length = value.numBytes();
      values.appendBinary(value.getBaseObject(), value.getBaseOffset(), length);
    }
    if (!values.endsWithAscii(length) && !parent.getUTF8String(ordinal).isValid()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' holds a string that is not valid UTF-8. Cast it to BINARY, or apply make_valid_utf8",
          columnName);
    }
    if (isJson) {
      JsonChecker.checkText(parent.getUTF8String(ordinal).toString(), columnName);
    }
  }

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
   * Returns the statistics that the Parquet footer lacks. A column with a NaN has no bounds: Spark
   * orders NaN above every number, but would skip the file for {@code column > maximum}.
   */
  Stream<FieldMetrics<?>> getFloatingPointMetrics() {
    if (physicalType != PrimitiveTypeName.FLOAT && physicalType != PrimitiveTypeName.DOUBLE) {
      return Stream.empty();
    }
    long valueCount = nullCount + nanCount + numberCount;
    if (numberCount == 0 || nanCount > 0) {
      return Stream.of(new FieldMetrics<>(fieldId, valueCount, nullCount, nanCount));
    }
    // Iceberg orders -0.0 before 0.0, but SQL filters treat them as equal.
    double lowerBound = minimum == 0 ? -0.0 : minimum;
    double upperBound = maximum == 0 ? 0.0 : maximum;
    return Stream.of(
        physicalType == PrimitiveTypeName.FLOAT
            ? new FieldMetrics<>(
                fieldId, valueCount, nullCount, nanCount, (float) lowerBound, (float) upperBound)
            : new FieldMetrics<>(fieldId, valueCount, nullCount, nanCount, lowerBound, upperBound));
  }
}
