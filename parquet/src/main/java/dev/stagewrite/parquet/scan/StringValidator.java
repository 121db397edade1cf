package dev.stagewrite.parquet.scan;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** Checks that strings are valid UTF-8. */
final class StringValidator {
  static final long HIGH_BITS = 0x8080808080808080L;

  /** Checking this many bytes in bulk takes about as long as one separate string. */
  static final int MAXIMUM_RANGE_BYTES_PER_STRING = 128;

  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private final CharBuffer characters = CharBuffer.allocate(1024);
  private byte[] joinedBytes = new byte[0];

  /** The range has at least 8 bytes. */
  static boolean isAscii(byte[] source, int start, int end) {
    long bits = PageInput.getLong(source, end - Long.BYTES);
    for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
      bits |= PageInput.getLong(source, offset);
    }
    return (bits & HIGH_BITS) == 0;
  }

  /** Checks the strings of {@code values} at the first {@code count} of {@code indexes}. */
  void checkStrings(Values values, int[] indexes, int count) throws IOException {
    long[] words = values.getWords();
    long inlineBits = 0;
    int rangeStart = Integer.MAX_VALUE;
    int rangeEnd = 0;
    for (int position = 0; position < count; position++) {
      long first = words[2 * indexes[position]];
      long second = words[2 * indexes[position] + 1];
      int externalMask = (MAXIMUM_INLINE_BYTES - (int) first) >> 31;
      inlineBits |= (first | second) & ~(long) externalMask;
      rangeStart = Math.min(rangeStart, ((int) second | ~externalMask) & Integer.MAX_VALUE);
      rangeEnd = Math.max(rangeEnd, ((int) second + (int) first) & externalMask);
    }
    boolean hasAsciiRange =
        rangeEnd == 0
            || (rangeEnd - rangeStart <= MAXIMUM_RANGE_BYTES_PER_STRING * count
                && isAscii(values.getStringBytes(), rangeStart, rangeEnd));
    if (!hasAsciiRange || (inlineBits & HIGH_BITS) != 0) {
      checkEachString(values, indexes, count);
    }
  }

  /** A zero byte follows each string, so that the sequence is valid only if each string is. */
  private void checkEachString(Values values, int[] indexes, int count) throws IOException {
    long[] words = values.getWords();
    int sizeBytes = 0;
    for (int position = 0; position < count; position++) {
      int index = indexes[position];
      int length = values.getLength(index);
      int offset = (int) words[2 * index + 1];
      if (length <= MAXIMUM_INLINE_BYTES
          ? ((words[2 * index] | words[2 * index + 1]) & HIGH_BITS) == 0
          : isAscii(values.getStringBytes(), offset, offset + length)) {
        continue;
      }
      if (length >= joinedBytes.length - sizeBytes) {
        checkUtf8(ByteBuffer.wrap(joinedBytes, 0, sizeBytes));
        sizeBytes = 0;
        joinedBytes =
            length < joinedBytes.length ? joinedBytes : new byte[Math.max(2 * length, 1 << 14)];
      }
      values.copyString(index, joinedBytes, sizeBytes);
      joinedBytes[sizeBytes + length] = 0;
      sizeBytes += length + 1;
    }
    checkUtf8(ByteBuffer.wrap(joinedBytes, 0, sizeBytes));
  }

  void checkUtf8(ByteBuffer text) throws IOException {
    decoder.reset();
    CoderResult result;
    do {
      result = decoder.decode(text, characters.clear(), true);
    } while (result.isOverflow());
    if (result.isError()) {
      throw new IOException("a string is not valid UTF-8");
    }
  }
}
