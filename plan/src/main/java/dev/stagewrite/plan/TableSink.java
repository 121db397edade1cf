package dev.stagewrite.plan;

/**
 * The data files of the job's table.
 *
 * @param fileSizeBytes the file size for which the batches that read an exchange are sized; 0 if
 *     file sizes do not matter
 */
public record TableSink(Arrangement arrangement, long fileSizeBytes) implements StageSink {
  /** Why the rows of the stage's PARTITIONED source are where they are. */
  public enum Arrangement {
    /** The query needs equal keys in one batch. */
    QUERY_KEYS,
    /** They are hashed by table partition. Several batches may divide a large one. */
    TABLE_PARTITIONS,
    /** They are in ranges of the sort order. */
    SORT_RANGES,
    /**
     * There is no such source. The SQL returns the rows of its only scan, unchanged and in order,
     * and each file holds one table partition.
     */
    COPIED_FILES
  }

  /** Creates a sink that does not affect the sizes of batches. */
  public TableSink() {
    this(Arrangement.QUERY_KEYS, 0);
  }
}
