package dev.stagewrite.core.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.WriterVersion;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Completes the records of a table that only releases before 0.4.0 have written (rule 28). */
public final class TableUpgrader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableUpgrader.class);

  /** A metadata file can be large. */
  private static final int METADATA_CONCURRENCY = 4;

  private TableUpgrader() {}

  /**
   * Runs before an update of {@code head}, and sends no request if this release wrote that head. It
   * creates the second copies of states that earlier releases omitted, and stores each ended state
   * in the current format, so that their {@code repair} and {@code gc} refuse it. Idempotent.
   */
  public static void prepareFirstUpdate(Table table, TableHead head) {
    completeLostStates(table, head);
    if (!WriterVersion.admitsEarlierReleases(head)) {
      return;
    }
    StateReconciler.completeExpiredStates(table, head);
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            JobStateMachine.listJobIds(table).stream().filter(TableLayout::isJobId).toList(),
            jobId -> new JobStateMachine(table, jobId).upgradeEndedState());
  }

  /**
   * Creates the second copy for each job that an earlier release expired, whose state is lost, and
   * whose snapshot a file of the metadata log still has. Release 0.4.0 omitted this, but copied the
   * states that it expired itself, so its own files are not read. Idempotent.
   */
  static void completeLostStates(Table table, TableHead head) {
    if (head.isInCatalog()
        || head.pointerValue().endsWith(WriterVersion.POINTER_SUFFIX)
        || head.metadata().snapshots().size() == head.metadata().lastSequenceNumber()) {
      return;
    }
    Map<String, Snapshot> expiredSnapshots = new ConcurrentSkipListMap<>();
    table
        .getEnvironment()
        .parallelism()
        .limitTo(METADATA_CONCURRENCY)
        .forEach(
            head.metadata().previousFiles(),
            entry ->
                table
                    .getLayout()
                    .findPointerValue(table.locateFile(entry.file()))
                    .filter(value -> !WriterVersion.hasVersion(value))
                    .flatMap(value -> findEarlierHead(table, head, value))
                    .stream()
                    .flatMap(earlier -> earlier.metadata().snapshots().stream())
                    .filter(snapshot -> head.metadata().snapshot(snapshot.snapshotId()) == null)
                    .forEach(
                        snapshot ->
                            expiredSnapshots.put(CommitResult.of(snapshot).jobId(), snapshot)));
    expiredSnapshots.keySet().removeIf(head::hasPublished);
    expiredSnapshots
        .keySet()
        .removeAll(JobStateMachine.findStates(table, expiredSnapshots.keySet()).keySet());
    expiredSnapshots.forEach(
        (jobId, snapshot) -> {
          if (table.getStore().headObject(table.getLayout().getExpiredState(jobId)).isEmpty()) {
            new StateReconciler(table, jobId)
                .writeExpiredState(
                    StateReconciler.createUnknownState(snapshot.timestampMillis()),
                    CommitResult.of(snapshot),
                    head);
          }
        });
  }

  /** A table that release 0.4.0 has updated stays writable, so its corrupt file counts as lost. */
  private static Optional<TableHead> findEarlierHead(Table table, TableHead head, String value) {
    try {
      return new PointerHistory(table).findHead(value);
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA || WriterVersion.admitsEarlierReleases(head)) {
        throw e;
      }
      LOGGER.warn(
          "table={} has a corrupt file in its metadata log: {}",
          table.getLocation(),
          e.getMessage());
      return Optional.empty();
    }
  }
}
