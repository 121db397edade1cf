package dev.stagewrite.store.backend;

import io.vertx.core.MultiMap;

/**
 * How the store treats a new value. S3 requests and peer requests carry the same headers.
 *
 * @param usesReserve whether the write is accepted while a disk is below its reserve
 * @param isSingleCopy whether the writer can recompute the value, so that one node suffices
 */
public record WriteHints(CachePolicy cachePolicy, boolean usesReserve, boolean isSingleCopy) {
  /** The hints of a request without headers. */
  public static final WriteHints DEFAULT = new WriteHints(CachePolicy.KEEP, false, false);

  private static final String RESERVE_HEADER = "x-stagewrite-reserve";

  public static WriteHints parseHeaders(MultiMap headers) {
    return new WriteHints(
        CachePolicy.parseHeader(headers.get(CachePolicy.HEADER_NAME)),
        "use".equals(headers.get(RESERVE_HEADER)),
        "1".equals(headers.get("x-stagewrite-copies")));
  }

  /** Adds the hints that the receiver of a body does not find in its id. */
  public void addHeaders(MultiMap headers) {
    headers.set(CachePolicy.HEADER_NAME, cachePolicy.name());
    if (usesReserve) {
      headers.set(RESERVE_HEADER, "use");
    }
  }

  public WriteHints withCachePolicy(CachePolicy policy) {
    return new WriteHints(policy, usesReserve, isSingleCopy);
  }
}
