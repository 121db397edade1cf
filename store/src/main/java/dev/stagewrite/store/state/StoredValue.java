package dev.stagewrite.store.state;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A key's records as stored, so that the leader answers reads without decoding them. */
@SuppressWarnings("ArrayRecordComponent")
public record StoredValue(byte @Nullable [] entry, byte @Nullable [] inlineValue) {
  /** Returns the entry, with an inline value as its locator. */
  public Optional<Entry> decodeEntry() {
    return Optional.ofNullable(entry)
        .map(content -> Codec.decodeBytes(content, Entry.class))
        .map(decoded -> inlineValue == null ? decoded : replaceLocator(decoded, inlineValue));
  }

  static Entry replaceLocator(Entry entry, byte[] locator) {
    return new Entry(
        entry.key(),
        entry.sizeBytes(),
        entry.etag(),
        entry.modifiedAtMillis(),
        entry.attributes(),
        locator);
  }
}
