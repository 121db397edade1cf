package dev.stagewrite.parquet;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.ParquetChecksums;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.iceberg.io.ByteBufferInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The validated footer of a Parquet object, with the last bytes of the object that were read for
 * it.
 */
public final class ParquetFooter {
  /** Tells the user what to give in place of an unsupported location. */
  public static final String SUPPORTED_INPUTS =
      "An input is an Iceberg table, or files and prefixes that are all Parquet, all CSV (.csv, .tsv) or all JSON lines (.jsonl, .ndjson)";

  static final int MAGIC = 0x31524150;

  /** The size of the magic bytes, and so the offset of the first row group. */
  public static final int MAGIC_BYTES = 4;

  static final int TRAILER_BYTES = 8;
  private static final int ENCRYPTED_MAGIC = 0x45524150;
  private static final int MAXIMUM_FOOTER_BYTES = 256 << 20;
  private static final int TAIL_BYTES = 64 << 10;
  private static final int WHOLE_READ_LIMIT_BYTES = 256 << 10;

  private final ObjectStore store;
  private final Location location;
  private final @Nullable String etag;
  private final long tailOffset;
  private final byte[] tail;
  private final FileMetaData metadata;
  private final WriterMetadata writerMetadata;
  private final List<ParquetField> fields;
  private final List<StatisticsOrder> statisticsOrders;

  /** The CRC32C of each chunk, by row group and then by leaf; null if the file has none. */
  private final int @Nullable [] chunkChecksums;

  private ParquetFooter(
      ObjectStore store,
      Location location,
      @Nullable String etag,
      long sizeBytes,
      int tailBytes,
      IntConsumer beforeRead)
      throws IOException {
    this.store = store;
    this.location = location;
    this.etag = etag;
    if (sizeBytes < MAGIC_BYTES + TRAILER_BYTES) {
      throw new IOException("it has only " + sizeBytes + " bytes");
    }
    int readBytes = (int) Math.min(sizeBytes, tailBytes);
    beforeRead.accept(readBytes);
    tail = discardPartialFooter(store.readBytes(location, etag, sizeBytes - readBytes, readBytes));
    tailOffset = sizeBytes - tail.length;
    ByteBuffer trailer = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN);
    int magic = trailer.getInt(tail.length - MAGIC_BYTES);
    if (magic != MAGIC) {
      throw new IOException(
          magic == ENCRYPTED_MAGIC
              ? "it is encrypted"
              : "it does not end with PAR1, so it is truncated or has another format. "
                  + SUPPORTED_INPUTS);
    }
    int length = getFooterLength(tail);
    long offset = sizeBytes - TRAILER_BYTES - length;
    if (length <= 0 || length > MAXIMUM_FOOTER_BYTES || offset < MAGIC_BYTES) {
      throw new IOException("its footer length " + length + " is invalid");
    }
    beforeRead.accept(length);
    // One request covers a large footer and the end of the checksum block before it.
    int prefixBytes = (int) Math.min(offset, ParquetChecksums.FIXED_BYTES);
    ByteBuffer suffix = readBytes(offset - prefixBytes, prefixBytes + length + TRAILER_BYTES);
    ByteBuffer footer = suffix.slice(prefixBytes, length + TRAILER_BYTES);
    chunkChecksums =
        ParquetChecksums.verifyFooter(
                footer,
                offset,
                (start, count) ->
                    start == offset - prefixBytes
                        ? suffix.slice(0, count)
                        : readBytes(start, count))
            .orElse(null);
    metadata = parseMetadata(footer.slice(0, length));
    if (metadata.getNum_rows() == 0) {
      // Early releases of parquet-rs state no total.
      metadata.setNum_rows(
          metadata.getRow_groups().stream().mapToLong(RowGroup::getNum_rows).sum());
    }
    writerMetadata = new WriterMetadata(metadata);
    fields = SchemaReader.listFields(metadata.getSchema(), writerMetadata);
    checkRowGroups(offset);
    statisticsOrders = new ArrayList<>();
    fields.forEach(field -> field.node().forEachLeaf(this::removeInvalidBounds));
  }

  private ParquetFooter(
      ParquetFooter original, ObjectStore store, int tailBytes, int @Nullable [] chunkChecksums) {
    this.chunkChecksums = chunkChecksums;
    this.store = store;
    location = original.location;
    etag = original.etag;
    tail =
        Arrays.copyOfRange(original.tail, original.tail.length - tailBytes, original.tail.length);
    tailOffset = original.tailOffset + original.tail.length - tailBytes;
    metadata = original.metadata;
    writerMetadata = original.writerMetadata;
    fields = original.fields;
    statisticsOrders = original.statisticsOrders;
  }

  /** Parses the footer. Unlike {@link #getMetadata}, the result keeps bounds of undefined order. */
  public FileMetaData readStoredMetadata() throws IOException {
    int length = getFooterLength(tail);
    long offset = tailOffset + tail.length - TRAILER_BYTES - length;
    return parseMetadata(readBytes(offset, length));
  }

  private static FileMetaData parseMetadata(ByteBuffer content) throws IOException {
    // Thrift reads single bytes, for each of which a ByteArrayInputStream would lock.
    return Util.readFileMetaData(ByteBufferInputStream.wrap(content));
  }

  private ByteBuffer readBytes(long offset, int length) {
    return isCached(offset)
        ? ByteBuffer.wrap(tail).slice((int) (offset - tailOffset), length)
        : ByteBuffer.wrap(store.readBytes(location, etag, offset, length));
  }

  /** Returns a footer with the same metadata, which reads all chunks from {@code otherStore}. */
  ParquetFooter copyWithoutContent(ObjectStore otherStore) {
    return new ParquetFooter(this, otherStore, TRAILER_BYTES, chunkChecksums);
  }

  /** Handles the chunks of the next leaf, so that no reader sees bounds of an undefined order. */
  private void removeInvalidBounds(LeafType leaf) {
    int index = statisticsOrders.size();
    StatisticsOrder order =
        StatisticsOrder.of(
            leaf,
            index < metadata.getColumn_ordersSize()
                && metadata.getColumn_orders().get(index).isSetTYPE_ORDER());
    statisticsOrders.add(order);
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      ColumnMetaData column = rowGroup.getColumns().get(index).getMeta_data();
      if (column.isSetStatistics()) {
        order.removeInvalidBounds(column.getStatistics());
      }
    }
  }

  StatisticsOrder getStatisticsOrder(int leafIndex) {
    return statisticsOrders.get(leafIndex);
  }

  public WriterMetadata getWriterMetadata() {
    return writerMetadata;
  }

  /** Keeps only the trailer of a footer that is read again, since that read may wait for memory. */
  private static byte[] discardPartialFooter(byte[] tail) {
    return getFooterLength(tail) > tail.length - TRAILER_BYTES
        ? Arrays.copyOfRange(tail, tail.length - TRAILER_BYTES, tail.length)
        : tail;
  }

  private static int getFooterLength(byte[] tail) {
    return ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(tail.length - TRAILER_BYTES);
  }

  /** Reads a footer, usually in one request. The error for a malformed one names the object. */
  public static ParquetFooter read(
      ObjectStore store, Location location, @Nullable String etag, long sizeBytes) {
    return read(
        store,
        location,
        etag,
        sizeBytes,
        sizeBytes <= WHOLE_READ_LIMIT_BYTES ? WHOLE_READ_LIMIT_BYTES : TAIL_BYTES,
        unused -> {});
  }

  /**
   * Reads a footer, in one request if {@link #getSizeBytes} is at most {@code tailBytes}.
   *
   * @param beforeRead gets the size of the tail, and then that of the footer; it may block
   */
  public static ParquetFooter read(
      ObjectStore store,
      Location location,
      @Nullable String etag,
      long sizeBytes,
      int tailBytes,
      IntConsumer beforeRead) {
    try {
      return new ParquetFooter(store, location, etag, sizeBytes, tailBytes, beforeRead);
    } catch (IOException e) {
      throw createCorruptException(location, e);
    }
  }

  /** Returns the error for an object whose content cannot be read. */
  public static StagewriteException createCorruptException(Location location, Exception cause) {
    return new StagewriteException(
        ErrorCode.INVALID_INPUT,
        "Cannot read " + location + " as Parquet: " + cause.getMessage(),
        cause);
  }

  private void checkRowGroups(long footerOffset) throws IOException {
    if (metadata.isSetEncryption_algorithm()) {
      throw new IOException("it is encrypted");
    }
    int leafCount = fields.stream().mapToInt(ParquetField::leafCount).sum();
    long rowCount = 0;
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      if (rowGroup.getColumnsSize() != leafCount
          || (leafCount == 0 && rowGroup.getNum_rows() > 0)
          || rowGroup.getNum_rows() < 0) {
        throw new IOException("a row group does not match its schema");
      }
      rowCount += rowGroup.getNum_rows();
      for (ColumnChunk chunk : rowGroup.getColumns()) {
        ColumnMetaData column = chunk.getMeta_data();
        if (column == null
            || (rowGroup.getNum_rows() > 0
                && (getOffset(column) < MAGIC_BYTES
                    || column.getTotal_compressed_size() <= 0
                    || column.getTotal_compressed_size() > footerOffset - getOffset(column)))) {
          throw new IOException("a column chunk lies outside the file");
        }
        if (column.getNum_values() < rowGroup.getNum_rows()) {
          throw new IOException("a column chunk has fewer values than its row group has rows");
        }
      }
    }
    if (rowCount != metadata.getNum_rows()) {
      throw new IOException(
          "its row groups have "
              + rowCount
              + " rows, but its footer states "
              + metadata.getNum_rows());
    }
  }

  public Location getLocation() {
    return location;
  }

  /** Returns the size of the footer, its checksum block and its trailer. */
  public int getSizeBytes() {
    int blockBytes =
        chunkChecksums == null
            ? 0
            : Integer.BYTES * chunkChecksums.length + ParquetChecksums.FIXED_BYTES;
    return blockBytes + getFooterLength(tail) + TRAILER_BYTES;
  }

  public FileMetaData getMetadata() {
    return metadata;
  }

  public List<ParquetField> getFields() {
    return fields;
  }

  /** Returns the position of the first byte of a row group. */
  public static long getOffset(RowGroup rowGroup) {
    long offset = Long.MAX_VALUE;
    for (ColumnChunk chunk : rowGroup.getColumns()) {
      offset = Math.min(offset, getOffset(chunk.getMeta_data()));
    }
    return offset;
  }

  /** Returns the position of the first page of a chunk. */
  public static long getOffset(ColumnMetaData column) {
    long dictionaryOffset = column.getDictionary_page_offset();
    return dictionaryOffset >= MAGIC_BYTES
            && (dictionaryOffset < column.getData_page_offset()
                || column.getData_page_offset() == 0)
        ? dictionaryOffset
        : column.getData_page_offset();
  }

  /** Reads the rest of the object, and returns the CRC32C of all of its bytes. */
  public int computeCrc32c() {
    return computeChecksums().getFileChecksum();
  }

  private ChunkChecksums computeChecksums() {
    ChunkChecksums checksums = new ChunkChecksums(metadata);
    if (tailOffset > 0) {
      store.readRange(location, etag, 0, tailOffset, checksums);
    }
    checksums.write(tailOffset, ByteBuffer.wrap(tail));
    return checksums;
  }

  /**
   * Reads the rest of the object and compares it with {@code expectedCrc32c}. Returns a footer with
   * the checksums of the chunks that were read, by which later reads are verified.
   */
  public ParquetFooter verifyFile(int expectedCrc32c) {
    ChunkChecksums checksums = computeChecksums();
    if (checksums.getFileChecksum() != expectedCrc32c) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Data file %s is corrupt: it has crc32c=%08x; expected %08x. Restore it from a backup, or replace all of its rows",
          location,
          checksums.getFileChecksum(),
          expectedCrc32c);
    }
    return new ParquetFooter(this, store, tail.length, checksums.toArray());
  }

  /** As {@link #verifyFile}, unless the file has a checksum block or {@code crc32c} is null. */
  public ParquetFooter ensureChecksums(@Nullable Integer crc32c) {
    return crc32c == null || hasChecksums() ? this : verifyFile(crc32c);
  }

  /** Returns whether the footer was verified, and each chunk will be when it is copied. */
  boolean hasChecksums() {
    return chunkChecksums != null;
  }

  @Nullable Integer getChunkChecksum(int rowGroupIndex, int leafIndex) {
    return chunkChecksums == null
        ? null
        : chunkChecksums[rowGroupIndex * statisticsOrders.size() + leafIndex];
  }

  /** Returns whether the bytes from {@code offset} need no further request. */
  boolean isCached(long offset) {
    return offset >= tailOffset;
  }

  void readRange(long offset, long length, RangeSink sink) throws IOException {
    if (isCached(offset)) {
      sink.write(offset, ByteBuffer.wrap(tail, (int) (offset - tailOffset), (int) length));
    } else {
      store.readRange(location, etag, offset, length, sink);
    }
  }
}
