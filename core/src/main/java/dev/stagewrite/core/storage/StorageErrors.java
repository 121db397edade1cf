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

  static StagewriteException createMissingHeaderException(String name) {
    return StagewriteException.of(
        ErrorCode.FAILURE,
        "The endpoint is not an S3 service: its response has no %s header",
        name);
  }

  static void checkObjectLocation(Location location) {
    if (location.getKey().isEmpty()) {
      throw StagewriteException.ofInvalidInput("Location %s is a bucket, not an object", location);
    }
  }

  static void checkReadableAtOnce(Location location, long sizeBytes) {
    if (sizeBytes > Integer.MAX_VALUE - 8) {
      throw StagewriteException.ofInvalidInput(
          "Object %s has %d bytes, too many to read at once", location, sizeBytes);
    }
  }

  static void checkSameBucket(Location location, Location first) {
    if (!location.getBucket().equals(first.getBucket())) {
      throw new IllegalArgumentException(location + " is not in the bucket of " + first);
    }
  }
}
