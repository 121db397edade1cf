package dev.stagewrite.store.replication;

import dev.stagewrite.store.state.StoredValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A batch of reads, or one listing, for the leader of a group.
 *
 * @param senderTerm the sender's term after these reads began, if it is a member of the group
 * @param listing if present, replaces {@code keys}
 */
record ReadRequest(
    int senderIndex, @Nullable Long senderTerm, List<String> keys, @Nullable Listing listing) {
  record Listing(String prefix, String startAfter, int limit) {}

  record Response(List<StoredValue> values) {}
}
