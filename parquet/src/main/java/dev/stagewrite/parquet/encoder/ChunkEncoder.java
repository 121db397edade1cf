package dev.stagewrite.parquet.encoder;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.ColumnSource;
import dev.stagewrite.engine.RowSlices;
import dev.stagewrite.engine.type.SqlType;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the chunks of a result as Iceberg data files, with one writer for each partition. */
public final class ChunkEncoder implements AutoCloseable {
  private static final long MAXIMUM_SLICE_BYTES = 8L << 20;

  /** Such a slice is never held whole before it is compressed, so it may be larger. */
  private static final long MAXIMUM_COLUMN_SLICE_BYTES = 32L << 20;

  private static final int SMALL_PAGE_ENTRY_COUNT = 14_336;
  private static final int LARGE_PAGE_ENTRY_COUNT = 4 * SMALL_PAGE_ENTRY_COUNT;
  private static final int MAXIMUM_LARGE_PAGE_COUNT = 48;

  private final FileOptions options;
  private final ParquetSchema schema;
  private final Partitioner partitioner;
  private final PageScratch scratch;
  private final LongSupplier memoryLimitBytes;
  private final Consumer<EncodedFile> sink;
  private final Map<List<@Nullable Object>, PartitionWriter> writers = new LinkedHashMap<>();

  /** Finished writers, whose buffers later partitions need not allocate and grow again. */
  private final Deque<PartitionWriter> spareWriters = new ArrayDeque<>();

  private Entries rows = Entries.ofRange(0, 0);
  private long retainedBytes;
  private List<FieldReader> readers;
  private @Nullable PageCopier copier;

  /** Creates an encoder that passes each finished file to {@code sink}. */
  public ChunkEncoder(
      FileOptions options,
      List<SqlType.Field> columns,
      LongSupplier memoryLimitBytes,
      Consumer<EncodedFile> sink) {
    this.options = options;
    this.memoryLimitBytes = memoryLimitBytes;
    this.sink = sink;
    schema = new ParquetSchema(options.spec().schema());
    readers = FieldReader.matchColumns(schema, options.spec().schema().columns(), columns);
    partitioner = new Partitioner(options.spec(), schema, readers);
    scratch = PageScratch.acquireScratch();
  }

  /**
   * Takes some columns from {@code pageCopier} in place of their vectors, from the first chunk on.
   */
  public void setPageCopier(PageCopier pageCopier) {
    copier = pageCopier;
    Set<String> copiedNames = pageCopier.getColumnNames();
    readers =
        IntStream.range(0, readers.size())
            .filter(
                index -> !copiedNames.contains(options.spec().schema().columns().get(index).name()))
            .mapToObj(readers::get)
            .toList();
  }

  /** Writes a chunk in slices, so that large values overshoot neither a page nor a row group. */
  public void writeChunk(IntFunction<ByteBuffer> vectors, int rowCount) {
    long sizeBytes = FieldReader.loadVectors(readers, vectors, rowCount);
    long sliceCount =
        1 + sizeBytes / Math.min(MAXIMUM_SLICE_BYTES, 1 + options.targetFileSizeBytes() / 12);
    int sliceLength = (int) Math.max(1, rowCount / sliceCount);
    for (int firstRow = 0; firstRow < rowCount; firstRow += rows.count()) {
      int start = firstRow;
      int count =
          RowSlices.limitRowCount(
              Math.min(sliceLength, rowCount - start),
              sizeBytes,
              length -> FieldReader.measureRange(readers, start, start + length));
      count = copier == null ? count : copier.limitRowCount(count);
      if (rows.count() != count || rows.indexes()[0] != firstRow) {
        rows = Entries.ofRange(firstRow, count);
      }
      partitioner.splitRows(rows, this::writeRows);
      limitMemory();
    }
  }

  /**
   * Writes all of {@code source}. It takes one page of a column at a time if {@code source} allows
   * that, its rows have one partition, and a page of each column cannot overshoot a row group.
   */
  void writeSource(ChunkSource source) {
    try (ColumnSource columns = copier == null ? source.openColumns() : null) {
      Optional<List<@Nullable Object>> partition =
          columns != null
                  && columns.estimateRowBytes() * choosePageEntryCount()
                      <= Math.min(options.targetFileSizeBytes() / 4, MAXIMUM_COLUMN_SLICE_BYTES)
              ? partitioner.findOnlyPartition(source)
              : Optional.empty();
      if (partition.isPresent()) {
        writeColumns(requireNonNull(columns), partition.get());
        return;
      }
    }
    source.readChunks(this::writeChunk);
  }

  private void writeColumns(ColumnSource source, List<@Nullable Object> partition) {
    for (boolean hasRows = true; hasRows; limitMemory()) {
      PartitionWriter writer = writers.computeIfAbsent(partition, this::startPartition);
      retainedBytes -= writer.getRetainedBytes();
      hasRows = writer.writeSlice(readers, source);
      writer.flushFullRowGroup();
      retainedBytes += writer.getRetainedBytes();
    }
  }

  private void limitMemory() {
    long limitBytes = memoryLimitBytes.getAsLong();
    if (retainedBytes > limitBytes && hasAlignedColumns()) {
      reduceMemory(limitBytes / 8 * 7);
    }
  }

  private void writeRows(List<@Nullable Object> partition, Entries partitionRows) {
    PartitionWriter writer = writers.computeIfAbsent(partition, this::startPartition);
    retainedBytes -= writer.getRetainedBytes();
    writer.writeRows(readers, partitionRows);
    if (copier != null) {
      copier.addRows(writer, partitionRows.count());
    }
    if (hasAlignedColumns()) {
      writer.flushFullRowGroup();
    }
    retainedBytes += writer.getRetainedBytes();
  }

  private boolean hasAlignedColumns() {
    return copier == null || copier.isAtRowGroupEnd();
  }

  private PartitionWriter startPartition(List<@Nullable Object> partition) {
    PartitionWriter writer =
        spareWriters.isEmpty()
            ? new PartitionWriter(schema, options, choosePageEntryCount(), scratch, sink)
            : spareWriters.remove();
    writer.startPartition(partitioner.serializePartition(partition));
    return writer;
  }

  /**
   * Large pages compress better, but each open column buffers one, and Trino decompresses a whole
   * page for a few sorted rows.
   */
  private int choosePageEntryCount() {
    return !options.isSorted()
            && (writers.size() + 1) * schema.getLeaves().size() <= MAXIMUM_LARGE_PAGE_COUNT
        ? LARGE_PAGE_ENTRY_COUNT
        : SMALL_PAGE_ENTRY_COUNT;
  }

  /**
   * Encodes all buffered values, and then finishes the largest partitions until at most {@code
   * goalBytes} are retained.
   */
  private void reduceMemory(long goalBytes) {
    spareWriters.clear();
    writers.values().forEach(PartitionWriter::releaseBuffers);
    retainedBytes = writers.values().stream().mapToLong(PartitionWriter::getRetainedBytes).sum();
    List<List<@Nullable Object>> partitions = new ArrayList<>(writers.keySet());
    partitions.sort(
        Comparator.comparingLong(
            partition -> -requireNonNull(writers.get(partition)).getRetainedBytes()));
    for (int index = 0; retainedBytes > goalBytes; index++) {
      finishPartition(partitions.get(index));
    }
  }

  private PartitionWriter finishPartition(List<@Nullable Object> partition) {
    PartitionWriter writer = requireNonNull(writers.remove(partition));
    retainedBytes -= writer.getRetainedBytes();
    writer.finishFiles();
    return writer;
  }

  /** Emits the files of all remaining rows. */
  public void finishFiles() {
    if (copier != null) {
      copier.checkAllRowsAdded();
    }
    for (List<@Nullable Object> partition : List.copyOf(writers.keySet())) {
      PartitionWriter writer = finishPartition(partition);
      spareWriters.add(writer);
      retainedBytes += writer.getRetainedBytes();
    }
  }

  @Override
  public void close() {
    scratch.close();
  }
}
