package dev.stagewrite.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Iterates over the page headers of column chunks in a local file. */
public final class PageHeaderReader {
  private static final int BUFFER_BYTES = 1024;

  private final FileChannel channel;
  private final HeaderInput input = new HeaderInput();

  /**
   * Creating one for each header, as {@code Util.readPageHeader} does, costs more than the parsing.
   */
  private final TCompactProtocol protocol;

  private List<String> columnPath = List.of();
  private long endOffset;
  private long nextOffset;
  private long bodyOffset;

  /** Creates a reader that has no pages until {@link #startChunk}. */
  public PageHeaderReader(FileChannel channel) throws IOException {
    this.channel = channel;
    try {
      protocol = new TCompactProtocol(new TIOStreamTransport(input));
    } catch (TException e) {
      throw new IOException(e);
    }
  }

  /** Starts before the first page of {@code column}. */
  public void startChunk(ColumnMetaData column) {
    columnPath = column.getPath_in_schema();
    nextOffset = ParquetFooter.getOffset(column);
    endOffset = nextOffset + column.getTotal_compressed_size();
  }

  /** Returns whether the chunk has another page. */
  public boolean hasNextPage() {
    return nextOffset < endOffset;
  }

  /** Returns the header of the next page, whose body lies within the chunk. */
  public PageHeader readHeader() throws IOException {
    input.offset = nextOffset;
    PageHeader header = new PageHeader();
    try {
      protocol.reset();
      header.read(protocol);
    } catch (TException e) {
      throw new IOException(
          "a page header of column " + columnPath + " is malformed: " + e.getMessage(), e);
    }
    if (header.getCompressed_page_size() < 0) {
      throw new IOException("a page of column " + columnPath + " has a negative size");
    }
    bodyOffset = input.offset;
    nextOffset = bodyOffset + header.getCompressed_page_size();
    if (nextOffset > endOffset) {
      throw new IOException("a page of column " + columnPath + " extends past its chunk");
    }
    return header;
  }

  /** Returns the file offset of the body that follows the last header. */
  public long getBodyOffset() {
    return bodyOffset;
  }

  /**
   * Thrift reads single bytes, for each of which a BufferedInputStream would lock. The buffer often
   * holds the next header too.
   */
  private final class HeaderInput extends InputStream {
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private long bufferOffset;
    private long bufferEnd;

    /** The file offset of the next byte. */
    private long offset;

    @Override
    public int read() throws IOException {
      if (offset < bufferOffset || offset >= bufferEnd) {
        bufferOffset = offset;
        bufferEnd = offset + ChannelReads.readBytes(channel, ByteBuffer.wrap(buffer), offset);
      }
      return offset < bufferEnd ? buffer[(int) (offset++ - bufferOffset)] & 0xff : -1;
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
      int first = length == 0 ? 0 : read();
      if (length == 0 || first < 0) {
        return first;
      }
      target[start] = (byte) first;
      int count = (int) Math.min(length - 1L, bufferEnd - offset);
      if (count > 0) {
        System.arraycopy(buffer, (int) (offset - bufferOffset), target, start + 1, count);
        offset += count;
      }
      return 1 + count;
    }
  }
}
