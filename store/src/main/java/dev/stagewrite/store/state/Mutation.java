package dev.stagewrite.store.state;

import org.jspecify.annotations.Nullable;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
/** A conditional write of {@code entry}, or a delete if it is null. */
public record Mutation(String key, @Nullable Entry entry, Condition condition) {}
