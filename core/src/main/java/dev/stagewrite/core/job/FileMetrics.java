package dev.stagewrite.core.job;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.Metrics;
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
      @Nullable ByteBuffer upperBound) {}

  /** Returns the metrics of an unpartitioned file without statistics. */
  public static FileMetrics ofRowCount(long rowCount) {
    return new FileMetrics(rowCount, List.of(), List.of(), List.of());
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
}
