package dev.stagewrite.parquet.encoder;

import dev.stagewrite.engine.ColumnSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of one partition as row groups in memory, and combines those into files. It
 * holds back up to half a file, so that the last file is not a small remainder.
 */
final class PartitionWriter {
  private static final int ROW_GROUP_ROW_COUNT = 1 << 20;

  /** Readers skip sorted rows by row group, and ignore page indexes (journal/file-layout.md). */
  private static final int SORTED_ROW_GROUP_ROW_COUNT = 1 << 18;

  static final long MAXIMUM_ROW_GROUP_BYTES = 64L << 20;
  private static final int MINIMUM_ROW_GROUPS_PER_FILE = 3;

  /** The size, relative to the target, above which the remaining rows become two files. */
  private static final double MAXIMUM_FILE_FACTOR = 1.2;

  /** An estimate of the objects of a column without values, which dominate in small partitions. */
  private static final int COLUMN_OVERHEAD_BYTES = 1024;

  private final ParquetSchema schema;
  private final long targetFileBytes;
  private final long rowGroupBytes;
  private final int rowGroupRowCount;
  private final int pageEntryCount;
  private final Consumer<EncodedFile> sink;
  private final ColumnWriter[] columns;
  private final FieldReader.LeafConsumer leafWriter = this::writeLeaf;
  private final List<EncodedRowGroup> rowGroups = new ArrayList<>();
  private List<@Nullable ByteBuffer> partition = List.of();
  private long finishedBytes;
  private int pendingRowCount;
  private long pendingBytes;
  private long bufferBytes;

  /** The column whose values are in the buffer that all columns share. */
  private @Nullable ColumnWriter sharingColumn;

  PartitionWriter(
      ParquetSchema schema,
      FileOptions options,
      int pageEntryCount,
      PageScratch scratch,
      Consumer<EncodedFile> sink) {
    this.schema = schema;
    this.sink = sink;
    this.pageEntryCount = pageEntryCount;
    rowGroupRowCount = options.isSorted() ? SORTED_ROW_GROUP_ROW_COUNT : ROW_GROUP_ROW_COUNT;
    targetFileBytes = Math.min(options.targetFileSizeBytes(), Long.MAX_VALUE / 4);
    rowGroupBytes =
        Math.min(MAXIMUM_ROW_GROUP_BYTES, targetFileBytes / MINIMUM_ROW_GROUPS_PER_FILE);
    columns =
        schema.getLeaves().stream()
            .map(
                leaf ->
                    new ColumnWriter(leaf, scratch, options.hasDeltaEncodings(), pageEntryCount))
            .toArray(ColumnWriter[]::new);
  }

  /** Sets the partition of the next rows. The writer must be new, or have finished its files. */
  void startPartition(List<@Nullable ByteBuffer> values) {
    partition = values;
  }

  long getRetainedBytes() {
    return finishedBytes + bufferBytes;
  }

  void writeRows(List<FieldReader> readers, Entries rows) {
    for (FieldReader reader : readers) {
      reader.readLeaves(rows, leafWriter);
    }
    pendingRowCount += rows.count();
  }

  /**
   * Encodes the next slice of {@code source} as about one page of each column. Returns false if it
   * has no more rows.
   */
  boolean writeSlice(List<FieldReader> readers, ColumnSource source) {
    int rowCount = source.selectSlice(Math.min(pageEntryCount, rowGroupRowCount - pendingRowCount));
    for (int index = 0; rowCount > 0 && index < readers.size(); index++) {
      readers.get(index).readSlice(source, rowCount, this::writeSharedLeaf);
      releaseSharedBuffer();
    }
    pendingRowCount += rowCount;
    return rowCount > 0;
  }

  private void writeSharedLeaf(VectorReader reader, Entries entries) {
    ColumnWriter column = columns[reader.getColumn().index()];
    if (!column.equals(sharingColumn)) {
      releaseSharedBuffer();
      sharingColumn = column;
    }
    column.writeSharedEntries(reader, entries);
  }

  private void releaseSharedBuffer() {
    if (sharingColumn != null) {
      sharingColumn.releaseValues();
      sharingColumn = null;
    }
  }

  void copyPages(LeafColumn column, PageCopier.Chunk source, ByteBuffer pages) {
    columns[column.index()].copyPages(source, pages);
  }

  /** Finishes a full row group, and full files. Every column must have all rows so far. */
  void flushFullRowGroup() {
    updateSizes();
    if (pendingRowCount >= rowGroupRowCount || hasFullRowGroup()) {
      finishRowGroup();
      while (finishedBytes > targetFileBytes + targetFileBytes / 2) {
        emitFile(targetFileBytes);
      }
    }
  }

  private void writeLeaf(VectorReader reader, Entries entries) {
    columns[reader.getColumn().index()].writeEntries(reader, entries);
  }

  /** Buffered pages are encoded first if the answer depends on them. */
  private boolean hasFullRowGroup() {
    if (pendingBytes < rowGroupBytes + rowGroupBytes / 8) {
      return false;
    }
    for (ColumnWriter column : columns) {
      column.flushPage();
    }
    updateSizes();
    return pendingBytes >= rowGroupBytes;
  }

  /** Encodes the buffered values, and frees their buffers. */
  void releaseBuffers() {
    for (ColumnWriter column : columns) {
      column.releaseBuffers();
    }
    updateSizes();
  }

  private void updateSizes() {
    pendingBytes = 0;
    bufferBytes = 0;
    for (ColumnWriter column : columns) {
      pendingBytes += column.estimateSizeBytes();
      bufferBytes += column.getRetainedBytes() + COLUMN_OVERHEAD_BYTES;
    }
  }

  private void finishRowGroup() {
    EncodedRowGroup rowGroup =
        new EncodedRowGroup(
            pendingRowCount, Arrays.stream(columns).map(ColumnWriter::finishChunk).toList());
    rowGroups.add(rowGroup);
    finishedBytes += rowGroup.sumSizeBytes();
    pendingRowCount = 0;
    updateSizes();
  }

  /** Emits all remaining rows. */
  void finishFiles() {
    if (pendingRowCount > 0) {
      finishRowGroup();
    }
    if (finishedBytes > MAXIMUM_FILE_FACTOR * targetFileBytes) {
      emitFile(finishedBytes / 2);
    }
    if (!rowGroups.isEmpty()) {
      emitFile(finishedBytes);
    }
  }

  /** Emits the leading row groups whose size is nearest to {@code goalBytes}. */
  private void emitFile(long goalBytes) {
    int count = 0;
    long sizeBytes = 0;
    do {
      sizeBytes += rowGroups.get(count++).sumSizeBytes();
    } while (count < rowGroups.size()
        && sizeBytes + rowGroups.get(count).sumSizeBytes() / 2 <= goalBytes);
    List<EncodedRowGroup> emitted = rowGroups.subList(0, count);
    EncodedFile file = ParquetFileBuilder.buildFile(schema, partition, emitted);
    emitted.clear();
    finishedBytes -= sizeBytes;
    sink.accept(file);
  }
}
