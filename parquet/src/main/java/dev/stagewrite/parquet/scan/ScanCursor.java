package dev.stagewrite.parquet.scan;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a file. In each block of rows it decodes the filtered columns first, and copies
 * only the rows that pass into full vectors.
 */
final class ScanCursor implements AutoCloseable {
  static final int BLOCK_ROW_COUNT = 4096;

  /** The identity mapping of a block's rows. It is never modified. */
  static final int[] ALL_ROWS = IntStream.range(0, BLOCK_ROW_COUNT).toArray();

  /** A chunk takes no further block once its strings have this size. */
  private static final long CHUNK_STRING_BYTES = 4 << 20;

  private final FileChannel channel;
  private final long rowCount;
  private final int chunkCapacity;
  private final List<ColumnReader> readers = new ArrayList<>();
  private final List<ColumnReader> filteredReaders;
  private final List<ColumnReader> otherReaders;
  private final List<VectorWriter> writers = new ArrayList<>();
  private final long[] selection = new long[BLOCK_ROW_COUNT / Long.SIZE];
  private final int[] filteredRows;
  private int[] selectedRows = ALL_ROWS;
  private @Nullable BitSet keptRows;
  private int selectedCount;
  private int copiedCount;
  private long nextRow;

  /** The reader that a failure is attributed to. */
  private ColumnReader activeReader;

  ScanCursor(ScanFile file, Map<String, ValueSet> filters, PageDecompressor decompressor)
      throws IOException {
    channel = FileChannel.open(file.getPath());
    rowCount = file.getRowCount();
    chunkCapacity = (int) Math.min(NativeFunction.VECTOR_SIZE.callForLong(), rowCount);
    filteredRows = new int[(int) Math.min(BLOCK_ROW_COUNT, rowCount)];
    for (int index = 0; index < file.getColumns().size(); index++) {
      readers.add(new ColumnReader(channel, decompressor, file, index, filters));
      writers.add(new VectorWriter(readers.get(index), chunkCapacity));
    }
    filteredReaders = readers.stream().filter(ColumnReader::hasFilters).toList();
    otherReaders = readers.stream().filter(reader -> !reader.hasFilters()).toList();
    activeReader = readers.get(0);
  }

  /** Restricts the scan to the rows whose index is in {@code rows}. */
  void setKeptRows(BitSet rows) {
    keptRows = rows;
  }

  /**
   * Fills the vector of each column index, and returns the row count, which is 0 at the end.
   *
   * @param areReused whether the vectors are those of the previous call, and not empty ones
   */
  int readChunk(IntFunction<ByteBuffer> vectors, boolean areReused) throws IOException {
    int count;
    try {
      count = collectRows();
    } catch (ClosedChannelException e) {
      // An interrupt closes the channel, which says nothing about the content.
      throw e;
    } catch (OversizedValuesException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot scan the input: " + e.getMessage(), e);
    } catch (IOException e) {
      throw activeReader.createCorruptException(e);
    } catch (ArithmeticException e) {
      throw activeReader.createCorruptException(new IOException("a timestamp is out of range", e));
    }
    for (int index = 0; count > 0 && index < writers.size(); index++) {
      writers.get(index).flushRows(vectors.apply(index), areReused);
    }
    return count;
  }

  private int collectRows() throws IOException {
    int chunkRowCount = 0;
    long stringBytes = 0;
    while (chunkRowCount < chunkCapacity && stringBytes < CHUNK_STRING_BYTES && findRows()) {
      int count = Math.min(chunkCapacity - chunkRowCount, selectedCount - copiedCount);
      stringBytes = 0;
      for (int index = 0; index < readers.size(); index++) {
        activeReader = readers.get(index);
        writers.get(index).appendRows(activeReader, selectedRows, copiedCount, count);
        stringBytes += writers.get(index).getStringSizeBytes();
      }
      copiedCount += count;
      chunkRowCount += count;
    }
    return chunkRowCount;
  }

  /** Loads blocks until one has selected rows left. Returns false at the end of the file. */
  private boolean findRows() throws IOException {
    while (copiedCount == selectedCount) {
      if (nextRow == rowCount) {

        return false;
      }
      loadBlock();
    }
    return true;
  }

  private void loadBlock() throws IOException {
    long endRow = nextRow + BLOCK_ROW_COUNT;
    for (ColumnReader reader : readers) {
      endRow = Math.min(endRow, reader.seekPage(nextRow));
    }
    long firstRow = nextRow;
    int blockRowCount = (int) (endRow - firstRow);
    nextRow = endRow;
    selectedCount = 0;
    copiedCount = 0;
    int wordCount = (blockRowCount + 63) / 64;
    if (keptRows == null) {
      Arrays.fill(selection, -1L);
      selection[wordCount - 1] >>>= -blockRowCount & 63;
    } else {
      long[] keptWords = keptRows.get((int) firstRow, (int) endRow).toLongArray();
      if (keptWords.length == 0) {
        return;
      }
      Arrays.fill(selection, 0);
      System.arraycopy(keptWords, 0, selection, 0, keptWords.length);
    }
    for (ColumnReader reader : filteredReaders) {
      activeReader = reader;
      reader.loadBlock(firstRow, blockRowCount, ALL_ROWS, blockRowCount);
      if (!reader.filterRows(selection, blockRowCount)) {
        return;
      }
    }
    for (int index = 0; index < wordCount; index++) {
      selectedCount += Long.bitCount(selection[index]);
    }
    selectedRows = selectedCount == blockRowCount ? ALL_ROWS : listSelectedRows(wordCount);
    for (ColumnReader reader : otherReaders) {
      activeReader = reader;
      reader.loadBlock(firstRow, blockRowCount, selectedRows, selectedCount);
    }
  }

  private int[] listSelectedRows(int wordCount) {
    int[] rows = filteredRows;
    for (int index = 0, count = 0; index < wordCount; index++) {
      for (long mask = selection[index]; mask != 0; mask &= mask - 1) {
        rows[count++] = Long.SIZE * index + Long.numberOfTrailingZeros(mask);
      }
    }
    return rows;
  }

  @Override
  public void close() throws IOException {
    readers.forEach(ColumnReader::close);
    writers.forEach(VectorWriter::close);
    channel.close();
  }
}
