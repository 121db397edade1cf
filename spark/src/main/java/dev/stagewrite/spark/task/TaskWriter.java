package dev.stagewrite.spark.task;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.table.PartitionTransform;
import dev.stagewrite.spark.parquet.ParquetOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.iceberg.Accessor;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * Writes one Spark partition as one attempt, in bounded memory and for rows in any order.
 *
 * <p>The first table partitions that occur are written directly. Rows of further partitions are
 * sorted, with spilling, and written at the end.
 */
final class TaskWriter implements DataWriter<InternalRow> {
  private static final int DIRECT_PARTITION_LIMIT = 16;
  private static final int SIZE_CHECK_INTERVAL_ROWS = 128;
  private final Attempt attempt;

  private final PartitionSpec spec;
  private final StructType schema;
  private final Predicate<String> isJsonColumn;
  private final long targetFileSizeBytes;
  private final PartitionKey key;
  private final RowStruct rowStruct;
  private final RowHasher hasher;
  private final List<PartitionSource> sources = new ArrayList<>();
  private final Map<PartitionKey, Partition> partitionByKey = new HashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final Map<Partition, ParquetOutput> openFiles = new HashMap<>();
  private @Nullable Partition lastPartition;
  private @Nullable RowSorter deferredRows;
  private long rowCount;
  private long sizeBytes;

  private record PartitionSource(Accessor<StructLike> accessor, PartitionTransform transform) {}

  /** A table partition; {@code index} is the order of its first occurrence. */
  private static final class Partition {
    private final int index;
    private final PartitionKey key;

    private Partition(int index, PartitionKey key) {
      this.index = index;
      this.key = key;
    }
  }

  TaskWriter(
      Attempt attempt,
      PartitionSpec spec,
      StructType schema,
      Predicate<String> isJsonColumn,
      long targetFileSizeBytes) {
    this.attempt = attempt;
    this.spec = spec;
    this.schema = schema;
    this.isJsonColumn = isJsonColumn;
    this.targetFileSizeBytes = targetFileSizeBytes;
    this.key = new PartitionKey(spec, spec.schema());
    this.rowStruct = new RowStruct(spec.schema().asStruct(), schema);
    this.hasher = new RowHasher(schema);
    for (PartitionField field : spec.fields()) {
      int sourceId = field.sourceId();
      sources.add(
          new PartitionSource(
              spec.schema().accessorForField(sourceId),
              new PartitionTransform(
                  field,
                  spec.schema().findColumnName(sourceId),
                  spec.schema().findType(sourceId))));
    }
  }

  @Override
  public void write(InternalRow row) throws IOException {
    hasher.addRow(row);
    Partition partition = findPartition(row);
    if (partition.index < DIRECT_PARTITION_LIMIT) {
      appendRow(partition, row);
    } else {
      if (deferredRows == null) {
        deferredRows = new RowSorter(schema);
      }
      deferredRows.insertRow(partition.index, row);
    }
  }

  private Partition findPartition(InternalRow row) {
    rowStruct.wrapRow(row);
    for (int index = 0; index < sources.size(); index++) {
      PartitionSource source = sources.get(index);
      Object value = source.accessor().get(rowStruct);
      key.set(index, value == null ? null : source.transform().applyTransform(value));
    }
    if (lastPartition == null || !lastPartition.key.equals(key)) {
      lastPartition = partitionByKey.get(key);
      if (lastPartition == null) {
        lastPartition = new Partition(partitions.size(), key.copy());
        partitions.add(lastPartition);
        partitionByKey.put(lastPartition.key, lastPartition);
      }
    }
    return lastPartition;
  }

  private void appendRow(Partition partition, InternalRow row) throws IOException {
    ParquetOutput file = openFiles.get(partition);
    if (file == null) {
      Path path =
          SparkEnv.get().blockManager().diskBlockManager().createTempLocalBlock()._2().toPath();
      file = new ParquetOutput(path, spec.schema(), schema, isJsonColumn);
      openFiles.put(partition, file);
    }
    file.appendRow(row);
    // Open files are buffered in memory, so the target size bounds their sum.
    if (++rowCount % SIZE_CHECK_INTERVAL_ROWS == 0
        && openFiles.values().stream().mapToLong(ParquetOutput::getSizeBytes).sum()
            >= targetFileSizeBytes) {
      uploadFile(
          Collections.max(
                  openFiles.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().getSizeBytes()))
              .getKey());
    }
  }

  private void uploadFile(Partition partition) throws IOException {
    List<@Nullable ByteBuffer> values = new ArrayList<>();
    for (Types.NestedField field : spec.partitionType().fields()) {
      values.add(
          Conversions.toByteBuffer(field.type(), partition.key.get(values.size(), Object.class)));
    }
    try (ParquetOutput file = requireNonNull(openFiles.remove(partition))) {
      sizeBytes += file.upload(attempt, values).sizeBytes();
    }
  }

  private void uploadOpenFiles() throws IOException {
    for (Partition partition : List.copyOf(openFiles.keySet())) {
      uploadFile(partition);
    }
  }

  @Override
  public WriterCommitMessage commit() throws IOException {
    if (deferredRows != null) {
      deferredRows.forEachRow(
          (partitionIndex, row) -> {
            Partition partition = partitions.get(partitionIndex);
            if (!openFiles.containsKey(partition)) {
              uploadOpenFiles();
            }
            appendRow(partition, row);
          });
    }
    uploadOpenFiles();

    attempt.stageFragment();
    TaskContext.get().taskMetrics().outputMetrics().setRecordsWritten(rowCount);
    TaskContext.get().taskMetrics().outputMetrics().setBytesWritten(sizeBytes);
    return new TaskResult(attempt.getBatchIndex(), TaskContext.get().taskAttemptId(), hasher);
  }

  /** Deletes nothing from the store: cleanup reclaims the files of unpublished attempts. */
  @Override
  public void abort() {}

  @Override
  public void close() throws IOException {
    for (ParquetOutput file : openFiles.values()) {
      file.close();
    }
    openFiles.clear();
  }
}
