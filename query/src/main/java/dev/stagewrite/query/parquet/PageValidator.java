package dev.stagewrite.query.parquet;

import dev.stagewrite.core.storage.Location;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;

/**
 * Checks what DuckDB's reader takes on trust in a copied chunk: that its pages lie within it and
 * hold all of its values, so that no byte beyond it is decoded, and that they match the CRC-32 that
 * some writers store. It also erases the page statistics by which DuckDB would wrongly skip rows.
 */
final class PageValidator {
  private final FileChannel channel;
  private final PageHeaderReader pages;
  private byte[] buffer = new byte[0];

  PageValidator(FileChannel channel) throws IOException {
    this.pages = new PageHeaderReader(channel);
    this.channel = channel;
  }

  void validateChunk(Location source, ColumnMetaData column, StatisticsOrder order)
      throws IOException {
    pages.startChunk(column);
    try {
      long headerOffset = ParquetFooter.getOffset(column);
      long valueCount = 0;
      while (valueCount < column.getNum_values() && pages.hasNextPage()) {
        PageHeader header = pages.readHeader();
        if (header.isSetCrc() && header.getCrc() != computeCrc(pages.getBodyOffset(), header)) {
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

  private int computeCrc(long bodyOffset, PageHeader header) throws IOException {
    int length = header.getCompressed_page_size();
    buffer = buffer.length < length ? new byte[length] : buffer;
    InputStream body = Channels.newInputStream(channel.position(bodyOffset));
    CRC32 checksum = new CRC32();
    checksum.update(buffer, 0, body.readNBytes(buffer, 0, length));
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
