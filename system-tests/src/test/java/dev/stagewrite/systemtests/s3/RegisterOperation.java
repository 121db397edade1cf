package dev.stagewrite.systemtests.s3;

import java.util.function.IntPredicate;

/**
 * One recorded request on one key, whose state is the id of its value or {@link #ABSENT}.
 *
 * @param precondition the states in which the request can have had its recorded result
 * @param newState the state that it leaves, or {@link #UNCHANGED}
 * @param endNanos {@link #UNKNOWN_END} if the outcome is unknown: it may take effect at any later
 *     time, or never
 */
record RegisterOperation(
    String description, IntPredicate precondition, int newState, long startNanos, long endNanos) {
  static final int ABSENT = 0;
  static final int UNCHANGED = -1;
  static final long UNKNOWN_END = Long.MAX_VALUE;

  @Override
  public String toString() {
    return startNanos / 1000
        + " to "
        + (endNanos == UNKNOWN_END ? "unknown" : endNanos / 1000)
        + " us: "
        + description;
  }
}
