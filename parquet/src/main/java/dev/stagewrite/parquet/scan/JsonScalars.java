package dev.stagewrite.parquet.scan;

/**
 * Reads the common forms of JSON's strings, numbers and keywords, eight bytes at a time. The arrays
 * must be readable for 16 bytes after {@code end}.
 */
final class JsonScalars {
  /** The result for a value that is invalid or has another form, such as an exponent. */
  static final int UNSUPPORTED = -1;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  // The first four bytes of each keyword, as little-endian numbers.
  private static final int NULL_BYTES = 0x6c6c756e;
  private static final int TRUE_BYTES = 0x65757274;
  private static final int FALSE_BYTES = 0x736c6166;

  private JsonScalars() {}

  /**
   * Returns the offset after the value at {@code start}. The caller compares it with {@code end}.
   */
  static int skipValue(byte[] bytes, int start, int end) {
    int head = (int) PageInput.getLong(bytes, start);
    if ((byte) head == '"') {
      return skipString(bytes, start + 1, end);
    } else if ((byte) head <= '9') {
      return skipNumber(bytes, start, end);
    } else if (head == NULL_BYTES || head == TRUE_BYTES) {
      return start + 4;
    }
    return head == FALSE_BYTES && bytes[start + 4] == 'e' ? start + 5 : UNSUPPORTED;
  }

  private static int skipString(byte[] bytes, int start, int end) {
    int offset = start;
    while (offset < end) {
      long word = PageInput.getLong(bytes, offset);
      // The lowest flag marks the first quote, backslash or control character.
      long flags =
          (((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                  | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS)
                  | (word - ' ' * LOW_BITS))
              & ~word
              & HIGH_BITS;
      if (flags == 0) {
        offset += Long.BYTES;
        continue;
      }
      offset += Long.numberOfTrailingZeros(flags) >>> 3;
      if (bytes[offset] == '"') {
        return offset + 1;
      }
      // A Unicode escape may be half of a surrogate pair, which DuckDB refuses.
      if (bytes[offset] != '\\' || "\"\\/bfnrt".indexOf(bytes[offset + 1]) < 0) {
        break;
      }
      offset += 2;
    }
    return UNSUPPORTED;
  }

  private static int skipNumber(byte[] bytes, int start, int end) {
    int first = bytes[start] == '-' ? start + 1 : start;
    int offset = skipDigits(bytes, first, end);
    if (offset == first || (bytes[first] == '0' && offset > first + 1)) {
      return UNSUPPORTED;
    }
    if (offset >= end || bytes[offset] != '.') {
      return offset;
    }
    int fractionEnd = skipDigits(bytes, offset + 1, end);
    return fractionEnd > offset + 1 ? fractionEnd : UNSUPPORTED;
  }

  /**
   * Returns the offset of the first byte that is no digit, or one that is not before {@code end}.
   */
  static int skipDigits(byte[] bytes, int start, int end) {
    int offset = start;
    long flags;
    do {
      long digits = PageInput.getLong(bytes, offset) ^ ('0' * LOW_BITS);
      flags = ((digits + 0x76 * LOW_BITS) | digits) & HIGH_BITS;
      offset += Long.numberOfTrailingZeros(flags) >>> 3;
    } while (flags == 0 && offset < end);
    return offset;
  }

  /** Returns the number that the 1 to 18 digits from {@code start} to {@code end} stand for. */
  static long parseDigits(byte[] bytes, int start, int end) {
    int headLength = Math.min(Long.BYTES, end - start);
    long value = (PageInput.getLong(bytes, start) & (0x0f * LOW_BITS)) << (8 * (8 - headLength));
    // Each step combines adjacent numbers of 1, 2 and 4 digits.
    value = (value * 10 + (value >>> 8)) & 0x00ff00ff00ff00ffL;
    value = (value * 100 + (value >>> 16)) & 0x0000ffff0000ffffL;
    value = (value * 10_000 + (value >>> 32)) & 0xffffffffL;
    for (int offset = start + headLength; offset < end; offset++) {
      value = 10 * value + bytes[offset] - '0';
    }
    return value;
  }
}
