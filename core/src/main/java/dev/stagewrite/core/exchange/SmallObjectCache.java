package dev.stagewrite.core.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;

/**
 * Reads a small exchange object from the store once for all consumers of a process, in place of one
 * short range for each. Objects that do not fit go to a {@link DiskObjectCache}. Thread-safe.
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

  private final DiskObjectCache diskCache;

  SmallObjectCache(DiskObjectCache diskCache) {
    this.diskCache = diskCache;
  }

  /** Delivers a range as {@link ObjectStore#readRange} does. */
  void readRange(ObjectStore store, RangeRead read) {
    Optional<InputStream> cached = openCachedRange(store, read);
    if (cached.isEmpty()) {
      HedgedRead.readRange(store, read.location(), read.offset(), read.length(), read.sink());
      return;
    }
    try {
      read.sink().copyStream(cached.get(), read.location(), read.offset(), read.length());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<InputStream> openCachedRange(ObjectStore store, RangeRead read) {
    if (read.length() > MAXIMUM_RANGE_BYTES || read.objectSizeBytes() <= read.length()) {
      return Optional.empty();
    }
    if (!shouldCache(read)) {
      return diskCache.findRange(store, read).map(ByteArrayInputStream::new);
    }
    byte[] content =
        contents.get(
            read.location(),
            location -> store.readBytes(location, null, 0, (int) read.objectSizeBytes()));
    return Optional.of(new ByteArrayInputStream(content, (int) read.offset(), (int) read.length()));
  }

  /** A full cache admits nothing, since every consumer would evict what the next one reads. */
  private boolean shouldCache(RangeRead read) {
    if (read.objectSizeBytes() > MAXIMUM_OBJECT_BYTES) {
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
    diskCache.evictObject(location);
  }
}
