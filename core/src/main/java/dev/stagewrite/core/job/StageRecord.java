package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.storage.RecordFormat;

/**
 * The choices for one generation of a stage that were made while the job ran. Create-only.
 *
 * @param batchCount from 0 to the stage's {@code reservedBatchCount}
 * @param producer the producer's other choices; the protocol only stores them
 */
public record StageRecord(int batchCount, JsonNode producer) {
  public static final RecordFormat<StageRecord> FORMAT =
      RecordFormat.of("stage", StageRecord.class);
}
