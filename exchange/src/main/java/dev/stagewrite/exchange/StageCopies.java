package dev.stagewrite.exchange;

import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.StageKind;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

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
    return new StageCopies(
        // Merged objects are replicated, and have no index.
        stages.getPlan().stages().get(stageIndex).kind() == StageKind.MERGE
            ? Map.of()
            : new ExchangeIndex(stages).readLocations(stageIndex, missingOffsets),
        LocationHint.listReplacements(job, stageIndex));
  }
}
