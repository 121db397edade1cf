package dev.stagewrite.parquet.encoder;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing byte array with little-endian writes. It keeps padding after its end, so callers may
 * read and write whole words.
 */
final class ByteSink {
  private static final int PADDING_BYTES = 16;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[PADDING_BYTES];
  private int size;

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  byte[] getBytes() {
    return bytes;
  }

  int getSize() {
    return size;
  }

  void setSize(int size) {
    this.size = size;
  }

  /** Returns the array, with room for {@code length} more bytes. */
  byte[] reserveBytes(int length) {
    int capacity = Math.addExact(size + PADDING_BYTES, length);
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
    }
    return bytes;
  }

  /** Appends the low {@code length} bytes of {@code value}. */
  void writeNumber(long value, int length) {
    setLong(reserveBytes(length), size, value);
    size += length;
  }

  void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), size, length);
    size += length;
  }

  void writeVarint(long value) {
    byte[] target = reserveBytes(10);
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      target[size++] = (byte) (remaining | 0x80);
    }
    target[size++] = (byte) remaining;
  }

  void writeZigZagVarint(long value) {
    writeVarint(value << 1 ^ value >> 63);
  }
}
