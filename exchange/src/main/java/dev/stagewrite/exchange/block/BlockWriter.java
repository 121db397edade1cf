package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.RowSlices;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a query's rows by exchange partition. It buffers many chunks, so that a block has many
 * rows even if there are thousands of partitions, and emits them as a run of blocks in partition
 * order.
 */
public final class BlockWriter implements AutoCloseable {
  /** DuckDB's vector size. */
  public static final int MAXIMUM_BLOCK_ROW_COUNT = 2048;

  /** The block's length after this header, and its row count. */
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int MINIMUM_RUN_ROW_COUNT = 8 * MAXIMUM_BLOCK_ROW_COUNT;

  /** A mean at which a partition rarely needs a second block in a run. */
  private static final int PARTITION_ROW_COUNT = 1800;

  /** A run has an offset and a row count for each partition, even for an empty one. */
  private static final int RUN_ROWS_PER_PARTITION = 64;

  /** Long values are appended and encoded in parts of about this size. */
  private static final long SLICE_BYTES = 4 << 20;

  /** A run of this size stays in one core's share of the last-level cache. */
  private static final long CACHED_RUN_BYTES = 4_000_000;

  /** With a lower mean, the headers and dictionaries of blocks cost more than cache misses. */
  private static final int MINIMUM_PARTITION_ROW_COUNT = 512;

  private static final int GROUP_COUNT = 256;
  private static final int[] ALL_ROWS = IntStream.range(0, MAXIMUM_BLOCK_ROW_COUNT).toArray();

  private final RowType rowType;
  private final List<ColumnBuffer> columns;
  private final int partitionCount;
  private final long bufferLimitBytes;
  private final boolean isDigestOrdered;
  private final Consumer<Run> consumer;
  private final CodecContext context = new CodecContext();
  private final BlockOutput output = new BlockOutput();
  private final BlockOutput columnOutput = new BlockOutput();
  private final int[] selectedRows = new int[MAXIMUM_BLOCK_ROW_COUNT];
  private final long[] keyHashes = new long[MAXIMUM_BLOCK_ROW_COUNT];
  private final PartitionOrder order;
  private final int[] selectedPartitions = new int[MAXIMUM_BLOCK_ROW_COUNT];
  private final int[] groupedRows = new int[MAXIMUM_BLOCK_ROW_COUNT];
  private final int[] groupOffsets = new int[GROUP_COUNT];
  private final int groupShift;
  private final long[] rowHashes = new long[MAXIMUM_BLOCK_ROW_COUNT];
  private KeyReader keyReader = KeyReader.HASHES;
  private boolean hasCheckedVectors;
  private int bufferedCount;
  private long rowCount;
  private long decodedBytes;
  private long digest;

  /** Reads the vector that follows a chunk's columns. */
  @FunctionalInterface
  public interface KeyReader {
    /** Reads a vector of hashes. */
    KeyReader HASHES =
        (vector, rowCount, positions) ->
            NativeFunction.VECTOR_GET_DATA
                .callForBuffer(vector, 8L * rowCount)
                .asLongBuffer()
                .get(positions, 0, rowCount);

    /** Stores a UBIGINT for each row, whose range is divided evenly among the partitions. */
    void readPositions(ByteBuffer vector, int rowCount, long[] positions);
  }

  /**
   * Blocks in partition order.
   *
   * @param bytes valid only during the consumer's call
   * @param offsets where each partition's blocks start, and after the last the size of the run
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Run(byte[] bytes, int[] offsets, int[] rowCounts) {}

  /**
   * Creates a writer. If {@code partitionCount} is above 1 or rows are filtered, each chunk has one
   * more column than {@code rowType}: its keys, for the {@link KeyReader}.
   */
  public BlockWriter(
      RowType rowType,
      int partitionCount,
      long bufferLimitBytes,
      boolean isDigestOrdered,
      Consumer<Run> consumer) {
    this.rowType = rowType;
    this.columns = rowType.createBuffers();
    this.partitionCount = partitionCount;
    this.bufferLimitBytes = bufferLimitBytes;
    this.isDigestOrdered = isDigestOrdered;
    this.consumer = consumer;
    this.order = new PartitionOrder(partitionCount);
    this.groupShift =
        Integer.SIZE - Integer.numberOfLeadingZeros((partitionCount - 1) / GROUP_COUNT);
  }

  public void setKeyReader(KeyReader reader) {
    keyReader = reader;
  }

  /**
   * Leaves strings uncompressed unless compression divides their size by more than {@code ratio}.
   */
  public void setMinimumCompressionRatio(double ratio) {
    context.setMinimumCompressionRatio(ratio);
  }

  /**
   * Runs {@code query}, and passes the rows whose hash is in {@code keyFilter} to the consumer. The
   * query may return a column of strings as an ENUM.
   */
  public void writeRows(ChunkSource query, @Nullable KeyFilter keyFilter) {
    hasCheckedVectors = false;
    query.readChunks((vectors, size) -> appendChunk(vectors, size, keyFilter));
    flushRun();
  }

  /** Returns the size of the rows in DuckDB's vectors. */
  public long getDecodedBytes() {
    return decodedBytes;
  }

  /** Returns a hash of the rows that depends on neither their chunks nor their encoding. */
  public long getDigest() {
    return digest;
  }

  private void appendChunk(
      IntFunction<ByteBuffer> vectors, int size, @Nullable KeyFilter keyFilter) {
    if (size == 0) {
      return;
    }
    if (partitionCount > 1 || keyFilter != null) {
      keyReader.readPositions(vectors.apply(columns.size()), size, keyHashes);
    }
    int selectedCount = 0;
    if (keyFilter == null) {
      System.arraycopy(ALL_ROWS, 0, selectedRows, 0, size);
      selectedCount = size;
    } else {
      for (int row = 0; row < size; row++) {
        selectedRows[selectedCount] = row;
        selectedCount += keyFilter.countMatches(keyHashes[row]);
      }
    }
    if (selectedCount == 0) {
      return;
    }
    if (!hasCheckedVectors) {
      rowType.prepareBuffers(columns, vectors);
      hasCheckedVectors = true;
    }
    long sizeBytes = 0;
    for (int index = 0; index < columns.size(); index++) {
      sizeBytes += columns.get(index).bindVector(vectors.apply(index), size);
    }
    decodedBytes += sizeBytes * selectedCount / size;
    int sliceSize = (int) Math.max(1, size / (sizeBytes / SLICE_BYTES + 1));
    for (int start = 0; start < selectedCount; ) {
      int first = start;
      int count =
          RowSlices.limitRowCount(
              Math.min(sliceSize, selectedCount - first),
              sizeBytes,
              length -> measureSelectedRows(first, first + length));
      System.arraycopy(selectedRows, start, selectedRows, 0, count);
      appendSelectedRows(count);
      start += count;
    }
  }

  private long measureSelectedRows(int start, int end) {
    long sizeBytes = 0;
    for (ColumnBuffer column : columns) {
      // A key filter leaves gaps, whose rows only make the slice smaller than it could be.
      sizeBytes += column.measureRange(selectedRows[start], selectedRows[end - 1] + 1);
    }
    return sizeBytes;
  }

  private void appendSelectedRows(int count) {
    sortSelectedRows(count);
    long bufferedBytes = 2L * Integer.BYTES * (bufferedCount + count);
    for (ColumnBuffer column : columns) {
      column.appendRows(groupedRows, count, false);
      column.hashRows(rowHashes, bufferedCount);
      bufferedBytes += column.getSizeBytes();
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += rowHashes[index];
    }
    digest += sum;
    bufferedCount += count;
    if (bufferedBytes >= bufferLimitBytes
        || (bufferedBytes >= CACHED_RUN_BYTES
            && bufferedCount >= MINIMUM_PARTITION_ROW_COUNT * partitionCount)
        || bufferedCount >= chooseRunRowCount()) {
      flushRun();
    }
  }

  /** Few distinct keys, such as the days of a table's partitions, leave most partitions empty. */
  private int chooseRunRowCount() {
    return Math.max(
        Math.max(MINIMUM_RUN_ROW_COUNT, RUN_ROWS_PER_PARTITION * partitionCount),
        PARTITION_ROW_COUNT * order.getOccupiedCount());
  }

  /**
   * Returns how many of {@code rowCount} rows of {@code sizeBytes} in all go into a block or chunk.
   */
  static int chooseBlockRowCount(int rowCount, long sizeBytes) {
    return (int) Math.min(MAXIMUM_BLOCK_ROW_COUNT, 1 + SLICE_BYTES * rowCount / (sizeBytes + 1));
  }

  private void flushRun() {
    if (bufferedCount == 0) {
      return;
    }

    int[] rowCounts = order.sortRows();
    int[] offsets = new int[partitionCount + 1];
    output.setSize(0);
    long sizeBytes = columns.stream().mapToLong(ColumnBuffer::getSizeBytes).sum();
    int blockSize = chooseBlockRowCount(bufferedCount, sizeBytes);
    int start = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      int end = start + rowCounts[partition];
      for (int first = start; first < end; first += blockSize) {
        encodeBlock(first, Math.min(blockSize, end - first));
      }
      offsets[partition + 1] = output.getSize();
      start = end;
    }
    consumer.accept(new Run(output.getBytes(), offsets, rowCounts));
    columns.forEach(ColumnBuffer::clear);
    rowCount += bufferedCount;
    bufferedCount = 0;
  }

  /**
   * Groups the selected rows by ranges of partitions, while they are in the CPU cache. Encoding a
   * partition then reads whole cache lines of the buffers.
   */
  private void sortSelectedRows(int count) {
    int[] offsets = groupOffsets;
    int[] rows = selectedRows;
    int[] rowPartitions = selectedPartitions;
    int[] indexes = groupedRows;
    long[] hashes = keyHashes;
    long factor = partitionCount;
    int shift = groupShift;
    Arrays.fill(offsets, 0);
    for (int index = 0; index < count; index++) {
      int partition = (int) (((hashes[rows[index]] >>> 32) * factor) >>> 32);
      rowPartitions[index] = partition;
      offsets[(partition >>> shift) & (GROUP_COUNT - 1)]++;
    }
    for (int group = 0, start = 0; group < GROUP_COUNT; group++) {
      int length = offsets[group];
      if (shift == 0 && length > 0) {
        order.addRange(group, length);
      }
      offsets[group] = start;
      start += length;
    }
    for (int index = 0; index < count; index++) {
      indexes[offsets[(rowPartitions[index] >>> shift) & (GROUP_COUNT - 1)]++] = index;
    }
    if (shift > 0) {
      order.addRows(rowPartitions, indexes, count);
    }
    long[] seeds = rowHashes;
    long firstNumber = rowCount + bufferedCount;
    if (isDigestOrdered) {
      for (int position = 0; position < count; position++) {
        seeds[position] = ColumnBuffer.combineHash(0, firstNumber + indexes[position]);
      }
    } else {
      Arrays.fill(seeds, 0, count, 0);
    }
    // The rows ascend, so the last equals its index only if all do.
    if (rows[count - 1] != count - 1) {
      for (int position = 0; position < count; position++) {
        indexes[position] = rows[indexes[position]];
      }
    }
  }

  private void encodeBlock(int start, int count) {
    int headerOffset = output.getSize();
    output.reserveBytes(HEADER_BYTES);
    output.setSize(headerOffset + HEADER_BYTES);
    for (ColumnBuffer column : columns) {
      columnOutput.setSize(0);
      column.encodeRows(order.getSortedRows(), start, count, columnOutput, context);
      output.writeVarint(columnOutput.getSize());
      output.writeBytes(columnOutput.getBytes(), 0, columnOutput.getSize());
    }
    BlockOutput.INTS.set(
        output.getBytes(), headerOffset, output.getSize() - headerOffset - HEADER_BYTES);
    BlockOutput.INTS.set(output.getBytes(), headerOffset + Integer.BYTES, count);
  }

  @Override
  public void close() {
    context.close();
  }
}
