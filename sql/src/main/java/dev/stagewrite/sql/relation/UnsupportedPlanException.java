package dev.stagewrite.sql.relation;

/** The plan has a form for which there is no rule, so that part of it must run in one batch. */
public final class UnsupportedPlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code construct} names that form. */
  public UnsupportedPlanException(String construct) {
    super(construct);
  }
}
