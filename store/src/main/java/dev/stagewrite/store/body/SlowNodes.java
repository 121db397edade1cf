package dev.stagewrite.store.body;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Remembers the nodes that recently held up an upload, so that later uploads do not wait for them.
 */
final class SlowNodes {
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private final Map<Integer, Long> markedAtNanos = new ConcurrentHashMap<>();

  void markSlow(int nodeIndex) {
    markedAtNanos.put(nodeIndex, System.nanoTime());
  }

  boolean isSlow(int nodeIndex) {
    Long markedAt = markedAtNanos.get(nodeIndex);
    return markedAt != null && System.nanoTime() - markedAt < MEMORY_NANOS;
  }
}
