package dev.stagewrite.plan;

import dev.stagewrite.core.StagewriteException;

/** Creates the error of a plan checker. */
public final class PlanDefects {
  private PlanDefects() {}

  /** Throws unless {@code isValid}. The message has {@code checkName} and {@code reason}. */
  public static void requireValid(boolean isValid, String checkName, String reason) {
    if (!isValid) {
      throw StagewriteException.ofInvalidInput(
          "The query's plan fails the %s check, so it does not run: %s", checkName, reason);
    }
  }
}
