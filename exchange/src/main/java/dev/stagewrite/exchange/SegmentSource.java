package dev.stagewrite.exchange;

import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSource;

/** Gives batches their rows of an {@link OutputHandle}, wherever its objects are. Thread-safe. */
public interface SegmentSource extends AutoCloseable {
  /**
   * Fetches and verifies the segments of {@code output} that hold {@code range}. {@code
   * checkCancellation} runs before each request and may throw.
   *
   * @throws ExchangeLostException after it has tried all objects, so that it names every lost one.
   *     The next call for {@code range} fetches only those.
   */
  FetchedExchange fetchRange(
      OutputHandle output, ExchangeSource source, ExchangeRange range, Runnable checkCancellation);

  /** Deletes the retained files. No fetch may be running. */
  @Override
  void close();
}
