package dev.stagewrite.store.s3;

import java.util.stream.IntStream;

/**
 * The faults that one node injects; the JSON body of {@code PUT /_admin/faults}. An omitted field
 * is zero, which turns its fault off. A rate is a probability from 0 to 1.
 *
 * @param seed the seed of all random choices
 * @param requestLatencyMillis the delay of every request
 * @param listingLatencyMillis the further delay of every listing page
 * @param listingPageSize the upper bound of a page's random size
 * @param emptyPageRate the share of listing pages that are empty and truncated
 * @param listingStalenessMillis how long listings omit a written key and keep a deleted key
 * @param listingFailureRate the share of listings that fail with 503
 * @param unavailableRate the share of all requests that fail with 503 and have no effect
 * @param conflictRate the share of conditional writes that fail with 409 and have no effect
 * @param lostResponseRate the share of successful writes whose connection closes without a response
 * @param deleteFailureRate the share of keys that DeleteObjects reports as failed and keeps
 */
public record FaultSettings(
    long seed,
    int requestLatencyMillis,
    int listingLatencyMillis,
    int listingPageSize,
    double emptyPageRate,
    int listingStalenessMillis,
    double listingFailureRate,
    double unavailableRate,
    double conflictRate,
    double lostResponseRate,
    double deleteFailureRate) {
  /** Injects nothing. */
  public static final FaultSettings NONE = new FaultSettings(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Rejects negative values and rates above 1. */
  public FaultSettings {
    if (IntStream.of(
            requestLatencyMillis, listingLatencyMillis, listingPageSize, listingStalenessMillis)
        .anyMatch(value -> value < 0)) {
      throw new IllegalArgumentException(
          "Latencies, listingPageSize and listingStalenessMillis must not be negative");
    }
    for (double rate :
        new double[] {
          emptyPageRate,
          listingFailureRate,
          unavailableRate,
          conflictRate,
          lostResponseRate,
          deleteFailureRate
        }) {
      if (!(rate >= 0 && rate <= 1)) {
        throw new IllegalArgumentException("A rate must be from 0 to 1, but is " + rate);
      }
    }
  }

  /** Returns settings for stale listings in short pages, of which a tenth are empty. */
  public static FaultSettings ofStaleListings(long seed, int stalenessMillis, int pageSize) {
    return new FaultSettings(seed, 0, 0, pageSize, 0.1, stalenessMillis, 0, 0, 0, 0, 0);
  }
}
