package dev.stagewrite.input.text.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes a row that may be a total, by its labels alone. */
final class CsvTotals {
  private static final String WORD =
      "((sub)?total(s|e|es)?|totaal|sum(s|a|ma)?|\\p{L}{0,20}summe|somme|(ins)?gesamt|overall|razem|итого|合計|合计)";

  private static final Pattern LABEL_PATTERN =
      Pattern.compile("(?iu)(grand\\h|sub[-\\h])?" + WORD + "\\h?[.:]?");
  private static final Pattern WORD_PATTERN =
      Pattern.compile("(?iu)(?<!\\p{L})" + WORD + "(?!\\p{L})");
  private static final Pattern GENERIC_KEY_PATTERN = Pattern.compile("(?i)|-|all");

  /** No match of {@link #LABEL_PATTERN} is longer. */
  private static final int MAXIMUM_LABEL_BYTES = 100;

  private static final int HASH_BITS = 16;

  /** With these bits set, l, m, n and o in either case are all {@link #LETTER_PATTERN}. */
  private static final long IGNORED_BITS = ByteSearch.repeatByte(0x23);

  private static final long LETTER_PATTERN = ByteSearch.repeatByte('o');

  /** By hash, three bytes of each {@link #WORD}. The patterns run only on cells that have one. */
  private static final boolean[] STEMS = new boolean[1 << HASH_BITS];

  static {
    for (String stem : List.of("tot", "sum", "omm", "amt", "ral", "zem", "ого", "ОГО", "合")) {
      int window = 0;
      for (byte character : stem.getBytes(UTF_8)) {
        window = shiftWindow(window, character);
      }
      STEMS[hashWindow(window)] = true;
    }
  }

  private final CsvLayout layout;

  /** For each column, the latest cell with a stem that was no label. Such names recur. */
  private final byte[][] dataCells;

  CsvTotals(CsvLayout layout) {
    this.layout = layout;
    dataCells = new byte[layout.header().size()][0];
  }

  /** Returns whether a cell is a total word, or contains one while a named column is empty. */
  boolean hasTotalLabel(CsvRecord record) {
    int width = layout.header().size();
    if (!mayHaveStem(record.getBytes(), record.getStart(0), record.getEnd(width - 1))) {
      return false;
    }
    boolean hasEmptyCell = false;
    for (int cell = 0; cell < width; cell++) {
      hasEmptyCell |= record.isEmpty(cell) && layout.isNamed(cell);
    }
    for (int cell = 0; cell < width; cell++) {
      int start = record.getStart(cell);
      int end = record.getEnd(cell);
      if ((hasEmptyCell || end - start <= MAXIMUM_LABEL_BYTES)
          && hasStem(record.getBytes(), start, end)
          && (hasEmptyCell
              ? WORD_PATTERN.matcher(record.getCell(cell)).find()
              : isLabel(record, cell))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the first cell identifies no item. Empty cells below no name, which are the
   * margin of a spreadsheet, do not count.
   */
  boolean hasGenericKey(CsvRecord record) {
    int cell = 0;
    while (record.isEmpty(cell) && !layout.isNamed(cell)) {
      cell++;
    }
    return record.getEnd(cell) - record.getStart(cell) <= "all".length()
        && GENERIC_KEY_PATTERN.matcher(record.getCell(cell)).matches();
  }

  private boolean isLabel(CsvRecord record, int cell) {
    if (record.hasValue(cell, dataCells[cell])) {
      return false;
    }
    boolean isLabel = LABEL_PATTERN.matcher(record.getCell(cell)).matches();
    if (!isLabel) {
      dataCells[cell] =
          Arrays.copyOfRange(record.getBytes(), record.getStart(cell), record.getEnd(cell));
    }
    return isLabel;
  }

  /** Tests a whole row. The second or third byte of each stem is l, m or o, or is outside ASCII. */
  private static boolean mayHaveStem(byte[] text, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = ByteSearch.readWord(text, index);
      for (long mask =
              ByteSearch.matchEqual(word | IGNORED_BITS, LETTER_PATTERN)
                  | ByteSearch.matchOutsideRange(word, 0);
          mask != 0;
          mask &= mask - 1) {
        int match = index + ByteSearch.findFirstMatch(mask);
        if (hasStem(text, Math.max(start, match - 2), Math.min(end, match + 2))) {
          return true;
        }
      }
    }
    return hasStem(text, Math.max(start, index - 2), end);
  }

  private static boolean hasStem(byte[] text, int start, int end) {
    int window = 0;
    boolean hasStem = false;
    for (int index = start; index < end; index++) {
      window = shiftWindow(window, text[index]);
      hasStem |= STEMS[hashWindow(window)];
    }
    return hasStem;
  }

  /** Appends a byte, in lower case if it is an ASCII letter. */
  private static int shiftWindow(int window, byte character) {
    return window << Byte.SIZE | (character & 0xFF) | 0x20;
  }

  /** The multiplier's last byte is zero, so only the last three bytes count. */
  private static int hashWindow(int window) {
    return (window * 0x9E377900) >>> (Integer.SIZE - HASH_BITS);
  }
}
