package dev.stagewrite.parquet.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one column in blocks of rows, each within one page. A block is a set of {@link Values},
 * and for each row an index into them. A page from which no block is loaded is never decompressed.
 */
final class ColumnReader implements ColumnBlock, AutoCloseable {
  /** Smooths the noise of blocks in which few rows reach a filter. */
  private static final int AVERAGED_BLOCK_COUNT = 8;

  private final ScanColumn column;
  private final List<Page> pages;
  private final ColumnFilter filter;
  private final PageInput input;
  private final PageInput levelInput;
  private final PageInput dictionaryInput;
  private final Values blockValues;
  private final Values dictionary;
  private final EnumColumns enumColumns;

  /** For an ENUM column, the label index of each value of the dictionary. */
  private final @Nullable Values labelIndexes;

  private final int[] ids;
  private final int[] levels;

  private double recentPassingFraction;
  private int pageIndex;
  private int openPageIndex = -1;
  private long dictionaryOffset = -1;
  private long nextRow;
  private @Nullable HybridDecoder levelDecoder;
  private @Nullable HybridDecoder idDecoder;
  private @Nullable ValueDecoder valueDecoder;
  private boolean isDictionaryBlock;
  private int[] indexes = BlockCursor.ALL_ROWS;
  private boolean hasNulls;

  /** The number of the block's ids if {@link #idDecoder} is still before them, and otherwise 0. */
  private int pendingIdCount;

  private boolean isDictionaryInlineAscii;

  ColumnReader(
      FileChannel channel,
      PageDecompressor decompressor,
      ScanFile file,
      int columnIndex,
      Map<String, ValueSet> filters) {
    column = file.getColumns().get(columnIndex);
    pages = file.getPages(columnIndex);
    filter = new ColumnFilter(column, filters);
    input = new PageInput(channel, file.getMapping(), decompressor);
    levelInput = new PageInput(channel, file.getMapping(), decompressor);
    dictionaryInput = new PageInput(channel, file.getMapping(), decompressor);
    blockValues = new Values(column.getVectorBytes());
    dictionary = new Values(column.getVectorBytes());
    enumColumns = file.getEnumColumns();
    labelIndexes =
        enumColumns.names().contains(column.getName())
            ? new Values(enumColumns.getVectorBytes())
            : null;
    ids = new int[(int) Math.min(BlockCursor.BLOCK_ROW_COUNT, file.getRowCount())];
    levels = new int[ids.length];
  }

  boolean hasFilters() {
    return !filter.isEmpty();
  }

  /** Returns the size of a value of {@link #getValues} in a vector. */
  int getVectorBytes() {
    return labelIndexes == null ? column.getVectorBytes() : enumColumns.getVectorBytes();
  }

  boolean returnsStrings() {
    return column.isString() && labelIndexes == null;
  }

  @Override
  public Values getValues() {
    return isDictionaryBlock ? requireNonNullElse(labelIndexes, dictionary) : blockValues;
  }

  /** Requires {@link #decodeIndexes}. */
  @Override
  public int[] getIndexes() {
    if (pendingIdCount > 0) {
      throw new IllegalStateException("decodeIndexes was not called for the block");
    }
    return indexes;
  }

  @Override
  public boolean hasInlineAsciiDictionary() {
    return isDictionaryBlock && isDictionaryInlineAscii;
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }

  /** Returns the file offset of the block's dictionary, or -1 if the block has none. */
  long getBlockDictionaryOffset() {
    return isDictionaryBlock ? dictionaryOffset : -1;
  }

  /** Returns whether the page that {@link #seekPage} found has a dictionary that is not loaded. */
  boolean needsOtherDictionary() {
    Page dictionaryPage = pages.get(pageIndex).dictionary();
    return dictionaryPage != null && dictionaryPage.bodyOffset() != dictionaryOffset;
  }

  /** Moves forward to the page that holds {@code row}, and returns the row at which it ends. */
  long seekPage(long row) {
    while (pages.get(pageIndex).getEndRow() <= row) {
      pageIndex++;
    }
    return pages.get(pageIndex).getEndRow();
  }

  /** Decodes rows of the page that {@link #seekPage} found, except for their dictionary ids. */
  void loadBlock(long firstRow, int rowCount) throws IOException {
    if (openPageIndex != pageIndex) {
      openPage();
    }
    while (nextRow < firstRow) {
      decodeRows((int) Math.min(ids.length, firstRow - nextRow));
    }
    decodeRows(rowCount);
  }

  /**
   * Gives an index to the first {@code selectedCount} of the ascending {@code selectedRows}. A
   * later call for the same block must not select other rows.
   */
  void decodeIndexes(int[] selectedRows, int selectedCount) throws IOException {
    int count = pendingIdCount;
    if (count == 0) {
      return;
    }
    pendingIdCount = 0;
    HybridDecoder decoder = requireNonNull(idDecoder);
    int maximum = dictionary.getCount() - 1;
    if (2 * selectedCount >= count) {
      decoder.readValues(ids, count);
      checkIds(ids, count, maximum);
    } else if (!decoder.readSelectedValues(ids, count, selectedRows, selectedCount, maximum)) {
      throw createIdException(maximum);
    }
  }

  private void openPage() throws IOException {
    openPageIndex = pageIndex;
    Page page = pages.get(pageIndex);
    nextRow = page.firstRow();
    if (page.isVersion2()) {
      DataPageHeaderV2 header = page.header().getData_page_header_v2();
      int levelBytes = header.getDefinition_levels_byte_length();
      if (levelBytes > page.header().getCompressed_page_size()) {
        throw new IOException(
            "a page of %d bytes states %d bytes of definition levels"
                .formatted(page.header().getCompressed_page_size(), levelBytes));
      }
      levelInput.openRange(
          page.bodyOffset(), levelBytes, levelBytes, CompressionCodec.UNCOMPRESSED);
      openBody(
          input,
          page,
          levelBytes,
          header.isIs_compressed() ? page.codec() : CompressionCodec.UNCOMPRESSED);
    } else {
      openBody(input, page, 0, page.codec());
      if (column.isOptional()) {
        levelInput.openCopy(input, input.readInteger(4));
      }
    }
    levelDecoder = column.isOptional() ? new HybridDecoder(levelInput, 1) : null;
    idDecoder = null;
    pendingIdCount = 0;
    valueDecoder = null;
  }

  private static void openBody(PageInput input, Page page, int skippedBytes, CompressionCodec codec)
      throws IOException {
    PageHeader header = page.header();
    input.openRange(
        page.bodyOffset() + skippedBytes,
        header.getCompressed_page_size() - skippedBytes,
        header.getUncompressed_page_size() - skippedBytes,
        codec);
  }

  /** Runs at the first value of a page, since a page of NULLs may lack the encoding's header. */
  private void openValues() throws IOException {
    Page page = pages.get(openPageIndex);
    if (!page.isDictionaryEncoded()) {
      valueDecoder = ValueDecoder.of(column, page, input);
      return;
    }
    idDecoder = new HybridDecoder(input, input.readInteger(1));
    Page dictionaryPage = requireNonNull(page.dictionary());
    if (dictionaryOffset != dictionaryPage.bodyOffset()) {
      loadDictionary(dictionaryPage);
    }
  }

  /** Makes {@code page} the current dictionary, and returns its values. */
  Values loadDictionary(Page page) throws IOException {
    dictionaryOffset = page.bodyOffset();
    openBody(dictionaryInput, page, 0, page.codec());
    dictionaryInput.requireBytes(dictionaryInput.countRemainingBytes());
    new PlainDecoder(column, dictionaryInput)
        .readValues(dictionary, page.header().getDictionary_page_header().getNum_values());
    filter.loadDictionary(dictionary);
    isDictionaryInlineAscii =
        column.isString()
            && StringHeap.isInlineAscii(dictionary.getWords(), 0, dictionary.getCount());
    if (labelIndexes != null) {
      enumColumns.translateDictionary(dictionary, labelIndexes);
    }
    return dictionary;
  }

  /** Returns the fraction of the first dictionary's values that pass; 1 without a dictionary. */
  double estimatePassingFraction() {
    Page page = pages.get(0).dictionary();
    if (page == null || !hasFilters()) {
      return 1;
    }
    try {
      loadDictionary(page);
      return filter.getPassingFraction();
    } catch (IOException e) {
      // The scan reports the failure, if it needs this dictionary.
      return 1;
    }
  }

  private void decodeRows(int rowCount) throws IOException {
    decodeIndexes(BlockCursor.ALL_ROWS, 0);
    nextRow += rowCount;
    input.discardConsumedBytes();
    int valueCount = rowCount;
    if (levelDecoder != null && !levelDecoder.skipRun(1, rowCount)) {
      levelDecoder.readValues(levels, rowCount);
      valueCount = sumLevels(rowCount);
    }
    if (valueCount > 0 && idDecoder == null && valueDecoder == null) {
      openValues();
    }
    isDictionaryBlock = idDecoder != null;
    if (idDecoder != null) {
      pendingIdCount = valueCount;
    } else if (valueDecoder != null) {
      valueDecoder.readValues(blockValues, valueCount);
    } else {
      blockValues.resetValues(0);
    }
    indexes = isDictionaryBlock ? ids : BlockCursor.ALL_ROWS;
    hasNulls = valueCount < rowCount;
    if (hasNulls) {
      decodeIndexes(BlockCursor.ALL_ROWS, valueCount);
      insertNulls(rowCount);
    }
  }

  private static void checkIds(int[] ids, int count, int maximum) throws IOException {
    int signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= ids[index] | (maximum - ids[index]);
    }
    if (signs < 0) {
      throw createIdException(maximum);
    }
  }

  private static IOException createIdException(int maximum) {
    return new IOException("a dictionary id is above " + maximum);
  }

  private int sumLevels(int rowCount) {
    int sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += levels[row];
    }
    return sum;
  }

  /** Replaces each definition level by the index of the row's value. */
  private void insertNulls(int rowCount) {
    int[] valueIndexes = indexes;
    int nullIndex = getValues().getCount();
    for (int row = 0, position = 0; row < rowCount; row++) {
      int level = levels[row];
      levels[row] = nullIndex + ((valueIndexes[position] - nullIndex) & -level);
      position += level;
    }
    indexes = levels;
  }

  /**
   * Returns how many of the first {@code count} of {@code rows} pass the filters. Unless all do, it
   * copies those to {@code target}, which may be {@code rows}.
   */
  int filterRows(int[] rows, int count, int[] target) throws IOException {
    int passedCount = count;
    if (isDictionaryBlock && (hasNulls || filter.rejectsIds())) {
      decodeIndexes(rows, count);
      passedCount = filter.selectIds(indexes, rows, count, target);
    } else if (!isDictionaryBlock && filter.rejectsValues()) {
      passedCount = filter.selectValues(blockValues, indexes, rows, count, target);
    }
    recentPassingFraction +=
        (passedCount / (double) count - recentPassingFraction) / AVERAGED_BLOCK_COUNT;
    return passedCount;
  }

  /** Returns a moving average of the fraction of rows that passed {@link #filterRows}. */
  double getRecentPassingFraction() {
    return recentPassingFraction;
  }

  /** Returns the error for an {@link IOException} or an overflow in this reader. */
  RuntimeException explainFailure(Exception failure) {
    if (failure instanceof ClosedChannelException closed) {
      // An interrupt closes the channel, which says nothing about the content.
      return new UncheckedIOException(closed);
    }
    if (failure instanceof OversizedValuesException || failure instanceof ValueRangeException) {
      return new StagewriteException(
          ErrorCode.FAILURE, "Cannot scan the input: " + failure.getMessage(), failure);
    }
    return createCorruptException(
        failure instanceof ArithmeticException
            ? new IOException("a timestamp is out of range", failure)
            : failure);
  }

  /** Returns the error for a failure to decode the open page. */
  private StagewriteException createCorruptException(Exception cause) {
    return ParquetFooter.createCorruptException(
        pages.get(openPageIndex).source(),
        new IOException("in column '" + column.getName() + "', " + cause.getMessage(), cause));
  }

  @Override
  public void close() {
    input.close();
    levelInput.close();
    dictionaryInput.close();
  }
}
