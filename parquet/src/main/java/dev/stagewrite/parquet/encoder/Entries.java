package dev.stagewrite.parquet.encoder;

import java.util.Arrays;

/**
 * The entries that selected rows have at one depth of a column: for each, its index in the vector
 * and its Parquet repetition and definition level. The arrays are never modified here, and only
 * those of a {@link dev.stagewrite.engine.ColumnSource.Block} may exceed {@code count}.
 *
 * @param indexes negative where the entry, or a parent, is NULL or an empty list
 * @param isDense true if the indexes are consecutive and none is negative
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; lists would box every value.
record Entries(
    int count, int[] indexes, byte[] repetitionLevels, byte[] definitionLevels, boolean isDense) {
  /** Selects {@code count} consecutive rows. */
  static Entries ofRange(int firstRow, int count) {
    int[] rows = new int[count];
    for (int index = 0; index < count; index++) {
      rows[index] = firstRow + index;
    }
    return new Entries(count, rows, new byte[count], new byte[count], true);
  }

  static Entries ofRows(int[] rows) {
    return new Entries(rows.length, rows, new byte[rows.length], new byte[rows.length], false);
  }

  /**
   * Ends the entries whose bit in {@code validity} is clear, at {@code definitionLevel}. The level
   * of an entry that has not ended is left unset, since it follows from the column.
   */
  Entries removeNulls(long[] validity, int definitionLevel) {
    int[] remaining = indexes.clone();
    byte[] levels = definitionLevels.clone();
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[entry];
      if (index >= 0) {
        remaining[entry] = index | (((int) (validity[index >>> 6] >>> index) & 1) - 1);
        levels[entry] = (byte) definitionLevel;
      }
    }
    return new Entries(count, remaining, repetitionLevels, levels, false);
  }

  /**
   * Replaces each list by its elements. {@code ranges} holds the offset and length of each list.
   */
  Entries expandLists(long[] ranges, int repetitionLevel, int emptyDefinitionLevel) {
    if (isDense && hasContiguousLists(ranges)) {
      return expandContiguousLists(ranges, repetitionLevel);
    }
    int total = 0;
    for (int index : indexes) {
      total = Math.addExact(total, index < 0 ? 1 : Math.max(1, (int) ranges[2 * index + 1]));
    }
    Entries elements = new Entries(total, new int[total], new byte[total], new byte[total], false);
    Arrays.fill(elements.repetitionLevels, (byte) repetitionLevel);
    int position = 0;
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[entry];
      int length = index < 0 ? 0 : (int) ranges[2 * index + 1];
      elements.repetitionLevels[position] = repetitionLevels[entry];
      if (length == 0) {
        elements.definitionLevels[position] =
            index < 0 ? definitionLevels[entry] : (byte) emptyDefinitionLevel;
        elements.indexes[position++] = -1;
      }
      for (int element = 0; element < length; element++) {
        elements.indexes[position++] = (int) ranges[2 * index] + element;
      }
    }
    return elements;
  }

  /** Returns whether each list has elements, and starts where the one before ends. */
  private boolean hasContiguousLists(long[] ranges) {
    long end = ranges[2 * indexes[0]];
    for (int index = indexes[0]; index < indexes[0] + count; index++) {
      long length = ranges[2 * index + 1];
      if (length == 0 || ranges[2 * index] != end) {
        return false;
      }
      end += length;
    }
    return true;
  }

  private Entries expandContiguousLists(long[] ranges, int repetitionLevel) {
    int first = indexes[0];
    int last = first + count - 1;
    int start = (int) ranges[2 * first];
    Entries elements =
        ofRange(start, Math.toIntExact(ranges[2 * last] + ranges[2 * last + 1]) - start);
    byte[] levels = elements.repetitionLevels;
    Arrays.fill(levels, (byte) repetitionLevel);
    for (int entry = 0; entry < count; entry++) {
      levels[(int) ranges[2 * (first + entry)] - start] = repetitionLevels[entry];
    }
    return elements;
  }
}
