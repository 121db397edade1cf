package dev.stagewrite.query.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows for later stages. Every type is carried without loss.
 *
 * @param columns one for each column of the stage's SQL, by position; a value of another type is
 *     cast
 * @param keyColumns the names of the columns whose hash chooses a row's exchange partition; empty
 *     if no consumer is PARTITIONED. Keys that must meet need equal types, without a collation.
 * @param parquetPartitionCount only in a job of format version 1, whose segments are Parquet files:
 *     its number of partitions
 */
public record ExchangeSink(
    List<ExchangeColumn> columns, List<String> keyColumns, @Nullable Integer parquetPartitionCount)
    implements StageSink {

  /** Creates a sink of the current format. */
  public ExchangeSink(List<ExchangeColumn> columns, List<String> keyColumns) {
    this(columns, keyColumns, null);
  }
}
