package dev.stagewrite.core.commit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.PlannedBase;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.Tombstone;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** A commit to a table whose pointer is an object, and which only Stagewrite writes. */
record PathTableChange(Job job) implements TableChange {
  /**
   * Refuses a later table at the location, and a lost or restored pointer that no pointer record
   * reveals, as in release 0.1.0.
   */
  @Override
  public void checkHead(@Nullable TableHead head) {
    PlannedBase base = job.getPlan().base();
    if (base != null
        && (head == null
            ? job.getTable().getLastNumber(null) > 0
            : !head.metadata().uuid().equals(base.tableUuid()))) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Commit of job '%s' refused: it was planned on the table with tableUuid=%s, which was dropped. %s",
          job.getId(),
          base.tableUuid(),
          Job.RESTART_ADVICE);
    }
    long plannedVersion = job.getPlan().baseVersion();
    if (head == null && plannedVersion > 0) {
      throw job.getTable()
          .describeContradiction(
              "the version pointer is missing, although job '"
                  + job.getId()
                  + "' was planned on version "
                  + plannedVersion);
    }
    if (head != null && plannedVersion > 0 && job.hasUnpinnedPlan() && mayBeLaterTable(head)) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Commit of job '%s' refused: an earlier release planned it on version %d of a table that may have been dropped since. %s",
          job.getId(),
          plannedVersion,
          Job.RESTART_ADVICE);
    }
    new PointerHistory(job.getTable()).checkHead(Optional.ofNullable(head));
  }

  /** A query's session starts after its head was read, so the table had a snapshot by then. */
  private boolean mayBeLaterTable(TableHead head) {
    JsonNode startMillis = job.getPlan().producer().path("session").path("nowMillis");
    return startMillis.isNumber()
        && head.metadata().snapshots().stream()
            .allMatch(snapshot -> snapshot.timestampMillis() > startMillis.longValue())
        && Tombstone.read(job.getTable()).lastPointerNumber() > 0;
  }

  @Override
  public @Nullable Snapshot findParent(TableHead head) {
    return job.getPlan().mode() == WriteMode.OVERWRITE ? null : head.metadata().currentSnapshot();
  }

  @Override
  public @Nullable Long countReplacedRows(Snapshot current, RowBalance balance) {
    return SnapshotFiles.findLiveRowCount(current);
  }

  @Override
  public boolean guardsProperties() {
    return true;
  }

  @Override
  public boolean inheritsSnapshotIds() {
    return true;
  }

  @Override
  public void recordUpdate(PointerUpdate update) {
    job.getTable().createPointerRecord(update.pointerValue());
  }
}
