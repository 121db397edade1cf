package dev.stagewrite.spark.parquet;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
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
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.parquet.Parquet;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * One data file while it is written. Its row group is in memory, and its finished part in a
 * temporary file.
 */
public final class ParquetOutput implements Closeable {
  /**
   * A small dictionary limit makes a high-cardinality column fall back to plain encoding early. See
   * journal/spark-connector.md.
   */
  private static final Map<String, String> WRITER_PROPERTIES =
      Map.of(
          TableProperties.PARQUET_COMPRESSION,
          "zstd",
          TableProperties.PARQUET_COMPRESSION_LEVEL,
          "1",
          TableProperties.PARQUET_DICT_SIZE_BYTES,
          "32768");

  private final Path path;
  private final Schema schema;
  private final FileAppender<InternalRow> appender;

  /**
   * Starts a file at {@code path} for rows of {@code sparkSchema}, whose columns are matched to
   * {@code schema} by name.
   */
  public ParquetOutput(Path path, Schema schema, StructType sparkSchema) throws IOException {
    this.path = path;
    this.schema = schema;
    this.appender =
        Parquet.write(org.apache.iceberg.Files.localOutput(path.toFile()))
            .schema(schema)
            .setAll(WRITER_PROPERTIES)
            .createWriterFunc(messageType -> new RowEncoder(schema, sparkSchema, messageType))
            .build();
  }

  /** Encodes a row, which the caller may reuse afterwards. */
  public void appendRow(InternalRow row) {
    appender.add(row);
  }

  /** Returns an estimate of the file's size. */
  public long getSizeBytes() {
    return appender.length();
  }

  /** Finishes the file and writes it to the store as part of {@code attempt}. */
  public StagedFile upload(Attempt attempt, List<@Nullable ByteBuffer> partitionValues)
      throws IOException {
    appender.close();
    Metrics metrics = appender.metrics();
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
    return attempt.writeFile(
        Payload.ofFile(path),
        new FileMetrics(metrics.recordCount(), partitionValues, columns, appender.splitOffsets()));
  }

  /** Releases the encoder and deletes the temporary file. */
  @Override
  public void close() throws IOException {
    try {
      appender.close();
    } finally {
      Files.deleteIfExists(path);
    }
  }
}
