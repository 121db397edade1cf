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
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a file. In each block of rows it decodes the most selective filter's column first,
 * and of each further column only the rows that have passed so far. It copies the remaining rows
 * into full vectors.
 */
final class ScanCursor implements AutoCloseable {
  static final int BLOCK_ROW_COUNT = 4096;

  /** The identity mapping of a block's rows. It is never modified. */
  static final int[] ALL_ROWS = IntStream.range(0, BLOCK_ROW_COUNT).toArray();

  /** A chunk takes no further block once its strings have this size. */
  private static final long CHUNK_STRING_BYTES = 4 << 20;

  private static final Comparator<ColumnReader> FILTER_ORDER =
      Comparator.comparingDouble(ColumnReader::getRecentPassingFraction);

  private final FileChannel channel;
  private final long rowCount;
  private final int chunkCapacity;
  private final List<ColumnReader> readers = new ArrayList<>();
  private final List<ColumnReader> filteredReaders;
  private final List<ColumnReader> otherReaders;
  private final List<VectorWriter> writers = new ArrayList<>();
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
    filteredReaders = new ArrayList<>(readers.stream().filter(ColumnReader::hasFilters).toList());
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
    copiedCount = 0;
    selectedCount =
        keptRows == null ? blockRowCount : listKeptRows(keptRows, (int) firstRow, (int) endRow);
    selectedRows = selectedCount == blockRowCount ? ALL_ROWS : filteredRows;
    filteredReaders.sort(FILTER_ORDER);
    for (int index = 0; index < filteredReaders.size() && selectedCount > 0; index++) {
      activeReader = filteredReaders.get(index);
      activeReader.loadBlock(firstRow, blockRowCount, selectedRows, selectedCount);
      selectedCount = activeReader.filterRows(selectedRows, selectedCount, filteredRows);
      selectedRows = selectedCount == blockRowCount ? ALL_ROWS : filteredRows;
    }
    if (selectedCount == 0) {
      return;
    }
    for (ColumnReader reader : otherReaders) {
      activeReader = reader;
      reader.loadBlock(firstRow, blockRowCount, selectedRows, selectedCount);
    }
  }

  /** Stores the kept rows of a block in {@link #filteredRows}, and returns their count. */
  private int listKeptRows(BitSet kept, int firstRow, int endRow) {
    long[] words = kept.get(firstRow, endRow).toLongArray();
    int[] rows = filteredRows;
    int count = 0;
    for (int index = 0; index < words.length; index++) {
      for (long mask = words[index]; mask != 0; mask &= mask - 1) {
        rows[count++] = Long.SIZE * index + Long.numberOfTrailingZeros(mask);
      }
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    readers.forEach(ColumnReader::close);
    writers.forEach(VectorWriter::close);
    channel.close();
  }
}
