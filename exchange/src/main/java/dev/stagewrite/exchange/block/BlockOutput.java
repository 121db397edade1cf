package dev.stagewrite.exchange.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growing array of encoded bytes. It has padding after its end, so whole words can be written.
 */
public final class BlockOutput {
  static final int PADDING_BYTES = 48;

  /** Set in the first byte of packed numbers that are differences of consecutive values. */
  static final int DELTA_FLAG = 0x80;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** The number of leading values from which the use of differences is decided. */
  private static final int SAMPLE_COUNT = 16;

  private byte[] bytes = new byte[PADDING_BYTES];
  private int size;

  // The frame of the numbers that were measured last.
  private long measuredMinimum;
  private int measuredWidth;

  public byte[] getBytes() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  void setSize(int size) {
    this.size = size;
  }

  /** Returns a copy of the content. */
  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Returns the array, with capacity for {@code length} more bytes. */
  byte[] reserveBytes(int length) {
    int capacity = Math.addExact(size + PADDING_BYTES, length);
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, bytes.length + bytes.length / 2));
    }
    return bytes;
  }

  void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveBytes(length), size, length);
    size += length;
  }

  /** Appends an unsigned LEB128 number. */
  public void writeVarint(long value) {
    byte[] target = reserveBytes(0);
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      target[size++] = (byte) (remaining | 0x80);
    }
    target[size++] = (byte) remaining;
  }

  private void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /**
   * Appends the first {@code count} of {@code values}, or their differences, as bit-packed offsets
   * from their minimum. It overwrites {@code values}.
   */
  void writeNumbers(long[] values, int count) {
    if (count == 0) {
      return;
    }
    long first = values[0];
    boolean isDelta = count > SAMPLE_COUNT && prefersDifferences(values, count);
    if (isDelta) {
      for (int index = 0; index < count - 1; index++) {
        values[index] = values[index + 1] - values[index];
      }
    } else {
      measureValues(values, count);
    }
    int packedCount = isDelta ? count - 1 : count;
    long minimum = measuredMinimum;
    int bitWidth = measuredWidth;
    reserveBytes(0)[size++] = (byte) (isDelta ? bitWidth | DELTA_FLAG : bitWidth);
    writeSignedVarint(minimum);
    if (isDelta) {
      writeSignedVarint(first);
    }
    if (bitWidth > 0) {
      packBits(values, packedCount, minimum, bitWidth);
    }
  }

  /** Appends what {@link #writeNumbers} would for {@code count} copies of {@code value}. */
  void writeConstant(long value, int count) {
    if (count > 0) {
      reserveBytes(0)[size++] = 0;
      writeSignedVarint(value);
    }
  }

  /** One unaligned read of 8 bytes must hold a whole value, so widths above 56 are rounded up. */
  private static int computeBitWidth(long range) {
    int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(range);
    return bitWidth > 56 ? Long.SIZE : bitWidth;
  }

  /** The distance of the first value from the last is a lower bound of the values' range. */
  private boolean prefersDifferences(long[] values, int count) {
    int bitWidth = computeBitWidth(Math.abs(values[count - 1] - values[0]));
    return measureDifferences(values, SAMPLE_COUNT, bitWidth)
        && measureDifferences(values, count, bitWidth);
  }

  /** Returns false as soon as the differences need {@code widthLimit} bits. */
  private boolean measureDifferences(long[] values, int count, int widthLimit) {
    long minimum = values[1] - values[0];
    long maximum = minimum;
    for (int index = 2; index < count; index++) {
      long difference = values[index] - values[index - 1];
      if (difference < minimum || difference > maximum) {
        minimum = Math.min(minimum, difference);
        maximum = Math.max(maximum, difference);
        if (computeBitWidth(maximum - minimum) >= widthLimit) {
          return false;
        }
      }
    }
    measuredMinimum = minimum;
    measuredWidth = computeBitWidth(maximum - minimum);
    return measuredWidth < widthLimit;
  }

  /** Compares pairs, which halves the chains of dependent instructions. */
  private void measureValues(long[] values, int count) {
    long minimum = values[count - 1];
    long maximum = minimum;
    long otherMinimum = minimum;
    long otherMaximum = minimum;
    for (int index = 0; index < count - 1; index += 2) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
      otherMinimum = Math.min(otherMinimum, values[index + 1]);
      otherMaximum = Math.max(otherMaximum, values[index + 1]);
    }
    measuredMinimum = Math.min(minimum, otherMinimum);
    measuredWidth = computeBitWidth(Math.max(maximum, otherMaximum) - measuredMinimum);
  }

  private void packBits(long[] values, int count, long minimum, int bitWidth) {
    int length = Math.toIntExact(((long) count * bitWidth + 7) >>> 3);
    byte[] target = reserveBytes(length);
    int position = size;
    if (bitWidth == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LONGS.set(target, position + Long.BYTES * index, values[index] - minimum);
      }
    } else {
      int groupedCount = bitWidth > 28 ? 0 : count & ~7;
      if (bitWidth <= 14) {
        packQuadruples(values, groupedCount, minimum, bitWidth);
      } else {
        packPairs(values, groupedCount, minimum, bitWidth);
      }
      position += groupedCount / Byte.SIZE * bitWidth;
      long pendingBits = 0;
      int pendingCount = 0;
      for (int index = groupedCount; index < count; index++) {
        pendingBits |= (values[index] - minimum) << pendingCount;
        pendingCount += bitWidth;
        LONGS.set(target, position, pendingBits);
        position += pendingCount >>> 3;
        pendingBits >>>= pendingCount & ~7;
        pendingCount &= 7;
      }
    }
    size += length;
  }

  /** Packs four values in each step. One subtraction removes the minimum from all of them. */
  private void packQuadruples(long[] values, int count, long minimum, int bitWidth) {
    byte[] target = bytes;
    long factor = 1L << bitWidth;
    long minimums = minimum * (1 + factor) * (1 + factor * factor);
    int position = size;
    long pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < count; index += 4) {
      long word =
          values[index]
              + factor
                  * (values[index + 1] + factor * (values[index + 2] + factor * values[index + 3]));
      pendingBits |= (word - minimums) << pendingCount;
      pendingCount += 4 * bitWidth;
      LONGS.set(target, position, pendingBits);
      position += pendingCount >>> 3;
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
  }

  private void packPairs(long[] values, int count, long minimum, int bitWidth) {
    byte[] target = bytes;
    long minimums = minimum + (minimum << bitWidth);
    int position = size;
    long pendingBits = 0;
    int pendingCount = 0;
    for (int index = 0; index < count; index += 2) {
      pendingBits |= (values[index] + (values[index + 1] << bitWidth) - minimums) << pendingCount;
      pendingCount += 2 * bitWidth;
      LONGS.set(target, position, pendingBits);
      position += pendingCount >>> 3;
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
  }
}
