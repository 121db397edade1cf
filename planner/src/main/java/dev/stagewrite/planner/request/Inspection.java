package dev.stagewrite.planner.request;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.VersionChecker;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The table version that a check, a {@code query} or a verification reads. On a cluster it runs as
 * a job of that table which is never committed. A request without SQL is a verification.
 *
 * @param metadataFile null unless the version is not published
 * @param version null for the current version of the metadata, and 0 for none
 * @param snapshotId pins the snapshot, since two can have one version; null to select by {@code
 *     version}
 * @param jobId the job whose result is {@code t}, and whose inputs are visible; null if {@code t}
 *     is the whole version
 * @param baseVersion the version that is visible as {@code base} beside a job's result
 * @param rowLimit the most rows to return, or {@link #NO_ROW_LIMIT}
 */
public record Inspection(
    @Nullable Location metadataFile,
    @Nullable Long version,
    @Nullable Long snapshotId,
    @Nullable String jobId,
    long baseVersion,
    int rowLimit) {
  /** The limit of a result that is streamed. */
  public static final int NO_ROW_LIMIT = Integer.MAX_VALUE;

  /** Refuses a negative limit. */
  public Inspection {
    if (rowLimit < 0) {
      throw StagewriteException.ofInvalidInput(
          "The row limit must not be negative, but is %d", rowLimit);
    }
  }

  /** Returns the inspection of a published version. */
  public static Inspection ofVersion(long version, int rowLimit) {
    return new Inspection(null, version, null, null, 0, rowLimit);
  }

  /** Returns the inspection of a published snapshot. */
  public static Inspection ofSnapshot(
      Snapshot snapshot, @Nullable String jobId, long baseVersion, int rowLimit) {
    long version = snapshot.sequenceNumber();
    // Version 0 would mean no table, and is the number of every snapshot of format version 1.
    return new Inspection(
        null, version == 0 ? null : version, snapshot.snapshotId(), jobId, baseVersion, rowLimit);
  }

  /**
   * Returns the inspection of a retained version of {@code table}, or of its current snapshot if
   * {@code version} is null.
   */
  public static Inspection ofTable(Table table, @Nullable Long version, int rowLimit) {
    return ofSnapshot(
        new PointerHistory(table).loadCheckedHead().getSnapshot(version), null, 0, rowLimit);
  }

  /** Returns an inspection that reads only the inputs of its request, and not its table. */
  public static Inspection ofInputs(int rowLimit) {
    return ofVersion(0, rowLimit);
  }

  /** Returns the inspection of the version that a job would publish. */
  public static Inspection ofProposal(
      String jobId, VersionChecker.Proposal proposal, int rowLimit) {
    return new Inspection(
        proposal.metadataFile(), null, null, jobId, proposal.baseVersion(), rowLimit);
  }

  /** Returns a request with a new job id. */
  public QueryRequest toRequest(Table table, String sql) {
    return QueryRequest.of(
            TableLayout.INSPECTION_JOB_PREFIX + table.getEnvironment().generateUuid(),
            table.getLocation(),
            sql,
            Map.of())
        .withInspection(this);
  }
}
