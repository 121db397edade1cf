package dev.stagewrite.planner.correction;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.engine.Column;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the stage records of an upsert, a delete or an overwrite with a condition are derived from.
 * It is an attachment of the plan, which no worker reads.
 *
 * @param firstStage the index of the first of {@link CorrectionStages#defineStages}
 * @param condition selects the rows to remove; null for an upsert
 * @param keys the key columns of an upsert, with their types after the job
 * @param rewrittenColumns the columns of the base version that a rewrite reads
 * @param selectList converts a row of the base version to the job's schema
 * @param orderByClause the table's sort order within each partition; empty if it has none
 * @param files the files that can hold a matching row
 */
public record Correction(
    int firstStage,
    @Nullable RowCondition condition,
    List<Column> keys,
    List<String> rewrittenColumns,
    String selectList,
    String orderByClause,
    List<BaseFile> files) {
  private static final String ATTACHMENT_NAME = "correction";
  private static final RecordFormat<Correction> FORMAT =
      RecordFormat.of(ATTACHMENT_NAME, Correction.class);

  /** Returns this record as an attachment of a job's definition. */
  public Map<String, Payload> toAttachment() {
    return Map.of(ATTACHMENT_NAME, Payload.of(FORMAT.encodeRecord(this)));
  }

  static Correction read(Job job) {
    Location location = job.getAttachment(ATTACHMENT_NAME);
    return FORMAT.decodeRecord(job.getTable().getStore().readObject(location), location);
  }
}
