package dev.stagewrite.plan;

import dev.stagewrite.core.table.DeletionVector;
import java.util.Map;

/**
 * The rows of the base version that a job matches. Each row of the stage's SQL is the {@link
 * #FILE_ID_COLUMN} and the position of one, as BIGINT values that are not NULL. One batch must have
 * all positions of a file.
 */
public record PositionSink() implements StageSink {
  /** The BIGINT column of the base version that identifies a row's file within one job. */
  public static final String FILE_ID_COLUMN = "stagewrite_file_id";

  /** The {@code producer} of a batch's fragment record. */
  public record Positions(Map<String, DeletionVector> vectorsByFileId) {}
}
