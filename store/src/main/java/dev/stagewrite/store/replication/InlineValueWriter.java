package dev.stagewrite.store.replication;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.state.Mutation;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.Map;

/** Collects a small value and commits it through the log. */
final class InlineValueWriter implements KeyValueStore.ValueWriter {
  private final GroupClient group;
  private final String key;
  private final int sizeBytes;
  private final boolean usesReserve;
  private final Buffer value;
  private volatile boolean isDiscarded;

  InlineValueWriter(GroupClient group, String key, int sizeBytes, boolean usesReserve) {
    this.usesReserve = usesReserve;
    this.group = group;
    this.key = key;
    this.sizeBytes = sizeBytes;
    value = Buffer.buffer(sizeBytes);
  }

  static <T> Future<T> failWithWrongSize(long actualBytes, long expectedBytes) {
    return Future.failedFuture(
        new StoreException(
            400,
            "IncompleteBody",
            "the value has " + actualBytes + " bytes; expected " + expectedBytes));
  }

  @Override
  public Future<Void> appendData(Buffer data) {
    value.appendBuffer(data);
    return Future.succeededFuture();
  }

  @Override
  public Future<Outcome> commitValue(
      String etag, Map<String, String> attributes, Condition condition) {
    if (value.length() != sizeBytes) {
      return failWithWrongSize(value.length(), sizeBytes);
    }
    // Replacing a small value takes no lasting space.
    return group.applyMutation(
        new Mutation(
            key,
            new Entry(
                key, sizeBytes, etag, System.currentTimeMillis(), attributes, value.getBytes()),
            condition),
        usesReserve || condition.requiredEtag() != null,
        () -> isDiscarded);
  }

  @Override
  public void discardValue() {
    isDiscarded = true;
  }
}
