package dev.stagewrite.parquet.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Release;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.ParquetChecksums;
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

/** Combines encoded row groups into a Parquet file. */
final class ParquetFileBuilder {
  private static final String CREATED_BY =
      "stagewrite version " + Release.readVersion() + " (build release)";
  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  private final ParquetSchema schema;

  private final List<ColumnStatistics> statistics;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final List<ByteBuffer> buffers = new ArrayList<>(List.of(ByteBuffer.wrap(MAGIC)));
  private final List<Integer> chunkChecksums = new ArrayList<>();
  private long offset = MAGIC.length;
  private long rowCount;

  private ParquetFileBuilder(ParquetSchema schema) {
    this.schema = schema;
    statistics = schema.getLeaves().stream().map(ColumnStatistics::new).toList();
  }

  static EncodedFile buildFile(
      ParquetSchema schema, List<@Nullable ByteBuffer> partition, List<EncodedRowGroup> rowGroups) {
    ParquetFileBuilder builder = new ParquetFileBuilder(schema);
    rowGroups.forEach(builder::addRowGroup);
    return builder.finishFile(partition);
  }

  private void addRowGroup(EncodedRowGroup encoded) {
    RowGroup rowGroup = new RowGroup().setNum_rows(encoded.rowCount()).setFile_offset(offset);
    for (int index = 0; index < statistics.size(); index++) {
      ColumnChunk chunk = encoded.chunks().get(index);
      ColumnMetaData metadata = chunk.toMetadata(offset);
      rowGroup.addToColumns(new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata));
      rowGroup.setTotal_byte_size(
          rowGroup.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
      statistics.get(index).addStatistics(chunk.getStatistics());
      buffers.addAll(chunk.getBuffers());
      chunkChecksums.add(chunk.computeCrc32c());
      offset += metadata.getTotal_compressed_size();
    }
    rowGroups.add(rowGroup.setTotal_compressed_size(offset - rowGroup.getFile_offset()));
    rowCount += encoded.rowCount();
  }

  private EncodedFile finishFile(List<@Nullable ByteBuffer> partition) {

    FileMetaData metadata =
        new FileMetaData(2, schema.getElements(), rowCount, rowGroups)
            .setCreated_by(CREATED_BY)
            .setColumn_orders(
                Collections.nCopies(
                    statistics.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(metadata, footer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteBuffer tail =
        ByteBuffer.allocate(footer.size() + 8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(footer.toByteArray())
            .putInt(footer.size())
            .put(MAGIC)
            .flip();
    buffers.add(ParquetChecksums.encodeBlock(chunkChecksums, tail));
    buffers.add(tail);
    return new EncodedFile(
        Payload.of(buffers),
        new FileMetrics(
            rowCount,
            partition,
            statistics.stream().map(ColumnStatistics::toManifestStatistics).toList(),
            rowGroups.stream().map(RowGroup::getFile_offset).toList()));
  }
}
