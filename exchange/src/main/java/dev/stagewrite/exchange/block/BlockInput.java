package dev.stagewrite.exchange.block;

import java.util.Arrays;

/** Reads what a {@link BlockOutput} wrote. The caller has verified the checksum of the bytes. */
public final class BlockInput {
  private final byte[] bytes;
  private int position;

  /** {@code bytes} must have {@link BlockOutput#PADDING_BYTES} after any packed numbers. */
  public BlockInput(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Returns whether the array has unread bytes. */
  public boolean hasRemaining() {
    return position < bytes.length;
  }

  /** Skips {@code length} bytes, and returns the offset of the first. */
  int skipBytes(int length) {
    position += length;
    return position - length;
  }

  /** Reads an unsigned LEB128 number. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private long readSignedVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads {@code count} packed numbers into {@code target} from index {@code start}. */
  void readNumbers(long[] target, int start, int count) {
    if (count == 0) {
      return;
    }
    int header = bytes[position++] & 0xff;
    int bitWidth = header & ~BlockOutput.DELTA_FLAG;
    long minimum = readSignedVarint();
    if (header == bitWidth) {
      unpackBits(target, start, count, minimum, bitWidth);
      return;
    }
    long value = readSignedVarint();
    target[start] = value;
    unpackBits(target, start + 1, count - 1, minimum, bitWidth);
    for (int index = start + 1; index < start + count; index++) {
      value += target[index];
      target[index] = value;
    }
  }

  private void unpackBits(long[] target, int start, int count, long minimum, int bitWidth) {
    if (bitWidth == 0) {
      Arrays.fill(target, start, start + count, minimum);
      return;
    }
    byte[] source = bytes;
    long mask = -1L >>> (Long.SIZE - bitWidth);
    long bitOffset = 8L * position;
    int groupedEnd = bitWidth > 14 ? start : start + (count & ~3);
    for (int index = start; index < groupedEnd; index += 4) {
      long word = (long) BlockOutput.LONGS.get(source, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
      target[index] = minimum + (word & mask);
      word >>>= bitWidth;
      target[index + 1] = minimum + (word & mask);
      word >>>= bitWidth;
      target[index + 2] = minimum + (word & mask);
      target[index + 3] = minimum + ((word >>> bitWidth) & mask);
      bitOffset += 4L * bitWidth;
    }
    for (int index = groupedEnd; index < start + count; index++) {
      long word = (long) BlockOutput.LONGS.get(source, (int) (bitOffset >>> 3));
      target[index] = minimum + ((word >>> (bitOffset & 7)) & mask);
      bitOffset += bitWidth;
    }
    position = (int) ((bitOffset + 7) >>> 3);
  }
}
