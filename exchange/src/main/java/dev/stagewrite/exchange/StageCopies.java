package dev.stagewrite.exchange;

import dev.stagewrite.core.exchange.CachedCopy;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.StageKind;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Where the store says that the exchange objects of a stage are.
 *
 * @param recordedLocations by batch index
 */
public record StageCopies(
    Map<Integer, Location> recordedLocations, List<Replacement> replacements) {
  /** No objects. */
  public static final StageCopies NONE = new StageCopies(Map.of(), List.of());

  /** Reads the copies of a decided stage's batches outside {@code missingOffsets}. */
  public static StageCopies readCopies(Job job, int stageIndex, BitSet missingOffsets) {
    JobStages stages = new JobStages(job);
    if (!(stages.getPlan().stages().get(stageIndex).sink() instanceof ExchangeSink)) {
      return NONE;
    }
    if (stages.getPlan().stages().get(stageIndex).kind() == StageKind.MERGE) {
      // Merged objects outlive their workers, and have no index.
      return new StageCopies(Map.of(), LocationHint.listReplacements(job, stageIndex));
    }
    Map<Integer, Location> recorded =
        new ExchangeIndex(stages, IndexAccess.READ_WRITE).readLocations(stageIndex, missingOffsets);
    Map<Integer, Replacement> replacements = new TreeMap<>();
    LocationHint.listReplacements(job, stageIndex)
        .forEach(hinted -> replacements.put(hinted.batchIndex(), hinted));
    Set<Location> uploaded = listUploadedObjects(job, stageIndex);
    recorded.forEach(
        (index, location) -> {
          Replacement current =
              replacements.getOrDefault(index, new Replacement(index, location, true));
          if (uploaded.contains(current.location())) {
            replacements.put(
                index,
                new Replacement(
                    index,
                    CachedCopy.getStoredLocation(current.location()),
                    current.hasRecordedSegments()));
          }
        });
    return new StageCopies(recorded, List.copyOf(replacements.values()));
  }

  /** Returns the objects of workers' disks that the store has too, unless its listing is stale. */
  private static Set<Location> listUploadedObjects(Job job, int stageIndex) {
    Set<Location> locations = new HashSet<>();
    job.getTable()
        .getStore()
        .forEachPage(
            job.getStageLayout(stageIndex).getExchangePrefix(),
            ObjectStore.Depth.DESCENDANTS,
            page ->
                page.objects()
                    .forEach(
                        object ->
                            CachedCopy.findLocation(object.location()).ifPresent(locations::add)));
    return locations;
  }
}
