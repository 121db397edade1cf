package dev.stagewrite.core.testing;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.storage.StorageErrors;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A store in memory. As on S3, an ETag is a function of the content. */
public final class InMemoryObjectStore implements ObjectStore {
  public final Set<Location> uncachedLocations = ConcurrentHashMap.newKeySet();
  private static final int PAGE_SIZE = 1000;
  private final NavigableMap<Location, StoredObject> objects = new ConcurrentSkipListMap<>();

  /** Returns a live view of all objects. */
  public NavigableMap<Location, StoredObject> getObjects() {
    return objects;
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    return Optional.ofNullable(objects.get(location));
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    return getObject(location).map(object -> describeObject(location, object));
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    StoredObject object =
        getObject(location)
            .filter(
                found ->
                    (etag == null || etag.equals(found.etag()))
                        && offset + length <= found.content().length)
            .orElseThrow(() -> StorageErrors.createChangedException(location, etag));
    try {
      sink.write(offset, ByteBuffer.wrap(object.content(), (int) offset, (int) length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    if (payload.bypassesCache()) {
      uncachedLocations.add(location);
    }
    ByteBuffer content = ByteBuffer.allocate((int) payload.getSizeBytes());
    payload.getBuffers().forEach(content::put);
    StoredObject object = new StoredObject(content.array(), Digests.computeSha256(content.array()));
    synchronized (this) {
      StoredObject current = objects.get(location);
      if (!condition.equals(WriteCondition.NONE)
          && !condition.equals(
              WriteCondition.ifUnchanged(current == null ? null : current.etag()))) {
        return Optional.empty();
      }
      objects.put(location, object);
    }
    return Optional.of(object.etag());
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    List<ObjectInfo> page = new ArrayList<>();
    List<Location> prefixes = new ArrayList<>();
    String from = token == null ? prefix + "/" : token;
    while (page.size() + prefixes.size() < PAGE_SIZE) {
      Map.Entry<Location, StoredObject> entry = objects.ceilingEntry(new Location(from));
      String path = entry == null ? null : prefix.relativize(entry.getKey()).orElse(null);
      if (path == null) {
        return new ListPage(page, prefixes, null);
      }
      if (depth == Depth.CHILDREN && path.contains("/")) {
        Location child = prefix.resolve(path.substring(0, path.indexOf('/')));
        prefixes.add(child);
        from = child.uri() + (char) ('/' + 1);
      } else {
        page.add(describeObject(entry.getKey(), entry.getValue()));
        from = entry.getKey() + "\0";
      }
    }
    return new ListPage(page, prefixes, from);
  }

  @Override
  public ListPage listPageAfter(Location prefix, Location startAfter) {
    return listPage(prefix, Depth.DESCENDANTS, startAfter + "\0");
  }

  @Override
  public synchronized List<DeleteFailure> deleteObjects(List<Location> locations) {
    locations.forEach(objects::remove);
    return List.of();
  }

  /** Returns no uploads, because every write is one request. */
  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    return List.of();
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {}

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {
    return Optional.of(Duration.ZERO);
  }

  private static ObjectInfo describeObject(Location location, StoredObject object) {
    return new ObjectInfo(location, object.content().length, object.etag());
  }

  @Override
  public synchronized boolean deleteUnchangedObject(Location location, String etag) {
    return headObject(location).filter(object -> object.etag().equals(etag)).isPresent()
        && objects.remove(location) != null;
  }
}
