package dev.stagewrite.query.output;

/** Numbers distinct values in order of first appearance. A hash table with linear probing. */
final class ValueDictionary {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int INITIAL_SLOT_COUNT = 16;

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
    ValueBuffer kept = new ValueBuffer(values.isBinary());
    for (int id = 0; id < count; id++) {
      kept.addValue(values, id);
    }
    values = kept;
    slots = new int[0];
  }

  /**
   * Writes the id of each value of {@code source}. Stops and returns false once there are more than
   * {@code maximumCount} distinct values.
   */
  boolean encodeValues(ValueBuffer source, long[] ids, int maximumCount) {
    for (int index = 0; index < source.getCount(); index++) {
      index = source.isBinary() ? findStrings(source, index, ids) : findNumbers(source, index, ids);
      if (index < source.getCount()) {
        if (values.getCount() >= maximumCount) {
          return false;
        }
        ids[index] = values.getCount();
        addValue(source, index);
      }
    }
    return true;
  }

  /** Writes ids from {@code start}, and returns the index of the first value that has none. */
  private int findNumbers(ValueBuffer source, int start, long[] ids) {
    long[] words = source.getWords();
    long[] known = values.getWords();
    int[] table = slots;
    int mask = table.length - 1;
    int count = source.getCount();
    for (int index = start; index < count; index++) {
      long word = words[index];
      int slot = hashNumber(word) & mask;
      int id = table[slot] - 1;
      while (id >= 0 && known[id] != word) {
        slot = (slot + 1) & mask;
        id = table[slot] - 1;
      }
      if (id < 0) {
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
      boolean isInline = (int) first <= ValueBuffer.MAXIMUM_INLINE_BYTES;
      int slot = hashString(first, isInline ? second : source.hashExternal(index)) & mask;
      int id = table[slot] - 1;
      while (id >= 0
          && (known[2 * id] != first
              || (isInline
                  ? known[2 * id + 1] != second
                  : source.compareExternal(index, values, id) != 0))) {
        slot = (slot + 1) & mask;
        id = table[slot] - 1;
      }
      if (id < 0) {
        return index;
      }
      ids[index] = id;
    }
    return count;
  }

  private void addValue(ValueBuffer source, int index) {
    values.addValue(source, index);
    int count = values.getCount();
    // A collision is a mispredicted branch, so a small table is kept sparse.
    if (count * (count <= 256 ? 32 : 4) <= slots.length) {
      insertId(count - 1);
      return;
    }
    slots = new int[4 * slots.length];
    for (int id = 0; id < count; id++) {
      insertId(id);
    }
  }

  private void insertId(int id) {
    long[] words = values.getWords();
    int hash =
        values.isBinary()
            ? hashString(
                words[2 * id],
                values.getLength(id) <= ValueBuffer.MAXIMUM_INLINE_BYTES
                    ? words[2 * id + 1]
                    : values.hashExternal(id))
            : hashNumber(words[id]);
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = id + 1;
  }

  private static int hashNumber(long word) {
    return (int) (((word ^ word >>> 32) * MULTIPLIER) >>> 40);
  }

  private static int hashString(long first, long second) {
    return hashNumber(first + Long.rotateLeft(second, 11));
  }
}
