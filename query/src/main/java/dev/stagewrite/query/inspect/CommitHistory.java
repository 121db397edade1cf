package dev.stagewrite.query.inspect;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.TableHead;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.Snapshot;

/**
 * Detects a committed job that the table's history lacks, as after a store accepted a stale write
 * of the pointer.
 */
final class CommitHistory {
  private CommitHistory() {}

  /**
   * Reports each version that is missing or has two jobs. {@code head} must have been read after
   * {@code states}.
   */
  static void checkHistory(
      Map<String, JobState> states, TableHead head, Consumer<String> problems) {
    Map<Long, String> jobIdsByVersion = new HashMap<>();
    for (Snapshot snapshot : head.metadata().snapshots()) {
      jobIdsByVersion.put(
          snapshot.sequenceNumber(), snapshot.summary().get(TableHead.JOB_ID_PROPERTY));
    }
    long lastVersion = head.metadata().lastSequenceNumber();
    states.forEach(
        (jobId, state) -> {
          CommitResult result = state.result();
          if (result == null) {
            return;
          }
          String owner = jobIdsByVersion.computeIfAbsent(result.version(), version -> jobId);
          if (result.version() > lastVersion || !owner.equals(jobId)) {
            problems.accept(
                "The history is broken: job '"
                    + jobId
                    + "' committed version "
                    + result.version()
                    + ", but "
                    + (result.version() > lastVersion
                        ? "the table ends at version " + lastVersion
                        : "so did job '" + owner + "'"));
          }
        });
  }
}
