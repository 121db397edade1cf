package dev.stagewrite.store.backend;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.streams.WriteStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A durable, linearizable map from keys to streamed values with attributes. Buckets, objects,
 * uploads and parts are all keys of it. No method blocks; each is called on a Vert.x context, and
 * completes its future on that context. A failure is a {@link StoreException} where the cause is
 * known.
 */
public interface KeyValueStore extends AutoCloseable {
  /**
   * One version of a key.
   *
   * @param attributes opaque to the store
   * @param locator the value or its address; opaque to callers, and empty in a listing
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(
      String key,
      long sizeBytes,
      String etag,
      long modifiedAtMillis,
      Map<String, String> attributes,
      byte[] locator) {}

  /** The precondition of a write: absence, a given ETag, or neither. */
  record Condition(boolean requiresAbsence, @Nullable String requiredEtag) {
    /** Always writes. */
    public static final Condition NONE = new Condition(false, null);

    /**
     * Returns the outcome of a write to a key with {@code currentEtag}, which is null if the key is
     * absent.
     */
    public Outcome evaluate(@Nullable String currentEtag) {
      if (currentEtag == null) {
        return requiredEtag == null ? Outcome.WRITTEN : Outcome.KEY_MISSING;
      }
      return requiresAbsence || (requiredEtag != null && !requiredEtag.equals(currentEtag))
          ? Outcome.CONDITION_FAILED
          : Outcome.WRITTEN;
    }
  }

  /** The result of a conditional write. */
  enum Outcome {
    WRITTEN,
    CONDITION_FAILED,
    KEY_MISSING
  }

  /** Receives one value. The caller ends with {@link #commitValue} or {@link #discardValue}. */
  interface ValueWriter {
    /**
     * Appends bytes and takes ownership of the buffer. The caller bounds the bytes whose futures
     * have not completed.
     */
    Future<Void> appendData(Buffer data);

    /**
     * Makes the value visible if the condition holds, and completes once that is durable. Earlier
     * appends may still be pending.
     */
    Future<Outcome> commitValue(String etag, Map<String, String> attributes, Condition condition);

    /**
     * Releases what was appended. After {@link #commitValue}, it may cancel a commit that waits.
     */
    void discardValue();
  }

  /**
   * This node's view of the store.
   *
   * @param ready whether this node has caught up, holds every body that a peer can supply, and
   *     reaches a leader of every group
   * @param groups the groups of which this node holds a replica
   * @param missingBodyCount bodies that this node should hold and has yet to copy
   * @param problems why the node is not ready
   */
  record Health(
      boolean ready,
      int nodeIndex,
      List<GroupHealth> groups,
      long missingBodyCount,
      List<String> problems) {}

  /**
   * The state of one replica.
   *
   * @param role LEADER, FOLLOWER, CANDIDATE or RECOVERING
   * @param backlogEntryCount on a leader, the log entries that the slowest replica lacks; otherwise
   *     the committed entries that this replica has yet to apply
   */
  record GroupHealth(int groupIndex, String role, long backlogEntryCount) {}

  /**
   * The groups of which this node holds a replica, and those that it currently leads.
   *
   * @param isRepairing whether the node is copying bodies that it missed
   */
  record Placement(
      int groupCount, List<Integer> heldGroups, List<Integer> ledGroups, boolean isRepairing) {}

  /**
   * The large uploads that this node receives.
   *
   * @param incomingBytes what it has yet to receive, including the bodies that it must repair
   * @param outgoingBytes what it has yet to forward
   * @param bytesPerSecond the recent rate of one upload, or 0 if it is unknown
   */
  record UploadLoad(long incomingBytes, long outgoingBytes, long bytesPerSecond) {}

  /** Returns this node's load at once. */
  UploadLoad getUploadLoad();

  /** Returns this node's share of the keys at once. */
  Placement getPlacement();

  /** Returns this node's state at once; may be called on any thread. */
  Health getHealth();

  /** Reads a key's current entry. */
  Future<Optional<Entry>> getEntry(String key);

  /**
   * Throws a refusal for overload if a small write of {@code key} would wait for over {@code
   * limitMillis}.
   */
  void requireWriteCapacity(String key, long limitMillis);

  /** Starts writing a value of exactly {@code sizeBytes}. */
  ValueWriter startWrite(String key, long sizeBytes, WriteHints hints);

  /** Starts writing a value that stays in the page cache. */
  default ValueWriter startWrite(String key, long sizeBytes) {
    return startWrite(key, sizeBytes, WriteHints.DEFAULT);
  }

  /** Deletes keys; a missing key counts as deleted. */
  Future<Void> deleteKeys(List<String> keys);

  /** Deletes a key if it has {@code etag}. */
  Future<Outcome> deleteVersion(String key, String etag);

  /**
   * Returns the first {@code limit} entries with {@code prefix} after {@code startAfter}, in UTF-8
   * byte order. Fewer means the end.
   */
  default Future<List<Entry>> listEntries(String prefix, String startAfter, int limit) {
    return listEntries(new Listing(prefix, startAfter, limit, null));
  }

  /**
   * Returns the entries of {@code listing} in UTF-8 byte order. Fewer than its limit means the end.
   */
  Future<List<Entry>> listEntries(Listing listing);

  /**
   * Writes a range of a value to {@code output} and ends it. An {@link HttpServerResponse}, whose
   * headers the caller has set, may be written without copying.
   */
  Future<Void> sendValue(Entry entry, long offset, long length, WriteStream<Buffer> output);

  @Override
  void close();
}
