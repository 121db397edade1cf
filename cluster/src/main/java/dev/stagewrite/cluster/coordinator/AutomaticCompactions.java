package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.TableHead;
import java.util.stream.Stream;

/** Recognizes the compactions that a cluster starts by itself. */
public final class AutomaticCompactions {
  public static final String JOB_ID_PREFIX = "stagewrite-maintenance-";

  private AutomaticCompactions() {}

  public static boolean isAutomatic(String jobId) {
    return jobId.startsWith(JOB_ID_PREFIX);
  }

  /** Returns whether one was published after the base version of {@code job}, a user's job. */
  static boolean hasOvertaken(Job job) {
    return !isAutomatic(job.getId())
        && job.getTable().findHead().stream()
            .flatMap(head -> head.metadata().snapshots().stream())
            .filter(snapshot -> snapshot.sequenceNumber() > job.getPlan().baseVersion())
            .flatMap(snapshot -> Stream.ofNullable(snapshot.summary()))
            .anyMatch(summary -> isAutomatic(summary.getOrDefault(TableHead.JOB_ID_PROPERTY, "")));
  }
}
