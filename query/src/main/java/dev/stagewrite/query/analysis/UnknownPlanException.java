package dev.stagewrite.query.analysis;

/** A plan has an operator or a shape outside the allowlist, so nothing is known about it. */
final class UnknownPlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownPlanException(String description) {
    super(description);
  }
}
