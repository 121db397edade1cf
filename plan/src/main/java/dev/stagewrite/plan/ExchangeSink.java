package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows for later stages. Every type is carried without loss.
 *
 * @param columns one for each column of the stage's SQL, by position; a value of another type is
 *     cast
 * @param keyColumns the names of the columns whose hash chooses a row's exchange partition; empty
 *     if no consumer is PARTITIONED. Keys that must meet need equal types, without a collation.
 * @param partitionCount the number of exchange partitions. The sides of a join need not agree on
 *     it.
 * @param ranges if not null, replaces the hash of {@code keyColumns}
 */
@JsonIgnoreProperties("isParquet") // Plans of format version 2 have it.
public record ExchangeSink(
    List<ExchangeColumn> columns,
    List<String> keyColumns,
    int partitionCount,
    @Nullable RangePartitioning ranges)
    implements StageSink {
  /** Creates a sink whose partition count is chosen later. */
  public ExchangeSink(List<ExchangeColumn> columns, List<String> keyColumns) {
    this(columns, keyColumns, 1, null);
  }

  /** Returns the same sink with another number of partitions. */
  public ExchangeSink withPartitionCount(int count) {
    return new ExchangeSink(columns, keyColumns, count, ranges);
  }
}
