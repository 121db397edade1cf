package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Expression;
import java.util.Collections;
import java.util.List;

/**
 * Checks at run time that two scans of a split number its rows identically. Each position that
 * returns to the split has a fingerprint of its row's keys in the first scan, and the batch fails
 * if the row at that position has another one in the second (journal/position-check.md).
 *
 * @param keys columns that both scans have
 * @param fingerprintColumn the column that accompanies the positions
 */
record PositionCheck(List<String> keys, String fingerprintColumn) {
  private static final String FAILURE_SQL =
      "error('Two scans of one split returned different rows at one position')";

  /** One byte suffices, because a missing, added or moved row shifts the rows that follow it. */
  Expression computeFingerprint() {
    return Expression.of(
        "CAST(hash("
            + String.join(", ", Collections.nCopies(keys.size(), "%s"))
            + ") & 255 AS UTINYINT)",
        keys.stream().map(Expression::ofColumn).toArray(Expression[]::new));
  }

  /** Returns a condition that is true or fails, for a row that is joined to its position. */
  Expression createCondition() {
    return Expression.of(
        "CASE WHEN %s = %s THEN true ELSE " + FAILURE_SQL + " END",
        computeFingerprint(),
        Expression.ofColumn(fingerprintColumn));
  }

  /** As above, for a join that may evaluate the condition before it compares the row numbers. */
  Expression createJoinCondition(String leftNumber, String rightNumber) {
    return Expression.of(
        "CASE WHEN %s = %s THEN %s ELSE false END",
        Expression.ofColumn(leftNumber), Expression.ofColumn(rightNumber), createCondition());
  }

  /** Returns whether {@code condition} is one of the conditions above. */
  static boolean isCheck(Expression condition) {
    return condition.getSql().contains(FAILURE_SQL);
  }
}
