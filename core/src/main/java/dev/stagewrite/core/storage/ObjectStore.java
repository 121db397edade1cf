package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Object storage with conditional writes. Implementations are thread-safe.
 *
 * <p>Reads and writes of one object are linearizable; listings may be stale. A method that throws
 * {@link ErrorCode#STORE_UNAVAILABLE} may have taken effect, or may still take effect later.
 */
public interface ObjectStore {
  /** How far below a prefix a listing reaches. */
  enum Depth {
    CHILDREN,
    DESCENDANTS
  }

  /** An upload that was started and neither completed nor aborted. */
  record IncompleteUpload(Location location, String uploadId) {}

  /** One key that a bulk delete did not remove. */
  record DeleteFailure(Location location, String reason) {}

  /** The maximum number of locations in one {@link #deleteObjects} call. */
  int MAXIMUM_DELETE_COUNT = 1000;

  /**
   * A store may keep only one copy of an object whose name ends with this. Reading a lost one
   * throws {@link ErrorCode#CORRUPT_DATA}.
   */
  String SINGLE_COPY_SUFFIX = ".single";

  /** Reads a whole object, or returns empty if it does not exist. */
  Optional<StoredObject> getObject(Location location);

  /**
   * Returns an object's size and, if that is at most {@code limitBytes}, its content. Returns empty
   * if it does not exist. A remote store sends one request, and may transfer a larger object
   * without retaining it.
   */
  default Optional<BoundedRead> getBoundedObject(Location location, int limitBytes) {
    return headObject(location)
        .flatMap(
            info ->
                info.sizeBytes() > limitBytes
                    ? Optional.of(new BoundedRead(info.sizeBytes(), null))
                    : getObject(location)
                        .map(object -> BoundedRead.of(object.content(), limitBytes)));
  }

  /** Returns an object's size and ETag, or empty if it does not exist. */
  Optional<ObjectInfo> headObject(Location location);

  /**
   * Returns a lower bound of the time since an object was written, by the store's clock alone. S3
   * states whole seconds, so it can be 2 s too low. Returns empty if the object does not exist, or
   * the store has no clock.
   */
  default Optional<Duration> findObjectAge(Location location) {
    return Optional.empty();
  }

  /**
   * Delivers exactly {@code length} bytes from {@code offset}. Throws {@link
   * ErrorCode#OBJECT_CHANGED} if the object is missing, is too short, or has an ETag other than a
   * non-null {@code etag}.
   */
  void readRange(
      Location location, @Nullable String etag, long offset, long length, RangeSink sink);

  /**
   * Writes an object atomically and durably, and returns its ETag. Returns empty if the condition
   * failed, which after a resend can be caused by this very write: callers read back.
   */
  Optional<String> putObject(Location location, Payload payload, WriteCondition condition);

  /**
   * Returns one page of the objects below {@code prefix + "/"}. The first page has a null token.
   */
  ListPage listPage(Location prefix, Depth depth, @Nullable String token);

  /**
   * Returns the first page of the descendants of {@code prefix} whose keys sort after {@code
   * startAfter}; {@link #listPage} continues it. A store may ignore {@code startAfter}.
   */
  default ListPage listPageAfter(Location prefix, Location startAfter) {
    return listPage(prefix, Depth.DESCENDANTS, null);
  }

  /**
   * Deletes objects of one bucket and returns the keys that failed. A missing object counts as
   * deleted.
   */
  List<DeleteFailure> deleteObjects(List<Location> locations);

  /**
   * Deletes an object unless it has another ETag, so that a delayed request spares a later object
   * with that key. Returns false if it is missing or has changed, or if the store refuses
   * conditional deletes.
   */
  boolean deleteUnchangedObject(Location location, String etag);

  /** Returns all incomplete uploads below {@code prefix + "/"}. */
  List<IncompleteUpload> listIncompleteUploads(Location prefix);

  /** Discards an incomplete upload, if it still exists. */
  void abortUpload(IncompleteUpload upload);

  /** Returns the time after which a listing of {@code prefix} reflects a write, if it is known. */
  Optional<Duration> findListingStaleness(Location prefix);

  /**
   * As {@link #findListingStaleness}, for callers to which a stale listing costs no row. An unknown
   * bound is taken as ten seconds, which is long for a store and short for a cleanup.
   */
  default Duration getListingStaleness(Location prefix) {
    return findListingStaleness(prefix).orElse(Duration.ofSeconds(10));
  }

  /**
   * Returns whether {@code location} is a good name for the object with {@code ordinal}. Objects
   * with consecutive ordinals and such names load the store's nodes evenly. Sends no request.
   */
  default boolean isBalancedLocation(Location location, long ordinal) {
    return true;
  }

  /**
   * Returns the name of a new object: {@code preferred}, or one of {@code alternatives} whose nodes
   * have less load at present. Only the bundled store's client sends requests for that.
   */
  default Location selectLocation(
      Location preferred, Supplier<Location> alternatives, long sizeBytes) {
    return preferred;
  }

  /**
   * Returns whether it is known that no node can hold both objects, whichever node receives them.
   * Sends no request.
   */
  default boolean hasSeparateNodes(Location first, Location second) {
    return false;
  }

  /**
   * Refuses {@code location} if the user of this store may not read it. A cache that users share
   * calls it before it answers.
   */
  default void checkReadable(Location location) {}

  /** Passes every page of a listing to {@code consumer}. */
  default void forEachPage(Location prefix, Depth depth, Consumer<ListPage> consumer) {
    String token = null;
    do {
      ListPage page = listPage(prefix, depth, token);
      consumer.accept(page);
      token = page.nextToken();
    } while (token != null);
  }

  /** Reads a whole object that must exist; otherwise throws {@link ErrorCode#OBJECT_CHANGED}. */
  default byte[] readObject(Location location) {
    return getObject(location)
        .orElseThrow(
            () ->
                StagewriteException.of(
                    ErrorCode.OBJECT_CHANGED, "Object %s does not exist", location))
        .content();
  }

  /** Reads a range into an array, as {@link #readRange} does. */
  default byte[] readBytes(Location location, @Nullable String etag, long offset, int length) {
    byte[] content = new byte[length];
    readRange(
        location,
        etag,
        offset,
        length,
        (position, data) -> data.get(content, (int) (position - offset), data.remaining()));
    return content;
  }
}
