package dev.stagewrite.parquet;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Builds one local Parquet file from selections that have the same schema. Its footer names only
 * the chunks that were copied, so no other byte of the file can be read as data.
 */
public final class ParquetAssembler {
  /** Reading across a smaller gap costs less than another request. */
  private static final long MAXIMUM_GAP_BYTES = 256 << 10;

  private static final long MAXIMUM_REQUEST_BYTES = 16 << 20;

  private final List<Transfer> transfers = new ArrayList<>();
  private final List<CopiedChunk> chunks = new ArrayList<>();
  private final List<CopiedRowGroup> copiedRowGroups = new ArrayList<>();
  private final ByteArrayOutputStream generatedChunks = new ByteArrayOutputStream();
  private final long generatedOffset;
  private final byte[] footer;
  private long nextOffset = ParquetFooter.MAGIC_BYTES;

  /** One request, and the position of its bytes in the copy. */
  private record Transfer(
      ParquetFooter source, long sourceOffset, long length, long targetOffset) {}

  private record CopiedChunk(
      Location source, ColumnMetaData column, StatisticsOrder order, @Nullable Integer crc32c) {}

  /** Computes the layout of the file. */
  public ParquetAssembler(List<FileSelection> selections) throws IOException {
    selections.forEach(this::planTransfers);
    generatedOffset = nextOffset;
    Iterator<CopiedRowGroup> copies = copiedRowGroups.iterator();
    for (FileSelection selection : selections) {
      for (int index = 0; index < selection.rowGroupIndexes().size(); index++) {
        CopiedRowGroup copy = copies.next();
        for (GeneratedColumn column : selection.generatedColumns()) {
          ColumnMetaData chunk =
              column.writeChunk(
                  copy.firstRowIndex(),
                  copy.metadata().getNum_rows(),
                  generatedChunks,
                  generatedOffset);
          copy.metadata().addToColumns(new ColumnChunk(0).setMeta_data(chunk));
        }
      }
    }
    footer = encodeFooter(selections.get(0).getSchema(), copiedRowGroups);
  }

  /** Returns the end of a local file with {@code copiedRowGroups}. */
  public static byte[] encodeFooter(
      List<SchemaElement> schema, List<CopiedRowGroup> copiedRowGroups) throws IOException {
    List<RowGroup> rowGroups = copiedRowGroups.stream().map(CopiedRowGroup::metadata).toList();
    return encodeFooter(
        new FileMetaData(
            1, schema, rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum(), rowGroups));
  }

  /** Returns the end of a file: the footer, its length and the magic bytes. */
  public static byte[] encodeFooter(FileMetaData metadata) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, output);
    output.write(encodeInteger(output.size()));
    output.write(encodeInteger(ParquetFooter.MAGIC));
    return output.toByteArray();
  }

  private static byte[] encodeInteger(int value) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array();
  }

  /** Adds the selected row groups and chunks, still with their offsets in the source. */
  private void copyRowGroups(FileSelection selection) {
    ParquetFooter source = selection.footer();
    List<RowGroup> rowGroups = source.getMetadata().getRow_groups();
    long firstRowIndex = 0;
    int nextIndex = 0;
    for (int rowGroupIndex : selection.rowGroupIndexes()) {
      for (; nextIndex < rowGroupIndex; nextIndex++) {
        firstRowIndex += rowGroups.get(nextIndex).getNum_rows();
      }
      RowGroup rowGroup = rowGroups.get(rowGroupIndex);
      RowGroup copy = new RowGroup(new ArrayList<>(), 0, rowGroup.getNum_rows());
      for (FileSelection.CopiedField copiedField : selection.fields()) {
        for (int index = 0; index < copiedField.field().leafCount(); index++) {
          int leafIndex = copiedField.field().firstLeafIndex() + index;
          ColumnMetaData column = rowGroup.getColumns().get(leafIndex).getMeta_data().deepCopy();
          copy.addToColumns(new ColumnChunk(0).setMeta_data(column));
          copy.setTotal_byte_size(copy.getTotal_byte_size() + column.getTotal_uncompressed_size());
          chunks.add(
              new CopiedChunk(
                  source.getLocation(),
                  column,
                  source.getStatisticsOrder(leafIndex),
                  source.getChunkChecksum(rowGroupIndex, leafIndex)));
        }
      }
      copiedRowGroups.add(new CopiedRowGroup(source.getLocation(), firstRowIndex, copy));
    }
  }

  private void planTransfers(FileSelection selection) {
    int firstChunkIndex = chunks.size();
    copyRowGroups(selection);
    List<ColumnMetaData> columns = new ArrayList<>();
    chunks.subList(firstChunkIndex, chunks.size()).forEach(chunk -> columns.add(chunk.column()));
    columns.sort(Comparator.comparingLong(ParquetFooter::getOffset));
    Transfer transfer = null;
    for (ColumnMetaData column : columns) {
      long offset = ParquetFooter.getOffset(column);
      long end = offset + column.getTotal_compressed_size();
      if (transfer == null
          || offset - transfer.sourceOffset() - transfer.length() > MAXIMUM_GAP_BYTES
          || end - transfer.sourceOffset() > MAXIMUM_REQUEST_BYTES) {
        transfer = new Transfer(selection.footer(), offset, end - offset, nextOffset);
        transfers.add(transfer);
      } else {
        transfer =
            new Transfer(
                transfer.source(),
                transfer.sourceOffset(),
                Math.max(transfer.length(), end - transfer.sourceOffset()),
                transfer.targetOffset());
        transfers.set(transfers.size() - 1, transfer);
      }
      nextOffset = transfer.targetOffset() + transfer.length();
      relocateColumn(column, transfer.targetOffset() - transfer.sourceOffset());
    }
  }

  /** Changes the metadata of a chunk whose copy lies {@code shiftBytes} further into its file. */
  public static void relocateColumn(ColumnMetaData column, long shiftBytes) {
    long offset = ParquetFooter.getOffset(column);
    if (offset == column.getDictionary_page_offset()) {
      column.setDictionary_page_offset(offset + shiftBytes);
    } else {
      column.unsetDictionary_page_offset();
    }
    column.setData_page_offset(Math.max(offset, column.getData_page_offset()) + shiftBytes);
    column.unsetIndex_page_offset();
    column.unsetBloom_filter_offset();
    column.unsetBloom_filter_length();
    column.unsetEncoding_stats();
    // Most writers leave NaN out of the bounds, and DuckDB, which orders NaN last, would skip its
    // row group.
    if (column.getType() == Type.FLOAT || column.getType() == Type.DOUBLE) {
      column.unsetStatistics();
    }
  }

  public List<CopiedRowGroup> getRowGroups() {
    return copiedRowGroups;
  }

  /** Returns the minimum size of the file. */
  public long getSizeBytes() {
    return generatedOffset + generatedChunks.size() + footer.length;
  }

  /**
   * Fetches the chunks through {@code sink} into the file of {@code channel}. A larger file keeps
   * its size: the footer goes to its end.
   */
  public void writeFile(FileChannel channel, RangeSink sink, Parallelism parallelism)
      throws IOException {
    try {
      sink.write(Math.max(channel.size(), getSizeBytes()) - footer.length, ByteBuffer.wrap(footer));
      sink.write(0, ByteBuffer.wrap(encodeInteger(ParquetFooter.MAGIC)));
      sink.write(generatedOffset, ByteBuffer.wrap(generatedChunks.toByteArray()));
      boolean isCached =
          transfers.stream()
              .allMatch(transfer -> transfer.source().isCached(transfer.sourceOffset()));
      (isCached ? Parallelism.SEQUENTIAL : parallelism)
          .forEach(transfers, transfer -> runTransfer(transfer, sink));
      PageValidator validator = new PageValidator(channel);
      for (CopiedChunk chunk : chunks) {
        validator.validateChunk(chunk.source(), chunk.column(), chunk.order(), chunk.crc32c());
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  // A local write error is thrown after the request, so that the store does not take it for a
  // failed request.
  private static void runTransfer(Transfer transfer, RangeSink sink) {
    AtomicReference<@Nullable IOException> writeFailure = new AtomicReference<>();
    try {
      transfer
          .source()
          .readRange(
              transfer.sourceOffset(),
              transfer.length(),
              (position, data) -> {
                try {
                  sink.write(position - transfer.sourceOffset() + transfer.targetOffset(), data);
                } catch (IOException e) {
                  writeFailure.set(e);
                  data.position(data.limit());
                }
              });
    } catch (IOException e) {
      writeFailure.set(e);
    }
    IOException failure = writeFailure.get();
    if (failure != null) {
      throw new UncheckedIOException(failure);
    }
  }
}
