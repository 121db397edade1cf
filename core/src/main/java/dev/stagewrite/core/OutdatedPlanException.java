package dev.stagewrite.core;

import java.util.Objects;
import java.util.stream.Stream;

/**
 * Refuses to resume an open job, because a view, a macro or an input has changed since its
 * planning. The job has published nothing, so a client may stage its statement again.
 */
public final class OutdatedPlanException extends StagewriteException {
  private static final long serialVersionUID = 1L;

  /** Creates an exception with the code {@link ErrorCode#INVALID_INPUT}. */
  public OutdatedPlanException(String message) {
    super(ErrorCode.INVALID_INPUT, message, null);
  }

  /** Returns whether {@code failure} is this refusal, or wraps it and has kept its code. */
  public static boolean isOutdatedPlan(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .takeWhile(cause -> getCodeOf(cause) == ErrorCode.INVALID_INPUT)
        .anyMatch(OutdatedPlanException.class::isInstance);
  }
}
