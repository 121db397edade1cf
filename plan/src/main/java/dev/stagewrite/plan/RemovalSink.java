package dev.stagewrite.plan;

/**
 * Files of the base version that the job replaces. Each row is the {@link #FILE_ID_COLUMN} of a
 * file in the batch's description, and the number of that file's rows that the job deletes or
 * replaces.
 *
 * @param removesAllFiles whether every file in the description is replaced, even without a row
 */
public record RemovalSink(boolean removesAllFiles) implements StageSink {
  /** The BIGINT column of the base version that identifies a row's file within one job. */
  public static final String FILE_ID_COLUMN = "stagewrite_file_id";
}
