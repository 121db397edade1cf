package dev.stagewrite.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Stores the tables of {@link IndexGroup}s in shards, and caches those that it reads. All batches
 * of a stage need a table at once, which would overload the store nodes of a single object.
 * Thread-safe.
 */
final class IndexTables {
  /** Costs about as much as a request for one row, and serves a worker's later batches too. */
  private static final int SHARD_BYTES = 256 << 10;

  /** Holds one shard of each table that a stage's running batches read. */
  private static final long CACHE_LIMIT_BYTES = 32 << 20;

  private final ObjectStore store;
  private final Parallelism parallelism;
  private final Cache<Location, byte[]> shards =
      Caffeine.newBuilder()
          .initialCapacity(1024)
          .maximumWeight(CACHE_LIMIT_BYTES)
          .<Location, byte[]>weigher((location, content) -> content.length)
          .executor(Runnable::run)
          .build();

  IndexTables(ObjectStore store, Parallelism parallelism) {
    this.store = store;
    this.parallelism = parallelism;
  }

  /** Writes a table, and forgets its cached shards, which may be damaged. */
  void writeTable(Location table, byte[] content, WriteCondition condition) {
    parallelism
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .forEachIndex(
            (content.length + SHARD_BYTES - 1) / SHARD_BYTES,
            index -> {
              int start = index * SHARD_BYTES;
              store.putObject(
                  getShard(table, index),
                  Payload.of(
                      Arrays.copyOfRange(
                          content, start, Math.min(content.length, start + SHARD_BYTES))),
                  condition);
              shards.invalidate(getShard(table, index));
            });
  }

  /** Returns the bytes from {@code start} to before {@code end} of a table of {@code sizeBytes}. */
  ByteBuffer readRange(Location table, int sizeBytes, int start, int end) {
    ByteBuffer range = ByteBuffer.allocate(end - start);
    while (range.hasRemaining()) {
      int offset = start + range.position();
      int index = offset / SHARD_BYTES;
      int length = Math.min(SHARD_BYTES, sizeBytes - index * SHARD_BYTES);
      byte[] shard =
          shards.get(
              getShard(table, index), location -> store.readBytes(location, null, 0, length));
      range.put(
          shard, offset % SHARD_BYTES, Math.min(range.remaining(), length - offset % SHARD_BYTES));
    }
    return range.flip();
  }

  /** Forgets all cached shards, of which one is damaged. */
  void invalidateShards() {
    shards.invalidateAll();
  }

  private static Location getShard(Location table, int index) {
    return new Location(table + "-" + index);
  }
}
