package dev.stagewrite.core.storage;

import org.jspecify.annotations.Nullable;

/** The precondition of a write. */
public sealed interface WriteCondition {
  /** Always writes. */
  WriteCondition NONE = new None();

  /** {@code If-None-Match: *}. */
  WriteCondition IF_ABSENT = new IfAbsent();

  /** Requires the given ETag, or absence if {@code etag} is null. */
  static WriteCondition ifUnchanged(@Nullable String etag) {
    return etag == null ? IF_ABSENT : new IfMatch(etag);
  }

  /** No precondition. */
  record None() implements WriteCondition {}

  /** The object must not exist. */
  record IfAbsent() implements WriteCondition {}

  /** The object must exist with this ETag. */
  record IfMatch(String etag) implements WriteCondition {}
}
