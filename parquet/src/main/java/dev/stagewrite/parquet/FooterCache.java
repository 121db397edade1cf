package dev.stagewrite.parquet;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.engine.MemoryBudget;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The footers that this process read most recently. An entry never becomes stale: its key has the
 * object's ETag, or else a file name with a UUID, which no writer uses twice. Callers must not
 * modify a footer from it.
 */
public final class FooterCache {
  /** A decoded footer takes about ten times its stored size, so this is a 32nd of the heap. */
  private static final long LIMIT_BYTES = Math.min(8 << 20, MemoryBudget.FOOTER_HEAP_BYTES / 4);

  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Map<Key, ParquetFooter> FOOTERS = new LinkedHashMap<>(16, 0.75f, true);
  private static long sizeBytes;

  private record Key(
      Location location, @Nullable String etag, long sizeBytes, @Nullable Integer crc32c) {}

  private FooterCache() {}

  /** As {@link ParquetFooter#read(ObjectStore, Location, String, long)}, through the cache. */
  public static ParquetFooter getFooter(
      ObjectStore store, Location location, @Nullable String etag, long objectBytes) {
    return getFooter(
        store,
        location,
        etag,
        objectBytes,
        () -> ParquetFooter.read(store, location, etag, objectBytes));
  }

  /** Returns the cached footer, or else that of {@code reader}. */
  public static ParquetFooter getFooter(
      ObjectStore store,
      Location location,
      @Nullable String etag,
      long objectBytes,
      Supplier<ParquetFooter> reader) {
    if (etag == null && !UUID_PATTERN.matcher(location.getName()).find()) {
      return reader.get();
    }
    return getFooter(store, new Key(location, etag, objectBytes, null), reader);
  }

  /**
   * Returns a footer that {@link ParquetFooter#hasChecksums}, of an immutable object with the
   * checksum {@code crc32c}. An object without a checksum block is read whole, unless it is cached.
   */
  public static ParquetFooter getVerifiedFooter(
      ObjectStore store, Location location, long objectBytes, int crc32c) {
    ParquetFooter cached = findFooter(store, new Key(location, null, objectBytes, null));
    if (cached != null && cached.hasChecksums()) {
      return cached.copyWithoutContent(store);
    }
    return getFooter(
        store,
        new Key(location, null, objectBytes, crc32c),
        () -> ParquetFooter.read(store, location, null, objectBytes).ensureChecksums(crc32c));
  }

  private static ParquetFooter getFooter(
      ObjectStore store, Key key, Supplier<ParquetFooter> reader) {
    ParquetFooter cached = findFooter(store, key);
    if (cached != null) {
      return cached.copyWithoutContent(store);
    }
    ParquetFooter footer = reader.get();
    addFooter(key, footer.copyWithoutContent(store));
    return footer;
  }

  private static @Nullable ParquetFooter findFooter(ObjectStore store, Key key) {
    store.checkReadable(key.location());
    synchronized (FooterCache.class) {
      return FOOTERS.get(key);
    }
  }

  private static synchronized void addFooter(Key key, ParquetFooter footer) {
    if (FOOTERS.putIfAbsent(key, footer) == null) {
      sizeBytes += footer.getSizeBytes();
    }
    for (Iterator<ParquetFooter> oldest = FOOTERS.values().iterator();
        sizeBytes > LIMIT_BYTES;
        oldest.remove()) {
      sizeBytes -= oldest.next().getSizeBytes();
    }
  }
}
