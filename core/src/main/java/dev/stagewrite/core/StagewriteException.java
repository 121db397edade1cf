package dev.stagewrite.core;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An operational failure. Callers branch on {@link #getCode()}, never on the message. */
public class StagewriteException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private final ErrorCode code;

  public StagewriteException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Creates an exception with a formatted message. */
  @FormatMethod
  public static StagewriteException of(
      ErrorCode code, String format, @Nullable Object... arguments) {
    return new StagewriteException(code, String.format(Locale.ROOT, format, arguments), null);
  }

  /** Creates an {@link ErrorCode#INVALID_INPUT} exception with a formatted message. */
  @FormatMethod
  public static StagewriteException ofInvalidInput(String format, @Nullable Object... arguments) {
    return of(ErrorCode.INVALID_INPUT, format, arguments);
  }

  /** Returns the code of a failure of any type. */
  public static ErrorCode getCodeOf(Throwable failure) {
    return failure instanceof StagewriteException known ? known.code : ErrorCode.FAILURE;
  }

  /** Returns a one-line description of a failure of any type. */
  public static String describeFailure(Throwable failure) {
    return failure instanceof StagewriteException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  public ErrorCode getCode() {
    return code;
  }
}
