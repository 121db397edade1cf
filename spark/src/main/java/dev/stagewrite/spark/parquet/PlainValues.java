package dev.stagewrite.spark.parquet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.unsafe.Platform;
import org.jspecify.annotations.Nullable;

/** The non-null values of one page, in Parquet's plain encoding. */
final class PlainValues {
  private static final VarHandle INTEGERS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private final PrimitiveType type;
  private byte[] bytes = new byte[0];
  private int sizeBytes;
  private int booleanCount;

  PlainValues(PrimitiveType type) {
    this.type = type;
  }

  /** Returns the offset of {@code length} new bytes. It may replace {@code bytes}. */
  private int reserveBytes(int length) {
    int offset = sizeBytes;
    sizeBytes = Math.addExact(offset, length);
    if (sizeBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(sizeBytes, bytes.length + bytes.length / 2));
    }
    return offset;
  }

  void appendBoolean(boolean value) {
    int bitIndex = booleanCount++ % Byte.SIZE;
    if (bitIndex == 0) {
      int offset = reserveBytes(1);
      bytes[offset] = 0;
    }
    bytes[sizeBytes - 1] |= (byte) (value ? 1 << bitIndex : 0);
  }

  void appendInteger(int value) {
    int offset = reserveBytes(Integer.BYTES);
    INTEGERS.set(bytes, offset, value);
  }

  void appendLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LONGS.set(bytes, offset, value);
  }

  void appendFixedBytes(byte[] value) {
    int offset = reserveBytes(value.length);
    System.arraycopy(value, 0, bytes, offset, value.length);
  }

  /** Copies a variable-length value from Spark's memory; {@code base} is null off the heap. */
  void appendBinary(@Nullable Object base, long address, int length) {
    appendInteger(length);
    int offset = reserveBytes(length);
    Platform.copyMemory(base, address, bytes, (long) Platform.BYTE_ARRAY_OFFSET + offset, length);
  }

  /** Returns whether the last {@code length} bytes are ASCII. */
  boolean endsWithAscii(int length) {
    int combinedBits = 0;
    for (int offset = sizeBytes - length; offset < sizeBytes; offset++) {
      combinedBits |= bytes[offset];
    }
    return combinedBits >= 0;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns a view that is valid until the next change. */
  BytesInput getBytes() {
    return BytesInput.from(bytes, 0, sizeBytes);
  }

  void clear() {
    sizeBytes = 0;
    booleanCount = 0;
  }

  private int readInteger(int offset) {
    return (int) INTEGERS.get(bytes, offset);
  }

  private long readLong(int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  private Binary readBinary(int offset) {
    return Binary.fromReusedByteArray(bytes, offset + Integer.BYTES, readInteger(offset));
  }

  private int skipBinary(int offset) {
    return offset + Integer.BYTES + readInteger(offset);
  }

  /** Returns the bounds of the values. */
  Statistics<?> computeStatistics() {
    Statistics<?> statistics = Statistics.createStats(type);
    switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> {
        for (int index = 0; index < booleanCount; index++) {
          statistics.updateStats((bytes[index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0);
        }
      }
      case INT32 -> {
        for (int offset = 0; offset < sizeBytes; offset += Integer.BYTES) {
          statistics.updateStats(readInteger(offset));
        }
      }
      case INT64 -> {
        for (int offset = 0; offset < sizeBytes; offset += Long.BYTES) {
          statistics.updateStats(readLong(offset));
        }
      }
      case FLOAT -> {
        for (int offset = 0; offset < sizeBytes; offset += Float.BYTES) {
          statistics.updateStats(Float.intBitsToFloat(readInteger(offset)));
        }
      }
      case DOUBLE -> {
        for (int offset = 0; offset < sizeBytes; offset += Double.BYTES) {
          statistics.updateStats(Double.longBitsToDouble(readLong(offset)));
        }
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        for (int offset = 0; offset < sizeBytes; offset += type.getTypeLength()) {
          statistics.updateStats(Binary.fromReusedByteArray(bytes, offset, type.getTypeLength()));
        }
      }
      case BINARY -> addBinaryBounds(statistics);
      case INT96 -> throw new IllegalStateException("Column " + type + " has no bounds");
    }
    return statistics;
  }

  private void addBinaryBounds(Statistics<?> statistics) {
    int minimumOffset = 0;
    int maximumOffset = 0;
    for (int offset = 0; offset < sizeBytes; offset = skipBinary(offset)) {
      if (compareBinaries(offset, minimumOffset) < 0) {
        minimumOffset = offset;
      } else if (compareBinaries(offset, maximumOffset) > 0) {
        maximumOffset = offset;
      }
    }
    if (sizeBytes > 0) {
      statistics.updateStats(readBinary(minimumOffset));
      statistics.updateStats(readBinary(maximumOffset));
    }
  }

  private int compareBinaries(int leftOffset, int rightOffset) {
    return Arrays.compareUnsigned(
        bytes,
        leftOffset + Integer.BYTES,
        skipBinary(leftOffset),
        bytes,
        rightOffset + Integer.BYTES,
        skipBinary(rightOffset));
  }

  /** Adds the values to {@code dictionary}. Returns false as soon as it exceeds its size limit. */
  boolean addToDictionary(DictionaryValuesWriter dictionary) {
    PrimitiveTypeName typeName = type.getPrimitiveTypeName();
    int offset = 0;
    while (offset < sizeBytes && !dictionary.shouldFallBack()) {
      switch (typeName) {
        case INT32, FLOAT -> {
          dictionary.writeInteger(readInteger(offset));
          offset += Integer.BYTES;
        }
        case INT64, DOUBLE -> {
          dictionary.writeLong(readLong(offset));
          offset += Long.BYTES;
        }
        case BINARY -> {
          dictionary.writeBytes(readBinary(offset));
          offset = skipBinary(offset);
        }
        case BOOLEAN, FIXED_LEN_BYTE_ARRAY, INT96 ->
            throw new IllegalStateException("Column " + type + " has no dictionary encoding");
      }
    }
    return !dictionary.shouldFallBack();
  }
}
