package dev.stagewrite.exchange;

import dev.stagewrite.plan.ExchangeRange;
import java.util.Arrays;
import java.util.function.Function;

/**
 * The measured or estimated size of an exchange.
 *
 * @param producerBytes the stored size of each producer batch's rows
 * @param partitionBytes the stored size of each exchange partition, or that of as many average rows
 *     if that is larger
 * @param decodedBytes the size of all rows in DuckDB's vectors
 * @param readCount the number of objects that the reader of one partition reads
 * @param rangeSizes returns for each producer batch the stored size of a range of partitions
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ExchangeSizes(
    long[] producerBytes,
    long[] partitionBytes,
    long rowCount,
    long decodedBytes,
    long readCount,
    Function<ExchangeRange, long[]> rangeSizes) {
  /** Creates the sizes of an exchange whose readers read every producer that has rows. */
  public ExchangeSizes(
      long[] producerBytes,
      long[] partitionBytes,
      long rowCount,
      long decodedBytes,
      Function<ExchangeRange, long[]> rangeSizes) {
    this(
        producerBytes,
        partitionBytes,
        rowCount,
        decodedBytes,
        Arrays.stream(producerBytes).filter(bytes -> bytes > 0).count(),
        rangeSizes);
  }

  /** Returns the stored size of all rows. */
  public long sumSizeBytes() {
    return Arrays.stream(producerBytes).sum();
  }
}
