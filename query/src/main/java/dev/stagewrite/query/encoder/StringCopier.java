package dev.stagewrite.query.encoder;

import static dev.stagewrite.query.engine.StringLayout.MAXIMUM_INLINE_BYTES;

/**
 * Copies the strings that a vector holds by pointer. Joins, constants and dictionaries repeat
 * pointers; those strings share one copy, which later steps recognize without comparing bytes.
 */
final class StringCopier {
  private static final int SLOT_BITS = 8;

  private final long[] pointers = new long[1 << SLOT_BITS];

  /** For each slot, the index of its string among the values of all calls. */
  private final long[] serialNumbers = new long[1 << SLOT_BITS];

  private long valueCount = 1;

  /** Replaces the native pointers of the strings from {@code start} by copies. */
  void copyStrings(ValueBuffer target, int start) {
    long[] words = target.getWords();
    int end = target.getCount();
    long serialOffset = valueCount - start;
    for (int first = start; first < end; first += Long.SIZE) {
      long mask = findExternalStrings(words, first, Math.min(end, first + Long.SIZE));
      for (; mask != 0; mask &= mask - 1) {
        int index = first + Long.numberOfTrailingZeros(mask);
        long pointer = words[2 * index + 1];
        int slot = (int) ((pointer * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SLOT_BITS));
        // The memory of an earlier call may have been reused.
        long earlierIndex = serialNumbers[slot] - serialOffset;
        if (pointers[slot] == pointer
            && earlierIndex >= start
            && words[2 * (int) earlierIndex] == words[2 * index]) {
          target.shareString(index, (int) earlierIndex);
        } else {
          pointers[slot] = pointer;
          serialNumbers[slot] = serialOffset + index;
          target.copyNativeString(index);
        }
      }
    }
    valueCount += end - start;
  }

  /** Returns a mask of up to 64 strings, in place of a branch for each. */
  private static long findExternalStrings(long[] words, int first, int end) {
    long mask = 0;
    for (int index = end - 1; index >= first; index--) {
      mask = (mask << 1) | ((MAXIMUM_INLINE_BYTES - (int) words[2 * index]) >>> 31);
    }
    return mask;
  }
}
