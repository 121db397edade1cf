package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.exchange.IndexGroupId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Turns any number of reports of a missing exchange index group into one rebuild by the
 * coordinator. The job assigns no batch meanwhile (journal/exchange-index-owner.md).
 */
final class IndexRepairs {
  /** The job stops if a group is still unreadable after this many rebuilds. */
  static final int REBUILD_LIMIT = 3;

  private final JobSchedule job;
  private final Set<IndexGroupId> runningIds = new HashSet<>();
  private final Map<IndexGroupId, Rebuilds> rebuildsById = new HashMap<>();

  private record Rebuilds(int count, long lastEndNanos) {}

  IndexRepairs(JobSchedule job) {
    this.job = job;
  }

  boolean isRunning() {
    return !runningIds.isEmpty();
  }

  /** Starts a rebuild, unless {@code reader} may have read the group before the last one ended. */
  void addReport(Delivery reader, IndexGroupId id, String message) {
    Rebuilds earlier = rebuildsById.get(id);
    if ((earlier != null && reader.assignedAtNanos - earlier.lastEndNanos() < 0)
        || !runningIds.add(id)) {
      return;
    }
    if (earlier == null || earlier.count() < REBUILD_LIMIT) {
      job.listener.rebuildIndexGroup(id);
    } else {
      job.listener.failJob(
          new Failure(
              ErrorCode.FAILURE,
              "Job '%s' stopped after %s rebuilds of an exchange index that worker %s cannot read: %s"
                  .formatted(job.plan.job().jobId(), REBUILD_LIMIT, reader.worker.name, message)));
    }
  }

  void finishRebuild(IndexGroupId id, long nowNanos) {
    runningIds.remove(id);
    rebuildsById.merge(
        id,
        new Rebuilds(1, nowNanos),
        (earlier, unused) -> new Rebuilds(earlier.count() + 1, nowNanos));
  }
}
