package dev.stagewrite.sql.relation;

/** The join types of DuckDB's {@code JOIN BY (TYPE ...)}. */
public enum JoinType {
  INNER,
  LEFT,
  RIGHT,
  FULL,
  SEMI,
  ANTI,
  /** Adds to each left row whether it has a match, as {@code IN} does. */
  MARK,
  /** A left join that fails on a second match, as a scalar subquery does. */
  SINGLE,
  RIGHT_SEMI,
  RIGHT_ANTI;

  /** Returns whether the result has the columns of one side. */
  public boolean returnsSide(boolean isLeft) {
    return isLeft
        ? this != RIGHT_SEMI && this != RIGHT_ANTI
        : this != SEMI && this != ANTI && this != MARK;
  }

  /** Returns whether the result can have NULL in place of a row of one side. */
  public boolean extendsWithNulls(boolean isLeft) {
    return this == FULL || (isLeft ? this == RIGHT : this == LEFT || this == SINGLE);
  }

  /** Returns whether a row of one side without a match affects the result. */
  public boolean needsUnmatchedRows(boolean isLeft) {
    return this == MARK || this == (isLeft ? ANTI : RIGHT_ANTI) || extendsWithNulls(!isLeft);
  }

  /**
   * Returns whether one side may be divided in any way, if each part sees all of the other side.
   */
  public boolean canDivideSide(boolean isLeft) {
    return returnsSide(isLeft) && !extendsWithNulls(isLeft);
  }
}
