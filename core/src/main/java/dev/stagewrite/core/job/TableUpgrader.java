package dev.stagewrite.core.job;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.table.WriterVersion;

/** Completes the records of a table that only releases before 0.4.0 have written (rule 28). */
public final class TableUpgrader {
  private TableUpgrader() {}

  /**
   * Runs before an update of {@code head}, and sends no request if a later release wrote that head.
   * It creates the second copies of states that earlier releases omitted, and stores each ended
   * state in the current format, so that their {@code repair} and {@code gc} refuse it. Idempotent.
   */
  public static void prepareFirstUpdate(Table table, TableHead head) {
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
}
