package dev.stagewrite.query.arithmetic;

import dev.stagewrite.core.StagewriteException;

/** The error for a query whose exact values cannot be computed. */
final class Refusals {
  private Refusals() {}

  static StagewriteException createRefusal(String construct) {
    return StagewriteException.ofInvalidInput(
        "Cannot keep a quotient or average exact through %s. Cast it to DECIMAL before that, as in (amount / 3)::DECIMAL(38, 18), or to DOUBLE for floating-point arithmetic (see docs/money.md)",
        construct);
  }
}
