package dev.stagewrite.exchange;

import dev.stagewrite.exchange.block.BlockWriter;
import dev.stagewrite.exchange.block.SortKeys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Assigns sort keys to the exchange partitions between sampled bounds. A binary search without
 * branches compares the leading words of a whole chunk's keys, and only ties compare whole keys.
 */
final class RangeRouter implements BlockWriter.KeyReader {
  /** The difference of two words of this size cannot overflow. */
  private static final int WORD_BYTES = 7;

  private static final int MAXIMUM_WORD_COUNT = 4;

  private final byte[][] bounds;

  /** Keys are cut after the longest bound, which changes no comparison. */
  private final int maximumKeyLength;

  /** The leading words of the bounds, padded with maximum values to a power of two. */
  private final long[][] boundWords;

  private final long[] partitionPositions;
  private final SortKeys keys = new SortKeys();
  private final long[][] keyWords;
  private final long[] borrows = new long[BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];

  /** For each row, the number of bounds whose leading words are below its key's. */
  private final int[] ranks = new int[BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];

  private int tieCount;

  /** Creates a router for keys that lie between the outer bounds of {@code window}. */
  RangeRouter(List<String> hexQuantiles, PartitionWindow window) {
    bounds = new byte[hexQuantiles.isEmpty() ? 0 : window.countPartitions() - 1][];
    Arrays.setAll(
        bounds,
        index ->
            HexFormat.of()
                .parseHex(
                    hexQuantiles.get(
                        (int)
                            ((window.first() + index + 1L)
                                * hexQuantiles.size()
                                / window.totalCount()))));
    int maximumBoundLength = Arrays.stream(bounds).mapToInt(bound -> bound.length).max().orElse(0);
    maximumKeyLength = maximumBoundLength + Long.BYTES;
    int wordCount =
        Math.min(MAXIMUM_WORD_COUNT, (maximumBoundLength + WORD_BYTES / 2) / WORD_BYTES);
    keyWords = new long[wordCount][BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];
    boundWords = new long[wordCount][2 * Integer.highestOneBit(bounds.length | 1)];
    for (int word = 0; word < wordCount; word++) {
      Arrays.fill(boundWords[word], Long.MAX_VALUE);
      for (int index = 0; index < bounds.length; index++) {
        boundWords[word][index] =
            ByteBuffer.wrap(Arrays.copyOf(bounds[index], maximumKeyLength))
                    .getLong(WORD_BYTES * word)
                >>> Byte.SIZE;
      }
    }
    partitionPositions = window.listPositions();
  }

  @Override
  public void readPositions(ByteBuffer vector, int rowCount, long[] positions) {
    keys.clear();
    keys.appendVector(vector, rowCount, maximumKeyLength);
    for (int word = 0; word < keyWords.length; word++) {
      long[] target = keyWords[word];
      for (int row = 0; row < rowCount; row++) {
        target[row] = keys.getWord(row, WORD_BYTES * word) >>> Byte.SIZE;
      }
    }
    Arrays.fill(ranks, 0);
    for (int step = Integer.highestOneBit(bounds.length); step > 0; step /= 2) {
      advanceRanks(step, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      positions[row] = partitionPositions[hasEqualWords(row) ? findPartition(row) : ranks[row]];
    }
  }

  /** Adds {@code step} to each rank that is followed by so many further bounds below the key. */
  private void advanceRanks(int step, int rowCount) {
    for (int word = keyWords.length - 1; word >= 0; word--) {
      long[] minuends = boundWords[word];
      long[] subtrahends = keyWords[word];
      for (int row = 0; row < rowCount; row++) {
        borrows[row] = (minuends[ranks[row] + step - 1] - subtrahends[row] + borrows[row]) >> 63;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      ranks[row] += step & (int) borrows[row];
      borrows[row] = 0;
    }
  }

  private boolean hasEqualWords(int row) {
    long differences = 0;
    for (int word = 0; word < keyWords.length; word++) {
      differences |= boundWords[word][ranks[row]] ^ keyWords[word][row];
    }
    return differences == 0;
  }

  private int findPartition(int row) {
    int first = countBoundsBelow(row, /* includesEqual= */ false);
    if (first + 1 >= bounds.length || keys.compareKey(row, bounds[first + 1]) != 0) {
      return first;
    }
    // The key equals several bounds, so the partitions between them hold nothing else.
    return first
        + 1
        + Math.floorMod(tieCount++, countBoundsBelow(row, /* includesEqual= */ true) - first - 1);
  }

  private int countBoundsBelow(int row, boolean includesEqual) {
    int low = ranks[row];
    int high = bounds.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys.compareKey(row, bounds[middle]) > (includesEqual ? -1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
