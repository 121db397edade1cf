package dev.stagewrite.query.encoder;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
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
  private static final int PAGES_PER_SAMPLE = 16;
  private static final int MINIMUM_SAMPLE_BYTES = 1024;

  /** The share of a page's size that each kind of work must save. */
  private static final double MINIMUM_ENTROPY_SAVING = 0.06;

  private static final double MINIMUM_MATCH_SAVING = 0.05;

  private final LeafColumn column;
  private final PageScratch scratch;

  private final ColumnStatistics statistics;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final Map<Encoding, Integer> pageCounts = new EnumMap<>(Encoding.class);
  private long uncompressedSizeBytes;
  private long dictionarySizeBytes;
  private PageScratch.Effort effort = PageScratch.Effort.MATCHES;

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

  void addBounds(ValueBuffer values) {
    statistics.addBounds(values);
  }

  /** Adds the scratch buffer's page. */
  void addDataPage(int pageSizeBytes, int entryCount, Encoding encoding) {
    // The first page of an encoding is no sample, so that a small file is compressed only once.
    int pageNumber = pageCounts.merge(encoding, 1, Integer::sum);
    byte[] frame =
        pageNumber % PAGES_PER_SAMPLE == 2
            ? samplePage(pageSizeBytes)
            : scratch.compressPage(pageNumber == 1 ? PageScratch.Effort.MATCHES : effort);
    addPage(
        buffers.size(),
        new PageHeader(PageType.DATA_PAGE, pageSizeBytes, frame.length)
            .setData_page_header(
                new DataPageHeader(entryCount, encoding, Encoding.RLE, Encoding.RLE)),
        frame);
  }

  /**
   * Chooses the effort for the next pages by what it saves on this one, and returns this one's
   * frame.
   */
  private byte[] samplePage(int pageSizeBytes) {
    byte[] frame = scratch.compressPage(PageScratch.Effort.MATCHES);
    if (pageSizeBytes < MINIMUM_SAMPLE_BYTES) {
      effort = PageScratch.Effort.MATCHES;
    } else if (pageSizeBytes - frame.length < MINIMUM_ENTROPY_SAVING * pageSizeBytes) {
      effort = PageScratch.Effort.COPY;
    } else {
      int matchSaving = scratch.compressPage(PageScratch.Effort.ENTROPY).length - frame.length;
      effort =
          matchSaving < MINIMUM_MATCH_SAVING * pageSizeBytes
              ? PageScratch.Effort.ENTROPY
              : PageScratch.Effort.MATCHES;
    }
    return frame;
  }

  /** Adds the dictionary before the data pages, if one of them uses it. */
  void addDictionaryPage(ValueBuffer values) {
    if (pageCounts.containsKey(Encoding.RLE_DICTIONARY)) {
      ByteSink page = scratch.startPage();
      Encodings.writePlain(values, column.getPhysicalType(), page);
      byte[] frame = scratch.compressPage(PageScratch.Effort.MATCHES);
      dictionarySizeBytes =
          addPage(
              0,
              new PageHeader(PageType.DICTIONARY_PAGE, page.getSize(), frame.length)
                  .setDictionary_page_header(
                      new DictionaryPageHeader(values.getCount(), Encoding.PLAIN)),
              frame);
      addBounds(values);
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
    Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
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
