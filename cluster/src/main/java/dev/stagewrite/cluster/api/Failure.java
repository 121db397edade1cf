package dev.stagewrite.cluster.api;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.exchange.ExchangeLostException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A failure in transferable form.
 *
 * @param loss present if a batch could not read exchange data
 */
public record Failure(ErrorCode code, String message, @Nullable ExchangeLoss loss) {
  /**
   * Exchange data that is gone (rule 16).
   *
   * @param batchIndexes the batches that produced it
   * @param isRecoverable false if running them again does not reproduce it
   */
  public record ExchangeLoss(List<Integer> batchIndexes, boolean isRecoverable) {}

  /** Creates a failure without a loss. */
  public Failure(ErrorCode code, String message) {
    this(code, message, null);
  }

  /** Describes a failure of any type. */
  public static Failure of(Throwable thrown) {
    Throwable failure =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    return new Failure(
        StagewriteException.getCodeOf(failure),
        StagewriteException.describeFailure(failure),
        failure instanceof ExchangeLostException lost
            ? new ExchangeLoss(lost.getBatchIndexes(), lost.isRecoverable())
            : null);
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
