package dev.stagewrite.core.job;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.JobProperties;
import dev.stagewrite.core.table.TableHead;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * A published version, and the rows and files that its job added.
 *
 * @param removedRowCount the rows of the previous version that the job replaced; null if release
 *     0.1.0 published it, or if it replaced whole files of a table with delete files, whose live
 *     rows are unknown
 * @param contentDigest identifies the added rows, in a form that the producer defines; null unless
 *     it stated one
 * @param refresh null unless the job is incremental
 * @param defect what another engine changed during the catalog's commit, if that made the version
 *     wrong (rule 31)
 */
public record CommitResult(
    String jobId,
    long version,
    int batchCount,
    long rowCount,
    long fileCount,
    long sizeBytes,
    @Nullable Long removedRowCount,
    @Nullable String contentDigest,
    @Nullable RefreshReport refresh,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String defect) {
  // A full overwrite has no parent, so Iceberg's deleted-records does not apply to it.
  private static final String REMOVED_ROW_COUNT_PROPERTY = "stagewrite.removed-row-count";
  private static final String BATCH_COUNT_PROPERTY = "stagewrite.batch-count";
  private static final String CONTENT_DIGEST_PROPERTY = "stagewrite.content-digest";

  /** Creates a result without a content digest. */
  public CommitResult(
      String jobId,
      long version,
      int batchCount,
      long rowCount,
      long fileCount,
      long sizeBytes,
      @Nullable Long removedRowCount) {
    this(
        jobId,
        version,
        batchCount,
        rowCount,
        fileCount,
        sizeBytes,
        removedRowCount,
        null,
        null,
        null);
  }

  /** Returns a copy with {@code digest}. */
  public CommitResult withContentDigest(@Nullable String digest) {
    return new CommitResult(
        jobId,
        version,
        batchCount,
        rowCount,
        fileCount,
        sizeBytes,
        removedRowCount,
        digest,
        refresh,
        defect);
  }

  /** Returns a copy with {@code report}. */
  public CommitResult withRefresh(@Nullable RefreshReport report) {
    return new CommitResult(
        jobId,
        version,
        batchCount,
        rowCount,
        fileCount,
        sizeBytes,
        removedRowCount,
        contentDigest,
        report,
        defect);
  }

  /** Returns a copy with the defect {@code description}. */
  public CommitResult withDefect(String description) {
    return new CommitResult(
        jobId,
        version,
        batchCount,
        rowCount,
        fileCount,
        sizeBytes,
        removedRowCount,
        contentDigest,
        refresh,
        description);
  }

  /** Returns the message for a version that has a defect. */
  public Optional<String> describeDefect() {
    return Optional.ofNullable(defect)
        .map(
            description ->
                "Job '%s' was published as version %d, but %s. Roll that version back before you write its rows again"
                    .formatted(jobId, version, description));
  }

  /** Throws CORRUPT_DATA if the version has a defect. */
  public void checkDefect() {
    describeDefect()
        .ifPresent(
            message -> {
              throw StagewriteException.of(ErrorCode.CORRUPT_DATA, "%s", message);
            });
  }

  /** Reads the result from the summary of the job's snapshot. */
  public static CommitResult of(Snapshot snapshot) {
    Function<String, String> property = name -> requireNonNull(snapshot.summary().get(name), name);
    String removedRowCount = snapshot.summary().get(REMOVED_ROW_COUNT_PROPERTY);
    return new CommitResult(
        property.apply(TableHead.JOB_ID_PROPERTY),
        snapshot.sequenceNumber(),
        Integer.parseInt(property.apply(BATCH_COUNT_PROPERTY)),
        Long.parseLong(property.apply("added-records")),
        Long.parseLong(property.apply("added-data-files")),
        Long.parseLong(property.apply("added-files-size")),
        removedRowCount == null ? null : Long.valueOf(removedRowCount),
        snapshot.summary().get(CONTENT_DIGEST_PROPERTY),
        RefreshReport.findInSummary(snapshot.summary()).orElse(null),
        null);
  }

  /** Reads the result of a job of which {@link TableHead#hasPublished} is true. */
  public static CommitResult of(TableHead head, String jobId) {
    String key = TableHead.JOB_PROPERTY_PREFIX + jobId;
    return head.findSnapshotOfJob(jobId)
        .map(CommitResult::of)
        .orElseGet(
            () ->
                Json.decodeTree(
                    new JobProperties(head).findResult(jobId).orElseThrow(),
                    CommitResult.class,
                    key));
  }

  /** Returns the snapshot summary properties that {@link #of} reads. */
  public Map<String, String> toSummary() {
    Map<String, String> summary =
        new HashMap<>(
            Map.of(
                TableHead.JOB_ID_PROPERTY,
                jobId,
                BATCH_COUNT_PROPERTY,
                String.valueOf(batchCount),
                "added-records",
                String.valueOf(rowCount),
                "added-data-files",
                String.valueOf(fileCount),
                "added-files-size",
                String.valueOf(sizeBytes)));
    if (removedRowCount != null) {
      summary.put(REMOVED_ROW_COUNT_PROPERTY, removedRowCount.toString());
    }
    if (contentDigest != null) {
      summary.put(CONTENT_DIGEST_PROPERTY, contentDigest);
    }
    if (refresh != null) {
      summary.putAll(refresh.toSummary());
    }
    return summary;
  }
}
