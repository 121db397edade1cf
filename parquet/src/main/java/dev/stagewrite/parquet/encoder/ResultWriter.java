package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.MemoryBudget;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Runs queries of the same columns and encodes their rows as Iceberg data files, with one open file
 * for each partition.
 */
public final class ResultWriter implements AutoCloseable {
  /** The size at which a file is finished, unless the job sets another. */
  public static final long DEFAULT_TARGET_FILE_SIZE_BYTES = 128L << 20;

  /** The heap that the open files of all writers in this process share equally. */
  private static final long MEMORY_LIMIT_BYTES = MemoryBudget.ENCODER_HEAP_BYTES;

  private static final AtomicInteger WRITER_COUNT = new AtomicInteger();

  private final ChunkEncoder encoder;
  private final List<String> columnNames;

  /** Creates a writer for results with the columns of {@code result}. */
  public ResultWriter(ChunkSource result, FileOptions options, Consumer<EncodedFile> sink) {
    this(result, options, MEMORY_LIMIT_BYTES, sink);
  }

  private ResultWriter(
      ChunkSource result, FileOptions options, long memoryLimitBytes, Consumer<EncodedFile> sink) {
    List<SqlType.Field> columns = result.getColumns();
    columnNames = columns.stream().map(SqlType.Field::name).toList();
    encoder = new ChunkEncoder(options, columns, () -> memoryLimitBytes / WRITER_COUNT.get(), sink);
    WRITER_COUNT.incrementAndGet();
  }

  /**
   * Encodes the result of {@code sql} as {@link #encodeResult} does, and uploads each file on this
   * thread.
   */
  public static void writeResult(Engine engine, String sql, Job job, Attempt attempt) {
    encodeResult(
        engine,
        sql,
        FileOptions.of(job, DEFAULT_TARGET_FILE_SIZE_BYTES),
        file -> file.upload(attempt));
  }

  /**
   * Encodes the result of {@code sql}. Its columns are matched to the schema of {@code options} by
   * name; an optional column that it lacks is NULL.
   *
   * @param sink receives each finished file on this thread, and none for an empty result; if this
   *     method throws, the files are not the whole result
   */
  public static void encodeResult(
      Engine engine, String sql, FileOptions options, Consumer<EncodedFile> sink) {
    encodeResult(engine, sql, options, MEMORY_LIMIT_BYTES, sink);
  }

  /** Encodes within this writer's share of {@code memoryLimitBytes}. */
  static void encodeResult(
      Engine engine,
      String sql,
      FileOptions options,
      long memoryLimitBytes,
      Consumer<EncodedFile> sink) {
    try (ResultStream result = new ResultStream(engine, sql);
        ResultWriter writer = new ResultWriter(result, options, memoryLimitBytes, sink)) {
      writer.writeRows(result);
      writer.finishFiles();
    }
  }

  /** Runs a prepared query, and adds its rows to the open files. */
  public void writeRows(ChunkSource result) {
    encoder.writeSource(result);
  }

  /** As {@link ChunkEncoder#setPageCopier}. */
  public void setPageCopier(PageCopier copier) {
    encoder.setPageCopier(copier);
  }

  /** Adds a chunk with the result's columns to the open files. */
  public void writeChunk(IntFunction<ByteBuffer> vectors, int rowCount) {
    encoder.writeChunk(vectors, rowCount);
  }

  public List<String> getColumnNames() {
    return columnNames;
  }

  /** Finishes the open files. Further rows start new ones. */
  public void finishFiles() {
    encoder.finishFiles();
  }

  @Override
  public void close() {
    encoder.close();
    WRITER_COUNT.decrementAndGet();
  }
}
