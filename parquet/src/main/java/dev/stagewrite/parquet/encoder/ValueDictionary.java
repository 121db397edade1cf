package dev.stagewrite.parquet.encoder;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import java.util.Arrays;

/** Numbers distinct values in order of first appearance. A hash table with linear probing. */
final class ValueDictionary {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int INITIAL_SLOT_COUNT = 16;
  private static final int PROBE_COUNT = 8192;

  private ValueBuffer values;

  /** For each slot, a value's id plus 1, or 0. */
  private int[] slots = new int[INITIAL_SLOT_COUNT];

  ValueDictionary(boolean isBinary) {
    values = new ValueBuffer(isBinary);
  }

  /** Returns the distinct values; an id is an index into them. */
  ValueBuffer getValues() {
    return values;
  }

  long getCapacityBytes() {
    return values.getCapacityBytes() + 4L * slots.length;
  }

  /** Removes the values whose id is at least {@code count}. No value can be encoded afterwards. */
  void freeze(int count) {
    if (count < values.getCount()) {
      ValueBuffer kept = new ValueBuffer(values.isBinary());
      for (int id = 0; id < count; id++) {
        kept.addValue(values, id);
      }
      values = kept;
    }
    slots = new int[0];
  }

  /**
   * Writes the id of each value of {@code source}. Stops once there are more than {@code
   * maximumCount} distinct values, or once a first page starts with almost no repeated value.
   * Returns the number of ids written.
   */
  int encodeValues(ValueBuffer source, long[] ids, int maximumCount) {
    boolean wasEmpty = values.getCount() == 0;
    for (int index = 0; index < source.getCount(); index++) {
      index = source.isBinary() ? findStrings(source, index, ids) : findNumbers(source, index, ids);
      if (index == source.getCount()) {
        break;
      }
      ids[index] = findId(source, index);
      if (ids[index] < 0) {
        if (values.getCount() >= maximumCount
            || (maximumCount < source.getCount()
                && values.getCount() == PROBE_COUNT
                && wasEmpty
                && index < PROBE_COUNT + PROBE_COUNT / 32)) {
          return index;
        }
        ids[index] = values.getCount();
        addValue(source, index);
      }
    }
    return source.getCount();
  }

  /**
   * As {@link #encodeValues} without a limit, for numbers below {@code bound}, which need no hash.
   * A dictionary uses only one of the two methods.
   */
  void encodeIndexes(ValueBuffer source, long[] ids, int bound) {
    slots = slots.length < bound ? Arrays.copyOf(slots, bound) : slots;
    int[] table = slots;
    long[] words = source.getWords();
    int count = source.getCount();
    for (int index = 0; index < count; ) {
      for (int entry; index < count && (entry = table[(int) words[index]]) != 0; index++) {
        ids[index] = entry - 1L;
      }
      if (index < count) {
        values.addValue(source, index);
        table[(int) words[index]] = values.getCount();
      }
    }
  }

  /**
   * Writes ids from {@code start}, and returns the index of the first value that is not in its
   * first slot.
   */
  private int findNumbers(ValueBuffer source, int start, long[] ids) {
    long[] words = source.getWords();
    long[] known = values.getWords();
    int[] table = slots;
    int mask = table.length - 1;
    int count = source.getCount();
    for (int index = start; index < count; index++) {
      long word = words[index];
      int id = table[hashNumber(word) & mask] - 1;
      if (id < 0 || known[id] != word) {
        return index;
      }
      ids[index] = id;
    }
    return count;
  }

  private int findStrings(ValueBuffer source, int start, long[] ids) {
    long[] words = source.getWords();
    long[] known = values.getWords();
    int[] table = slots;
    int mask = table.length - 1;
    int count = source.getCount();
    for (int index = start; index < count; index++) {
      long first = words[2 * index];
      long second = words[2 * index + 1];
      boolean isInline = (int) first <= MAXIMUM_INLINE_BYTES;
      int id = table[hashString(first, second) & mask] - 1;
      if (!isInline || id < 0 || known[2 * id] != first || known[2 * id + 1] != second) {
        return index;
      }
      ids[index] = id;
    }
    return count;
  }

  /** Returns the id of a value, or -1. */
  private int findId(ValueBuffer source, int index) {
    int mask = slots.length - 1;
    int slot = hashValue(source, index) & mask;
    while (slots[slot] != 0 && !isEqual(source, index, slots[slot] - 1)) {
      slot = (slot + 1) & mask;
    }
    return slots[slot] - 1;
  }

  private boolean isEqual(ValueBuffer source, int index, int id) {
    long[] words = source.getWords();
    long[] known = values.getWords();
    if (!source.isBinary()) {
      return words[index] == known[id];
    }
    return words[2 * index] == known[2 * id]
        && (source.getLength(index) <= MAXIMUM_INLINE_BYTES
            ? words[2 * index + 1] == known[2 * id + 1]
            : source.compareExternal(index, values, id) == 0);
  }

  private void addValue(ValueBuffer source, int index) {
    values.addValue(source, index);
    int count = values.getCount();
    // A collision is a mispredicted branch, so a table is sparse while it fits the CPU cache.
    if (count * (count <= 256 ? 32 : count <= 4096 ? 8 : 2) <= slots.length) {
      insertId(count - 1);
      return;
    }
    slots = new int[4 * slots.length];
    for (int id = 0; id < count; id++) {
      insertId(id);
    }
  }

  private void insertId(int id) {
    int mask = slots.length - 1;
    int slot = hashValue(values, id) & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = id + 1;
  }

  private static int hashValue(ValueBuffer buffer, int index) {
    long[] words = buffer.getWords();
    if (!buffer.isBinary()) {
      return hashNumber(words[index]);
    }
    boolean isInline = buffer.getLength(index) <= MAXIMUM_INLINE_BYTES;
    return hashString(
        words[2 * index], isInline ? words[2 * index + 1] : buffer.hashExternal(index));
  }

  private static int hashNumber(long word) {
    return (int) (((word ^ word >>> 32) * MULTIPLIER) >>> 40);
  }

  private static int hashString(long first, long second) {
    return hashNumber(first + Long.rotateLeft(second, 11));
  }
}
