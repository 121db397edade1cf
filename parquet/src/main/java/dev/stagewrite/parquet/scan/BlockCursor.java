package dev.stagewrite.parquet.scan;

import dev.stagewrite.parquet.predicate.JsonFilter;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks of a file in order. In each it decodes the most selective filter's column first,
 * and of each further column only the rows that have passed so far.
 */
final class BlockCursor implements Closeable {
  static final int BLOCK_ROW_COUNT = 4096;

  /** The identity mapping of a block's rows. It is never modified. */
  static final int[] ALL_ROWS = IntStream.range(0, BLOCK_ROW_COUNT).toArray();

  private static final Comparator<ColumnReader> FILTER_ORDER =
      Comparator.comparingDouble(ColumnReader::getRecentPassingFraction);

  private final FileChannel channel;
  private final long rowCount;
  private final List<ColumnReader> readers = new ArrayList<>();
  private final List<ColumnReader> filteredReaders;
  private final List<ColumnReader> otherReaders;
  private final Map<JsonFieldFilter, ColumnReader> jsonFilters = new LinkedHashMap<>();
  private final int[] filteredRows;
  private int[] selectedRows = ALL_ROWS;
  private @Nullable BitSet keptRows;
  private int selectedCount;
  private long nextRow;

  /** The reader that a failure is attributed to. */
  private ColumnReader activeReader;

  BlockCursor(ScanFile file, Map<String, ValueSet> filters, PageDecompressor decompressor)
      throws IOException {
    channel = FileChannel.open(file.getPath());
    rowCount = file.getRowCount();
    filteredRows = new int[(int) Math.min(BLOCK_ROW_COUNT, rowCount)];
    for (int index = 0; index < file.getColumns().size(); index++) {
      readers.add(new ColumnReader(channel, decompressor, file, index, filters));
    }
    filteredReaders = new ArrayList<>(readers.stream().filter(ColumnReader::hasFilters).toList());
    otherReaders = readers.stream().filter(reader -> !reader.hasFilters()).toList();
    for (JsonFilter filter : file.getJsonFilters()) {
      jsonFilters.put(
          new JsonFieldFilter(filter), readers.get(file.findColumnIndex(filter.column())));
    }
    activeReader = readers.get(0);
  }

  /** Restricts the scan to the rows whose index is in {@code rows}. */
  void setKeptRows(BitSet rows) {
    keptRows = rows;
  }

  /** Returns the readers in the order of the file's columns. */
  List<ColumnReader> getReaders() {
    return readers;
  }

  /** Returns an array that starts with the block's selected rows, in ascending order. */
  int[] getSelectedRows() {
    return selectedRows;
  }

  int getSelectedCount() {
    return selectedCount;
  }

  boolean hasNextBlock() {
    return nextRow < rowCount;
  }

  /** Returns whether the next block may replace the dictionary of {@code reader}. */
  boolean mayReplaceDictionary(ColumnReader reader) {
    reader.seekPage(nextRow);
    return reader.needsOtherDictionary();
  }

  /** Loads the next block. Unless it has a selected row, the readers must not be used. */
  void loadBlock() throws IOException {
    long endRow = nextRow + BLOCK_ROW_COUNT;
    for (ColumnReader reader : readers) {
      endRow = Math.min(endRow, reader.seekPage(nextRow));
    }
    long firstRow = nextRow;
    int blockRowCount = (int) (endRow - firstRow);
    nextRow = endRow;
    selectedCount =
        keptRows == null ? blockRowCount : listKeptRows(keptRows, (int) firstRow, (int) endRow);
    selectedRows = selectedCount == blockRowCount ? ALL_ROWS : filteredRows;
    filteredReaders.sort(FILTER_ORDER);
    for (int index = 0; index < filteredReaders.size() && selectedCount > 0; index++) {
      activeReader = filteredReaders.get(index);
      activeReader.loadBlock(firstRow, blockRowCount);
      selectedCount = activeReader.filterRows(selectedRows, selectedCount, filteredRows);
      selectedRows = selectedCount == blockRowCount ? ALL_ROWS : filteredRows;
    }
    if (selectedCount == 0) {
      return;
    }
    for (ColumnReader reader : otherReaders) {
      activeReader = reader;
      reader.loadBlock(firstRow, blockRowCount);
    }
    for (Map.Entry<JsonFieldFilter, ColumnReader> entry : jsonFilters.entrySet()) {
      if (selectedCount > 0 && entry.getKey().startBlock()) {
        decodeIndexes(entry.getValue());
        selectedCount =
            entry
                .getKey()
                .selectRows(
                    activeReader.getValues(),
                    activeReader.getIndexes(),
                    selectedRows,
                    selectedCount,
                    filteredRows);
        selectedRows = selectedCount == blockRowCount ? ALL_ROWS : filteredRows;
      }
    }
  }

  /** Makes the indexes of {@code reader} valid for the selected rows. */
  void decodeIndexes(ColumnReader reader) throws IOException {
    activeReader = reader;
    reader.decodeIndexes(selectedRows, selectedCount);
  }

  /** Keeps those of the selected rows whose element of {@code flags} is 1 and not 0. */
  void narrowRows(long[] flags) {
    int[] rows = selectedRows;
    int[] target = filteredRows;
    int count = 0;
    for (int position = 0; position < selectedCount; position++) {
      target[count] = rows[position];
      count += (int) flags[position];
    }
    selectedRows = count == selectedCount ? rows : target;
    selectedCount = count;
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

  /** Attributes later failures to {@code reader}. */
  void setActiveReader(ColumnReader reader) {
    activeReader = reader;
  }

  /** Reads blocks of this cursor, and returns a row count. */
  @FunctionalInterface
  interface BlockAction {
    int readRows() throws IOException;
  }

  /** Runs {@code action}, and reports a failure to decode as corruption of the active column. */
  int runAction(BlockAction action) {
    try {
      return action.readRows();
    } catch (IOException | ArithmeticException e) {
      throw activeReader.explainFailure(e);
    }
  }

  @Override
  public void close() throws IOException {
    readers.forEach(ColumnReader::close);
    channel.close();
  }
}
