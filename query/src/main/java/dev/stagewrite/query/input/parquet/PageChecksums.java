package dev.stagewrite.query.input.parquet;

import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;

/** Checks the CRC-32 that some writers, such as Spark, store with each page. DuckDB ignores it. */
final class PageChecksums {
  private final FileChannel channel;
  private byte[] buffer = new byte[0];

  PageChecksums(FileChannel channel) {
    this.channel = channel;
  }

  /** Checks the pages of a copied chunk, unless its first page has no checksum. */
  void checkChunk(Location source, ColumnMetaData column) throws IOException {
    PageHeaderReader pages = new PageHeaderReader(channel, column);
    try {
      while (pages.hasNextPage()) {
        PageHeader header = pages.readHeader();
        if (!header.isSetCrc()) {
          return;
        }
        int length = header.getCompressed_page_size();
        buffer = buffer.length < length ? new byte[length] : buffer;
        InputStream body = Channels.newInputStream(channel.position(pages.getBodyOffset()));
        CRC32 checksum = new CRC32();
        checksum.update(buffer, 0, body.readNBytes(buffer, 0, length));
        if ((int) checksum.getValue() != header.getCrc()) {
          throw new IOException(
              "a page of column " + column.getPath_in_schema() + " does not match its checksum");
        }
      }
    } catch (IOException e) {
      // An interrupt closes the channel, which says nothing about the content.
      if (!channel.isOpen()) {
        throw e;
      }
      throw ParquetFooter.createCorruptException(source, e);
    }
  }
}
