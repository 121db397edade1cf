package dev.stagewrite.input.text.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The spellings of a column's recent cells, by their bytes. A hit allocates nothing. */
final class SpellingCache {
  /**
   * Holds the placeholders, flags or recent dates of a column, and stays small for 2,000 columns.
   */
  private static final int SLOT_BITS = 10;

  /** A longer cell rarely recurs, and would make the cache's memory depend on the data. */
  private static final int MAXIMUM_CELL_BYTES = 40;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Entry(byte[] cell, byte[] spelling) {}

  private final Function<String, @Nullable String> conversion;
  private @Nullable Entry[] entries = new Entry[0];

  SpellingCache(Function<String, @Nullable String> conversion) {
    this.conversion = conversion;
  }

  /** Returns the converted cell as UTF-8, or null if it does not fit. */
  byte @Nullable [] findSpelling(byte[] bytes, int start, int end) {
    if (entries.length == 0) {
      entries = new Entry[1 << SLOT_BITS];
    }
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + bytes[index];
    }
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    Entry entry = entries[slot];
    if (entry != null && Arrays.equals(entry.cell, 0, entry.cell.length, bytes, start, end)) {
      return entry.spelling;
    }
    String text = conversion.apply(new String(bytes, start, end - start, UTF_8));
    if (text == null) {
      return null;
    }
    byte[] spelling = text.getBytes(UTF_8);
    if (end - start <= MAXIMUM_CELL_BYTES) {
      entries[slot] = new Entry(Arrays.copyOfRange(bytes, start, end), spelling);
    }
    return spelling;
  }
}
