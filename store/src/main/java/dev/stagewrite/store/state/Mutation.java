package dev.stagewrite.store.state;

import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import org.jspecify.annotations.Nullable;

/** A conditional write of {@code entry}, or a delete if it is null. */
public record Mutation(String key, @Nullable Entry entry, Condition condition) {}
