package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;

/** Keeps the inventory of a committed job's inputs, with which a repeated id is compared. */
final class InventoryKeeper {
  private InventoryKeeper() {}

  /**
   * Copies the inventory of a committed job of {@code source}, if it has one, next to its state in
   * {@code target}. Idempotent.
   */
  static void keepInventory(Table source, Table target, String jobId, JobState state) {
    String planId = state.planId();
    if (state.result() == null || planId.equals(StateReconciler.UNKNOWN)) {
      return;
    }
    Location copy = target.getLayout().getExpiredInventory(jobId, planId);
    if (target.getStore().headObject(copy).isEmpty()) {
      source
          .getStore()
          .getObject(source.getLayout().getInventory(jobId, planId))
          .or(
              () ->
                  source
                      .getStore()
                      .getObject(source.getLayout().getExpiredInventory(jobId, planId)))
          .ifPresent(
              inventory ->
                  target
                      .getStore()
                      .putObject(
                          copy,
                          Payload.of(inventory.content()).withReserveAccess(),
                          WriteCondition.IF_ABSENT));
    }
  }
}
