package dev.stagewrite.exchange.block;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link BlockFile} that belong to one split, in the order of their row numbers. */
public final class NumberedRows extends HeapRows {
  private final RowType rowType;
  private final int splitIdIndex;
  private final int numberIndex;
  private final DecodedRows rows;
  private int[] sortedRows = new int[0];

  /** Neither of the two columns of {@code rowType} may have a NULL. */
  public NumberedRows(RowType rowType, int splitIdIndex, int numberIndex) {
    this.rowType = rowType;
    this.splitIdIndex = splitIdIndex;
    this.numberIndex = numberIndex;
    rows = new DecodedRows(rowType);
  }

  /**
   * Replaces the rows, and returns their numbers less one. The result is empty if a number repeats
   * or the rows exceed {@code limitBytes}.
   *
   * @param splitRowCount the highest number that a row can have
   */
  public Optional<BitSet> loadRows(
      BlockFile file, int splitId, int splitRowCount, long limitBytes) {
    // The order takes one integer for each row, and there is no hash table.
    long unusedBytes = (DecodedRows.INDEX_BYTES - Integer.BYTES) * file.countRows();
    if (!rows.loadFile(rowType, file, Math.min(limitBytes + unusedBytes, Integer.MAX_VALUE / 4))) {
      return Optional.empty();
    }
    long[] splitIds = rows.getWords(splitIdIndex);
    long[] numbers = rows.getWords(numberIndex);
    long[] bits = new long[splitRowCount / Long.SIZE + 1];
    int count = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (splitIds[row] == splitId) {
        long index = numbers[row] - 1;
        if (index < 0 || index >= splitRowCount) {
          throw StagewriteException.of(
              ErrorCode.FAILURE,
              "Two scans of one split returned different rows: row %d of %d has a match",
              numbers[row],
              splitRowCount);
        }
        bits[(int) (index >>> 6)] |= 1L << index;
        count++;
      }
    }
    int[] ranks = new int[bits.length + 1];
    for (int word = 0; word < bits.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(bits[word]);
    }
    if (ranks[bits.length] != count) {
      return Optional.empty();
    }
    sortedRows = new int[count];
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (splitIds[row] == splitId) {
        int index = (int) numbers[row] - 1;
        sortedRows[ranks[index >>> 6] + Long.bitCount(bits[index >>> 6] & ~(-1L << index))] = row;
      }
    }
    return Optional.of(BitSet.valueOf(bits));
  }

  @Override
  ChunkFiller startScan(RowType unused, List<Integer> projection, @Nullable AllocationProbe probe) {
    return rows.scanRows(sortedRows, sortedRows.length, projection);
  }

  @Override
  public void close() {
    rows.close();
  }
}
