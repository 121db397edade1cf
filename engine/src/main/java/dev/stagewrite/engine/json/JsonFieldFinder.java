package dev.stagewrite.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Finds one field of a JSON object in a single pass, which also validates the whole text. It
 * accepts only a subset of JSON on which all parsers agree: no Unicode escape, no exponent, no
 * escape in a key, and no repeated key on the path.
 */
final class JsonFieldFinder {
  /** The bytes that the array of a text has after its end. The first must be 0. */
  static final int PADDING_BYTES = 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** Bounds the recursion. */
  private static final int MAXIMUM_DEPTH = 32;

  /** A longer number could overflow a DOUBLE. */
  private static final int MAXIMUM_NUMBER_LENGTH = 100;

  /** The result of a method that met text outside the subset, in place of an offset. */
  private static final int REJECTED = -1;

  private final byte[][] keys;
  private byte[] text = new byte[0];
  private int matchedKeyCount;
  private int valueStart;
  private int valueEnd;
  private boolean hasEscape;

  /**
   * The last parsed text without its values, which a program's next text usually repeats. Each word
   * of it is followed by the number of its unused bits, with the sign bit set if a value follows.
   */
  private long[] template = new long[2];

  private int templateWordCount;
  private int templateEnd;

  /** The word of the template that the field's value follows; -1 if there is no template. */
  private int fieldWordIndex = -1;

  /** {@code keys} are those of the nested objects, from the outermost. */
  JsonFieldFinder(List<String> keys) {
    this.keys = keys.stream().map(key -> key.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /**
   * Returns whether the first {@code length} of {@code bytes} are in the subset and have the field.
   */
  boolean findField(byte[] bytes, int length) {
    text = bytes;
    if (fieldWordIndex >= 0 && matchesTemplate(length)) {
      return true;
    }
    matchedKeyCount = 0;
    templateWordCount = 0;
    templateEnd = 0;
    int start = skipSpace(0);
    int end = bytes[start] == '{' ? skipObject(start, 0, true) : REJECTED;
    if (end == REJECTED || skipSpace(end) != length || matchedKeyCount != keys.length) {
      fieldWordIndex = -1;
      return false;
    }
    extendTemplate(length, length);
    return true;
  }

  private boolean matchesTemplate(int length) {
    byte[] bytes = text;
    long[] words = template;
    int offset = 0;
    for (int index = 0; index < templateWordCount; index++) {
      long description = words[2 * index + 1];
      if ((getWord(bytes, offset) ^ words[2 * index]) << description != 0) {
        return false;
      }
      offset += Long.BYTES - (((int) description & Byte.MAX_VALUE) >>> 3);
      if (description < 0) {
        int start = offset;
        offset = skipValue(start, keys.length, false);
        if (offset == REJECTED) {
          return false;
        }
        if (index == fieldWordIndex) {
          valueStart = start;
          valueEnd = offset;
        }
      }
    }
    return offset == length;
  }

  /** Adds the text before {@code start} to the template, and then any value up to {@code end}. */
  private void extendTemplate(int start, int end) {
    for (int offset = templateEnd; offset < start; offset += Long.BYTES) {
      if (template.length == 2 * templateWordCount) {
        template = Arrays.copyOf(template, 2 * template.length);
      }
      template[2 * templateWordCount] = getWord(text, offset);
      template[2 * templateWordCount++ + 1] =
          (long) Byte.SIZE * Math.max(0, offset + Long.BYTES - start);
    }
    template[2 * templateWordCount - 1] |= end > start ? Long.MIN_VALUE : 0;
    templateEnd = end;
  }

  /** Returns the offset of the field's value, which includes the quotes of a string. */
  int getValueStart() {
    return valueStart;
  }

  int getValueEnd() {
    return valueEnd;
  }

  static long getWord(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  private int skipSpace(int start) {
    byte[] bytes = text;
    int offset = start;
    while (bytes[offset] <= ' '
        && (bytes[offset] == ' '
            || bytes[offset] == '\n'
            || bytes[offset] == '\r'
            || bytes[offset] == '\t')) {
      offset++;
    }
    return offset;
  }

  /** {@code isOnPath} says whether the first {@code depth} keys lead to the object. */
  private int skipObject(int start, int depth, boolean isOnPath) {
    byte[] bytes = text;
    int offset = skipSpace(start + 1);
    if (bytes[offset] == '}') {
      return offset + 1;
    }
    while (bytes[offset] == '"') {
      hasEscape = false;
      int keyEnd = skipString(offset);
      if (keyEnd == REJECTED || hasEscape) {
        return REJECTED;
      }
      boolean isMatch = isOnPath && equalsKey(keys[depth], offset + 1, keyEnd - 1);
      offset = skipSpace(keyEnd);
      if (bytes[offset] != ':' || (isMatch && matchedKeyCount++ != depth)) {
        return REJECTED;
      }
      int first = skipSpace(offset + 1);
      offset =
          bytes[first] == '"'
              ? skipString(first)
              : skipValue(first, depth + 1, isMatch && depth + 1 < keys.length);
      if (offset == REJECTED) {
        return REJECTED;
      }
      if (isOnPath && !(isMatch && depth + 1 < keys.length)) {
        extendTemplate(first, offset);
      }
      if (isMatch && depth + 1 == keys.length) {
        fieldWordIndex = templateWordCount - 1;
        valueStart = first;
        valueEnd = offset;
      }
      offset = skipSpace(offset);
      if (bytes[offset] != ',') {
        return bytes[offset] == '}' ? offset + 1 : REJECTED;
      }
      offset = skipSpace(offset + 1);
    }
    return REJECTED;
  }

  private boolean equalsKey(byte[] key, int start, int end) {
    return end - start == key.length && Arrays.equals(text, start, end, key, 0, key.length);
  }

  private int skipValue(int start, int depth, boolean isOnPath) {
    return switch (text[start]) {
      case '"' -> skipString(start);
      case '{' -> depth < MAXIMUM_DEPTH ? skipObject(start, depth, isOnPath) : REJECTED;
      case '[' -> depth < MAXIMUM_DEPTH ? skipArray(start, depth) : REJECTED;
      case 't' -> skipLiteral(start, "true");
      case 'f' -> skipLiteral(start, "false");
      case 'n' -> skipLiteral(start, "null");
      default -> skipNumber(start);
    };
  }

  private int skipArray(int start, int depth) {
    int offset = skipSpace(start + 1);
    if (text[offset] == ']') {
      return offset + 1;
    }
    while (true) {
      offset = skipValue(offset, depth + 1, false);
      if (offset == REJECTED) {
        return REJECTED;
      }
      offset = skipSpace(offset);
      if (text[offset] != ',') {
        return text[offset] == ']' ? offset + 1 : REJECTED;
      }
      offset = skipSpace(offset + 1);
    }
  }

  /** Searches 8 bytes at a time for a quote, a backslash or a control character. */
  private int skipString(int start) {
    byte[] bytes = text;
    int offset = start + 1;
    while (true) {
      long word = getWord(bytes, offset);
      long specialBits =
          (((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                  | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS)
                  | (word - ' ' * LOW_BITS))
              & ~word
              & HIGH_BITS;
      offset += Long.numberOfTrailingZeros(specialBits) >>> 3;
      if (specialBits != 0) {
        if (bytes[offset] == '"') {
          return offset + 1;
        }
        if (bytes[offset] != '\\' || "\"\\/bfnrt".indexOf(bytes[offset + 1]) < 0) {
          return REJECTED;
        }
        hasEscape = true;
        offset += 2;
      }
    }
  }

  private int skipLiteral(int start, String literal) {
    for (int index = 1; index < literal.length(); index++) {
      if (text[start + index] != literal.charAt(index)) {
        return REJECTED;
      }
    }
    return start + literal.length();
  }

  private int skipNumber(int start) {
    int first = text[start] == '-' ? start + 1 : start;
    int end = skipDigits(first);
    if (end == REJECTED || (text[first] == '0' && end > first + 1)) {
      return REJECTED;
    }
    end = text[end] == '.' ? skipDigits(end + 1) : end;
    return end - start > MAXIMUM_NUMBER_LENGTH ? REJECTED : end;
  }

  private int skipDigits(int start) {
    int offset = start;
    while ((char) (text[offset] - '0') <= 9) {
      offset++;
    }
    return offset == start ? REJECTED : offset;
  }
}
