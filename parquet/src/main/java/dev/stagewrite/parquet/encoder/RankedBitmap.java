package dev.stagewrite.parquet.encoder;

import java.util.List;

/** Numbers distinct integers in ascending order, without hashing or sorting. */
final class RankedBitmap {
  private final int lowest;
  private final long[] bits;

  /** For each word of {@link #bits}, the number of bits that are set before it; then the total. */
  private final int[] ranks;

  /** Collects the members of {@code arrays}, which are from {@code lowest} to {@code highest}. */
  RankedBitmap(List<int[]> arrays, int lowest, int highest) {
    this.lowest = lowest;
    bits = new long[(highest - lowest) / Long.SIZE + 1];
    for (int[] members : arrays) {
      setBits(members, lowest, bits);
    }
    ranks = new int[bits.length + 1];
    for (int index = 0; index < bits.length; index++) {
      ranks[index + 1] = ranks[index] + Long.bitCount(bits[index]);
    }
  }

  private static void setBits(int[] members, int lowest, long[] bits) {
    for (int member : members) {
      int offset = member - lowest;
      bits[offset >>> 6] |= 1L << offset;
    }
  }

  int getCount() {
    return ranks[bits.length];
  }

  /** Returns at least the members of the ranks from {@code start} to {@code end}, ascending. */
  int[] listMembers(int start, int end) {
    int firstWord = 0;
    while (ranks[firstWord + 1] <= start) {
      firstWord++;
    }
    int endWord = firstWord;
    while (ranks[endWord] < Math.min(end, getCount())) {
      endWord++;
    }
    int[] members = new int[ranks[endWord] - ranks[firstWord]];
    int count = 0;
    for (int index = firstWord; index < endWord; index++) {
      for (long word = bits[index]; word != 0; word &= word - 1) {
        members[count++] = lowest + Long.SIZE * index + Long.numberOfTrailingZeros(word);
      }
    }
    return members;
  }

  /** Writes for each of {@code members} the number of smaller ones. */
  void findRanks(int[] members, long[] target) {
    for (int index = 0; index < members.length; index++) {
      int offset = members[index] - lowest;
      int rank = ranks[offset >>> 6] + Long.bitCount(bits[offset >>> 6] & ~(-1L << offset));
      target[index] = rank;
    }
  }
}
