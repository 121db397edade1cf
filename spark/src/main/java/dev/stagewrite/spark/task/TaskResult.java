package dev.stagewrite.spark.task;

import org.apache.spark.sql.connector.write.WriterCommitMessage;

/** Tells the driver that a batch is staged under the generation of {@code stageAttempt}. */
public record TaskResult(int batchIndex, long taskId, int stageAttempt)
    implements WriterCommitMessage {
  /** Returns the generation within which all attempts of a partition have the same input. */
  public static String formatGeneration(String writeId, int stageAttempt) {
    return writeId + "-" + stageAttempt;
  }
}
