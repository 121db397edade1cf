package dev.stagewrite.query.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Payload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Builds one Parquet file in memory. */
final class ParquetFileWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);
  private static final int ROW_GROUP_ROW_COUNT = 1 << 20;
  private static final long ROW_GROUP_SIZE_BYTES = 64L << 20;

  /** An estimate of the objects of a column without values, which dominate in small partitions. */
  private static final int COLUMN_OVERHEAD_BYTES = 1024;

  private final ParquetSchema schema;
  private final List<ColumnWriter> columns;
  private final List<ColumnStatistics> statistics;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<ByteBuffer> buffers = new ArrayList<>(List.of(ByteBuffer.wrap(MAGIC)));
  private long offset = MAGIC.length;
  private long rowCount;
  private int pendingRowCount;
  private long estimatedSizeBytes;
  private long retainedBytes;

  ParquetFileWriter(ParquetSchema schema, PageScratch scratch, boolean hasDeltaEncodings) {

    this.schema = schema;
    columns =
        schema.getLeaves().stream()
            .map(leaf -> new ColumnWriter(leaf, scratch, hasDeltaEncodings))
            .toList();
    statistics = schema.getLeaves().stream().map(ColumnStatistics::new).toList();
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  void writeRows(List<FieldReader> readers, Entries rows) {
    FieldReader.LeafConsumer consumer =
        (reader, entries) -> columns.get(reader.getColumn().index()).writeEntries(reader, entries);
    for (FieldReader reader : readers) {
      reader.readLeaves(rows, consumer);
    }
    pendingRowCount += rows.count();
    updateSizes();
    if (pendingRowCount >= ROW_GROUP_ROW_COUNT
        || estimatedSizeBytes - offset >= ROW_GROUP_SIZE_BYTES) {
      flushRowGroup();
    }
  }

  /**
   * Returns true if the file has about {@code targetSizeBytes}. Buffered pages are encoded first if
   * the answer depends on them.
   */
  boolean hasReachedSize(long targetSizeBytes) {
    if (estimatedSizeBytes < targetSizeBytes) {
      return false;
    }
    columns.forEach(ColumnWriter::flushPage);
    updateSizes();
    return estimatedSizeBytes >= targetSizeBytes - targetSizeBytes / 8;
  }

  /** Encodes the buffered values, and frees their buffers. */
  void releaseBuffers() {
    columns.forEach(ColumnWriter::releaseBuffers);
    updateSizes();
  }

  private void updateSizes() {
    estimatedSizeBytes = offset;
    retainedBytes = offset;
    for (ColumnWriter column : columns) {
      estimatedSizeBytes += column.estimateSizeBytes();
      retainedBytes += column.getRetainedBytes() + COLUMN_OVERHEAD_BYTES;
    }
  }

  private void flushRowGroup() {
    RowGroup rowGroup = new RowGroup().setNum_rows(pendingRowCount).setFile_offset(offset);
    for (int index = 0; index < columns.size(); index++) {
      ColumnChunk chunk = columns.get(index).finishChunk();
      ColumnMetaData metadata = chunk.toMetadata(offset);
      rowGroup.addToColumns(new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata));
      rowGroup.setTotal_byte_size(
          rowGroup.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
      statistics.get(index).addStatistics(chunk.getStatistics());
      buffers.addAll(chunk.getBuffers());
      offset += metadata.getTotal_compressed_size();
    }
    rowGroups.add(rowGroup.setTotal_compressed_size(offset - rowGroup.getFile_offset()));
    rowCount += pendingRowCount;
    pendingRowCount = 0;
  }

  EncodedFile finishFile(List<@Nullable ByteBuffer> partition) {
    if (pendingRowCount > 0) {
      flushRowGroup();
    }
    FileMetaData metadata =
        new FileMetaData(2, schema.getElements(), rowCount, rowGroups)
            .setCreated_by("stagewrite version 0.1.0 (build release)")
            .setColumn_orders(
                Collections.nCopies(
                    columns.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, footer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffers.add(
        ByteBuffer.allocate(footer.size() + 8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(footer.toByteArray())
            .putInt(footer.size())
            .put(MAGIC)
            .flip());
    return new EncodedFile(
        Payload.of(buffers),
        new FileMetrics(
            rowCount,
            partition,
            statistics.stream().map(ColumnStatistics::toManifestStatistics).toList(),
            rowGroups.stream().map(RowGroup::getFile_offset).toList()));
  }
}
