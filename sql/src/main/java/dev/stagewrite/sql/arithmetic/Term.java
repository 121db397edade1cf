package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.SqlExpression;
import org.jspecify.annotations.Nullable;

/**
 * One use of a value.
 *
 * @param expression its SQL at that position; null for one of several columns of a select item
 */
record Term(Origin origin, @Nullable SqlExpression expression) {
  SqlExpression requireExpression() {
    if (expression == null) {
      throw Refusals.createRefusal("a set operation over COLUMNS or an unnested struct");
    }
    return expression;
  }
}
