package dev.stagewrite.query.parquet;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.InvalidParquetMetadataException;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Iterates over the page headers of a column chunk in a local file. */
public final class PageHeaderReader {
  private static final int BUFFER_BYTES = 512;

  private final FileChannel channel;
  private final ColumnMetaData column;
  private final long endOffset;
  private long nextOffset;
  private long bodyOffset;

  /** Starts before the first page. Reading changes the position of {@code channel}. */
  public PageHeaderReader(FileChannel channel, ColumnMetaData column) {
    this.channel = channel;
    this.column = column;
    nextOffset = ParquetFooter.getOffset(column);
    endOffset = nextOffset + column.getTotal_compressed_size();
  }

  /** Returns whether the chunk has another page. */
  public boolean hasNextPage() {
    return nextOffset < endOffset;
  }

  /** Returns the header of the next page, whose body lies within the chunk. */
  public PageHeader readHeader() throws IOException {
    HeaderInput input = new HeaderInput(Channels.newInputStream(channel.position(nextOffset)));
    PageHeader header;
    try {
      header = Util.readPageHeader(input);
    } catch (InvalidParquetMetadataException e) {
      throw new IOException(e.getMessage(), e);
    }
    bodyOffset = channel.position() - input.countUnreadBytes();
    nextOffset = bodyOffset + header.getCompressed_page_size();
    if (nextOffset > endOffset) {
      throw new IOException(
          "a page of column " + column.getPath_in_schema() + " extends past its chunk");
    }
    return header;
  }

  /** Returns the file offset of the body that follows the last header. */
  public long getBodyOffset() {
    return bodyOffset;
  }

  private static final class HeaderInput extends BufferedInputStream {
    HeaderInput(InputStream input) {
      super(input, BUFFER_BYTES);
    }

    int countUnreadBytes() {
      return count - pos;
    }
  }
}
