package dev.stagewrite.store.state;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import org.jspecify.annotations.Nullable;

/** A conditional write of {@code entry}, or a delete if it is null. */
public record Mutation(String key, @Nullable Entry entry, Condition condition) {
  void requireValid() {
    requireNonNull(key, "key is null");
    requireNonNull(condition, "condition is null");
    if (entry == null) {
      return;
    }
    requireNonNull(entry.etag(), "etag is null");
    requireNonNull(entry.attributes(), "attributes is null");
    requireNonNull(entry.locator(), "locator is null");
    if (!key.equals(entry.key())) {
      throw new IllegalArgumentException(
          "the mutation of key '" + key + "' has an entry of key '" + entry.key() + "'");
    }
    if (BodyId.findBody(entry).map(BodyId::sizeBytes).orElse((long) entry.locator().length)
        != entry.sizeBytes()) {
      throw new IllegalArgumentException(
          "the locator of key '" + key + "' does not match sizeBytes=" + entry.sizeBytes());
    }
  }
}
