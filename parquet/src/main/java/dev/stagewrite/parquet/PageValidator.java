package dev.stagewrite.parquet;

import dev.stagewrite.core.storage.Location;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Checks what DuckDB's reader takes on trust in a copied chunk: that its pages lie within it and
 * hold all of its values, so that no byte beyond it is decoded, and that they match the checksums
 * that some writers store. It also erases the page statistics by which DuckDB would wrongly skip
 * rows.
 */
final class PageValidator {
  /** Fits the processor's cache, and makes the system calls negligible. */
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileChannel channel;
  private final PageHeaderReader pages;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  PageValidator(FileChannel channel) throws IOException {
    this.pages = new PageHeaderReader(channel);
    this.channel = channel;
  }

  /** {@code crc32c} covers the whole chunk; without it, the checksums of its pages are compared. */
  void validateChunk(
      Location source, ColumnMetaData column, StatisticsOrder order, @Nullable Integer crc32c)
      throws IOException {
    pages.startChunk(column);
    try {
      long headerOffset = ParquetFooter.getOffset(column);
      if (crc32c != null
          && crc32c
              != computeChecksum(new CRC32C(), headerOffset, column.getTotal_compressed_size())) {
        throw new IOException(
            "a chunk of column " + column.getPath_in_schema() + " does not match its checksum");
      }
      long valueCount = 0;
      while (valueCount < column.getNum_values() && pages.hasNextPage()) {
        PageHeader header = pages.readHeader();
        if (crc32c == null
            && header.isSetCrc()
            && header.getCrc()
                != computeChecksum(
                    new CRC32(), pages.getBodyOffset(), header.getCompressed_page_size())) {
          throw new IOException(
              "a page of column " + column.getPath_in_schema() + " does not match its checksum");
        }
        Statistics statistics = null;
        if (header.getType() == PageType.DATA_PAGE && header.isSetData_page_header()) {
          valueCount += header.getData_page_header().getNum_values();
          statistics = header.getData_page_header().getStatistics();
        } else if (header.getType() == PageType.DATA_PAGE_V2 && header.isSetData_page_header_v2()) {
          valueCount += header.getData_page_header_v2().getNum_values();
          statistics = header.getData_page_header_v2().getStatistics();
        }
        if (statistics != null && order.hasInvalidBounds(statistics)) {
          eraseStatistics(header, statistics, headerOffset, pages.getBodyOffset());
        }
        headerOffset = pages.getBodyOffset() + header.getCompressed_page_size();
      }
      if (valueCount != column.getNum_values()) {
        throw new IOException(
            "the pages of column "
                + column.getPath_in_schema()
                + " have "
                + valueCount
                + " values, but its chunk states "
                + column.getNum_values());
      }
    } catch (IOException e) {
      // An interrupt closes the channel, which says nothing about the content.
      if (!channel.isOpen()) {
        throw e;
      }
      throw ParquetFooter.createCorruptException(source, e);
    }
  }

  private int computeChecksum(Checksum checksum, long offset, long length) throws IOException {
    for (long readBytes = 0; readBytes < length; readBytes += buffer.limit()) {
      buffer.clear().limit((int) Math.min(BUFFER_BYTES, length - readBytes));
      if (ChannelReads.readBytes(channel, buffer, offset + readBytes) < 0) {
        throw new EOFException("its copy ends before offset " + (offset + length));
      }
      checksum.update(buffer.flip());
    }
    return (int) checksum.getValue();
  }

  /**
   * Rewrites a header in place. DuckDB ignores a maximum without a minimum, so that field pads the
   * header to its size. A boolean field adds the one byte that a longer length prefix may skip.
   */
  private void eraseStatistics(
      PageHeader header, Statistics statistics, long headerOffset, long bodyOffset)
      throws IOException {
    int sizeBytes = Math.toIntExact(bodyOffset - headerOffset);
    statistics.clear();
    statistics.setMax(new byte[0]);
    int paddingBytes = sizeBytes - encodeHeader(header).size();
    do {
      statistics.setMax(new byte[paddingBytes]);
      paddingBytes--;
    } while (encodeHeader(header).size() > sizeBytes);
    if (encodeHeader(header).size() < sizeBytes) {
      statistics.setIs_max_value_exact(false);
    }
    encodeHeader(header).writeTo(Channels.newOutputStream(channel.position(headerOffset)));
  }

  private static ByteArrayOutputStream encodeHeader(PageHeader header) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writePageHeader(header, output);
    return output;
  }
}
