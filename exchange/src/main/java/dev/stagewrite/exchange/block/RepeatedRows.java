package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.ResultStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link BlockFile} after another, in their order, without most of those whose key
 * is unique. It reads the keys twice, and keeps only bits for each row (journal/heap-join.md).
 */
public final class RepeatedRows extends HeapRows {
  /** The heap of the filter and the selection for each row, rounded up. */
  private static final int ROW_BYTES = 3;

  /** Stays in the CPU cache, and has about a vector of rows if a tenth are selected. */
  private static final long PART_BYTES = 1 << 20;

  private final RowType rowType;
  private final int saltIndex;
  private final long limitBytes;
  private final List<Scan> scans = new ArrayList<>();
  private BlockFile file = BlockFile.EMPTY;
  private long[] selectedBits = new long[0];
  private int markedCount;

  /** Keeps each row in which the column {@code saltIndex} is not 0, unless that index is -1. */
  public RepeatedRows(RowType rowType, int saltIndex, long limitBytes) {
    this.rowType = rowType;
    this.saltIndex = saltIndex;
    this.limitBytes = Math.min(limitBytes, Integer.MAX_VALUE);
  }

  /** Returns the heap that a file of {@code rowCount} rows needs. */
  public static long estimateHeapBytes(long rowCount) {
    return ROW_BYTES * rowCount;
  }

  /**
   * Replaces the rows by those of {@code newFile}, and returns false if they are too many.
   *
   * @param keyIndex a column whose equal values have equal bits
   */
  public boolean loadRows(BlockFile newFile, int keyIndex) {
    return selectRows(newFile, consumer -> readWords(newFile, keyIndex, consumer));
  }

  /** As above, for any key. {@code hashQuery} delivers its UBIGINT hashes in the file's order. */
  public boolean loadRows(BlockFile newFile, Consumer<ResultStream.ChunkConsumer> hashQuery) {
    long[] hashes = new long[BlockWriter.MAXIMUM_BLOCK_ROW_COUNT];
    return selectRows(
        newFile,
        consumer ->
            hashQuery.accept(
                (vectors, count) -> {
                  if (count > 0) {
                    BlockWriter.KeyReader.HASHES.readPositions(vectors.apply(0), count, hashes);
                    consumer.accept(hashes, count);
                  }
                }));
  }

  private void readWords(BlockFile source, int keyIndex, ObjIntConsumer<long[]> consumer) {
    try (BlockReader reader = new BlockReader(rowType, source, List.of(), null);
        DecodedRows keys = new DecodedRows(rowType, index -> index == keyIndex)) {
      do {
        keys.loadBlocks(reader, PART_BYTES);
        consumer.accept(keys.getWords(keyIndex), keys.getRowCount());
      } while (keys.getRowCount() > 0);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the exchanged rows in " + source.getPath(), e);
    }
  }

  private boolean selectRows(BlockFile newFile, Consumer<ObjIntConsumer<long[]>> keyReader) {
    close();
    if (!DecodedRows.supportsType(rowType) || estimateHeapBytes(newFile.countRows()) > limitBytes) {
      return false;
    }
    file = newFile;
    int rowCount = (int) file.countRows();
    RepeatFilter filter = new RepeatFilter(rowCount);
    keyReader.accept(filter::addKeys);
    selectedBits = new long[rowCount / Long.SIZE + 1];
    markedCount = 0;
    keyReader.accept(
        (keys, count) -> {
          filter.markRepeatedKeys(keys, count, selectedBits, markedCount);
          markedCount += count;
        });
    if (markedCount != rowCount) {
      throw new IllegalStateException(markedCount + " keys for " + rowCount + " rows");
    }
    return true;
  }

  @Override
  ChunkFiller startScan(RowType unused, List<Integer> projection, @Nullable AllocationProbe probe)
      throws IOException {
    Scan scan = new Scan(projection);
    scans.add(scan);
    return scan;
  }

  private final class Scan implements ChunkFiller {
    private final List<Integer> projection;
    private final BlockReader reader;
    private final DecodedRows rows;
    private ChunkFiller part;
    private int[] selectedRows = new int[0];
    private int nextRow;

    Scan(List<Integer> projection) throws IOException {
      this.projection = projection;
      reader = new BlockReader(rowType, file, List.of(), null);
      rows = new DecodedRows(rowType, index -> index == saltIndex || projection.contains(index));
      part = rows.scanRows(selectedRows, 0, List.of());
    }

    @Override
    public int fillChunk(IntFunction<ByteBuffer> vectors) throws IOException {
      int count = part.fillChunk(vectors);
      while (count == 0 && nextRow < file.countRows()) {
        rows.loadBlocks(reader, PART_BYTES);
        if (rows.getRowCount() == 0) {
          throw new IllegalStateException(nextRow + " rows in blocks of " + file.countRows());
        }
        int selectedCount = selectPart();
        if (selectedCount > 0) {
          part = rows.scanRows(selectedRows, selectedCount, projection);
          count = part.fillChunk(vectors);
        }
      }
      return count;
    }

    private int selectPart() {
      int rowCount = rows.getRowCount();
      selectedRows = ColumnBuffer.ensureCapacity(selectedRows, rowCount);
      long[] salts = saltIndex < 0 ? null : rows.getWords(saltIndex);
      int count = 0;
      for (int row = 0; row < rowCount; row++) {
        selectedRows[count] = row;
        long bit = (selectedBits[(nextRow + row) >>> 6] >>> (nextRow + row)) & 1;
        count += (int) (salts == null ? bit : bit | ((salts[row] | -salts[row]) >>> 63));
      }
      nextRow += rowCount;
      return count;
    }
  }

  @Override
  public void close() {
    for (Scan scan : scans) {
      scan.rows.close();
      scan.reader.close();
    }
    scans.clear();
  }
}
