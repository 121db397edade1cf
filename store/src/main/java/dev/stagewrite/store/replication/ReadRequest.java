package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.state.StoredValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A batch of reads, or one listing, for the leader of a group.
 *
 * @param senderTerm the sender's term after these reads began, if it is a member of the group
 * @param listing if present, replaces {@code keys}
 */
record ReadRequest(
    int senderIndex, @Nullable Long senderTerm, List<String> keys, @Nullable Listing listing) {
  static final int MAXIMUM_KEY_COUNT = 128;
  private static final int MAXIMUM_LISTING_LIMIT = 20_000;

  ReadRequest {
    int limit = listing == null ? 0 : listing.limit();
    if (Objects.requireNonNull(keys, "keys is null").size() > MAXIMUM_KEY_COUNT
        || limit > MAXIMUM_LISTING_LIMIT) {
      throw new IllegalArgumentException(
          String.format(
              "the read has keyCount=%d and limit=%d; the maximums are %d and %d",
              keys.size(), limit, MAXIMUM_KEY_COUNT, MAXIMUM_LISTING_LIMIT));
    }
  }

  record Response(List<StoredValue> values) {}
}
