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
    values.reserveWords(1);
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
    for (int start = 0; start < source.getCount(); start += Long.SIZE) {
      int end = Math.min(source.getCount(), start + Long.SIZE);
      long misses =
          source.isBinary()
              ? probeStrings(source.getWords(), start, end, ids)
              : probeNumbers(source.getWords(), start, end, ids);
      for (; misses != 0; misses &= misses - 1) {
        int index = start + Long.numberOfTrailingZeros(misses);
        ids[index] = findId(source, index);
        if (ids[index] < 0) {
          if (values.getCount() >= maximumCount) {
            return false;
          }
          ids[index] = values.getCount();
          addValue(source, index);
        }
      }
    }
    return true;
  }

  /**
   * Looks for up to 64 values in their first slot only, without a branch. Returns a mask of those
   * whose id it did not find.
   */
  private long probeNumbers(long[] words, int start, int end, long[] ids) {
    long[] known = values.getWords();
    int[] table = slots;
    long misses = 0;
    for (int index = start; index < end; index++) {
      long word = words[index];
      int id = table[hashNumber(word) & (table.length - 1)] - 1;
      long difference = (known[id ^ (id >> 31)] ^ word) | (id >> 31);
      misses |= (difference | -difference) >>> 63 << index;
      ids[index] = id;
    }
    return misses;
  }

  /** As {@link #probeNumbers}. It never finds a string that is not inline. */
  private long probeStrings(long[] words, int start, int end, long[] ids) {
    long[] known = values.getWords();
    int[] table = slots;
    long misses = 0;
    for (int index = start; index < end; index++) {
      long first = words[2 * index];
      long second = words[2 * index + 1];
      int id = table[hashString(first, second) & (table.length - 1)] - 1;
      int missMask = (id | (ValueBuffer.MAXIMUM_INLINE_BYTES - (int) first)) >> 31;
      int knownIndex = 2 * (id & ~missMask);
      long difference = (known[knownIndex + 1] ^ second) | (known[knownIndex] ^ first) | missMask;
      misses |= (difference | -difference) >>> 63 << index;
      ids[index] = id;
    }
    return misses;
  }

  /** Returns the id of a value, or -1. */
  private int findId(ValueBuffer source, int index) {
    int mask = slots.length - 1;
    int slot = hashValue(source, index) & mask;
    while (slots[slot] != 0 && !source.isEqual(index, values, slots[slot] - 1)) {
      slot = (slot + 1) & mask;
    }
    return slots[slot] - 1;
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
    boolean isInline = buffer.getLength(index) <= ValueBuffer.MAXIMUM_INLINE_BYTES;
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
