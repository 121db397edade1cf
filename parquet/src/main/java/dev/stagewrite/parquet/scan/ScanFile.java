package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.CopiedRowGroup;
import dev.stagewrite.parquet.LocalFile;
import dev.stagewrite.parquet.PageHeaderReader;
import dev.stagewrite.parquet.predicate.JsonFilter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The columns and pages of a local file that the scan supports. */
public final class ScanFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScanFile.class);

  /** Limits the native memory of a column, which holds one whole page. */
  private static final int MAXIMUM_PAGE_BYTES = 128 << 20;

  /** Limits the estimated heap that the buffers of one scan take. */
  private static final long MAXIMUM_BUFFER_BYTES = 32 << 20;

  /**
   * A string is in the page buffer, in the {@link StringHeap} and in the array that DuckDB copies.
   */
  private static final int STRING_COPY_COUNT = 3;

  /** Limits the actual heap of one column's block, whose strings may be far above the mean. */
  static final long MAXIMUM_BLOCK_BYTES = MAXIMUM_BUFFER_BYTES / STRING_COPY_COUNT;

  /** Each page's header stays on the heap, at roughly 150 bytes without its statistics. */
  private static final int MAXIMUM_PAGE_COUNT = 200_000;

  private final Path path;
  private final ByteBuffer mapping;
  private final List<ScanColumn> columns = new ArrayList<>();
  private final List<List<Page>> pagesByColumn = new ArrayList<>();
  private final Set<String> skippedNames = new TreeSet<>();
  private EnumColumns enumColumns = EnumColumns.NONE;
  private List<JsonFilter> jsonFilters = List.of();
  private long rowCount;
  private int pageCount;

  /** The result columns of a scan. A view can read all files with the same ones. */
  public record Signature(List<ScanColumn> columns, EnumColumns enumColumns) {}

  private ScanFile(Path path, ByteBuffer mapping) {
    this.path = path;
    this.mapping = mapping;
  }

  /**
   * Reads the page headers. The result is empty if one is malformed, if a type, codec or encoding
   * is unsupported, or if the pages need too much heap. DuckDB's reader must then read the file.
   */
  public static Optional<ScanFile> indexPages(LocalFile local) {
    ScanFile file = new ScanFile(local.path(), local.mapping());
    List<SchemaElement> schema = local.schema();
    List<CopiedRowGroup> rowGroups = local.rowGroups();
    try (FileChannel channel = FileChannel.open(local.path())) {
      for (SchemaElement element : schema.subList(1, schema.size())) {
        file.columns.add(
            ScanColumn.of(element).orElseThrow(() -> new IOException("unsupported " + element)));
        file.pagesByColumn.add(new ArrayList<>());
      }
      PageHeaderReader headers = new PageHeaderReader(channel);
      for (CopiedRowGroup rowGroup : rowGroups) {
        for (int index = 0; index < file.columns.size(); index++) {
          file.addChunk(headers, rowGroup, index);
        }
        file.rowCount += rowGroup.metadata().getNum_rows();
      }
      file.checkBufferSize();
      return Optional.of(file);
    } catch (IOException e) {
      LOGGER.debug("DuckDB's reader scans {}: {}", rowGroups.get(0).source(), e.getMessage());
      return Optional.empty();
    }
  }

  private void addChunk(PageHeaderReader headers, CopiedRowGroup rowGroup, int columnIndex)
      throws IOException {
    ColumnMetaData chunk = rowGroup.metadata().getColumns().get(columnIndex).getMeta_data();
    ScanColumn column = columns.get(columnIndex);
    if (!PageDecompressor.CODECS.contains(chunk.getCodec())
        || chunk.getType() != column.element().getType()) {
      throw new IOException("unsupported chunk of " + chunk.getType() + " in " + chunk.getCodec());
    }
    headers.startChunk(chunk);
    Page dictionary = null;
    long nextRow = rowCount;
    while (headers.hasNextPage()) {
      PageHeader header = readHeader(headers, column);
      Page page =
          new Page(
              rowGroup.source(),
              header,
              headers.getBodyOffset(),
              chunk.getCodec(),
              nextRow,
              dictionary);
      if (dictionary == null && isPlainDictionary(header)) {
        dictionary = page;
      } else if (isFlatDataPage(header, column)
          && page.getRowCount() > 0
          && ValueDecoder.canDecode(column, page)) {
        pagesByColumn.get(columnIndex).add(page);
        nextRow = page.getEndRow();
      } else {
        throw new IOException("unsupported page in column " + column.getName());
      }
    }
    if (nextRow - rowCount != rowGroup.metadata().getNum_rows()) {
      throw new IOException("wrong row count in column " + column.getName());
    }
  }

  /** Returns the next header without its statistics, unless the page exceeds a limit. */
  private PageHeader readHeader(PageHeaderReader headers, ScanColumn column) throws IOException {
    if (++pageCount > MAXIMUM_PAGE_COUNT) {
      throw new IOException("more than " + MAXIMUM_PAGE_COUNT + " pages");
    }
    PageHeader header = headers.readHeader();
    if (header.getUncompressed_page_size() < 0
        || Math.max(header.getUncompressed_page_size(), header.getCompressed_page_size())
            > MAXIMUM_PAGE_BYTES) {
      throw new IOException("oversized page in column " + column.getName());
    }
    if (header.isSetData_page_header()) {
      header.getData_page_header().unsetStatistics();
    }
    if (header.isSetData_page_header_v2()) {
      header.getData_page_header_v2().unsetStatistics();
    }
    return header;
  }

  private static boolean isPlainDictionary(PageHeader header) {
    return header.getType() == PageType.DICTIONARY_PAGE
        && header.isSetDictionary_page_header()
        && List.of(Encoding.PLAIN, Encoding.PLAIN_DICTIONARY)
            .contains(header.getDictionary_page_header().getEncoding());
  }

  private static boolean isFlatDataPage(PageHeader header, ScanColumn column) {
    return header.getType() == PageType.DATA_PAGE_V2
        ? header.isSetData_page_header_v2()
            && header.getData_page_header_v2().getRepetition_levels_byte_length() == 0
        : header.getType() == PageType.DATA_PAGE
            && header.isSetData_page_header()
            && (!column.isOptional()
                || header.getData_page_header().getDefinition_level_encoding() == Encoding.RLE);
  }

  private void checkBufferSize() throws IOException {
    long totalBytes = 0;
    for (int index = 0; index < columns.size(); index++) {
      long columnBytes = 0;
      for (Page page : pagesByColumn.get(index)) {
        columnBytes = Math.max(columnBytes, estimateBufferBytes(columns.get(index), page));
      }
      totalBytes += columnBytes + estimateBlockBytes(columns.get(index));
    }
    if (totalBytes > MAXIMUM_BUFFER_BYTES) {
      throw new IOException("the pages need buffers of " + totalBytes + " bytes");
    }
  }

  /**
   * Each row of a block has an id, a definition level, a decoded value and a copy for the vector.
   */
  private long estimateBlockBytes(ScanColumn column) {
    return Math.min(rowCount, BlockCursor.BLOCK_ROW_COUNT)
        * (2L * Integer.BYTES + 2L * Math.max(Long.BYTES, column.getVectorBytes()));
  }

  private static long estimateBufferBytes(ScanColumn column, Page page) {
    long sizeBytes = page.header().getUncompressed_page_size();
    long blockCount =
        page.getEncoding() == Encoding.BYTE_STREAM_SPLIT
            ? 1
            : Math.max(1, page.getRowCount() / BlockCursor.BLOCK_ROW_COUNT);
    long lengthBytes =
        page.getEncoding() == Encoding.DELTA_LENGTH_BYTE_ARRAY ? 8L * page.getRowCount() : 0;
    PageHeader dictionary = page.dictionary() == null ? null : page.dictionary().header();
    long dictionaryBytes =
        dictionary == null
            ? 0
            : dictionary.getUncompressed_page_size()
                + Integer.toUnsignedLong(dictionary.getDictionary_page_header().getNum_values())
                    * Math.max(8, column.getVectorBytes());
    return (sizeBytes / blockCount + dictionaryBytes) * (column.isString() ? STRING_COPY_COUNT : 1)
        + lengthBytes;
  }

  /** Removes columns that the query does not read. At least one other column must remain. */
  public void skipColumns(Set<String> names) {
    for (int index = columns.size() - 1; index >= 0; index--) {
      if (names.contains(columns.get(index).getName())) {
        skippedNames.add(columns.remove(index).getName());
        pagesByColumn.remove(index);
      }
    }
  }

  /** Returns a file of the same rows with only the columns {@code names}. */
  ScanFile selectColumns(Set<String> names) {
    ScanFile selected = new ScanFile(path, mapping);
    selected.rowCount = rowCount;
    for (int index = 0; index < columns.size(); index++) {
      if (names.contains(columns.get(index).getName())) {
        selected.columns.add(columns.get(index));
        selected.pagesByColumn.add(pagesByColumn.get(index));
      }
    }
    return selected;
  }

  Set<String> getSkippedNames() {
    return skippedNames;
  }

  public Signature getSignature() {
    return new Signature(columns, enumColumns);
  }

  Path getPath() {
    return path;
  }

  ByteBuffer getMapping() {
    return mapping;
  }

  List<ScanColumn> getColumns() {
    return columns;
  }

  int findColumnIndex(String name) {
    return columns.stream().map(ScanColumn::getName).toList().indexOf(name);
  }

  /** Returns whether the file has the text column {@code name}, and not only in dictionaries. */
  boolean hasPlainText(String name) {
    int index = findColumnIndex(name);
    return index >= 0
        && columns.get(index).isString()
        && !pagesByColumn.get(index).stream().allMatch(Page::isDictionaryEncoded);
  }

  List<Page> getPages(int columnIndex) {
    return pagesByColumn.get(columnIndex);
  }

  public long getRowCount() {
    return rowCount;
  }

  List<JsonFilter> getJsonFilters() {
    return jsonFilters;
  }

  void setJsonFilters(List<JsonFilter> jsonFilters) {
    this.jsonFilters = jsonFilters;
  }

  void setEnumColumns(EnumColumns enumColumns) {
    this.enumColumns = enumColumns;
  }

  public EnumColumns getEnumColumns() {
    return enumColumns;
  }

  /** Returns the type that DuckDB's reader gives the column {@code name}. */
  public SqlType getType(String name) {
    return columns.stream()
        .filter(column -> column.getName().equals(name))
        .findFirst()
        .orElseThrow()
        .getSqlType();
  }
}
