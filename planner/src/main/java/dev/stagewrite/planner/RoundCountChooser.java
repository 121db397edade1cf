package dev.stagewrite.planner;

import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.sql.relation.Aggregate;
import java.util.IdentityHashMap;

/** Chooses the minimum number of batches for each slot in a scan that writes an exchange. */
final class RoundCountChooser {
  private final SizingSettings sizing;
  private final IdentityHashMap<Subplan, Double> inlinedBroadcastRowCounts =
      new IdentityHashMap<>();

  RoundCountChooser(SizingSettings sizing) {
    this.sizing = sizing;
  }

  int chooseRoundCount(Subplan subplan) {
    double groupCount =
        subplan.root() instanceof Aggregate aggregate
            ? Math.min(
                subplan.estimate().countGroups(aggregate.keys()),
                subplan.estimate().rowCount() / sizing.slotCount())
            : 0;
    return BatchSizer.chooseMinimumRoundCount(
        subplan.estimateInputBytes(),
        subplan.estimateOutputBytes(),
        groupCount + countBroadcastRows(subplan),
        sizing.slotCount());
  }

  /** Includes the rows of the joins that may take over the batches of {@code subplan}. */
  private double countBroadcastRows(Subplan subplan) {
    return inlinedBroadcastRowCounts.getOrDefault(subplan, 0.0)
        + subplan.sources().stream()
            .filter(source -> source.mode() == ReadMode.WHOLE)
            .mapToDouble(source -> source.estimate().rowCount())
            .sum();
  }

  void recordExpectedBroadcast(Subplan join, JoinOption option) {
    Subplan build = getProducer(join, option.buildView());
    // A filter may keep far fewer rows than estimated.
    boolean mayFit =
        build.estimate().rowCount() < build.estimate().unfilteredRowCount()
            || build.estimateHashTableBytes() < (double) sizing.broadcastLimitBytes();
    if (option.canBroadcast() && mayFit) {
      inlinedBroadcastRowCounts.put(
          getProducer(join, option.probeView()),
          build.estimate().rowCount() + countBroadcastRows(join));
    }
  }

  private static Subplan getProducer(Subplan consumer, String viewName) {
    return consumer.sources().stream()
        .filter(source -> source.viewName().equals(viewName))
        .map(source -> ((Source.StageResult) source).producer().getSubplan())
        .findFirst()
        .orElseThrow();
  }
}
