package dev.stagewrite.planner.refresh;

/** Ends the planning of a refresh. Its message says why the query must run in full. */
public final class FullRunException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Takes a sentence without its period. */
  public FullRunException(String reason) {
    super(reason);
  }

  public String getReason() {
    return String.valueOf(getMessage());
  }
}
