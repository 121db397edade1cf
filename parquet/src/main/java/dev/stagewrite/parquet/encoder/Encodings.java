package dev.stagewrite.parquet.encoder;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Parquet's value encodings. */
final class Encodings {
  private static final int RUN_LENGTH = 64;
  private static final int RUN_PROBE_COUNT = 512;
  private static final int MINIBLOCK_LENGTH = 64;
  private static final int MINIBLOCK_COUNT = 4;
  private static final int BLOCK_LENGTH = MINIBLOCK_LENGTH * MINIBLOCK_COUNT;

  private Encodings() {}

  static int getBitWidth(long value) {
    return 64 - Long.numberOfLeadingZeros(value);
  }

  /**
   * Packs {@code count} values minus {@code base}, least significant bit first, and pads the last
   * byte.
   */
  static void packBits(long[] values, int start, int count, long base, int width, ByteSink sink) {
    int length = Math.toIntExact(((long) count * width + 7) / 8);
    byte[] target = sink.reserveBytes(length);
    int offset = sink.getSize();
    int index = start;
    int end = start + count;
    // Eight values fill whole bytes, so groups of eight are independent and need no branch.
    if (width <= 16) {
      for (; index + 8 <= end; index += 8, offset += width) {
        long low =
            joinPair(values, index, base, width)
                | joinPair(values, index + 2, base, width) << (2 * width);
        long high =
            joinPair(values, index + 4, base, width)
                | joinPair(values, index + 6, base, width) << (2 * width);
        writePair(target, offset, low, high, 4 * width);
      }
    } else if (width <= 30) {
      int halfBits = 4 * width;
      for (; index + 8 <= end; index += 8, offset += width) {
        long second = joinPair(values, index + 2, base, width);
        writePair(target, offset, joinPair(values, index, base, width), second, 2 * width);
        int carryBits = halfBits & 7;
        long third =
            joinPair(values, index + 4, base, width) << carryBits
                | second >>> (2 * width - carryBits);
        writePair(
            target,
            offset + halfBits / 8,
            third,
            joinPair(values, index + 6, base, width),
            2 * width + carryBits);
      }
    }
    long word = 0;
    int usedBits = 0;
    for (; index < end; index++) {
      long value = values[index] - base;
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= 64) {
        ByteSink.setLong(target, offset, word);
        offset += 8;
        usedBits -= 64;
        word = usedBits == 0 ? 0 : value >>> (width - usedBits);
      }
    }
    ByteSink.setLong(target, offset, word);
    sink.setSize(sink.getSize() + length);
  }

  private static long joinPair(long[] values, int index, long base, int width) {
    return (values[index] - base) | (values[index + 1] - base) << width;
  }

  /** Writes the 128-bit number {@code low + (high << shift)}, for a {@code shift} from 1 to 64. */
  private static void writePair(byte[] target, int offset, long low, long high, int shift) {
    ByteSink.setLong(target, offset, low | high << 1 << (shift - 1));
    ByteSink.setLong(target, offset + 8, high >>> (64 - shift));
  }

  /** Writes the ids of a dictionary with {@code distinctCount} entries. */
  static void writeIds(long[] ids, int count, int distinctCount, ByteSink sink) {
    int width = getBitWidth(Math.max(1, distinctCount - 1));
    sink.writeNumber(width, 1);
    if (!hasFewRuns(ids, Math.min(count, RUN_PROBE_COUNT), width)
        || !hasFewRuns(ids, count, width)) {
      writeHybrid(ids, count, width, sink);
      return;
    }
    for (int start = 0; start < count; ) {
      int end = findRunEnd(ids, start, count);
      writeRepeatedRun(ids[start], end - start, width, sink);
      start = end;
    }
  }

  /** Returns whether runs of any length are clearly smaller than packed values. */
  private static boolean hasFewRuns(long[] values, int count, int width) {
    long runCount = 1;
    for (int index = 1; index < count; index++) {
      runCount += -(values[index] ^ values[index - 1]) >>> 63;
    }
    return runCount * (1 + (width + 7) / 8) * 8 < 0.75 * count * width;
  }

  private static int findRunEnd(long[] values, int start, int count) {
    int end = start + 1;
    while (end < count && values[end] == values[start]) {
      end++;
    }
    return end;
  }

  /**
   * Writes the hybrid of run-length encoding and bit packing. Runs start at multiples of 64 values.
   */
  static void writeHybrid(long[] values, int count, int width, ByteSink sink) {
    int packedStart = 0;
    for (int start = 0; start < count; ) {
      int end = findRunEnd(values, start, count);
      end = end == count ? end : end - end % RUN_LENGTH;
      if (end == start) {
        start += RUN_LENGTH;
        continue;
      }
      writePackedRun(values, packedStart, start - packedStart, width, sink);
      writeRepeatedRun(values[start], end - start, width, sink);
      start = end;
      packedStart = end;
    }
    writePackedRun(values, packedStart, count - packedStart, width, sink);
  }

  /** As {@link #writeHybrid}, for values of one byte, of which it takes eight at a time. */
  static void writeLevels(ByteSink levels, int width, ByteSink sink) {
    byte[] bytes = levels.getBytes();
    int count = levels.getSize();
    ByteSink.setLong(bytes, count, 0);
    int packedStart = 0;
    for (int start = 0; start < count; start += RUN_LENGTH) {
      long repeated = bytes[start] * 0x0101010101010101L;
      int end = start;
      while (end + 8 <= count && ByteSink.getLong(bytes, end) == repeated) {
        end += 8;
      }
      if (end - start >= RUN_LENGTH) {
        writePackedLevels(bytes, packedStart, start, width, sink);
        writeRepeatedRun(bytes[start], end - start, width, sink);
        packedStart = end;
        start = end - RUN_LENGTH;
      }
    }
    writePackedLevels(bytes, packedStart, count, width, sink);
  }

  private static void writePackedLevels(
      byte[] levels, int start, int end, int width, ByteSink sink) {
    int groupCount = (end - start + 7) / 8;
    if (groupCount == 0) {
      return;
    }
    sink.writeVarint((long) groupCount << 1 | 1);
    byte[] target = sink.reserveBytes(groupCount * width);
    int offset = sink.getSize();
    for (int index = start; index < end; index += 8, offset += width) {
      long word = ByteSink.getLong(levels, index);
      word = (word & 0x00ff00ff00ff00ffL) | (word >>> 8 & 0x00ff00ff00ff00ffL) << width;
      word = (word & 0x0000ffff0000ffffL) | (word >>> 16 & 0x0000ffff0000ffffL) << (2 * width);
      ByteSink.setLong(target, offset, (word & 0xffffffffL) | (word >>> 32) << (4 * width));
    }
    sink.setSize(offset);
  }

  static void writeRepeatedRun(long value, int count, int width, ByteSink sink) {
    sink.writeVarint((long) count << 1);
    sink.writeNumber(value, (width + 7) / 8);
  }

  private static void writePackedRun(
      long[] values, int start, int count, int width, ByteSink sink) {
    if (count > 0) {
      int groupCount = (count + 7) / 8;
      sink.writeVarint((long) groupCount << 1 | 1);
      int end = sink.getSize() + groupCount * width;
      packBits(values, start, count, 0, width, sink);
      while (sink.getSize() < end) {
        sink.writeNumber(0, 1);
      }
    }
  }

  /**
   * Writes {@code DELTA_BINARY_PACKED}. With {@code isInt32}, differences wrap at 32 bits, as
   * readers require.
   */
  static void writeDeltas(long[] values, int count, boolean isInt32, ByteSink sink) {
    sink.writeVarint(BLOCK_LENGTH);
    sink.writeVarint(MINIBLOCK_COUNT);
    sink.writeVarint(count);
    sink.writeZigZagVarint(values[0]);
    long[] deltas = new long[BLOCK_LENGTH];
    for (int start = 1; start < count; start += BLOCK_LENGTH) {
      int length = Math.min(BLOCK_LENGTH, count - start);
      long minimum = computeDeltas(values, start, length, isInt32, deltas);
      Arrays.fill(deltas, length, BLOCK_LENGTH, minimum);
      sink.writeZigZagVarint(minimum);
      int widthsOffset = sink.getSize();
      sink.writeNumber(0, MINIBLOCK_COUNT);
      for (int miniblock = 0; miniblock * MINIBLOCK_LENGTH < length; miniblock++) {
        int width = findBitWidth(deltas, miniblock * MINIBLOCK_LENGTH, minimum);
        sink.getBytes()[widthsOffset + miniblock] = (byte) width;
        if (width > 0) {
          packBits(deltas, miniblock * MINIBLOCK_LENGTH, MINIBLOCK_LENGTH, minimum, width, sink);
        }
      }
    }
  }

  /** Returns the smallest of the differences. */
  private static long computeDeltas(
      long[] values, int start, int length, boolean isInt32, long[] deltas) {
    long minimum = Long.MAX_VALUE;
    long previous = values[start - 1];
    for (int index = 0; index < length; index++) {
      long value = values[start + index];
      long delta = isInt32 ? (int) (value - previous) : value - previous;
      previous = value;
      deltas[index] = delta;
      minimum = Math.min(minimum, delta);
    }
    return minimum;
  }

  private static int findBitWidth(long[] deltas, int start, long minimum) {
    long bits = 0;
    // Unrolled, because C2's vectorized form of this reduction is slower than scalar code.
    for (int index = start; index < start + MINIBLOCK_LENGTH; index += 4) {
      bits |=
          (deltas[index] - minimum)
              | (deltas[index + 1] - minimum)
              | (deltas[index + 2] - minimum)
              | (deltas[index + 3] - minimum);
    }
    return getBitWidth(bits);
  }

  /** Writes the bytes of each string, after its 4-byte length if {@code hasLengths}. */
  static void writeStrings(ValueBuffer values, boolean hasLengths, ByteSink sink) {
    byte[] target = sink.reserveBytes(Math.toIntExact(values.getSizeBytes()));
    int offset = sink.getSize();
    if (hasLengths) {
      offset = values.copyWithLengths(target, offset);
    } else {
      for (int index = 0; index < values.getCount(); index++) {
        offset = values.copyString(index, target, offset);
      }
    }
    sink.setSize(offset);
  }

  static void writePlain(ValueBuffer values, org.apache.parquet.format.Type type, ByteSink sink) {
    switch (type) {
      case BYTE_ARRAY -> writeStrings(values, true, sink);
      case FIXED_LEN_BYTE_ARRAY -> writeStrings(values, false, sink);
      case BOOLEAN -> packBits(values.getWords(), 0, values.getCount(), 0, 1, sink);
      case INT32, FLOAT -> writeNumbers(values, 4, sink);
      default -> writeNumbers(values, 8, sink);
    }
  }

  private static void writeNumbers(ValueBuffer values, int widthBytes, ByteSink sink) {
    int count = values.getCount();
    long[] words = values.getWords();
    byte[] target = sink.reserveBytes(count * widthBytes);
    int offset = sink.getSize();
    if (widthBytes == Long.BYTES) {
      ByteBuffer.wrap(target, offset, count * widthBytes)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .put(words, 0, count);
    } else {
      for (int index = 0; index < count; index++) {
        ByteSink.setLong(target, offset + Integer.BYTES * index, words[index]);
      }
    }
    sink.setSize(offset + count * widthBytes);
  }
}
