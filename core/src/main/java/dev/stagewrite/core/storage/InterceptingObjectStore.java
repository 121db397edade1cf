package dev.stagewrite.core.storage;

import dev.stagewrite.core.storage.ObjectStore.Depth;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes every request through one method, which chooses the store and decides how to call it. A
 * wrapper of one store extends {@link DelegatingObjectStore}.
 */
public abstract class InterceptingObjectStore implements ObjectStore {
  /** The kinds of request. */
  public enum Operation {
    GET,
    HEAD,
    READ_RANGE,
    PUT,
    LIST,
    DELETE,
    LIST_UPLOADS,
    ABORT_UPLOAD,
    GET_STALENESS
  }

  /**
   * Applies {@code request} to a store and returns its result. For a bulk delete, {@code location}
   * is the first key.
   */
  protected abstract <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request);

  /** Returns the store that chooses a name such as {@code location}; null if any name will do. */
  protected @Nullable ObjectStore findPlacementStore(Location location) {
    return null;
  }

  @Override
  public boolean isBalancedLocation(Location location, long ordinal) {
    ObjectStore store = findPlacementStore(location);
    return store == null || store.isBalancedLocation(location, ordinal);
  }

  @Override
  public Location selectLocation(
      Location preferred, Supplier<Location> alternatives, long sizeBytes) {
    ObjectStore store = findPlacementStore(preferred);
    return store == null ? preferred : store.selectLocation(preferred, alternatives, sizeBytes);
  }

  @Override
  public boolean hasSeparateNodes(Location first, Location second) {
    ObjectStore store = findPlacementStore(first);
    return store != null && store.hasSeparateNodes(first, second);
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    return intercept(Operation.GET, location, store -> store.getObject(location));
  }

  @Override
  public Optional<BoundedRead> getBoundedObject(Location location, int limitBytes) {
    return intercept(
        Operation.GET, location, store -> store.getBoundedObject(location, limitBytes));
  }

  @Override
  public Optional<ObjectInfo> headObject(Location location) {
    return intercept(Operation.HEAD, location, store -> store.headObject(location));
  }

  @Override
  public Optional<Duration> findObjectAge(Location location) {
    return intercept(Operation.HEAD, location, store -> store.findObjectAge(location));
  }

  @Override
  public void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink) {
    intercept(
        Operation.READ_RANGE,
        location,
        store -> {
          store.readRange(location, etag, offset, length, sink);
          return true;
        });
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    return intercept(
        Operation.PUT, location, store -> store.putObject(location, payload, condition));
  }

  @Override
  public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
    return intercept(Operation.LIST, prefix, store -> store.listPage(prefix, depth, token));
  }

  @Override
  public ListPage listPageAfter(Location prefix, Location startAfter) {
    return intercept(Operation.LIST, prefix, store -> store.listPageAfter(prefix, startAfter));
  }

  @Override
  public List<DeleteFailure> deleteObjects(List<Location> locations) {
    return locations.isEmpty()
        ? List.of()
        : intercept(Operation.DELETE, locations.get(0), store -> store.deleteObjects(locations));
  }

  @Override
  public boolean deleteUnchangedObject(Location location, String etag) {
    return intercept(
        Operation.DELETE, location, store -> store.deleteUnchangedObject(location, etag));
  }

  @Override
  public List<IncompleteUpload> listIncompleteUploads(Location prefix) {
    return intercept(Operation.LIST_UPLOADS, prefix, store -> store.listIncompleteUploads(prefix));
  }

  @Override
  public void abortUpload(IncompleteUpload upload) {
    intercept(
        Operation.ABORT_UPLOAD,
        upload.location(),
        store -> {
          store.abortUpload(upload);
          return true;
        });
  }

  @Override
  public Optional<Duration> findListingStaleness(Location prefix) {
    return intercept(Operation.GET_STALENESS, prefix, store -> store.findListingStaleness(prefix));
  }
}
