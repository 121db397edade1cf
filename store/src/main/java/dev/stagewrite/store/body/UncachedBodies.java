package dev.stagewrite.store.body;

import dev.stagewrite.store.state.BodyId;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the latest copies that were written with direct I/O, and decides which reads of them
 * bypass the page cache too. Thread-safe.
 */
final class UncachedBodies {
  static final int MAXIMUM_BODY_COUNT = 16_384;

  /** Loading a body into the page cache costs about as much as three cached reads save. */
  private static final int DIRECT_PASS_COUNT = 3;

  /** Shorter ranges, such as Parquet footers, are cheap to cache and often read again. */
  private static final long MINIMUM_RANGE_BYTES = 512 << 10;

  private final Map<BodyId, Long> directlyReadBytes = new LinkedHashMap<>();

  synchronized void addBody(BodyId body) {
    directlyReadBytes.put(body, 0L);
    if (directlyReadBytes.size() > MAXIMUM_BODY_COUNT) {
      removeBody(directlyReadBytes.keySet().iterator().next());
    }
  }

  synchronized void removeBody(BodyId body) {
    directlyReadBytes.remove(body);
  }

  /** Counts a read of {@code range}, and returns whether it should use direct I/O. */
  synchronized boolean claimDirectRead(BodyRange range) {
    Long readBytes = directlyReadBytes.get(range.body());
    if (readBytes == null || range.length() < MINIMUM_RANGE_BYTES) {
      return false;
    }
    if (readBytes + range.length() < DIRECT_PASS_COUNT * range.body().sizeBytes()) {
      directlyReadBytes.put(range.body(), readBytes + range.length());
    } else {
      removeBody(range.body());
    }
    return true;
  }
}
