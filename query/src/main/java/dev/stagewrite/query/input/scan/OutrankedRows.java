package dev.stagewrite.query.input.scan;

import dev.stagewrite.query.input.FirstRankWindow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A first pass over the key and order columns of a file, which finds rows that cannot have rank 1.
 * DuckDB's window sorts every row with all of its columns, which costs several times as much
 * (journal/first-rank.md). The query still decides among the remaining rows.
 */
public final class OutrankedRows {
  /** The types that sort as signed 64-bit words. */
  private static final Pattern ORDER_TYPE_PATTERN =
      Pattern.compile(
          "TINYINT|SMALLINT|INTEGER|BIGINT|DATE|TIMESTAMP.*|DECIMAL\\(([1-9]|1[0-8]),.*");

  private OutrankedRows() {}

  /** Makes the scans of {@code file} skip outranked rows, unless its columns are unsupported. */
  public static void skipRows(ScanFile file, FirstRankWindow window) {
    List<String> names = file.getColumns().stream().map(ScanColumn::getName).toList();
    List<Integer> columnIndexes =
        Stream.concat(Stream.of(window.orderColumn().name()), window.keyColumns().stream())
            .map(names::indexOf)
            .toList();
    String orderType = window.orderColumn().type();
    // A cast from the file's type could make different values equal.
    if (columnIndexes.contains(-1)
        || file.getRowCount() >= Integer.MAX_VALUE
        || !ORDER_TYPE_PATTERN.matcher(orderType).matches()
        || !orderType.equals(file.getColumns().get(columnIndexes.get(0)).getSqlType().toString())) {
      return;
    }
    try (FileChannel channel = FileChannel.open(file.getPath());
        PageDecompressor decompressor = new PageDecompressor()) {
      List<ColumnReader> readers =
          columnIndexes.stream()
              .map(index -> new ColumnReader(channel, decompressor, file, index, Map.of()))
              .toList();
      try {
        markRows(file, readers, window.isDescending());
      } finally {
        readers.forEach(ColumnReader::close);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void markRows(ScanFile file, List<ColumnReader> readers, boolean isDescending)
      throws IOException {
    int rowCount = loadBlock(readers, 0);
    RankEntries entries =
        new RankEntries(readers.get(0), readers.subList(1, readers.size()), isDescending);
    long[] outrankedRows = new long[(int) (file.getRowCount() / Long.SIZE) + 1];
    try (FirstRankTable table = new FirstRankTable(entries.getWordsPerEntry(), outrankedRows)) {
      int firstRow = 0;
      while (rowCount > 0) {
        table.addEntries(entries.getWords(), entries.encodeBlock(firstRow, rowCount));
        firstRow += rowCount;
        rowCount = firstRow < file.getRowCount() ? loadBlock(readers, firstRow) : 0;
      }
    }
    file.setSkippedRows(BitSet.valueOf(outrankedRows));
  }

  /**
   * Decodes the rows from {@code firstRow} that lie in one page of each column, and returns their
   * count.
   */
  private static int loadBlock(List<ColumnReader> readers, int firstRow)
      throws ClosedChannelException {
    int rowCount = ScanCursor.BLOCK_ROW_COUNT;
    for (ColumnReader reader : readers) {
      rowCount = (int) Math.min(rowCount, reader.seekPage(firstRow) - firstRow);
    }
    for (ColumnReader reader : readers) {
      try {
        reader.loadBlock(firstRow, rowCount);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException | ArithmeticException e) {
        throw reader.createCorruptException(e);
      }
    }
    return rowCount;
  }
}
