package dev.stagewrite.plan;

/** What all attempts of a batch are known to have in common, given the same input. */
public enum Reproducibility {
  /** Attempts may return different rows. */
  NONE,
  /** Attempts return the same rows in any order, and no consumer depends on that order. */
  SAME_ROWS,
  /** Attempts return the same rows in the same order. */
  SAME_ORDER
}
