package dev.stagewrite.cluster.http;

import dev.stagewrite.core.storage.UserRights;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param rights present exactly for a named user
 */
record Caller(Kind kind, @Nullable UserRights rights, String token) {
  /** The kinds of credential. */
  enum Kind {
    ADMINISTRATOR,
    USER,
    /** Has {@code STAGEWRITE_READ_TOKEN}. */
    READER,
    UNKNOWN
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Caller[kind=" + kind + "]";
  }
}
