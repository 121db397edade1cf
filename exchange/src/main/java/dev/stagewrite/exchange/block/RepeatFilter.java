package dev.stagewrite.exchange.block;

/**
 * Two blocked Bloom filters: of the keys that were added, and of those that were added again. It
 * knows every repeated key, and takes one or two in a hundred others for repeated.
 */
final class RepeatFilter {
  /** Three bits of one word stand for a key, so 2^this keys set a sixth of its bits. */
  private static final int WORD_KEY_SHIFT = 2;

  /** The 2^this consecutive keys of a run use adjacent words, so clustered keys hit the cache. */
  private static final int RUN_KEY_SHIFT = 8;

  private static final int RUN_WORD_COUNT = 1 << (RUN_KEY_SHIFT - WORD_KEY_SHIFT);

  /** Few keys repeat, so the second filter is smaller by this power of two. */
  private static final int REPEATED_SHIFT = 2;

  /** Short loops over this many keys let the processor overlap the cache misses. */
  private static final int STEP_KEY_COUNT = 256;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final int runStartCount;
  private final long[] addedWords;
  private final long[] repeatedWords;
  private final int[] wordIndexes = new int[STEP_KEY_COUNT];
  private final long[] masks = new long[STEP_KEY_COUNT];
  private final long[] loadedWords = new long[STEP_KEY_COUNT];

  RepeatFilter(int keyCount) {
    runStartCount = (keyCount >> WORD_KEY_SHIFT) + 1;
    addedWords = new long[runStartCount + RUN_WORD_COUNT];
    repeatedWords = new long[(addedWords.length >> REPEATED_SHIFT) + 1];
  }

  private void hashKeys(long[] keys, int start, int count) {
    for (int index = 0; index < count; index++) {
      long key = keys[start + index];
      long runHash = (key >>> RUN_KEY_SHIFT) * MULTIPLIER;
      runHash = (runHash ^ (runHash >>> 32)) * MULTIPLIER;
      wordIndexes[index] =
          (int) (((runHash >>> 32) * runStartCount) >>> 32)
              + (((int) key >>> WORD_KEY_SHIFT) & (RUN_WORD_COUNT - 1));
      long hash = (runHash + key) * MULTIPLIER;
      masks[index] = (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
    }
  }

  private void loadWords(long[] words, int shift, int count) {
    for (int index = 0; index < count; index++) {
      loadedWords[index] = words[wordIndexes[index] >> shift];
    }
  }

  void addKeys(long[] keys, int keyCount) {
    for (int start = 0; start < keyCount; start += STEP_KEY_COUNT) {
      int count = Math.min(STEP_KEY_COUNT, keyCount - start);
      hashKeys(keys, start, count);
      // This only fills the cache, since an earlier key of the step may change a word.
      loadWords(addedWords, 0, count);
      for (int index = 0; index < count; index++) {
        int wordIndex = wordIndexes[index];
        if ((masks[index] & ~addedWords[wordIndex]) == 0) {
          repeatedWords[wordIndex >> REPEATED_SHIFT] |= masks[index];
        }
        addedWords[wordIndex] |= masks[index];
      }
    }
  }

  /** Sets the bit {@code firstRow + i} of {@code bits} if key i may be repeated. */
  void markRepeatedKeys(long[] keys, int keyCount, long[] bits, int firstRow) {
    for (int start = 0; start < keyCount; start += STEP_KEY_COUNT) {
      int count = Math.min(STEP_KEY_COUNT, keyCount - start);
      hashKeys(keys, start, count);
      loadWords(repeatedWords, REPEATED_SHIFT, count);
      for (int index = 0; index < count; index++) {
        if ((masks[index] & ~loadedWords[index]) == 0) {
          int row = firstRow + start + index;
          bits[row >>> 6] |= 1L << row;
        }
      }
    }
  }
}
