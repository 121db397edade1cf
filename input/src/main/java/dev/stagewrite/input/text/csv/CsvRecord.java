package dev.stagewrite.input.text.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.TextFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cursor over the records of a file. Its cells have no quotes, escapes or surrounding spaces. */
public final class CsvRecord implements AutoCloseable {
  private static final int MAXIMUM_COLUMN_COUNT = 2000;

  private final TextFile file;
  private final CsvSyntax syntax;
  private final RecordBuffer buffer;
  private final int[] starts = new int[MAXIMUM_COLUMN_COUNT];
  private final int[] ends = new int[MAXIMUM_COLUMN_COUNT];
  private final boolean[] quotedCells = new boolean[MAXIMUM_COLUMN_COUNT];

  /** For a quoted cell, the bytes of the spaces inside its quotes, before and after its value. */
  private final int[] leadingSpaces = new int[MAXIMUM_COLUMN_COUNT];

  private final int[] trailingSpaces = new int[MAXIMUM_COLUMN_COUNT];

  /** The buffer's window, or a copy of the record if a cell was unescaped. */
  private byte[] cellBytes = new byte[0];

  private int cellCount;
  private int recordStart;
  private int recordEnd;
  private int nextStart;
  private boolean isAscii;
  private boolean hasBrokenQuote;
  private boolean hasQuotedBackslash;
  private boolean hasQuotedLineBreak;
  private boolean keepsQuotedEmptyRows;

  CsvRecord(TextFile file, CsvSyntax syntax, long offset) {
    this.file = file;
    this.syntax = syntax;
    buffer = new RecordBuffer(file, offset);
  }

  /** In a file of one column, {@code ""} is a row with NULL, and not an empty line. */
  void setKeepsQuotedEmptyRows(boolean value) {
    keepsQuotedEmptyRows = value;
  }

  /** Moves to the next record that is not empty and starts before {@code endOffset}. */
  boolean readNext(long endOffset) {
    while (getNextOffset() < endOffset && !(buffer.isAtEnd() && nextStart == buffer.getLimit())) {
      recordStart = nextStart;
      while (!scanRecord()) {
        buffer.advanceTo(recordStart);
        recordStart = 0;
      }
      if (!isAscii && buffer.hasByteOrderMark(recordStart)) {
        // Each of several concatenated files may start with one.
        nextStart = recordStart + RecordBuffer.BYTE_ORDER_MARK_LENGTH;
        continue;
      }
      nextStart = Math.min(recordEnd + 1, buffer.getLimit());
      normalizeCells();
      if (hasBrokenQuote || getWidth() > 0 || (keepsQuotedEmptyRows && quotedCells[0])) {
        return true;
      }
    }
    return false;
  }

  /** Finds the cells, with their quotes. Returns false if the record continues after the window. */
  private boolean scanRecord() {
    byte[] bytes = buffer.getBytes();
    int limit = buffer.getLimit();
    int state = CsvSyntax.CELL_START;
    int cellStart = recordStart;
    // Negative once the record has a NUL or a byte outside ASCII.
    int signBits = 0;
    cellCount = 0;
    hasBrokenQuote = false;
    int index = recordStart;
    while (index < limit) {
      signBits |= bytes[index] - 1;
      int next = syntax.getTransition(state, bytes[index]);
      if (next < CsvSyntax.STATE_COUNT) {
        state = next;
      } else if (next == CsvSyntax.CELL_END) {
        addCell(cellStart, index, state);
        cellStart = index + 1;
        state = CsvSyntax.CELL_START;
      } else if (next == CsvSyntax.RECORD_END) {
        break;
      } else {
        hasBrokenQuote = true;
        state = CsvSyntax.UNQUOTED;
      }
      index = syntax.skipContent(state, bytes, index + 1, limit);
    }
    boolean isOpen = state == CsvSyntax.QUOTED || state == CsvSyntax.AFTER_BACKSLASH;
    if (index == limit && !buffer.isAtEnd() && index - cellStart <= CsvSyntax.MAXIMUM_CELL_BYTES) {
      return false;
    }
    addCell(cellStart, index, state);
    hasBrokenQuote |= isOpen;
    isAscii = signBits >= 0;
    recordEnd = index;
    return true;
  }

  private void addCell(int start, int end, int state) {
    if (cellCount == MAXIMUM_COLUMN_COUNT || end - start > CsvSyntax.MAXIMUM_CELL_BYTES) {
      recordEnd = end;
      throw createFailure(
          "the row has a quote that is not closed, or passes the limit of %d columns or of %d bytes in a cell"
              .formatted(MAXIMUM_COLUMN_COUNT, CsvSyntax.MAXIMUM_CELL_BYTES));
    }
    starts[cellCount] = start;
    ends[cellCount] = end;
    quotedCells[cellCount++] = state >= CsvSyntax.AFTER_QUOTE;
  }

  private void normalizeCells() {
    cellBytes = buffer.getBytes();
    hasQuotedBackslash = false;
    hasQuotedLineBreak = false;
    boolean isCopied = false;
    for (int cell = 0; cell < cellCount; cell++) {
      trimCell(cell);
      if (quotedCells[cell]) {
        starts[cell]++;
        ends[cell]--;
        if (mayHaveEscape(cell)) {
          if (!isCopied) {
            copyRecord();
            isCopied = true;
          }
          unescapeCell(cell);
        }
        int start = starts[cell];
        int end = ends[cell];
        trimCell(cell);
        leadingSpaces[cell] = starts[cell] - start;
        trailingSpaces[cell] = end - ends[cell];
      }
    }
  }

  private boolean mayHaveEscape(int cell) {
    for (int index = starts[cell]; index < ends[cell]; index++) {
      byte current = cellBytes[index];
      if (current == '"' || current == '\\' || current == '\r' || current == '\n') {
        return true;
      }
    }
    return false;
  }

  /** Leaves the window unchanged for {@link #getText}. */
  private void copyRecord() {
    cellBytes = Arrays.copyOfRange(cellBytes, recordStart, recordEnd);
    for (int cell = 0; cell < cellCount; cell++) {
      starts[cell] -= recordStart;
      ends[cell] -= recordStart;
    }
  }

  /** Also turns CRLF and CR into LF, so that a value does not depend on the writer's platform. */
  private void unescapeCell(int cell) {
    int target = starts[cell];
    int index = target;
    while (index < ends[cell]) {
      byte current = cellBytes[index++];
      byte next = index < ends[cell] ? cellBytes[index] : 0;
      hasQuotedBackslash |= current == '\\';
      hasQuotedLineBreak |= current == '\n' || current == '\r';
      if (current == '"'
          || (current == '\r' && next == '\n')
          || (current == '\\' && syntax.hasBackslashEscapes() && (next == '"' || next == '\\'))) {
        current = next;
        index++;
      }
      cellBytes[target++] = current == '\r' ? (byte) '\n' : current;
    }
    ends[cell] = target;
  }

  private void trimCell(int cell) {
    int start = starts[cell];
    int end = ends[cell];
    while (start < end && cellBytes[start] <= ' ' && measureSpace(start, end) > 0) {
      start += measureSpace(start, end);
    }
    while (start < end && cellBytes[end - 1] <= ' ') {
      int last = end - 1;
      while (last > start && (cellBytes[last] & 0xC0) == 0x80) {
        last--;
      }
      if (measureSpace(last, end) != end - last) {
        break;
      }
      end = last;
    }
    starts[cell] = start;
    ends[cell] = end;
  }

  /** Returns the number of bytes of the horizontal space at {@code index}, or 0. */
  private int measureSpace(int index, int end) {
    int first = cellBytes[index] & 0xFF;
    if (first != 0xC2 && (first < 0xE1 || first > 0xE3)) {
      return first == ' ' || first == '\t' ? 1 : 0;
    }
    int length = Math.min(first == 0xC2 ? 2 : 3, end - index);
    return Character.getType(new String(cellBytes, index, length, UTF_8).charAt(0))
            == Character.SPACE_SEPARATOR
        ? length
        : 0;
  }

  /** Returns why the record is not well-formed text, or null. */
  @Nullable String findProblem() {
    String problem = isAscii ? null : buffer.findEncodingProblem(recordStart, recordEnd);
    if (problem != null || !hasBrokenQuote) {
      return problem;
    }
    return "the row '%s' has a quote that is not closed, or text after a closing quote"
        .formatted(RecordBuffer.abbreviateText(getText().lines().findFirst().orElse("")));
  }

  /** Returns whether a broken quote may have joined several rows into this record. */
  boolean mayJoinRows() {
    return hasBrokenQuote && getText().strip().lines().count() > 1;
  }

  /** Returns the refusal of this record, which is malformed for {@code reason}. */
  public StagewriteException createFailure(String reason) {
    StagewriteException failure = file.createFailure(getOffset(), reason + describeEscapeOption());
    return describeEscapeOption().isEmpty()
        ? failure
        : new StagewriteException(
            failure.getCode(), String.valueOf(failure.getMessage()), new EscapedQuoteException());
  }

  /** Returns a sentence to append to a problem that the other escape character may explain. */
  String describeEscapeOption() {
    return syntax.hasBackslashEscapes() || !getText().contains("\\\"")
        ? ""
        : ". If \\\" is an escaped quote, pass "
            + file.getOptions().formatArgument("escape=backslash");
  }

  /** The cause of a refusal if the record may be well-formed with backslash escapes. */
  public static final class EscapedQuoteException extends Exception {
    private static final long serialVersionUID = 1;
  }

  boolean hasBrokenQuote() {
    return hasBrokenQuote;
  }

  boolean hasQuotedBackslash() {
    return hasQuotedBackslash;
  }

  boolean hasQuotedLineBreak() {
    return hasQuotedLineBreak;
  }

  /** Returns the offset in the file at which the record starts. */
  public long getOffset() {
    return buffer.getOffset(recordStart);
  }

  long getNextOffset() {
    return buffer.getOffset(nextStart);
  }

  String getText() {
    return buffer.decodeText(recordStart, recordEnd);
  }

  int getCellCount() {
    return cellCount;
  }

  /** Returns the number of cells up to the last one that is not empty. */
  int getWidth() {
    int width = cellCount;
    while (width > 0 && isEmpty(width - 1)) {
      width--;
    }
    return width;
  }

  /** Returns the array to which {@link #getStart} and {@link #getEnd} refer. */
  byte[] getBytes() {
    return cellBytes;
  }

  int getStart(int cell) {
    return starts[cell];
  }

  int getEnd(int cell) {
    return ends[cell];
  }

  /** Returns the start of a cell with the spaces inside its quotes, which belong to a text. */
  int getTextStart(int cell) {
    return quotedCells[cell] ? starts[cell] - leadingSpaces[cell] : starts[cell];
  }

  int getTextEnd(int cell) {
    return quotedCells[cell] ? ends[cell] + trailingSpaces[cell] : ends[cell];
  }

  boolean isEmpty(int cell) {
    return starts[cell] == ends[cell];
  }

  boolean isQuoted(int cell) {
    return quotedCells[cell];
  }

  boolean hasValue(int cell, byte[] value) {
    return ends[cell] - starts[cell] == value.length
        && Arrays.equals(cellBytes, starts[cell], ends[cell], value, 0, value.length);
  }

  String getCell(int cell) {
    return new String(cellBytes, starts[cell], ends[cell] - starts[cell], UTF_8);
  }

  List<String> listCells() {
    return IntStream.range(0, cellCount).mapToObj(this::getCell).toList();
  }

  Stream<String> streamQuotedCells() {
    return IntStream.range(0, cellCount).filter(this::isQuoted).mapToObj(this::getCell);
  }

  @Override
  public void close() {
    buffer.close();
  }
}
