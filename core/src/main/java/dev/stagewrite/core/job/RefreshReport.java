package dev.stagewrite.core.job;

/**
 * How a job of {@code run --incremental} computes its version.
 *
 * @param reason says what is recomputed, and why
 */
public record RefreshReport(Method method, String reason) {
  /** What the job computes. */
  public enum Method {
    /** All rows. */
    FULL,
    /** The rows with the keys that the changes affect. */
    INCREMENTAL,
    /** No row. */
    UNCHANGED
  }
}
