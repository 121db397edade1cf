package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/**
 * What a producer knows about one Parquet file.
 *
 * @param partition one value for each partition field, in Iceberg's binary single-value form; null
 *     is SQL NULL
 * @param splitOffsets the offset of each row group
 */
public record FileMetrics(
    long rowCount,
    List<@Nullable ByteBuffer> partition,
    List<Column> columns,
    List<Long> splitOffsets) {
  /**
   * The statistics of one field. A null component is unknown. Bounds are in Iceberg's binary
   * single-value form.
   */
  public record Column(
      int fieldId,
      @Nullable Long sizeBytes,
      @Nullable Long valueCount,
      @Nullable Long nullCount,
      @Nullable Long nanCount,
      @Nullable ByteBuffer lowerBound,
      @Nullable ByteBuffer upperBound) {
    /** Copies the caller's buffers. */
    public Column {
      lowerBound = copyBuffer(lowerBound);
      upperBound = copyBuffer(upperBound);
    }
  }

  /** Copies the caller's lists and buffers. */
  public FileMetrics {
    partition = partition.stream().<@Nullable ByteBuffer>map(FileMetrics::copyBuffer).toList();
    columns = List.copyOf(columns);
    splitOffsets = List.copyOf(splitOffsets);
  }

  /**
   * Reads the metrics and the partition values of a Parquet file from its footer. Invalid input if
   * a field id or type is not that of {@code spec.schema()}, if a required field has a NULL, or if
   * the statistics do not show that all rows are in one partition.
   */
  public static FileMetrics ofParquet(Payload file, PartitionSpec spec) {
    ParquetMetricsReader reader = new ParquetMetricsReader(file, spec.schema());
    List<@Nullable Object> values = new ArrayList<>();
    spec.fields().forEach(field -> values.add(reader.derivePartitionValue(field)));
    return reader.toMetrics(encodePartition(spec, values));
  }

  /**
   * Reads the metrics of a Parquet file whose statistics cannot show its partition, as for a
   * bucket. Invalid input if they prove another value than one of {@code partitionValues}.
   *
   * @param partitionValues the result of each partition field's transform, in Iceberg's Java form
   */
  public static FileMetrics ofParquet(
      Payload file, PartitionSpec spec, List<? extends @Nullable Object> partitionValues) {
    ParquetMetricsReader reader = new ParquetMetricsReader(file, spec.schema());
    List<@Nullable ByteBuffer> partition = encodePartition(spec, partitionValues);
    List<@Nullable Object> derivedValues = new ArrayList<>(partitionValues);
    for (int index = 0; index < partition.size(); index++) {
      PartitionField field = spec.fields().get(index);
      Object value = partitionValues.get(index);
      // Readers fill a missing column with its identity partition's value.
      if (reader.hasColumn(field.sourceId())) {
        derivedValues.set(index, reader.derivePartitionValue(field, () -> value));
      }
      if (!encodePartition(spec, derivedValues).equals(partition)) {
        throw StagewriteException.ofInvalidInput(
            "partitionValues has %s for partition field '%s'; the file's statistics prove %s",
            value, field.name(), derivedValues.get(index));
      }
    }
    return reader.toMetrics(partition);
  }

  /** Returns the metrics of an unpartitioned file without statistics. */
  public static FileMetrics ofRowCount(long rowCount) {
    return new FileMetrics(rowCount, List.of(), List.of(), List.of());
  }

  /** Returns the metrics of a manifest entry whose partition follows {@code spec}. */
  public static FileMetrics ofDataFile(DataFile file, PartitionSpec spec) {
    List<@Nullable Object> values = new ArrayList<>();
    spec.fields().forEach(field -> values.add(file.partition().get(values.size(), Object.class)));
    List<Column> columns = new ArrayList<>();
    Set<Integer> fieldIds = new TreeSet<>();
    Stream.of(
            file.valueCounts(),
            file.nullValueCounts(),
            file.nanValueCounts(),
            file.lowerBounds(),
            file.upperBounds())
        .filter(Objects::nonNull)
        .forEach(valuesById -> fieldIds.addAll(valuesById.keySet()));
    for (int id : fieldIds) {
      columns.add(
          new Column(
              id,
              findValue(file.columnSizes(), id),
              findValue(file.valueCounts(), id),
              findValue(file.nullValueCounts(), id),
              findValue(file.nanValueCounts(), id),
              findValue(file.lowerBounds(), id),
              findValue(file.upperBounds(), id)));
    }
    return new FileMetrics(
        file.recordCount(),
        encodePartition(spec, values),
        columns,
        Objects.requireNonNullElse(file.splitOffsets(), List.of()));
  }

  private static <T> @Nullable T findValue(@Nullable Map<Integer, T> values, int fieldId) {
    return values == null ? null : values.get(fieldId);
  }

  Metrics toIcebergMetrics() {
    return new Metrics(
        rowCount,
        collectValues(Column::sizeBytes),
        collectValues(Column::valueCount),
        collectValues(Column::nullCount),
        collectValues(Column::nanCount),
        collectValues(Column::lowerBound),
        collectValues(Column::upperBound));
  }

  private <T> Map<Integer, T> collectValues(Function<Column, @Nullable T> getter) {
    Map<Integer, T> values = new LinkedHashMap<>();
    for (Column column : columns) {
      T value = getter.apply(column);
      if (value != null) {
        values.put(column.fieldId(), value);
      }
    }
    return values;
  }

  private static List<@Nullable ByteBuffer> encodePartition(
      PartitionSpec spec, List<? extends @Nullable Object> values) {
    if (values.size() != spec.fields().size()) {
      throw StagewriteException.ofInvalidInput(
          "partitionValues has %d values; expected %d", values.size(), spec.fields().size());
    }
    List<@Nullable ByteBuffer> partition = new ArrayList<>();
    spec.partitionType()
        .fields()
        .forEach(
            field ->
                partition.add(
                    Conversions.toByteBuffer(field.type(), values.get(partition.size()))));
    return partition;
  }

  private static @Nullable ByteBuffer copyBuffer(@Nullable ByteBuffer buffer) {
    return buffer == null
        ? null
        : ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
  }
}
