package dev.stagewrite.spark.task;

import org.apache.spark.sql.connector.write.WriterCommitMessage;

/**
 * Tells the driver which task attempt processed a partition, and the digest of its rows. Not a
 * record, which Spark's Kryo serializer cannot read.
 */
public final class TaskResult implements WriterCommitMessage {
  private static final long serialVersionUID = 1L;
  private final int batchIndex;
  private final long taskId;
  private final long rowCount;
  private final long hashSum;

  TaskResult(int batchIndex, long taskId, RowHasher rows) {
    this.batchIndex = batchIndex;
    this.taskId = taskId;
    this.rowCount = rows.getRowCount();
    this.hashSum = rows.getHashSum();
  }

  /** Returns a generation that no other attempt has, since a killed one may stage too few rows. */
  public static String formatGeneration(String writeId, long taskId) {
    return writeId + "-" + taskId;
  }

  public int getBatchIndex() {
    return batchIndex;
  }

  public long getTaskId() {
    return taskId;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getHashSum() {
    return hashSum;
  }
}
