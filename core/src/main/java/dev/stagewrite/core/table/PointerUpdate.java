package dev.stagewrite.core.table;

import org.jspecify.annotations.Nullable;

/**
 * One conditional update of the version pointer. Repeating it is harmless, because ETags never
 * recur.
 *
 * @param baseEtag the ETag that the pointer must have; null if the table must not exist
 */
public record PointerUpdate(@Nullable String baseEtag, String pointerValue) {}
