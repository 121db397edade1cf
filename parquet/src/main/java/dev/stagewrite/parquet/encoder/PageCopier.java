package dev.stagewrite.parquet.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.parquet.CopiedRowGroup;
import dev.stagewrite.parquet.PageHeaderReader;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the compressed pages of some columns of a local file to an encoder that gets all rows of
 * that file in order. Pages without a dictionary can be concatenated into larger row groups without
 * being decoded (journal/corrections.md).
 */
public final class PageCopier {
  /**
   * Pages below both sizes compress poorly and are slow to read. A column with most of its rows in
   * such pages is encoded again.
   */
  private static final int SMALL_PAGE_ROW_COUNT = 2048;

  private static final int SMALL_PAGE_BYTES = 128 << 10;

  /** The number of chunks from which the pages of a column are judged. */
  private static final int SAMPLED_CHUNK_COUNT = 32;

  private final Path path;
  private final List<CopiedRowGroup> rowGroups;
  private final List<CopiedColumn> columns = new ArrayList<>();
  private int rowGroupIndex;
  private long consumedRowCount;
  private @Nullable PartitionWriter rowGroupWriter;

  /** A column of the table, and its chunk in each row group. */
  private record CopiedColumn(LeafColumn leaf, List<Chunk> chunks) {}

  /** A column chunk that consists of PLAIN data pages of version 1, with zstd and checksums. */
  record Chunk(
      ColumnMetaData metadata, int pageCount, long uncompressedBytes, long smallPageRowCount) {}

  private PageCopier(Path path, List<CopiedRowGroup> rowGroups) {
    this.path = path;
    this.rowGroups = rowGroups;
  }

  /**
   * Returns a copier of those {@code candidateNames} that the file stores exactly as the encoder
   * would, if there are any. All rows of a row group must belong to one table partition.
   */
  public static Optional<PageCopier> findCopier(
      FileOptions options,
      Path path,
      List<SchemaElement> elements,
      List<CopiedRowGroup> rowGroups,
      Set<String> candidateNames) {
    long maximumBytes =
        Math.min(PartitionWriter.MAXIMUM_ROW_GROUP_BYTES, options.targetFileSizeBytes() / 2);
    // A row group with a copied column cannot be divided.
    if (options.hasDeltaEncodings()
        || rowGroups.stream().anyMatch(rowGroup -> sumSizeBytes(rowGroup) > maximumBytes)) {
      return Optional.empty();
    }
    PageCopier copier = new PageCopier(path, rowGroups);
    Map<SchemaElement, LeafColumn> leaves = listCopyableLeaves(options.spec());
    try (FileChannel channel = FileChannel.open(path)) {
      PageHeaderReader pages = new PageHeaderReader(channel);
      int leafIndex = 0;
      int pendingChildCount = 0;
      for (SchemaElement element : elements.subList(1, elements.size())) {
        LeafColumn leaf = pendingChildCount == 0 ? leaves.get(normalizeElement(element)) : null;
        if (leaf != null && candidateNames.contains(element.getName())) {
          copier.addColumn(pages, leaf, leafIndex);
        }
        pendingChildCount = Math.max(0, pendingChildCount - 1) + element.getNum_children();
        leafIndex += element.getNum_children() == 0 ? 1 : 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the page headers in " + path, e);
    }
    return copier.columns.isEmpty() ? Optional.empty() : Optional.of(copier);
  }

  private static long sumSizeBytes(CopiedRowGroup rowGroup) {
    return rowGroup.metadata().getColumns().stream()
        .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
        .sum();
  }

  /** A footer has no NaN count, and the partitioner needs the values of its source columns. */
  private static Map<SchemaElement, LeafColumn> listCopyableLeaves(PartitionSpec spec) {
    ParquetSchema schema = new ParquetSchema(spec.schema());
    Map<SchemaElement, LeafColumn> leaves = new HashMap<>();
    for (SchemaElement element : schema.getElements()) {
      if (!element.isSetType() || !spec.getFieldsBySourceId(element.getField_id()).isEmpty()) {
        continue;
      }
      LeafColumn leaf = schema.getLeaf(element.getField_id());
      boolean hasCopyableType =
          switch (leaf.type().typeId()) {
            case INTEGER, LONG, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMP_NANO, STRING, BINARY ->
                true;
            default -> false;
          };
      if (hasCopyableType && leaf.path().size() == 1) {
        leaves.put(normalizeElement(element), leaf);
      }
    }
    return leaves;
  }

  /** Removes the field id, and one of two annotations that say the same. */
  private static SchemaElement normalizeElement(SchemaElement element) {
    SchemaElement copy = element.deepCopy();
    copy.unsetField_id();
    LogicalType logical = copy.getLogicalType();
    if (logical != null && (logical.isSetTIMESTAMP() || logical.isSetTIME())) {
      copy.unsetConverted_type();
    } else if (logical != null && copy.isSetConverted_type()) {
      copy.unsetLogicalType();
    }
    return copy;
  }

  /** Adds the column, unless one of its chunks cannot be copied. */
  private void addColumn(PageHeaderReader pages, LeafColumn leaf, int leafIndex)
      throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    for (CopiedRowGroup rowGroup : rowGroups) {
      ColumnMetaData metadata = rowGroup.metadata().getColumns().get(leafIndex).getMeta_data();
      Chunk chunk =
          metadata.getCodec() == CompressionCodec.ZSTD
                  && metadata.getType() == leaf.getPhysicalType()
                  && metadata.getNum_values() == rowGroup.metadata().getNum_rows()
                  && hasValidStatistics(leaf, metadata)
              ? findPlainChunk(pages, leaf, metadata)
              : null;
      if (chunk == null) {
        return;
      }
      chunks.add(chunk);
      if (chunks.size() == Math.min(SAMPLED_CHUNK_COUNT, rowGroups.size())
          && hasSmallPages(chunks)) {
        return;
      }
    }
    columns.add(new CopiedColumn(leaf, chunks));
  }

  private static boolean hasSmallPages(List<Chunk> chunks) {
    return 2 * chunks.stream().mapToLong(Chunk::smallPageRowCount).sum()
        > chunks.stream().mapToLong(chunk -> chunk.metadata().getNum_values()).sum();
  }

  private static boolean hasValidStatistics(LeafColumn leaf, ColumnMetaData metadata) {
    Statistics statistics = metadata.getStatistics();
    return statistics != null
        && statistics.isSetNull_count()
        && statistics.getNull_count() >= 0
        && (statistics.getNull_count() == metadata.getNum_values()
            || (isValidBound(leaf, statistics.getMin_value())
                && isValidBound(leaf, statistics.getMax_value())));
  }

  private static boolean isValidBound(LeafColumn leaf, byte @Nullable [] bound) {
    return bound != null
        && switch (leaf.getPhysicalType()) {
          case INT32 -> bound.length == Integer.BYTES;
          case INT64 -> bound.length == Long.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> false;
          default ->
              !(leaf.toObject(bound) instanceof String text)
                  || Arrays.equals(text.getBytes(UTF_8), bound);
        };
  }

  private static @Nullable Chunk findPlainChunk(
      PageHeaderReader pages, LeafColumn leaf, ColumnMetaData metadata) throws IOException {
    int pageCount = 0;
    long valueCount = 0;
    long smallPageRowCount = 0;
    long uncompressedBytes = metadata.getTotal_compressed_size();
    pages.startChunk(metadata);
    while (pages.hasNextPage()) {
      PageHeader header = pages.readHeader();
      // The fetcher may have overwritten a header's statistics with padding.
      if (header.getType() != PageType.DATA_PAGE
          || !header.isSetCrc()
          || !header.isSetData_page_header()
          || header.getData_page_header().isSetStatistics()
          || header.getData_page_header().getEncoding() != Encoding.PLAIN
          || (leaf.maximumDefinitionLevel() > 0
              && header.getData_page_header().getDefinition_level_encoding() != Encoding.RLE)) {
        return null;
      }
      pageCount++;
      int rowCount = header.getData_page_header().getNum_values();
      valueCount += rowCount;
      if (rowCount < SMALL_PAGE_ROW_COUNT
          && header.getUncompressed_page_size() < SMALL_PAGE_BYTES) {
        smallPageRowCount += rowCount;
      }
      uncompressedBytes += header.getUncompressed_page_size() - header.getCompressed_page_size();
      if (valueCount >= metadata.getNum_values()) {
        return pages.hasNextPage()
            ? null
            : new Chunk(metadata, pageCount, uncompressedBytes, smallPageRowCount);
      }
    }
    return null;
  }

  /** Returns the columns whose vectors the encoder ignores. */
  public Set<String> getColumnNames() {
    return columns.stream().map(column -> column.leaf().path().get(0)).collect(Collectors.toSet());
  }

  /** Returns how many of the next {@code rowCount} rows belong to one row group. */
  int limitRowCount(int rowCount) {
    if (rowGroupIndex == rowGroups.size()) {
      throw new IllegalStateException("The query returned more rows than " + path + " has");
    }
    return (int)
        Math.min(
            rowCount, rowGroups.get(rowGroupIndex).metadata().getNum_rows() - consumedRowCount);
  }

  /** Returns whether the copied columns have as many rows as the others. */
  boolean isAtRowGroupEnd() {
    return consumedRowCount == 0;
  }

  /**
   * Counts rows that {@code writer} has encoded, and gives it the pages of a completed row group.
   */
  void addRows(PartitionWriter writer, int rowCount) {
    CopiedRowGroup rowGroup = rowGroups.get(rowGroupIndex);
    if (!isAtRowGroupEnd() && !writer.equals(rowGroupWriter)) {
      throw StagewriteException.of(
          ErrorCode.DATA_ERROR,
          "Data file %s has rows of several partitions; 'verify' lists such files",
          rowGroup.source());
    }
    rowGroupWriter = writer;
    consumedRowCount += rowCount;
    if (consumedRowCount < rowGroup.metadata().getNum_rows()) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      for (CopiedColumn column : columns) {
        Chunk chunk = column.chunks().get(rowGroupIndex);
        byte[] pages = new byte[Math.toIntExact(chunk.metadata().getTotal_compressed_size())];
        file.seek(ParquetFooter.getOffset(chunk.metadata()));
        file.readFully(pages);
        writer.copyPages(column.leaf(), chunk, ByteBuffer.wrap(pages));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the pages in " + path, e);
    }
    rowGroupIndex++;
    consumedRowCount = 0;
  }

  void checkAllRowsAdded() {
    if (rowGroupIndex < rowGroups.size()) {
      throw new IllegalStateException("The query returned fewer rows than " + path + " has");
    }
  }
}
