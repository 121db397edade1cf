package dev.stagewrite.query.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/**
 * The compressed pages of one column in one row group. See journal/parquet-encoder.md for the
 * constants.
 */
final class ColumnChunk {
  private static final int ZSTD_LEVEL = 1;

  /** At this level zstd searches for almost no matches and does no entropy coding. */
  private static final int ZSTD_COPY_LEVEL = -10_000;

  private static final double MINIMUM_SAVING = 0.06;
  private static final int SKIPPED_PAGE_COUNT = 15;

  private final LeafColumn column;
  private final PageScratch scratch;
  private final ColumnStatistics statistics;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final Map<Encoding, Integer> pageCounts = new java.util.EnumMap<>(Encoding.class);
  private long uncompressedSizeBytes;
  private long dictionarySizeBytes;
  private int pagesToSkip;

  ColumnChunk(LeafColumn column, PageScratch scratch) {
    this.column = column;
    this.scratch = scratch;
    this.statistics = new ColumnStatistics(column);
  }

  ColumnStatistics getStatistics() {
    return statistics;
  }

  List<ByteBuffer> getBuffers() {
    return buffers;
  }

  /**
   * Adds the scratch buffer's page. After a page that zstd barely shrinks, the next pages are only
   * framed.
   */
  void addDataPage(int pageSizeBytes, int entryCount, Encoding encoding) {
    boolean isSkipped = pagesToSkip > 0 && pageCounts.containsKey(encoding);
    byte[] frame = scratch.compressPage(isSkipped ? ZSTD_COPY_LEVEL : ZSTD_LEVEL);
    boolean isIncompressible =
        pageSizeBytes > 1024
            && frame.length > pageSizeBytes * (1 - MINIMUM_SAVING)
            && encoding != Encoding.DELTA_LENGTH_BYTE_ARRAY;
    pagesToSkip = isSkipped ? pagesToSkip - 1 : isIncompressible ? SKIPPED_PAGE_COUNT : 0;
    pageCounts.merge(encoding, 1, Integer::sum);
    addPage(
        buffers.size(),
        new PageHeader(PageType.DATA_PAGE, pageSizeBytes, frame.length)
            .setData_page_header(
                new DataPageHeader(entryCount, encoding, Encoding.RLE, Encoding.RLE)),
        frame);
  }

  /** Adds the dictionary before the data pages, if one of them uses it. */
  void addDictionaryPage(ValueBuffer values) {
    if (pageCounts.containsKey(Encoding.RLE_DICTIONARY)) {
      ByteSink page = scratch.startPage();
      Encodings.writePlain(values, column.getPhysicalType(), page);
      byte[] frame = scratch.compressPage(ZSTD_LEVEL);
      dictionarySizeBytes =
          addPage(
              0,
              new PageHeader(PageType.DICTIONARY_PAGE, page.getSize(), frame.length)
                  .setDictionary_page_header(
                      new DictionaryPageHeader(values.getCount(), Encoding.PLAIN)),
              frame);
      statistics.addBounds(values);
    }
  }

  private long addPage(int index, PageHeader header, byte[] frame) {
    ByteArrayOutputStream encodedHeader = new ByteArrayOutputStream();
    try {
      Util.writePageHeader(header, encodedHeader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffers.addAll(
        index, List.of(ByteBuffer.wrap(encodedHeader.toByteArray()), ByteBuffer.wrap(frame)));
    uncompressedSizeBytes += (long) encodedHeader.size() + header.getUncompressed_page_size();
    long sizeBytes = (long) encodedHeader.size() + frame.length;
    statistics.addSize(sizeBytes);
    return sizeBytes;
  }

  /** Returns the footer's description of this chunk, which starts at {@code offset} in the file. */
  ColumnMetaData toMetadata(long offset) {
    Set<Encoding> encodings = java.util.EnumSet.of(Encoding.RLE);
    encodings.addAll(pageCounts.keySet());
    ColumnMetaData metadata =
        new ColumnMetaData(
            column.getPhysicalType(),
            List.of(),
            column.path(),
            CompressionCodec.ZSTD,
            statistics.getEntryCount(),
            uncompressedSizeBytes,
            statistics.getSizeBytes(),
            offset + dictionarySizeBytes);
    if (dictionarySizeBytes > 0) {
      encodings.add(Encoding.PLAIN);
      metadata
          .setDictionary_page_offset(offset)
          .addToEncoding_stats(new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
    }
    pageCounts.forEach(
        (encoding, count) ->
            metadata.addToEncoding_stats(
                new PageEncodingStats(PageType.DATA_PAGE, encoding, count)));
    return metadata
        .setEncodings(List.copyOf(encodings))
        .setStatistics(statistics.toFooterStatistics());
  }
}
