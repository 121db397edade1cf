package dev.stagewrite.query.output;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query and encodes its rows as Iceberg data files, with one open file for each partition.
 */
public final class ResultWriter {
  /** The size at which a file is finished, unless the job sets another. */
  public static final long DEFAULT_TARGET_FILE_SIZE_BYTES = 128L << 20;

  /** The heap that the open files of all writers in this process share equally. */
  private static final long MEMORY_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 5 * 2;

  private static final AtomicInteger WRITER_COUNT = new AtomicInteger();
  private static final long MAXIMUM_SLICE_BYTES = 8L << 20;

  private final ParquetSchema schema;
  private final List<FieldReader> readers;
  private final Partitioner partitioner;
  private final PageScratch scratch;
  private final FileOptions options;
  private final long memoryLimitBytes;
  private final Consumer<EncodedFile> sink;
  private final Map<List<@Nullable Object>, ParquetFileWriter> openFiles = new LinkedHashMap<>();
  private Entries rows = Entries.ofRange(0, 0);
  private long retainedBytes;

  private ResultWriter(
      FileOptions options,
      List<DuckDbType.Field> columns,
      PageScratch scratch,
      long memoryLimitBytes,
      Consumer<EncodedFile> sink) {
    PartitionSpec spec = options.spec();
    schema = new ParquetSchema(spec.schema());
    readers = FieldReader.matchColumns(schema, spec.schema().columns(), columns);
    partitioner = new Partitioner(spec, schema, readers);
    this.scratch = scratch;
    this.options = options;
    this.memoryLimitBytes = memoryLimitBytes;
    this.sink = sink;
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

  /** Runs a prepared query, and encodes its result. */
  public static void encodeResult(
      ResultStream result, FileOptions options, Consumer<EncodedFile> sink) {
    encodeResult(result, options, MEMORY_LIMIT_BYTES, sink);
  }

  /** Encodes within this writer's share of {@code memoryLimitBytes}. */
  static void encodeResult(
      Engine engine,
      String sql,
      FileOptions options,
      long memoryLimitBytes,
      Consumer<EncodedFile> sink) {
    try (ResultStream result = new ResultStream(engine, sql)) {
      encodeResult(result, options, memoryLimitBytes, sink);
    }
  }

  private static void encodeResult(
      ResultStream result, FileOptions options, long memoryLimitBytes, Consumer<EncodedFile> sink) {

    WRITER_COUNT.incrementAndGet();
    try (PageScratch scratch = PageScratch.acquireScratch()) {
      ResultWriter writer =
          new ResultWriter(options, result.getColumns(), scratch, memoryLimitBytes, sink);
      result.readChunks(writer::writeChunk);
      List.copyOf(writer.openFiles.keySet()).forEach(writer::finishFile);
    } finally {
      WRITER_COUNT.decrementAndGet();
    }
  }

  /**
   * Writes a chunk in slices, so that large values overshoot neither a page nor the target file
   * size.
   */
  private void writeChunk(IntFunction<ByteBuffer> vectors, int rowCount) {
    long sizeBytes = FieldReader.loadVectors(readers, vectors, rowCount);
    long sliceCount =
        1 + sizeBytes / Math.min(MAXIMUM_SLICE_BYTES, 1 + options.targetFileSizeBytes() / 4);
    int sliceLength = (int) Math.max(1, rowCount / sliceCount);
    for (int firstRow = 0; firstRow < rowCount; firstRow += sliceLength) {
      int count = Math.min(sliceLength, rowCount - firstRow);
      if (rows.count() != count || rows.indexes()[0] != firstRow) {
        rows = Entries.ofRange(firstRow, count);
      }
      partitioner.splitRows(rows, this::writeRows);
      long shareBytes = memoryLimitBytes / WRITER_COUNT.get();
      if (retainedBytes > shareBytes) {
        reduceMemory(shareBytes / 8 * 7);
      }
    }
  }

  private void writeRows(List<@Nullable Object> partition, Entries partitionRows) {
    ParquetFileWriter file =
        openFiles.computeIfAbsent(
            partition,
            unused -> new ParquetFileWriter(schema, scratch, options.hasDeltaEncodings()));
    retainedBytes -= file.getRetainedBytes();
    file.writeRows(readers, partitionRows);
    boolean isFull = file.hasReachedSize(options.targetFileSizeBytes());
    retainedBytes += file.getRetainedBytes();
    if (isFull) {
      finishFile(partition);
    }
  }

  /**
   * Encodes all buffered values, and then finishes the largest files until at most {@code
   * goalBytes} are retained.
   */
  private void reduceMemory(long goalBytes) {
    openFiles.values().forEach(ParquetFileWriter::releaseBuffers);
    retainedBytes =
        openFiles.values().stream().mapToLong(ParquetFileWriter::getRetainedBytes).sum();
    List<List<@Nullable Object>> partitions = new ArrayList<>(openFiles.keySet());
    partitions.sort(
        Comparator.comparingLong(
            partition -> -requireNonNull(openFiles.get(partition)).getRetainedBytes()));
    for (int index = 0; retainedBytes > goalBytes; index++) {
      finishFile(partitions.get(index));
    }
  }

  private void finishFile(List<@Nullable Object> partition) {
    ParquetFileWriter file = requireNonNull(openFiles.remove(partition));
    retainedBytes -= file.getRetainedBytes();
    sink.accept(file.finishFile(partitioner.serializePartition(partition)));
  }
}
