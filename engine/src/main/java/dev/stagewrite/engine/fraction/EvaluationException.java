package dev.stagewrite.engine.fraction;

import java.io.PrintWriter;

/**
 * Fails the query that calls a fraction function. The JDBC driver prints the exception's stack
 * trace as the query's error message, so this one prints only its message.
 */
final class EvaluationException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  EvaluationException(String message) {
    super(message, null, false, false);
  }

  @Override
  public void printStackTrace(PrintWriter writer) {
    writer.print(getMessage());
  }
}
