package dev.stagewrite.store.backend;

import org.jspecify.annotations.Nullable;

/** Whether the replicas of a new value keep it in their page cache. It affects only speed. */
public enum CachePolicy {
  KEEP,
  /** For a value that is not read soon. Its write costs less CPU, and its first reads cost more. */
  BYPASS;

  /** The header of an S3 or peer request whose value is the name of the policy, in any case. */
  public static final String HEADER_NAME = "x-stagewrite-cache";

  /** Returns {@link #KEEP} for a missing or unknown value. */
  public static CachePolicy parseHeader(@Nullable String value) {
    return BYPASS.name().equalsIgnoreCase(value) ? BYPASS : KEEP;
  }
}
