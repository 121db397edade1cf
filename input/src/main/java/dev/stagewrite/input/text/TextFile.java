package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.engine.LargeRowPermit;
import dev.stagewrite.input.InputFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/**
 * The content of a pinned file as UTF-8, after decompression. All offsets refer to that content.
 * Not thread-safe.
 */
public final class TextFile {
  /** The content that shows a file's dialect. Every batch of a divided file reads it again. */
  public static final int HEAD_BYTES = 256 << 10;

  /** Bounds the heap of a reader. A request of this size takes longer than its latency. */
  private static final int MAXIMUM_REQUEST_BYTES = 8 << 20;

  /** About what gzip achieves on rows of numbers and short text. */
  private static final int COMPRESSION_RATIO = 5;

  private final ObjectStore store;
  private final InputFile file;
  private final TextOptions options;
  private final byte[] storedHead;

  /** The open readers share it, because one thread runs them all. */
  private final LargeRowPermit permit = new LargeRowPermit();

  private int readerCount;
  private int recordLimitBytes = Integer.MAX_VALUE;

  /** Reports a record above the size of {@link #setRecordLimitBytes}, which may be valid. */
  public static final class LongRecordException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Reads the start of {@code file}. Every request checks its ETag. */
  public TextFile(ObjectStore store, InputFile file, TextOptions options) {
    this.store = store;
    this.file = file;
    this.options = options;
    storedHead =
        store.readBytes(
            file.location(), file.etag(), 0, (int) Math.min(HEAD_BYTES, file.sizeBytes()));
  }

  /** Bounds the heap of this file's readers below the format's limit of a row. */
  public void setRecordLimitBytes(int sizeBytes) {
    recordLimitBytes = sizeBytes;
  }

  /** Waits until the heap has room for a record of more than {@code sizeBytes}. */
  void reserveRecord(int sizeBytes) {
    if (sizeBytes >= recordLimitBytes) {
      throw new LongRecordException();
    }
    permit.acquireIfLarge(2L * sizeBytes);
  }

  void addReader() {
    readerCount++;
  }

  void removeReader() {
    if (--readerCount == 0) {
      permit.close();
    }
  }

  /** Returns whether the stored bytes are the content, so that a reader can start at any offset. */
  public static boolean isDivisible(Location location, TextOptions options) {
    return !isCompressed(location) && options.getEncoding().equals(UTF_8);
  }

  /** Estimates the size of the content of {@code file}. */
  public static long estimateContentBytes(InputFile file) {
    return file.sizeBytes() * (isCompressed(file.location()) ? COMPRESSION_RATIO : 1);
  }

  private static boolean isCompressed(Location location) {
    return hasExtension(location, ".gz") || hasExtension(location, ".zst");
  }

  private static boolean hasExtension(Location location, String extension) {
    return location.uri().toLowerCase(Locale.ROOT).endsWith(extension);
  }

  /** Returns the pinned file, whose byte range selects the records to read. */
  public InputFile getInputFile() {
    return file;
  }

  public TextOptions getOptions() {
    return options;
  }

  /** Returns the offset at which the selected byte range starts. */
  public long getRangeStart() {
    return file.byteRange() == null ? 0 : file.byteRange().start();
  }

  /** Returns the end of the selected byte range, or {@link Long#MAX_VALUE} for the last range. */
  public long getRangeEnd() {
    long end = getRangeStart() + file.getReadSizeBytes();
    return end == file.sizeBytes() ? Long.MAX_VALUE : end;
  }

  /** Returns up to {@link #HEAD_BYTES} from the start of the content. */
  public String readHead() {
    try (InputStream content = openStream(0)) {
      return new String(content.readNBytes(HEAD_BYTES), UTF_8);
    } catch (IOException e) {
      throw explainFailure(e);
    }
  }

  InputStream openStream(long offset) throws IOException {
    if (isDivisible(file.location(), options)) {
      return new StoredStream(offset);
    }
    InputStream content = new StoredStream(0);
    if (hasExtension(file.location(), ".gz")) {
      // The JDK's stream ends without an error at a gzip member whose header is damaged.
      content =
          GzipCompressorInputStream.builder()
              .setInputStream(content)
              .setDecompressConcatenated(true)
              .get();
    } else if (hasExtension(file.location(), ".zst")) {
      content = new ZstdInputStreamNoFinalizer(content);
    }
    if (!options.getEncoding().equals(UTF_8)) {
      content = new BufferedInputStream(content);
      checkEncoding(content);
      content =
          ReaderInputStream.builder()
              .setReader(new InputStreamReader(content, options.getEncoding().newDecoder()))
              .setCharset(UTF_8)
              .get();
    }
    content.skipNBytes(offset);
    return content;
  }

  /** Refuses a declared encoding that the first bytes contradict, and that would decode them. */
  private void checkEncoding(InputStream content) throws IOException {
    content.mark(RecordBuffer.BYTE_ORDER_MARK_LENGTH);
    String start = new String(content.readNBytes(RecordBuffer.BYTE_ORDER_MARK_LENGTH), UTF_8);
    content.reset();
    if (start.equals("\uFEFF")) {
      throw createFailure(
          "it starts with the byte order mark of UTF-8, but its encoding is declared as "
              + options.getEncoding());
    }
    if (options.getEncoding().equals(UTF_16) && start.indexOf('\0') == 1) {
      throw createFailure(
          "it is little-endian, but has no byte order mark. Pass "
              + options.formatArgument("encoding=UTF-16LE"));
    }
  }

  /** The store reports its own failures unchecked, so {@code failure} is one of the content. */
  StagewriteException explainFailure(IOException failure) {
    return failure instanceof CharacterCodingException
        ? createFailure(
            "it is not in the encoding "
                + options.getEncoding()
                + ". Pass "
                + options.formatArgument("encoding=NAME"))
        : StagewriteException.ofInvalidInput(
            "Cannot decompress %s, which is truncated or corrupt: %s", file.location(), failure);
  }

  /** Returns the refusal of this file for {@code reason}. */
  public StagewriteException createFailure(String reason) {
    return StagewriteException.ofInvalidInput(
        "Cannot read %s as %s: %s", file.location(), options.kind(), reason);
  }

  /**
   * Returns the refusal of the record at {@code offset}. Reads the file again to count its lines.
   */
  public StagewriteException createFailure(long offset, String reason) {
    return createFailure("in line " + findLineNumber(offset) + ", " + reason);
  }

  private long findLineNumber(long offset) {
    long lineNumber = 1;
    byte previous = 0;
    try (InputStream content = openStream(0)) {
      for (long position = 0; position < offset; position += HEAD_BYTES) {
        for (byte current : content.readNBytes((int) Math.min(HEAD_BYTES, offset - position))) {
          if (current == '\r' || (current == '\n' && previous != '\r')) {
            lineNumber++;
          }
          previous = current;
        }
      }
    } catch (IOException e) {
      throw explainFailure(e);
    }
    return lineNumber;
  }

  /** The stored bytes, in requests that grow so that a short read stays cheap. */
  private final class StoredStream extends InputStream {
    private byte[] block = storedHead;
    private long blockStart;
    private long blockEnd = storedHead.length;
    private long position;
    private int requestBytes = HEAD_BYTES;

    StoredStream(long offset) {
      position = offset;
    }

    @Override
    public int read() {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      if (position >= file.sizeBytes()) {
        return length == 0 ? 0 : -1;
      }
      if (position >= blockEnd) {
        readBlock();
      }
      // The last byte comes alone. The zstd stream notices that a later frame is incomplete only if
      // it has read input since the previous frame ended.
      long end = Math.min(blockEnd, Math.max(position + 1, file.sizeBytes() - 1));
      int count = (int) Math.min(length, end - position);
      System.arraycopy(block, (int) (position - blockStart), target, offset, count);
      position += count;
      return count;
    }

    private void readBlock() {
      int length = (int) Math.min(requestBytes, file.sizeBytes() - position);
      if (blockStart == 0 || block.length < length) {
        block = new byte[length];
      }
      blockStart = position;
      blockEnd = position + length;
      requestBytes = Math.min(4 * requestBytes, MAXIMUM_REQUEST_BYTES);
      store.readRange(
          file.location(),
          file.etag(),
          position,
          length,
          (start, data) -> data.get(block, (int) (start - blockStart), data.remaining()));
    }
  }
}
