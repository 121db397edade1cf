package dev.stagewrite.core.exchange;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows about lost exchange data. It only saves time: readers verify all data.
 *
 * @param lostInstanceIds all workers whose objects are lost, and the {@link #markUploads mark} of
 *     each that had uploaded some; null if they have not changed
 * @param replacements those since the previous update
 * @param adopters the workers that serve stored objects; null if they have not changed
 */
public record LossUpdate(
    @Nullable Set<String> lostInstanceIds,
    List<Replacement> replacements,
    @Nullable List<WorkerAddress> adopters) {
  /** Creates an update that keeps the adopters. */
  public LossUpdate(@Nullable Set<String> lostInstanceIds, List<Replacement> replacements) {
    this(lostInstanceIds, replacements, null);
  }

  /**
   * Returns the entry of {@code lostInstanceIds} that sends the readers of a worker's objects to
   * the store. It is no property of its own, which a worker of release 0.3.0 would refuse.
   */
  public static String markUploads(String instanceId) {
    return instanceId + CachedCopy.SUFFIX;
  }

  /** Returns how many of {@code lostInstanceIds} have left without uploading anything. */
  public static long countAbruptLosses(Set<String> lostInstanceIds) {
    return lostInstanceIds.stream()
        .filter(id -> !id.endsWith(CachedCopy.SUFFIX) && !lostInstanceIds.contains(markUploads(id)))
        .count();
  }
}
