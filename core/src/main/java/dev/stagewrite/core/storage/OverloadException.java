package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import org.jspecify.annotations.Nullable;

/** The failure of an attempt at a node that works, but has too much load. */
final class OverloadException extends StagewriteException {
  private static final long serialVersionUID = 1L;

  /** Whether the node has said so. Otherwise the attempt timed out while it answered others. */
  final boolean isRefusal;

  OverloadException(@Nullable String message, boolean isRefusal, Throwable cause) {
    super(ErrorCode.STORE_UNAVAILABLE, String.valueOf(message), cause);
    this.isRefusal = isRefusal;
  }
}
