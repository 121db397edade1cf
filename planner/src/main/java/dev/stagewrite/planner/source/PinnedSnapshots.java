package dev.stagewrite.planner.source;

import dev.stagewrite.core.job.Job;
import java.util.List;
import java.util.stream.Stream;

/** Finds the versions of Iceberg tables that a job reads. */
public final class PinnedSnapshots {
  private PinnedSnapshots() {}

  /** Returns the snapshot ids of the job's inputs. */
  public static List<Long> listSnapshotIds(Job job) {
    return InputInventory.find(job).stream()
        .flatMap(inventory -> inventory.inputs().values().stream())
        .flatMap(entry -> Stream.ofNullable(entry.snapshotId()))
        .toList();
  }
}
