package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import org.jspecify.annotations.Nullable;

/** Errors that every store implementation reports alike. */
public final class StorageErrors {
  private StorageErrors() {}

  /** Returns the error of a ranged read whose object is missing, too short or changed. */
  public static StagewriteException createChangedException(
      Location location, @Nullable String etag) {
    return StagewriteException.of(
        ErrorCode.OBJECT_CHANGED,
        "Object %s is missing, truncated or changed%s",
        location,
        etag == null ? "" : "; expected ETag " + etag);
  }
}
