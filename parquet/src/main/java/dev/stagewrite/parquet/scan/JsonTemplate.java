package dev.stagewrite.parquet.scan;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A valid JSON object without its scalar values. A text that has the same bytes between any scalars
 * is valid too, and has its fields in the same positions.
 */
final class JsonTemplate {
  /** The result for a text of another structure. */
  static final long MISMATCH = -1;

  /** The result for a text without the field. */
  static final long ABSENT = 0;

  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** A template may take twelve times the heap of its text. */
  private static final int MAXIMUM_TEXT_BYTES = 16 << 10;

  // A step is three words: up to 8 expected bytes, their mask, and their count with these flags.
  private static final int STEP_WORD_COUNT = 3;
  private static final int LENGTH_MASK = 15;
  private static final int PRECEDES_VALUE = 16;
  private static final int PRECEDES_FIELD = 32;

  private final long[] steps;

  private JsonTemplate(long[] steps) {
    this.steps = steps;
  }

  /**
   * Returns the template of the text from {@code start} to {@code end}. It is empty unless the text
   * is an object with distinct keys and no escape in a key, and with no container at {@code
   * pointer}.
   */
  static Optional<JsonTemplate> parseTemplate(byte[] bytes, int start, int end, String pointer) {
    // The parser would take a zero byte for a sign of UTF-16.
    if (bytes[start] != '{' || bytes[start + 1] == 0 || end - start > MAXIMUM_TEXT_BYTES) {
      return Optional.empty();
    }
    LongStream.Builder steps = LongStream.builder();
    int offset = start;
    try (JsonParser parser = FACTORY.createParser(bytes, start, end - start)) {
      parser.nextToken();
      while (!parser.getParsingContext().inRoot()) {
        JsonToken token = parser.nextToken();
        boolean isField = parser.getParsingContext().pathAsPointer().toString().equals(pointer);
        if (token.isScalarValue()) {
          int valueStart = start + (int) parser.currentTokenLocation().getByteOffset();
          if (!addSteps(
              steps, bytes, offset, valueStart, PRECEDES_VALUE | (isField ? PRECEDES_FIELD : 0))) {
            return Optional.empty();
          }
          offset = JsonScalars.skipValue(bytes, valueStart, end);
          if (offset == JsonScalars.UNSUPPORTED || offset >= end || isExponent(bytes[offset])) {
            return Optional.empty();
          }
        } else if (token.isStructStart() && isField) {
          return Optional.empty();
        }
      }
      return parser.nextToken() == null && addSteps(steps, bytes, offset, end, 0)
          ? Optional.of(new JsonTemplate(steps.build().toArray()))
          : Optional.empty();
    } catch (IOException e) {
      // DuckDB gets the row, and reports the error.
      return Optional.empty();
    }
  }

  private static boolean isExponent(byte character) {
    return character == 'e' || character == 'E';
  }

  /** Adds the bytes from {@code start} to {@code end}. Returns false if one is a backslash. */
  private static boolean addSteps(
      LongStream.Builder steps, byte[] bytes, int start, int end, int lastFlags) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      int length = Math.min(Long.BYTES, end - offset);
      steps
          .add(PageInput.getLong(bytes, offset))
          .add(-1L >>> (8 * (Long.BYTES - length)))
          .add(offset + length == end ? length | lastFlags : length);
    }
    return IntStream.range(start, end).noneMatch(offset -> bytes[offset] == '\\');
  }

  /**
   * Returns {@link #MISMATCH}, {@link #ABSENT}, or the start of the field's value in the high half
   * and its end in the low half.
   */
  long findField(byte[] bytes, int start, int end) {
    long[] words = steps;
    long field = ABSENT;
    int offset = start;
    for (int index = 0; index < words.length; index += STEP_WORD_COUNT) {
      if (offset >= end
          || ((PageInput.getLong(bytes, offset) ^ words[index]) & words[index + 1]) != 0) {
        return MISMATCH;
      }
      int flags = (int) words[index + 2];
      offset += flags & LENGTH_MASK;
      if ((flags & PRECEDES_VALUE) != 0) {
        int valueEnd =
            offset < end ? JsonScalars.skipValue(bytes, offset, end) : JsonScalars.UNSUPPORTED;
        if (valueEnd == JsonScalars.UNSUPPORTED) {
          return MISMATCH;
        }
        if ((flags & PRECEDES_FIELD) != 0) {
          field = ((long) offset << Integer.SIZE) | valueEnd;
        }
        offset = valueEnd;
      }
    }
    return offset == end ? field : MISMATCH;
  }
}
