package dev.stagewrite.parquet.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * A primitive field of the table, which is one Parquet column.
 *
 * @param index the index among the table's primitive fields, depth first
 * @param name the dotted name, for messages
 * @param path the path in the Parquet schema
 */
record LeafColumn(
    int index,
    int fieldId,
    String name,
    List<String> path,
    Type type,
    int maximumRepetitionLevel,
    int maximumDefinitionLevel) {
  org.apache.parquet.format.Type getPhysicalType() {
    return ParquetSchema.toPhysicalType(type);
  }

  /** Returns true if values are byte strings, and false if they fit a {@code long}. */
  boolean isBinary() {
    return switch (getPhysicalType()) {
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> true;
      default -> false;
    };
  }

  /** Converts a stored number to Iceberg's Java representation. */
  Object toObject(long value) {
    return switch (type.typeId()) {
      case BOOLEAN -> value != 0;
      case INTEGER, DATE -> (int) value;
      case FLOAT -> Float.intBitsToFloat((int) value);
      case DOUBLE -> Double.longBitsToDouble(value);
      case DECIMAL -> BigDecimal.valueOf(value, ((Types.DecimalType) type).scale());
      default -> value;
    };
  }

  /** Converts a stored byte string to Iceberg's Java representation. */
  Object toObject(byte[] value) {
    return type.typeId() == Type.TypeID.STRING
        ? new String(value, UTF_8)
        : Conversions.fromByteBuffer(type, ByteBuffer.wrap(value));
  }

  StagewriteException refuseValue(String description) {
    return StagewriteException.ofInvalidInput(
        "Column '%s' has %s, which Iceberg's type %s cannot store", name, description, type);
  }
}
