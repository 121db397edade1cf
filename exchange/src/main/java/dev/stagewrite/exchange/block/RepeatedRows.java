package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.ResultStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link BlockFile} after another, in their order, without most of those whose key
 * is unique (journal/heap-join.md).
 */
public final class RepeatedRows extends HeapRows {
  private final RowType rowType;
  private final int saltIndex;
  private final long limitBytes;
  private final DecodedRows rows;
  private final KeyTable table = new KeyTable();
  private long[] hashes = new long[0];
  private int hashCount;
  private int[] selectedRows = new int[0];
  private int selectedCount;

  /** Keeps each row in which the column {@code saltIndex} is not 0, unless that index is -1. */
  public RepeatedRows(RowType rowType, int saltIndex, long limitBytes) {
    this.rowType = rowType;
    this.saltIndex = saltIndex;
    this.limitBytes = Math.min(limitBytes, Integer.MAX_VALUE / 4);
    rows = new DecodedRows(rowType);
  }

  /**
   * Replaces the rows by those of {@code file}, and returns false if they are too large.
   *
   * @param keyIndex a column whose equal values have equal bits
   */
  public boolean loadRows(BlockFile file, int keyIndex) {
    if (!rows.loadFile(rowType, file, limitBytes)) {
      return false;
    }
    selectRows(rows.getWords(keyIndex), rows.findNullBits(keyIndex));
    return true;
  }

  /** As above, for any key. {@code hashQuery} delivers its UBIGINT hashes in the file's order. */
  public boolean loadRows(BlockFile file, Consumer<ResultStream.ChunkConsumer> hashQuery) {
    if (!rows.loadFile(rowType, file, limitBytes)) {
      return false;
    }
    hashes = ColumnBuffer.ensureCapacity(hashes, rows.getRowCount());
    hashCount = 0;
    long[] chunk = new long[BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];
    hashQuery.accept(
        (vectors, count) -> {
          if (count > 0) {
            BlockWriter.KeyReader.HASHES.readPositions(vectors.apply(0), count, chunk);
            System.arraycopy(chunk, 0, hashes, hashCount, count);
            hashCount += count;
          }
        });
    if (hashCount != rows.getRowCount()) {
      throw new IllegalStateException(hashCount + " hashes for " + rows.getRowCount() + " rows");
    }
    selectRows(hashes, null);
    return true;
  }

  private void selectRows(long[] keys, long @Nullable [] nullBits) {
    int rowCount = rows.getRowCount();
    table.loadKeys(keys, rowCount, nullBits);
    // Every row of a repeated key has a next row, or is one.
    boolean[] isSelected = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int nextRow = table.getNextRow(row);
      if (nextRow != KeyTable.NO_ROW) {
        isSelected[row] = true;
        isSelected[nextRow] = true;
      }
    }
    long[] salts = saltIndex < 0 ? null : rows.getWords(saltIndex);
    selectedRows = ColumnBuffer.ensureCapacity(selectedRows, rowCount);
    selectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      selectedRows[selectedCount] = row;
      boolean isNeeded = DecodedRows.isSet(nullBits, row) || (salts != null && salts[row] != 0);
      selectedCount += isNeeded || isSelected[row] ? 1 : 0;
    }
  }

  @Override
  ChunkFiller startScan(RowType unused, List<Integer> projection, @Nullable AllocationProbe probe) {
    return rows.scanRows(selectedRows, selectedCount, projection);
  }

  @Override
  public void close() {
    rows.close();
  }
}
