package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param keyPeriod if not 0, the hash of the first key column, an integer, is proportional to its
 *     remainder by this number. A second key column is a salt, and a row in which that is not 0 has
 *     the usual hash. The exchanges that a stage reads by partition agree on it.
 */
@JsonIgnoreProperties("isParquet") // Plans of format version 2 have it.
public record ExchangeSink(
    List<ExchangeColumn> columns,
    List<String> keyColumns,
    int partitionCount,
    @Nullable RangePartitioning ranges,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long keyPeriod)
    implements StageSink {
  /** Creates a sink whose partition count is chosen later. */
  public ExchangeSink(List<ExchangeColumn> columns, List<String> keyColumns) {
    this(columns, keyColumns, 1, null);
  }

  /** Creates a sink without a key period. */
  public ExchangeSink(
      List<ExchangeColumn> columns,
      List<String> keyColumns,
      int partitionCount,
      @Nullable RangePartitioning ranges) {
    this(columns, keyColumns, partitionCount, ranges, 0);
  }

  /** Returns the index of the column {@code name}, or -1. */
  public int findColumnIndex(String name) {
    return columns.stream().map(ExchangeColumn::name).toList().indexOf(name);
  }

  public ExchangeSink withKeyPeriod(long period) {
    return new ExchangeSink(columns, keyColumns, partitionCount, ranges, period);
  }

  /**
   * Returns the hash of the remainder 1, if there is a key period. It is odd, so that the low bits
   * of the hashes vary for a Bloom filter.
   */
  public long computeKeyStep() {
    return (Long.divideUnsigned(-1, keyPeriod) - 1) | 1;
  }

  /** Returns the same sink with another number of partitions. */
  public ExchangeSink withPartitionCount(int count) {
    return new ExchangeSink(columns, keyColumns, count, ranges, keyPeriod);
  }
}
