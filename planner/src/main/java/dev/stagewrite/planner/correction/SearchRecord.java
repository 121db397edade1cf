package dev.stagewrite.planner.correction;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the stage records of a row change are derived from. It is an attachment of the plan, which
 * no worker reads.
 *
 * @param firstStage the index of the stage of the first of {@code steps}
 * @param broadcastPlans what the steps run if the keys or positions are few; any other step before
 *     {@link Step#FIND_ROWS} then has no batch
 * @param keyCount the number of key columns; 0 for a condition or for positions
 * @param sourceStage the stage whose exchange has the keys or positions, if there is one
 * @param resultKeyIds the fields of the key of an upsert
 * @param files the files that can hold a matching row
 */
record SearchRecord(
    int firstStage,
    List<Step> steps,
    Map<Step, StagePlan> broadcastPlans,
    int keyCount,
    @Nullable Integer sourceStage,
    List<Integer> resultKeyIds,
    List<BaseFile> files) {
  private static final String ATTACHMENT_NAME = "row-search";
  private static final RecordFormat<SearchRecord> FORMAT =
      RecordFormat.of(ATTACHMENT_NAME, SearchRecord.class);

  /** The stages of a row change after those of its query, in order. A job has some of them. */
  enum Step {
    HASH_KEYS,
    MERGE_KEYS,
    HASH_BASE_KEYS,
    MERGE_BASE_KEYS,
    CHECK_KEYS,
    HASH_POSITIONS,
    MERGE_POSITIONS,
    FIND_ROWS,
    REMOVE_ROWS,
    REWRITE_FILES
  }

  int getStageIndex(Step step) {
    return firstStage + steps.indexOf(step);
  }

  Map<String, Payload> toAttachment() {
    return Map.of(ATTACHMENT_NAME, Payload.of(FORMAT.encodeRecord(this)));
  }

  static SearchRecord read(Job job) {
    Location location = job.getAttachment(ATTACHMENT_NAME);
    return FORMAT.decodeRecord(job.getTable().getStore().readObject(location), location);
  }
}
