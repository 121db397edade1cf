package dev.stagewrite.core.job;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.TableHead;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;

/** A published version, and the rows and files that its job added. */
public record CommitResult(
    String jobId, long version, int batchCount, long rowCount, long fileCount, long sizeBytes) {
  private static final String BATCH_COUNT_PROPERTY = "stagewrite.batch-count";

  /** Reads the result from the summary of the job's snapshot. */
  public static CommitResult of(Snapshot snapshot) {
    Function<String, String> property = name -> requireNonNull(snapshot.summary().get(name), name);
    return new CommitResult(
        property.apply(TableHead.JOB_ID_PROPERTY),
        snapshot.sequenceNumber(),
        Integer.parseInt(property.apply(BATCH_COUNT_PROPERTY)),
        Long.parseLong(property.apply("added-records")),
        Long.parseLong(property.apply("added-data-files")),
        Long.parseLong(property.apply("added-files-size")));
  }

  /** Returns the snapshot summary properties that {@link #of} reads. */
  public Map<String, String> toSummary() {
    return Map.of(
        TableHead.JOB_ID_PROPERTY,
        jobId,
        BATCH_COUNT_PROPERTY,
        String.valueOf(batchCount),
        "added-records",
        String.valueOf(rowCount),
        "added-data-files",
        String.valueOf(fileCount),
        "added-files-size",
        String.valueOf(sizeBytes));
  }
}
