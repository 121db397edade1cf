package dev.stagewrite.cluster.exchange;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.StageRetention;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import java.util.HashSet;
import java.util.Set;

/** What a worker's active coordinator has said about the exchange files of stages. Thread-safe. */
public final class StageRetentions {
  private final Set<ExchangeDirectory.Owner> retainedStages = new HashSet<>();
  private final Set<ExchangeDirectory.Owner> releasedStages = new HashSet<>();
  private boolean isUnreachable;

  /** Takes a message of the active coordinator. */
  public synchronized void applyMessage(CoordinatorMessage message) {
    isUnreachable |= Boolean.TRUE.equals(message.isUnreachable());
    for (StageRetention retention : message.retentions()) {
      if (retention.isReleased()) {
        retainedStages.remove(retention.stage());
        releasedStages.add(retention.stage());
      } else {
        retainedStages.add(retention.stage());
      }
    }
    for (PlanKey plan : message.endedPlans()) {
      retainedStages.removeIf(stage -> plan.job().equals(new JobKey(stage.table(), stage.jobId())));
    }
  }

  /** Call it when the active coordinator or its connection changes, which can lose a release. */
  public synchronized void clearRetainedStages() {
    retainedStages.clear();
  }

  /** Returns whether the coordinator will announce the stage's release. */
  synchronized boolean isRetained(ExchangeDirectory.Owner stage) {
    return retainedStages.contains(stage);
  }

  /** Returns whether a reader has failed to reach this worker since the previous call. */
  synchronized boolean pollUnreachableReport() {
    boolean wasUnreachable = isUnreachable;
    isUnreachable = false;
    return wasUnreachable;
  }

  /** Returns the stages that were released since the previous call. */
  synchronized Set<ExchangeDirectory.Owner> drainReleasedStages() {
    Set<ExchangeDirectory.Owner> stages = Set.copyOf(releasedStages);
    releasedStages.clear();
    return stages;
  }
}
