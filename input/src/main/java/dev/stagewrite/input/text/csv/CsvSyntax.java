package dev.stagewrite.input.text.csv;

/**
 * The automaton that finds the cells and records of a dialect. CR and LF each end a record, so CRLF
 * adds an empty one. A quote opens a cell only at its start, after any spaces.
 */
final class CsvSyntax {
  /** Also the distance after which {@link CsvBoundaries} knows that it is outside a quoted cell. */
  static final int MAXIMUM_CELL_BYTES = 2 << 20;

  static final int CELL_START = 0;
  static final int UNQUOTED = 1;
  static final int QUOTED = 2;
  static final int AFTER_BACKSLASH = 3;
  static final int AFTER_QUOTE = 4;
  static final int AFTER_PADDING = 5;
  static final int STATE_COUNT = 6;

  /**
   * This and the following results are events. After this one, the state is {@link #CELL_START}.
   */
  static final int CELL_END = 6;

  /** The next state is {@link #CELL_START}. */
  static final int RECORD_END = 7;

  /** Text follows a closing quote. */
  static final int MALFORMED = 8;

  private static final long QUOTE_PATTERN = ByteSearch.repeatByte('"');
  private static final long BACKSLASH_PATTERN = ByteSearch.repeatByte('\\');

  private final char delimiter;
  private final long delimiterPattern;
  private final boolean hasBackslashEscapes;
  private final boolean hasQuotes;
  private final byte[] transitions = new byte[STATE_COUNT << Byte.SIZE];

  CsvSyntax(char delimiter, CsvEscape escape) {
    this.delimiter = delimiter;
    this.delimiterPattern = ByteSearch.repeatByte(delimiter);
    hasBackslashEscapes = escape == CsvEscape.BACKSLASH;
    hasQuotes = escape != CsvEscape.NONE;
    for (int index = 0; index < transitions.length; index++) {
      transitions[index] = (byte) computeTransition(index >> Byte.SIZE, index & 0xFF);
    }
  }

  boolean hasBackslashEscapes() {
    return hasBackslashEscapes;
  }

  /**
   * Skips some of the bytes from {@code start} that keep {@code state}, but no NUL and none outside
   * ASCII. Returns the index after them.
   */
  int skipContent(int state, byte[] bytes, int start, int end) {
    if (state == UNQUOTED) {
      return ByteSearch.skipOrdinaryBytes(
          bytes, start, end, delimiterPattern, delimiterPattern, '\r' + 1);
    }
    return state == QUOTED
        ? ByteSearch.skipOrdinaryBytes(bytes, start, end, QUOTE_PATTERN, BACKSLASH_PATTERN, 1)
        : start;
  }

  /** Returns the state or the event that follows {@code character} in {@code state}. */
  int getTransition(int state, byte character) {
    return transitions[state << Byte.SIZE | (character & 0xFF)];
  }

  private int computeTransition(int state, int character) {
    if (!hasQuotes && state >= QUOTED) {
      return MALFORMED;
    }
    if (state == AFTER_BACKSLASH) {
      return QUOTED;
    }
    if (state == QUOTED) {
      if (character == '\\' && hasBackslashEscapes) {
        return AFTER_BACKSLASH;
      }
      return character == '"' ? AFTER_QUOTE : QUOTED;
    }
    if (character == delimiter) {
      return CELL_END;
    }
    if (character == '\n' || character == '\r') {
      return RECORD_END;
    }
    if (hasQuotes && character == '"' && (state == CELL_START || state == AFTER_QUOTE)) {
      return QUOTED;
    }
    boolean isClosed = state == AFTER_QUOTE || state == AFTER_PADDING;
    if (character == ' ' || character == '\t') {
      return isClosed ? AFTER_PADDING : state;
    }
    return isClosed ? MALFORMED : UNQUOTED;
  }
}
