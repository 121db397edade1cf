package dev.stagewrite.input.text.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the lines in the selected byte range of a file. A line belongs to the range that
 * holds the line feed before it.
 */
public final class JsonLines implements AutoCloseable {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(RecordBuffer.MAXIMUM_RECORD_BYTES)
                  .build())
          .build();

  private final RecordBuffer buffer;
  private final long endOffset;
  private int lineStart;
  private int lineEnd;
  private int nextStart;
  private boolean isAscii;

  /** Consumes an object, from its first token to its last. */
  @FunctionalInterface
  public interface ObjectConsumer {
    /** Throws {@link MismatchException} if the object does not fit its type. */
    void acceptObject(JsonParser parser) throws IOException;
  }

  /** Reports well-formed JSON that does not fit the plan. */
  static final class MismatchException extends IOException {
    private static final long serialVersionUID = 1;

    MismatchException(String problem) {
      super(problem);
    }
  }

  /** Positions the cursor before the first line of the range. */
  public JsonLines(TextFile file) {
    buffer = new RecordBuffer(file, file.getRangeStart());
    endOffset = file.getRangeEnd();
    try {
      if (file.getRangeStart() > 0) {
        scanLine();
      }
    } catch (RuntimeException e) {
      buffer.close();
      throw e;
    }
  }

  /** Moves to the next line that is not blank. */
  public boolean readLine() {
    while (buffer.getOffset(nextStart) <= endOffset
        && !(buffer.isAtEnd() && nextStart == buffer.getLimit())) {
      scanLine();
      for (int index = lineStart; index < lineEnd; index++) {
        byte current = buffer.getBytes()[index];
        if (current != ' ' && current != '\t' && current != '\r') {
          return true;
        }
      }
    }
    return false;
  }

  private void scanLine() {
    lineStart = nextStart;
    while (true) {
      byte[] bytes = buffer.getBytes();
      int limit = buffer.getLimit();
      int index = lineStart;
      // Negative once the line has a NUL or a byte outside ASCII.
      int signBits = 0;
      while (index < limit && bytes[index] != '\n') {
        signBits |= bytes[index++] - 1;
      }
      if (index < limit || buffer.isAtEnd()) {
        lineEnd = index;
        nextStart = Math.min(index + 1, limit);
        isAscii = signBits >= 0;
        return;
      }
      buffer.advanceTo(lineStart);
      lineStart = 0;
    }
  }

  /** Passes the line's object to {@code consumer}. Returns why the line is malformed, or null. */
  public @Nullable String parseObject(ObjectConsumer consumer) {
    String problem = isAscii ? null : buffer.findEncodingProblem(lineStart, lineEnd);
    if (problem != null) {
      return problem;
    }
    try (JsonParser parser =
        FACTORY.createParser(buffer.getBytes(), lineStart, lineEnd - lineStart)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        consumer.acceptObject(parser);
        if (parser.nextToken() == null) {
          return null;
        }
      }
      return describeMalformedLine();
    } catch (JsonProcessingException e) {
      return describeMalformedLine() + ": " + e.getOriginalMessage();
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private String describeMalformedLine() {
    return "the line '"
        + RecordBuffer.abbreviateText(getText())
        + "' is not exactly one JSON object";
  }

  /** Consumes the current value of {@code parser}, and returns it as the line has it. */
  String readOriginalText(JsonParser parser) throws IOException {
    if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_STRING) {
      return parser.getText();
    }
    int start = lineStart + (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    return buffer.decodeText(start, lineStart + (int) parser.currentLocation().getByteOffset());
  }

  /** Returns the offset in the file at which the line starts. */
  public long getOffset() {
    return buffer.getOffset(lineStart);
  }

  String getText() {
    return buffer.decodeText(
        lineStart, buffer.getBytes()[lineEnd - 1] == '\r' ? lineEnd - 1 : lineEnd);
  }

  @Override
  public void close() {
    buffer.close();
  }
}
