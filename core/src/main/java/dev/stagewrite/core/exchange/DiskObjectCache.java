package dev.stagewrite.core.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RangeSink;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a stored exchange object to the worker's disk, once a process's requests for its short
 * ranges have cost the store about as much as the copy. The file is deleted with the other files of
 * its stage. Thread-safe.
 */
final class DiskObjectCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskObjectCache.class);

  /** The transfer that is taken to cost as much as one request. */
  private static final long REQUEST_COST_BYTES = 128 << 10;

  /** Bounds the disk space and the transfers, since every worker may copy every object. */
  private static final long STAGE_CAPACITY_BYTES = 1L << 30;

  /**
   * The copies of a stage take only a fraction of the free space, which batches need for spilling.
   */
  private static final int FREE_SPACE_DIVISOR = 16;

  private final ExchangeDirectory directory;
  private final LongSupplier freeBytes;

  /** By the prefix of the stage, which includes its generation. */
  private final Cache<Location, StageState> stages =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)).executor(Runnable::run).build();

  private static final class StageState {
    final Map<Location, ObjectState> objects = new ConcurrentHashMap<>();
    final AtomicLong requestedBytes = new AtomicLong();
  }

  private static final class ObjectState {
    long readCount;
    @Nullable Path file;
  }

  DiskObjectCache(ExchangeDirectory directory) {
    this(directory, directory.getRoot().toFile()::getUsableSpace);
  }

  DiskObjectCache(ExchangeDirectory directory, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.directory = directory;
  }

  /** Counts a read of a short range. Returns empty if the caller must send it to the store. */
  Optional<byte[]> findRange(ObjectStore store, RangeRead read) {
    try {
      Path file = loadFile(store, read);
      if (file == null) {
        return Optional.empty();
      }
      try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
        byte[] content = new byte[(int) read.length()];
        input.seek(read.offset());
        input.readFully(content);
        return Optional.of(content);
      }
    } catch (IOException | StagewriteException e) {
      LOGGER.debug("Cannot use a local copy of {}: {}", read.location(), e.toString());
      return Optional.empty();
    }
  }

  /** Tries the copy once. Concurrent readers of the object wait for it. */
  private @Nullable Path loadFile(ObjectStore store, RangeRead read) throws IOException {
    ExchangeDirectory.Owner owner = read.owner();
    if (owner == null) {
      return null;
    }
    Location location = read.location();
    long sizeBytes = read.objectSizeBytes();
    StageState stage =
        stages.get(ExchangeDirectory.getStagePrefix(location), unused -> new StageState());
    ObjectState object = stage.objects.computeIfAbsent(location, unused -> new ObjectState());
    synchronized (object) {
      if (object.readCount++ == sizeBytes / REQUEST_COST_BYTES
          && stage.requestedBytes.addAndGet(sizeBytes) <= computeCapacityBytes()) {
        // The processes of a worker share the directory, and a killed one leaves a partial file.
        Location copy = new Location(location.uri() + "." + UUID.randomUUID());
        directory.writeFile(
            owner,
            new ExchangeDirectory.LocalObject(copy, true),
            sizeBytes,
            channel -> store.readRange(location, null, 0, sizeBytes, RangeSink.of(channel)));
        object.file = directory.getFile(copy);
      }
      return object.file;
    }
  }

  private long computeCapacityBytes() {
    return Math.min(STAGE_CAPACITY_BYTES, freeBytes.getAsLong() / FREE_SPACE_DIVISOR);
  }

  void evictObject(Location location) {
    stages.asMap().values().forEach(stage -> stage.objects.remove(location));
  }
}
