package dev.stagewrite.plan;

/** Where the SQL of a query stage comes from, and how much of its input the stage reads. */
public enum StageKind {
  /** Printed from the planner's operators. */
  OPERATORS,
  /** As {@link #OPERATORS}, but it estimates quantiles, so it may omit parts of its scans. */
  SAMPLE,
  /**
   * Returns the rows of the stage before it, which it combines into fewer and replicated objects.
   * If it has batches, the consumers of that stage read it instead (rule 30).
   */
  MERGE,
  /** The user's whole query, in one batch. */
  UNDIVIDED,
  /** Any other SQL, such as that of a correction. It may contain text of the user. */
  CUSTOM;

  /** Returns whether the SQL may name a column of an input that its scan does not read. */
  public boolean mayNameUnreadColumns() {
    return this == UNDIVIDED || this == CUSTOM;
  }
}
