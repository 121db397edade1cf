package dev.stagewrite.sql.syntax;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Optional;
import java.util.function.Supplier;

/** Runs tasks for which invalid SQL is an expected result. */
public final class InvalidInputs {
  private InvalidInputs() {}

  /** Returns the result of {@code task}, or empty if it fails with {@code INVALID_INPUT}. */
  public static <T> Optional<T> tryCompute(Supplier<T> task) {
    try {
      return Optional.of(task.get());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
