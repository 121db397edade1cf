package dev.stagewrite.benchmarks.protocol;

import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.BoundedRead;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory with a fixed latency for each request. Contents are off the heap, so that heap
 * limits apply to the code under test.
 */
public final class SimulatedStore implements ObjectStore {
  /** The latency of a request to S3. */
  public static final Duration LATENCY = Duration.ofMillis(20);

  private static final int PAGE_SIZE = 1000;

  private record Entry(ByteBuffer content, ObjectInfo info) {}

  private final NavigableMap<String, Entry> entries = new ConcurrentSkipListMap<>();
  private final AtomicLong requestCount = new AtomicLong();
  private final boolean hasImpliedDataFiles;
  private final AtomicLong queueEndNanos = new AtomicLong(System.nanoTime());
  private volatile Duration latency = LATENCY;
  private volatile Duration serviceTime = Duration.ZERO;

  /** With {@code hasImpliedDataFiles}, HEAD finds any data file without its being stored. */
  public SimulatedStore(boolean hasImpliedDataFiles) {
    this.hasImpliedDataFiles = hasImpliedDataFiles;
  }

  public void setLatency(Duration newLatency) {
    latency = newLatency;
  }

  /** Limits the request rate: all requests pass one queue, and take this long each at its head. */
  public void setServiceTime(Duration newServiceTime) {
    serviceTime = newServiceTime;
  }

  /** Enqueues a request, and returns the time until its response. */
  public Duration enqueueRequest() {
    if (serviceTime.isZero()) {
      return latency;
    }
    long nowNanos = System.nanoTime();
    long endNanos =
        queueEndNanos.updateAndGet(
            previous -> Math.max(previous, nowNanos) + serviceTime.toNanos());
    return latency.plusNanos(endNanos - nowNanos);
  }

  public long getRequestCount() {
    return requestCount.get();
  }

  /** Returns the locations below a prefix, without a request. */
  public List<Location> getLocations(Location prefix) {
    return entries.subMap(prefix + "/", prefix + "0").keySet().stream().map(Location::new).toList();
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    awaitLatency();
    return Optional.ofNullable(entries.get(location.uri()))
        .map(
            entry -> {
              byte[] content = new byte[entry.content().capacity()];
              entry.content().get(0, content);
              return new StoredObject(content, entry.info().etag());
            });
  }

  @Override
  public Optional<BoundedRead> getBoundedObject(Location location, int limitBytes) {
    return getObject(location).map(object -> BoundedRead.of(object.content(), limitBytes));
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    awaitLatency();
    return hasImpliedDataFiles
        ? Optional.of(new ObjectInfo(location, SyntheticJob.FILE_SIZE_BYTES, ""))
        : Optional.ofNullable(entries.get(location.uri())).map(Entry::info);
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    throw new UnsupportedOperationException("The protocol sends no ranged read");
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    ByteBuffer content = ByteBuffer.allocateDirect((int) payload.getSizeBytes());
    payload.getBuffers().forEach(content::put);
    Entry entry =
        new Entry(
            content,
            new ObjectInfo(location, payload.getSizeBytes(), String.valueOf(awaitLatency())));
    Entry stored =
        entries.compute(
            location.uri(),
            (key, old) ->
                condition.equals(WriteCondition.NONE)
                        || condition.equals(
                            WriteCondition.ifUnchanged(old == null ? null : old.info().etag()))
                    ? entry
                    : old);
    return entry.equals(stored) ? Optional.of(entry.info().etag()) : Optional.empty();
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    awaitLatency();
    ListPage page = new ListPage(new ArrayList<>(), new ArrayList<>(), null);
    NavigableMap<String, Entry> below = entries.subMap(prefix + "/", true, prefix + "0", false);
    Map.Entry<String, Entry> next = token == null ? below.firstEntry() : below.ceilingEntry(token);
    for (int count = 0; next != null && count < PAGE_SIZE; count++) {
      int slash =
          depth == Depth.CHILDREN ? next.getKey().indexOf('/', prefix.uri().length() + 1) : -1;
      if (slash < 0) {
        page.objects().add(next.getValue().info());
      } else {
        page.prefixes().add(new Location(next.getKey().substring(0, slash)));
      }
      next =
          slash < 0
              ? below.higherEntry(next.getKey())
              : below.ceilingEntry(next.getKey().substring(0, slash) + "0");
    }
    return new ListPage(page.objects(), page.prefixes(), next == null ? null : next.getKey());
  }

  @Override
  public ListPage listPageAfter(Location prefix, Location startAfter) {
    return listPage(prefix, Depth.DESCENDANTS, startAfter.uri() + Character.MIN_VALUE);
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    awaitLatency();
    locations.forEach(location -> entries.remove(location.uri()));
    return List.of();
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    awaitLatency();
    return List.of();
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    throw new UnsupportedOperationException("Every write is one request");
  }

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {
    return Optional.of(Duration.ZERO);
  }

  /** Returns the number of the request. */
  private long awaitLatency() {
    Sleeper.SYSTEM.sleep(enqueueRequest());
    return requestCount.incrementAndGet();
  }

  @Override
  public synchronized boolean deleteUnchangedObject(Location location, String etag) {
    return headObject(location).filter(object -> object.etag().equals(etag)).isPresent()
        && deleteObjects(List.of(location)).isEmpty();
  }
}
