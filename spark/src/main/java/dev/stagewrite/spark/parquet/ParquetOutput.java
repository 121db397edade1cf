package dev.stagewrite.spark.parquet;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.ParquetChecksums;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * One data file while it is written. Its row group is in memory, and its finished part in a
 * temporary file.
 */
public final class ParquetOutput implements Closeable {
  private static final int ROW_GROUP_SIZE_BYTES = 128 * 1024 * 1024;
  private static final int SIZE_CHECK_INTERVAL_ROWS = 128;
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder().withPageWriteChecksumEnabled(true).build();

  private final Path path;
  private final Schema schema;
  private final MessageType messageType;
  private final RowEncoder encoder;
  private final ParquetFileWriter fileWriter;
  private final PageCompressor compressor;
  private @Nullable RowGroup rowGroup;
  private long flushedBytes;

  /** The buffered pages of the rows that are not in the file yet. */
  private final class RowGroup {
    private final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            compressor,
            messageType,
            PROPERTIES.getAllocator(),
            PROPERTIES.getColumnIndexTruncateLength(),
            PROPERTIES.getPageWriteChecksumEnabled());
    private final ColumnChunkWriter[] columns =
        messageType.getColumns().stream()
            .map(column -> new ColumnChunkWriter(column, pages.getPageWriter(column), PROPERTIES))
            .toArray(ColumnChunkWriter[]::new);
    private long rowCount;

    long getSizeBytes() {
      long sizeBytes = 0;
      for (ColumnChunkWriter column : columns) {
        sizeBytes += column.getSizeBytes();
      }
      return sizeBytes;
    }
  }

  /**
   * Starts a file at {@code path} for rows of {@code sparkSchema}, whose columns are matched to
   * {@code schema} by name. {@code isJsonColumn} takes the path of a field.
   */
  public ParquetOutput(
      Path path, Schema schema, StructType sparkSchema, Predicate<String> isJsonColumn)
      throws IOException {
    this.path = path;
    this.schema = schema;
    this.messageType = ParquetSchemaUtil.convert(schema, "table");
    this.encoder = new RowEncoder(schema, sparkSchema, messageType, isJsonColumn);
    // Not Iceberg's appender, which parses Hadoop's default configuration for every file.
    this.fileWriter =
        new ParquetFileWriter(
            new LocalOutputFile(path),
            messageType,
            ParquetFileWriter.Mode.CREATE,
            ROW_GROUP_SIZE_BYTES,
            /* maxPaddingSize= */ 0,
            /* encryptionProperties= */ null,
            PROPERTIES);
    fileWriter.start();
    this.compressor = new PageCompressor();
  }

  /** Encodes a row, which the caller may reuse afterwards. */
  public void appendRow(InternalRow row) throws IOException {
    if (rowGroup == null) {
      rowGroup = new RowGroup();
      encoder.setWriters(rowGroup.columns);
    }
    encoder.encodeRow(row);
    for (ColumnChunkWriter column : rowGroup.columns) {
      column.endRow();
    }
    if (++rowGroup.rowCount % SIZE_CHECK_INTERVAL_ROWS == 0
        && rowGroup.getSizeBytes() >= ROW_GROUP_SIZE_BYTES) {
      flushRowGroup();
    }
  }

  private void flushRowGroup() throws IOException {
    if (rowGroup != null) {
      fileWriter.startBlock(rowGroup.rowCount);
      for (ColumnChunkWriter column : rowGroup.columns) {
        column.finishChunk();
      }
      rowGroup.pages.flushToFileWriter(fileWriter);
      fileWriter.endBlock();
      rowGroup = null;
      flushedBytes = fileWriter.getPos();
    }
  }

  /** Returns an estimate of the file's size. */
  public long getSizeBytes() {
    return flushedBytes + (rowGroup == null ? 0 : rowGroup.getSizeBytes());
  }

  /** Finishes the file and writes it to the store as part of {@code attempt}. */
  public StagedFile upload(Attempt attempt, List<@Nullable ByteBuffer> partitionValues)
      throws IOException {
    FileMetrics metrics = finishFile(partitionValues);
    return attempt.writeFile(ParquetChecksums.addChecksums(Payload.ofFile(path)), metrics);
  }

  private FileMetrics finishFile(List<@Nullable ByteBuffer> partitionValues) throws IOException {
    flushRowGroup();
    fileWriter.end(Map.of("iceberg.schema", SchemaParser.toJson(schema)));
    Metrics metrics =
        ParquetUtil.footerMetrics(
            fileWriter.getFooter(), encoder.getFloatingPointMetrics(), MetricsConfig.getDefault());
    List<FileMetrics.Column> columns =
        new TreeSet<>(schema.idToName().keySet())
            .stream()
                .filter(metrics.columnSizes()::containsKey)
                .map(
                    id ->
                        new FileMetrics.Column(
                            id,
                            metrics.columnSizes().get(id),
                            metrics.valueCounts().get(id),
                            metrics.nullValueCounts().get(id),
                            metrics.nanValueCounts().get(id),
                            metrics.lowerBounds().get(id),
                            metrics.upperBounds().get(id)))
                .toList();
    return new FileMetrics(
        metrics.recordCount(),
        partitionValues,
        columns,
        ParquetUtil.getSplitOffsets(fileWriter.getFooter()));
  }

  /** Discards the buffered rows and deletes the temporary file. */
  @Override
  public void close() throws IOException {
    compressor.release();
    try {
      fileWriter.close();
    } finally {
      Files.deleteIfExists(path);
    }
  }
}
