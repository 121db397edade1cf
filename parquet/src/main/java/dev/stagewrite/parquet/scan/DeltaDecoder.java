package dev.stagewrite.parquet.scan;

import java.io.IOException;

/** Decodes {@code DELTA_BINARY_PACKED}. Sums wrap at 64 bits; the caller narrows 32-bit values. */
final class DeltaDecoder {
  private static final int MAXIMUM_BLOCK_LENGTH = 1 << 20;

  private final PageInput input;
  private final byte[] widths;
  private final long[] miniblock;
  private final long valueCount;
  private long undecodedCount;
  private int miniblockIndex;
  private long minimumDelta;
  private int position;
  private int limit;

  DeltaDecoder(PageInput input) throws IOException {
    this.input = input;
    long blockLength = input.readVarint();
    long miniblockCount = input.readVarint();
    valueCount = input.readVarint();
    if (miniblockCount <= 0
        || miniblockCount > blockLength
        || blockLength > MAXIMUM_BLOCK_LENGTH
        || blockLength % (8 * miniblockCount) != 0
        || valueCount < 0) {
      throw new IOException(
          "a page has %d deltas in blocks of %d with %d miniblocks"
              .formatted(valueCount, blockLength, miniblockCount));
    }
    widths = new byte[(int) miniblockCount];
    miniblockIndex = widths.length;
    miniblock = new long[(int) (blockLength / miniblockCount)];
    miniblock[0] = readZigZagVarint();
    limit = valueCount == 0 ? 0 : 1;
    undecodedCount = valueCount - limit;
  }

  long getValueCount() {
    return valueCount;
  }

  void readValues(long[] target, int count) throws IOException {
    for (int start = 0; start < count; ) {
      if (position == limit) {
        decodeMiniblock();
      }
      int length = Math.min(count - start, limit - position);
      System.arraycopy(miniblock, position, target, start, length);
      position += length;
      start += length;
    }
  }

  private long readZigZagVarint() throws IOException {
    long value = input.readVarint();
    return (value >>> 1) ^ -(value & 1);
  }

  private void decodeMiniblock() throws IOException {
    if (undecodedCount == 0) {
      throw new IOException("a page has more rows than its " + valueCount + " deltas");
    }
    if (miniblockIndex == widths.length) {
      minimumDelta = readZigZagVarint();
      int offset = input.consumeBytes(widths.length);
      System.arraycopy(input.getBytes(), offset, widths, 0, widths.length);
      miniblockIndex = 0;
    }
    int width = Byte.toUnsignedInt(widths[miniblockIndex++]);
    if (width > Long.SIZE) {
      throw new IOException("a page has a bit width of " + width);
    }
    long previous = miniblock[limit - 1];
    position = 0;
    limit = (int) Math.min(undecodedCount, miniblock.length);
    undecodedCount -= limit;
    sumDeltas(input.consumeBytes((long) miniblock.length / 8 * width), width, previous);
  }

  private void sumDeltas(int firstOffset, int width, long previous) {
    byte[] bytes = input.getBytes();
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long value = previous;
    for (int index = 0, bit = 0; index < limit; index++, bit += width) {
      int offset = firstOffset + (bit >>> 3);
      long delta = PageInput.getLong(bytes, offset) >>> (bit & 7);
      if (width > 56) {
        delta |= (long) bytes[offset + 8] << 1 << (63 - (bit & 7));
      }
      value += (delta & mask) + minimumDelta;
      miniblock[index] = value;
    }
  }
}
