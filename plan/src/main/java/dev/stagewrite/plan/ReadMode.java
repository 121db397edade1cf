package dev.stagewrite.plan;

/** How the rows of a source reach the batches of a query stage. */
public enum ReadMode {
  /** Every batch sees all rows, in the same order. */
  WHOLE,
  /** Each row goes to one batch, and the batches in index order see the rows in source order. */
  SPLIT,
  /** Rows with equal keys, of all PARTITIONED sources of the stage, meet in one batch. */
  PARTITIONED,
  /**
   * The key of the rows is a {@link BatchInput#splitId}. A batch that reads that split of a scan
   * sees them, and possibly others.
   */
  BY_SPLIT
}
