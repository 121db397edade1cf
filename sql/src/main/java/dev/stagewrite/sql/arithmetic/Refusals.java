package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.core.StagewriteException;

/** The errors for a query whose exact values cannot be computed. */
final class Refusals {
  private Refusals() {}

  static StagewriteException createScaleRefusal(int sourceScale, int targetScale) {
    return StagewriteException.ofInvalidInput(
        "DuckDB would round a DECIMAL with scale %d to the scale %d of a value that it is combined with. Cast that value to DECIMAL(38, %d), or round explicitly (see docs/money.md)",
        sourceScale, targetScale, sourceScale);
  }

  static StagewriteException createRefusal(String construct) {
    return StagewriteException.ofInvalidInput(
        "Cannot keep a quotient or average exact through %s. Cast it to DECIMAL before that, as in (amount / 3)::DECIMAL(38, 18), or to DOUBLE for floating-point arithmetic (see docs/money.md)",
        construct);
  }
}
