package dev.stagewrite.sql.relation;

/** A comparison of a column of a join's left input with one of its right input, of equal types. */
public record JoinKey(String leftColumn, String comparison, String rightColumn) {
  /** The comparison under which NULL matches nothing. */
  public static final String EQUAL = "=";

  /** The comparison under which NULL matches NULL. */
  public static final String NOT_DISTINCT = "IS NOT DISTINCT FROM";

  /** Returns whether only equal values match. */
  public boolean isEquality() {
    return comparison.equals(EQUAL) || isNullSafe();
  }

  /** Returns whether NULL matches NULL. */
  public boolean isNullSafe() {
    return comparison.equals(NOT_DISTINCT);
  }

  /** Returns the column of one side. */
  public String getColumn(boolean isLeft) {
    return isLeft ? leftColumn : rightColumn;
  }
}
