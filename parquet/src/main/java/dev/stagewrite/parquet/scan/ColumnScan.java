package dev.stagewrite.parquet.scan;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.Engine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.parquet.format.Type;

/** One pass over selected rows of a file, which delivers the decoders' own arrays. */
final class ColumnScan implements ColumnSource {
  private final Engine engine;
  private final ScanFile file;
  private final List<Integer> fileIndexes;
  private final BitSet keptRows;
  private final FileChannel channel;
  private final PageDecompressor decompressor;
  private final List<ColumnReader> readers = new ArrayList<>();
  private final StringValidator validator = new StringValidator();
  private final int[] indexes = new int[BlockCursor.BLOCK_ROW_COUNT];

  /** The file's row of each row of the slice. */
  private int[] sliceRows = new int[0];

  private int sliceRowCount;
  private int nextRow;

  /** {@code fileIndexes} has, for each result column, the index of its column in {@code file}. */
  ColumnScan(Engine engine, ScanFile file, List<Integer> fileIndexes, BitSet keptRows)
      throws IOException {
    this.engine = engine;
    this.file = file;
    this.fileIndexes = fileIndexes;
    this.keptRows = keptRows;
    channel = FileChannel.open(file.getPath());
    decompressor = new PageDecompressor();
    fileIndexes.forEach(index -> readers.add(createReader(index)));
  }

  private ColumnReader createReader(int fileIndex) {
    return new ColumnReader(channel, decompressor, file, fileIndex, Map.of());
  }

  @Override
  public long estimateRowBytes() {
    long sizeBytes = 0;
    for (int column = 0; column < readers.size(); column++) {
      sizeBytes +=
          readers.get(column).returnsStrings()
              ? estimateStringBytes(fileIndexes.get(column))
              : Math.max(Long.BYTES, readers.get(column).getVectorBytes());
    }
    return sizeBytes;
  }

  /** Every row may refer to the longest string of a dictionary. */
  private long estimateStringBytes(int fileIndex) {
    List<Page> pages = file.getPages(fileIndex);
    int maximumLength = 0;
    try (ColumnReader reader = createReader(fileIndex)) {
      for (Page page :
          pages.stream().map(Page::dictionary).filter(Objects::nonNull).distinct().toList()) {
        Values dictionary = reader.loadDictionary(page);
        for (int id = 0; id < dictionary.getCount(); id++) {
          maximumLength = Math.max(maximumLength, dictionary.getLength(id));
        }
      }
    } catch (IOException e) {
      // The scan reports the failure, if it needs this dictionary.
      return Integer.MAX_VALUE;
    }
    long pageBytes =
        pages.stream().mapToLong(page -> page.header().getUncompressed_page_size()).sum();
    return Math.max(maximumLength, 1 + pageBytes / Math.max(1, file.getRowCount()));
  }

  @Override
  public List<String> getLabels(int columnIndex) {
    return file.getEnumColumns().labels();
  }

  @Override
  public int selectSlice(int maximumRowCount) {
    if (engine.isCancelled()) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The scan of the input was cancelled");
    }
    int[] rows = sliceRows.length < maximumRowCount ? new int[maximumRowCount] : sliceRows;
    int count = 0;
    int row = keptRows.nextSetBit(nextRow);
    while (row >= 0 && count < maximumRowCount) {
      int length = Math.min(keptRows.nextClearBit(row) - row, maximumRowCount - count);
      for (int offset = 0; offset < length; offset++) {
        rows[count + offset] = row + offset;
      }
      count += length;
      nextRow = row + length;
      row = keptRows.nextSetBit(nextRow);
    }
    sliceRows = rows;
    sliceRowCount = count;
    return count;
  }

  @Override
  public void readColumn(int columnIndex, Consumer<Block> consumer) {
    ColumnReader reader = readers.get(columnIndex);
    ScanColumn column = file.getColumns().get(fileIndexes.get(columnIndex));
    for (int start = 0; start < sliceRowCount; ) {
      Block block;
      try {
        block = loadBlock(reader, column, start);
      } catch (IOException | ArithmeticException e) {
        throw reader.explainFailure(e);
      }
      consumer.accept(block);
      start += block.rowCount();
    }
  }

  /** Returns the slice's rows from {@code start} that are in one block of the reader. */
  private Block loadBlock(ColumnReader reader, ScanColumn column, int start) throws IOException {
    int firstRow = sliceRows[start];
    int endRow = (int) Math.min(reader.seekPage(firstRow), (long) firstRow + indexes.length);
    int position = Arrays.binarySearch(sliceRows, start, sliceRowCount, endRow);
    int count = (position < 0 ? ~position : position) - start;
    int decodedCount = sliceRows[start + count - 1] + 1 - firstRow;
    reader.loadBlock(firstRow, decodedCount);
    reader.decodeIndexes(BlockCursor.ALL_ROWS, decodedCount);
    Values values = reader.getValues();
    int[] selected = reader.getIndexes();
    if (count < decodedCount) {
      selectIndexes(selected, sliceRows, start, count, indexes);
      selected = indexes;
    }
    if (reader.returnsStrings() && !reader.hasInlineAsciiDictionary()) {
      validator.checkStrings(values, selected, count);
    }
    if (column.getVectorBytes() < Integer.BYTES || column.element().getType() == Type.FLOAT) {
      narrowValues(values.getWords(), selected, count, Long.SIZE - 8 * column.getVectorBytes());
    }
    if (reader.hasNulls()) {
      markNulls(selected, count, values.getCount(), indexes);
      selected = indexes;
    }
    return new Block(
        values.getWords(),
        values.getStringBytes(),
        selected,
        count,
        reader.hasNulls(),
        selected == BlockCursor.ALL_ROWS);
  }

  private static void selectIndexes(int[] source, int[] rows, int start, int count, int[] target) {
    int firstRow = rows[start];
    for (int position = 0; position < count; position++) {
      target[position] = source[rows[start + position] - firstRow];
    }
  }

  /** Replaces the bits that a vector has no room for by the sign. */
  private static void narrowValues(long[] words, int[] indexes, int count, int unusedBits) {
    for (int position = 0; position < count; position++) {
      words[indexes[position]] = words[indexes[position]] << unusedBits >> unusedBits;
    }
  }

  private static void markNulls(int[] source, int count, int nullIndex, int[] target) {
    for (int position = 0; position < count; position++) {
      target[position] = source[position] | ((nullIndex - 1 - source[position]) >> 31);
    }
  }

  @Override
  public void close() {
    readers.forEach(ColumnReader::close);
    decompressor.close();
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
