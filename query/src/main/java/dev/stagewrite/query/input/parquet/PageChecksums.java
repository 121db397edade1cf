package dev.stagewrite.query.input.parquet;

import dev.stagewrite.core.storage.Location;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.InvalidParquetMetadataException;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Checks the CRC-32 that some writers, such as Spark, store with each page. DuckDB ignores it. */
final class PageChecksums {
  private static final int HEADER_BUFFER_BYTES = 512;
  private final FileChannel channel;

  PageChecksums(FileChannel channel) {
    this.channel = channel;
  }

  /** Checks the pages of a copied chunk, unless its first page has no checksum. */
  void checkChunk(Location source, ColumnMetaData column) throws IOException {
    long position = ParquetFooter.getOffset(column);
    long remainingBytes = column.getTotal_compressed_size();
    InputStream input =
        new BufferedInputStream(
            Channels.newInputStream(channel.position(position)), HEADER_BUFFER_BYTES);
    byte[] buffer = new byte[0];
    try {
      while (remainingBytes > 0) {
        ByteCounter counter = new ByteCounter(input);
        PageHeader header = Util.readPageHeader(counter);
        if (!header.isSetCrc()) {
          return;
        }
        int length = header.getCompressed_page_size();
        remainingBytes -= counter.byteCount + length;
        if (remainingBytes < 0) {
          throw new IOException(
              "a page of column " + column.getPath_in_schema() + " extends past its chunk");
        }
        buffer = buffer.length < length ? new byte[length] : buffer;
        CRC32 checksum = new CRC32();
        checksum.update(buffer, 0, input.readNBytes(buffer, 0, length));
        if ((int) checksum.getValue() != header.getCrc()) {
          throw new IOException(
              "a page of column " + column.getPath_in_schema() + " does not match its checksum");
        }
      }
    } catch (InvalidParquetMetadataException e) {
      throw ParquetFooter.createCorruptException(source, e);
    } catch (IOException e) {
      // An interrupt closes the channel, which says nothing about the content.
      if (!channel.isOpen()) {
        throw e;
      }
      throw ParquetFooter.createCorruptException(source, e);
    }
  }

  private static final class ByteCounter extends InputStream {
    private final InputStream input;
    private long byteCount;

    ByteCounter(InputStream input) {
      this.input = input;
    }

    @Override
    public int read() throws IOException {
      byteCount++;
      return input.read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      int count = input.read(buffer, offset, length);
      byteCount += count;
      return count;
    }
  }
}
