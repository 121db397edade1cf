package dev.stagewrite.core.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * Reads a small exchange object from the store once for all consumers of a process, in place of one
 * short range for each. Thread-safe.
 */
final class SmallObjectCache {
  private static final long MAXIMUM_RANGE_BYTES = 32 << 10;
  private static final long MAXIMUM_OBJECT_BYTES = 1 << 20;
  private static final long CAPACITY_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final Cache<Location, byte[]> contents =
      Caffeine.newBuilder()
          .initialCapacity(4096)
          .maximumWeight(CAPACITY_BYTES)
          .<Location, byte[]>weigher((location, content) -> content.length)
          .expireAfterAccess(Duration.ofSeconds(30))
          .softValues()
          .executor(Runnable::run)
          .build();

  /** Delivers a range as {@link ObjectStore#readRange} does. */
  void readRange(ObjectStore store, RangeRead read) {
    if (!shouldCache(read)) {
      store.readRange(read.location(), null, read.offset(), read.length(), read.sink());
      return;
    }
    byte[] content =
        contents.get(
            read.location(),
            location -> store.readBytes(location, null, 0, (int) read.objectSizeBytes()));
    try {
      read.sink()
          .copyStream(
              new ByteArrayInputStream(content, (int) read.offset(), (int) read.length()),
              read.location(),
              read.offset(),
              read.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A full cache admits nothing, since every consumer would evict what the next one reads. */
  private boolean shouldCache(RangeRead read) {
    if (read.length() > MAXIMUM_RANGE_BYTES
        || read.objectSizeBytes() > MAXIMUM_OBJECT_BYTES
        || read.objectSizeBytes() <= read.length()) {
      return false;
    }
    if (contents.getIfPresent(read.location()) != null) {
      return true;
    }
    contents.cleanUp();
    long usedBytes = contents.policy().eviction().orElseThrow().weightedSize().orElseThrow();
    return usedBytes + read.objectSizeBytes() <= CAPACITY_BYTES;
  }

  void evictObject(Location location) {
    contents.invalidate(location);
  }
}
