package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.OutdatedPlanException;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.exchange.ExchangeLostException;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.exchange.MissingIndexException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A failure in transferable form.
 *
 * @param loss present if a batch could not read exchange data
 * @param missingIndex present if a batch could not read that group of an exchange index
 * @param isPlanOutdated whether it is an {@link OutdatedPlanException}
 */
public record Failure(
    ErrorCode code,
    String message,
    @Nullable ExchangeLoss loss,
    @Nullable IndexGroupId missingIndex,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean isPlanOutdated) {
  private static final int MAXIMUM_MESSAGE_LENGTH = 65_536;

  /**
   * Exchange data that is gone (rule 16).
   *
   * @param batchIndexes the batches that produced it
   * @param isRecoverable false if running them again does not reproduce it
   */
  public record ExchangeLoss(List<Integer> batchIndexes, boolean isRecoverable) {}

  /** Omits the middle of a long {@code message}, which can quote a value of any size. */
  public Failure {
    // A node or client of release 0.4.0 cannot decode this code.
    code = code == ErrorCode.ACCESS_DENIED ? ErrorCode.FAILURE : code;
    // JSON from another program may have no message.
    message = Objects.requireNonNullElse(message, "");
    if (message.length() > MAXIMUM_MESSAGE_LENGTH) {
      int retainedCount = MAXIMUM_MESSAGE_LENGTH / 8;
      int start = message.offsetByCodePoints(0, retainedCount);
      int end = message.offsetByCodePoints(message.length(), -retainedCount);
      message =
          message.substring(0, start)
              + "["
              + message.codePointCount(start, end)
              + " characters omitted]"
              + message.substring(end);
    }
  }

  /** Creates a failure without a missing index. */
  public Failure(ErrorCode code, String message, @Nullable ExchangeLoss loss) {
    this(code, message, loss, null, false);
  }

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
            : null,
        failure instanceof MissingIndexException missing ? missing.getGroupId() : null,
        OutdatedPlanException.isOutdatedPlan(failure));
  }

  /** Returns an exception with this code and message. */
  public StagewriteException toException() {
    return isPlanOutdated
        ? new OutdatedPlanException(message)
        : new StagewriteException(code, message, null);
  }

  /** Returns the message without line breaks, for a log. */
  public String toSingleLine() {
    return message.replaceAll("\\s*\\R\\s*", " ");
  }

  /**
   * Returns an abort with the {@code earlier} failure of its job, and any other failure unchanged.
   */
  public Failure addCause(@Nullable Failure earlier) {
    return code == ErrorCode.JOB_ABORTED && earlier != null && earlier.code != ErrorCode.JOB_ABORTED
        ? new Failure(code, message + ". It had failed: " + earlier.message)
        : this;
  }
}
