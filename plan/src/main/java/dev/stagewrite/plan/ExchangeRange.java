package dev.stagewrite.plan;

/**
 * The rows of an exchange that one batch reads: of each producer batch from offset {@code
 * firstProducer} to before {@code endProducer}, the parts from {@code firstPart} to before {@code
 * endPart}. For a PARTITIONED source the parts divide the range of key hashes evenly, and otherwise
 * each producer's segments.
 *
 * @param sizeBytes the measured or estimated stored size, which only scheduling uses
 */
public record ExchangeRange(
    int firstProducer, int endProducer, int firstPart, int endPart, int partCount, long sizeBytes) {
  /** Returns the range of all rows of {@code producerCount} batches. */
  public static ExchangeRange ofAll(int producerCount) {
    return new ExchangeRange(0, producerCount, 0, 1, 1, 0);
  }

  /** Returns the same parts of the first {@code producerCount} batches. */
  public ExchangeRange withProducerCount(int producerCount) {
    return new ExchangeRange(0, producerCount, firstPart, endPart, partCount, sizeBytes);
  }

  /**
   * Returns whether the parts consist of whole partitions, of which there are {@code
   * partitionCount}.
   */
  public boolean isAlignedWith(int partitionCount) {
    return (long) firstPart * partitionCount % partCount == 0
        && (long) endPart * partitionCount % partCount == 0;
  }
}
