package dev.stagewrite.cluster.api;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.concurrent.CompletionException;

/** A failure in transferable form. */
public record Failure(ErrorCode code, String message) {
  /** Describes a failure of any type. */
  public static Failure of(Throwable thrown) {
    Throwable failure =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    return new Failure(
        StagewriteException.getCodeOf(failure), StagewriteException.describeFailure(failure));
  }

  /** Returns an exception with this code and message. */
  public StagewriteException toException() {
    return new StagewriteException(code, message, null);
  }

  /** Returns the message without line breaks, for a log. */
  public String toSingleLine() {
    return message.replaceAll("\\s*\\R\\s*", " ");
  }
}
