package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.storage.Payload;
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
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** The compressed pages of one column in one row group. */
final class ColumnChunk {
  private final LeafColumn column;
  private final PageScratch scratch;

  private final ColumnStatistics statistics;
  private final List<ByteBuffer> buffers = new ArrayList<>();
  private final Map<Encoding, Integer> pageCounts = new EnumMap<>(Encoding.class);
  private long uncompressedSizeBytes;
  private long dictionarySizeBytes;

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

  int computeCrc32c() {
    return Payload.of(buffers).getCrc32c();
  }

  void addBounds(ValueBuffer values) {
    statistics.addBounds(values);
  }

  /** Adds the scratch buffer's page. */
  void addDataPage(int entryCount, Encoding encoding) {
    pageCounts.merge(encoding, 1, Integer::sum);
    PageScratch.Compressors compressors = scratch.getCompressors(column);
    byte[] frame =
        (encoding == Encoding.RLE_DICTIONARY ? compressors.ids() : compressors.values())
            .compressPage();
    addPage(
        buffers.size(),
        new PageHeader(PageType.DATA_PAGE, scratch.getPageSizeBytes(), frame.length)
            .setData_page_header(
                new DataPageHeader(entryCount, encoding, Encoding.RLE, Encoding.RLE)),
        frame);
  }

  /** Appends the headers and bodies of all pages of another chunk. */
  void copyPages(PageCopier.Chunk source, ByteBuffer pages) {
    pageCounts.merge(Encoding.PLAIN, source.pageCount(), Integer::sum);
    buffers.add(pages);
    uncompressedSizeBytes += source.uncompressedBytes();
    statistics.addChunk(source.metadata());
  }

  /** Adds the dictionary before the data pages, if one of them uses it. */
  void addDictionaryPage(ValueBuffer values) {
    if (pageCounts.containsKey(Encoding.RLE_DICTIONARY)) {
      ByteSink page = scratch.startPage();
      Encodings.writePlain(values, column.getPhysicalType(), page);
      byte[] frame = scratch.getCompressors(column).dictionary().compressPage();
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
    CRC32 checksum = new CRC32();
    checksum.update(frame);
    header.setCrc((int) checksum.getValue());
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
