package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.Arrays;

/**
 * States that a job had no garbage after its attempts had ended. Cleanup of the table lists the
 * job's objects again only once its references change.
 *
 * @param fingerprint the {@link ReferencedFiles#getFingerprint} at that time
 */
record CleanupRecord(long fingerprint) {
  /** A job can run until its deadline, and a zombie attempt for hours more. */
  static final Duration DELAY = Duration.ofDays(1);

  private static final RecordFormat<CleanupRecord> FORMAT =
      RecordFormat.of("cleanup", CleanupRecord.class);

  private static Location getLocation(Table table, String jobId) {
    return table.getLayout().getJobPrefix(jobId).resolve("cleanup");
  }

  /** Returns whether the job has this record. A damaged one is merely a different one. */
  boolean isStored(Table table, String jobId) {
    return table
        .getStore()
        .getObject(getLocation(table, jobId))
        .filter(object -> Arrays.equals(object.content(), FORMAT.encodeRecord(this)))
        .isPresent();
  }

  void writeRecord(Table table, String jobId) {
    table
        .getStore()
        .putObject(
            getLocation(table, jobId),
            Payload.of(FORMAT.encodeRecord(this)).withReserveAccess(),
            WriteCondition.IF_ABSENT);
  }
}
