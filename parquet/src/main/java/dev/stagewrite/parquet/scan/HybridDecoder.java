package dev.stagewrite.parquet.scan;

import java.io.IOException;
import java.util.Arrays;

/** Decodes Parquet's hybrid of run-length encoding and bit packing. */
final class HybridDecoder {
  private final PageInput input;
  private final int width;
  private long remainingRunLength;
  private boolean isPacked;
  private int repeatedValue;

  /** The bits that were consumed of the byte at the input's position. */
  private int bitOffset;

  HybridDecoder(PageInput input, int width) throws IOException {
    if (width > Integer.SIZE) {
      throw new IOException("a page has a bit width of " + width);
    }
    this.input = input;
    this.width = width;
  }

  /** Returns a decoder of plain booleans, which are one packed run without a header. */
  static HybridDecoder ofPackedBits(PageInput input) throws IOException {
    HybridDecoder decoder = new HybridDecoder(input, 1);
    decoder.isPacked = true;
    decoder.remainingRunLength = Long.MAX_VALUE;
    return decoder;
  }

  /** Skips {@code count} values and returns true if they are one run of {@code value}. */
  boolean skipRun(int value, int count) throws IOException {
    startRun();
    if (isPacked || repeatedValue != value || remainingRunLength < count) {
      return false;
    }
    remainingRunLength -= count;
    return true;
  }

  void readValues(int[] target, int count) throws IOException {
    for (int start = 0; start < count; ) {
      startRun();
      int end = start + (int) Math.min(remainingRunLength, count - start);
      if (isPacked) {
        unpackValues(target, start, end);
      } else {
        Arrays.fill(target, start, end, repeatedValue);
      }
      remainingRunLength -= end - start;
      start = end;
    }
  }

  /**
   * Consumes {@code count} values, but sets {@code target} only at the first {@code selectedCount}
   * of the ascending {@code rows}. Returns whether those values are from 0 to {@code maximum}.
   */
  boolean readSelectedValues(int[] target, int count, int[] rows, int selectedCount, int maximum)
      throws IOException {
    int signs = 0;
    for (int start = 0, position = 0; start < count; ) {
      startRun();
      int end = start + (int) Math.min(remainingRunLength, count - start);
      if (isPacked) {
        int endBit = bitOffset + (end - start) * width;
        input.requireBytes((endBit + 7) / 8);
        byte[] bytes = input.getBytes();
        int offset = input.getPosition();
        int originBit = bitOffset - start * width;
        long mask = (1L << width) - 1;
        for (int row; position < selectedCount && (row = rows[position]) < end; position++) {
          int bit = originBit + row * width;
          int value = (int) ((PageInput.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask);
          target[row] = value;
          signs |= value | (maximum - value);
        }
        input.setPosition(offset + endBit / 8);
        bitOffset = endBit % 8;
      } else {
        for (; position < selectedCount && rows[position] < end; position++) {
          target[rows[position]] = repeatedValue;
          signs |= repeatedValue | (maximum - repeatedValue);
        }
      }
      remainingRunLength -= end - start;
      start = end;
    }
    return signs >= 0;
  }

  private void startRun() throws IOException {
    while (remainingRunLength == 0) {
      long header = input.readVarint();
      if (header >>> Integer.SIZE != 0) {
        throw new IOException("a run has the header " + header);
      }
      isPacked = (header & 1) != 0;
      remainingRunLength = (header >>> 1) * (isPacked ? 8 : 1);
      repeatedValue = isPacked ? 0 : input.readInteger((width + 7) / 8);
      if (Integer.toUnsignedLong(repeatedValue) >>> width != 0) {
        throw new IOException(
            "a run of bit width "
                + width
                + " has the value "
                + Integer.toUnsignedLong(repeatedValue));
      }
    }
  }

  private void unpackValues(int[] target, int start, int end) throws IOException {
    input.requireBytes((bitOffset + (long) (end - start) * width + 7) / 8);
    byte[] bytes = input.getBytes();
    int offset = input.getPosition();
    int bit = bitOffset;
    for (int index = start; index < end; ) {
      int groupCount = (end - index) / 8;
      if (bit == 0 && groupCount > 0 && width <= 28) {
        if (width <= 16) {
          unpackGroups(bytes, offset, width, target, index, groupCount);
        } else {
          unpackPairs(bytes, offset, width, target, index, 4 * groupCount);
        }
        index += 8 * groupCount;
        offset += width * groupCount;
      } else {
        target[index++] = (int) ((PageInput.getLong(bytes, offset) >>> bit) & ((1L << width) - 1));
        offset += (bit + width) >>> 3;
        bit = (bit + width) & 7;
      }
    }
    input.setPosition(offset);
    bitOffset = bit;
  }

  /** Unpacks two values with each load. */
  private static void unpackPairs(
      byte[] bytes, int offset, int width, int[] target, int start, int pairCount) {
    int mask = (1 << width) - 1;
    for (int index = start, bit = 0; index < start + 2 * pairCount; index += 2, bit += 2 * width) {
      long pair = PageInput.getLong(bytes, offset + (bit >>> 3)) >>> (bit & 7);
      target[index] = (int) pair & mask;
      target[index + 1] = (int) (pair >>> width) & mask;
    }
  }

  /** Unpacks groups of eight values, which fill whole bytes, with two loads for each group. */
  private static void unpackGroups(
      byte[] bytes, int firstOffset, int width, int[] target, int start, int groupCount) {
    int mask = (1 << width) - 1;
    int offset = firstOffset;
    for (int index = start; index < start + 8 * groupCount; index += 8, offset += width) {
      long low = PageInput.getLong(bytes, offset);
      long high = PageInput.getLong(bytes, offset + (width >>> 1)) >>> (4 * (width & 1));
      target[index] = (int) low & mask;
      target[index + 1] = (int) (low >>> width) & mask;
      target[index + 2] = (int) (low >>> (2 * width)) & mask;
      target[index + 3] = (int) (low >>> (3 * width)) & mask;
      target[index + 4] = (int) high & mask;
      target[index + 5] = (int) (high >>> width) & mask;
      target[index + 6] = (int) (high >>> (2 * width)) & mask;
      target[index + 7] = (int) (high >>> (3 * width)) & mask;
    }
  }
}
