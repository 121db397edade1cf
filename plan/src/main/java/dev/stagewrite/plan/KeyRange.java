package dev.stagewrite.plan;

import dev.stagewrite.engine.Sql;
import org.jspecify.annotations.Nullable;

/**
 * A half-open range of an integer column. NULL sorts first, so it belongs to the range without a
 * lower bound.
 *
 * @param lowerBound inclusive; null in the first range
 * @param upperBound exclusive; null in the last range
 */
public record KeyRange(String column, @Nullable Long lowerBound, @Nullable Long upperBound) {
  /** Returns a SQL condition that is true for the rows in the range. */
  public String formatCondition() {
    String key = Sql.quoteIdentifier(column);
    String upperCondition = upperBound == null ? "true" : key + " < " + upperBound;
    return lowerBound == null
        ? "(" + upperCondition + " OR " + key + " IS NULL)"
        : key + " >= " + lowerBound + " AND " + upperCondition;
  }
}
