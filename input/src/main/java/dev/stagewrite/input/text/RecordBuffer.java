package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import org.jspecify.annotations.Nullable;

/** A window on the content of a file, which grows until it holds a whole record. */
public final class RecordBuffer implements AutoCloseable {
  /** Bounds the heap of a reader, and the memory of DuckDB's. */
  public static final int MAXIMUM_RECORD_BYTES = 32 << 20;

  public static final int BYTE_ORDER_MARK_LENGTH = 3;

  /** Fits the CPU's second-level cache. */
  private static final int INITIAL_BYTES = 128 << 10;

  private static final int MAXIMUM_EXCERPT_LENGTH = 300;

  private final TextFile file;
  private final InputStream content;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private CharBuffer decodedText = CharBuffer.allocate(0);
  private byte[] bytes = new byte[INITIAL_BYTES];
  private long baseOffset;
  private int limit;
  private boolean isAtEnd;

  /** Opens a window that starts at {@code offset}, or after a byte order mark at offset 0. */
  public RecordBuffer(TextFile file, long offset) {
    this.file = file;
    baseOffset = offset;
    try {
      content = file.openStream(offset);
    } catch (IOException e) {
      throw file.explainFailure(e);
    }
    advanceTo(0);
    if (offset == 0 && hasByteOrderMark(0)) {
      advanceTo(BYTE_ORDER_MARK_LENGTH);
    }
    file.addReader();
  }

  /** Returns whether the window has UTF-8's byte order mark at {@code index}. */
  public boolean hasByteOrderMark(int index) {
    return index + BYTE_ORDER_MARK_LENGTH <= limit
        && bytes[index] == (byte) 0xEF
        && bytes[index + 1] == (byte) 0xBB
        && bytes[index + 2] == (byte) 0xBF;
  }

  /** Returns the window, which is valid until {@link #advanceTo}. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the number of valid bytes in the window. */
  public int getLimit() {
    return limit;
  }

  /** Returns whether the window reaches the end of the file. */
  public boolean isAtEnd() {
    return isAtEnd;
  }

  /** Returns the offset in the file of {@code index} in the window. */
  public long getOffset(int index) {
    return baseOffset + index;
  }

  /** Moves the record at {@code recordStart} to index 0, and reads more content. */
  public void advanceTo(int recordStart) {
    limit -= recordStart;
    baseOffset += recordStart;
    if (limit >= MAXIMUM_RECORD_BYTES) {
      throw file.createFailure(
          baseOffset, "the row passes the limit of " + MAXIMUM_RECORD_BYTES + " bytes");
    }
    file.reserveRecord(limit);
    byte[] previous = bytes;
    bytes = limit == bytes.length ? new byte[2 * limit] : bytes;
    System.arraycopy(previous, recordStart, bytes, 0, limit);
    try {
      limit += content.readNBytes(bytes, limit, bytes.length - limit);
    } catch (IOException e) {
      throw file.explainFailure(e);
    }
    isAtEnd = limit < bytes.length;
  }

  /** Returns a part of the window, with U+FFFD for bytes that are not UTF-8. */
  public String decodeText(int start, int end) {
    return new String(bytes, start, end - start, UTF_8);
  }

  /** Returns why a part of the window is not text, or null. */
  public @Nullable String findEncodingProblem(int start, int end) {
    if (decodedText.capacity() < end - start) {
      decodedText = CharBuffer.allocate(end - start);
    }
    if (decoder
        .reset()
        .decode(
            ByteBuffer.wrap(bytes, start, end - start), decodedText.clear(), /* endOfInput= */ true)
        .isError()) {
      return "the text is not UTF-8. Save the file as UTF-8, or pass %s (or UTF-16, or its other encoding)"
          .formatted(file.getOptions().formatArgument("encoding=windows-1252"));
    }
    for (int index = start; index < end; index++) {
      if (bytes[index] == 0) {
        return "the row has a NUL byte. If the file is UTF-16 instead of UTF-8, pass "
            + file.getOptions().formatArgument("encoding=UTF-16LE");
      }
    }
    return null;
  }

  /** Returns the start of a value or a row, for messages. */
  public static String abbreviateText(Object value) {
    String text = value.toString();
    return text.length() <= MAXIMUM_EXCERPT_LENGTH
        ? text
        : text.substring(0, MAXIMUM_EXCERPT_LENGTH) + "...";
  }

  @Override
  public void close() {
    file.removeReader();
    try {
      content.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
