package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.function.Supplier;

/** Ends the planning of a refresh. Its message says why the query must run in full. */
public final class FullRunException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Takes a sentence without its period. */
  public FullRunException(String reason) {
    super(reason);
  }

  /**
   * Runs {@code step}. The full run has been planned, so a refusal can only concern the refresh.
   */
  public static <T> T convertRefusal(Supplier<T> step) {
    try {
      return step.get();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      throw new FullRunException(
          "The refresh cannot be planned: "
              + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  public String getReason() {
    return String.valueOf(getMessage());
  }
}
