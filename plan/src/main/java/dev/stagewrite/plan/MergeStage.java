package dev.stagewrite.plan;

import java.util.ArrayList;
import java.util.List;

/** Plans a stage of the kind MERGE, which must directly follow its producer. */
public final class MergeStage {
  private static final String VIEW_NAME = "unmerged_rows";

  private MergeStage() {}

  /**
   * Returns the stage that merges the exchange of {@code producer}, which has {@code
   * producerStage}.
   */
  public static StagePlan createStage(StagePlan producer, int producerStage) {
    ExchangeSink sink = (ExchangeSink) producer.sink();
    List<StageSource> sources = new ArrayList<>();
    sources.add(
        new ExchangeSource(
            VIEW_NAME,
            producerStage,
            sink.keyColumns().isEmpty() ? ReadMode.SPLIT : ReadMode.PARTITIONED));
    RangePartitioning ranges = sink.ranges();
    if (ranges != null) {
      producer.listExchanges(ReadMode.WHOLE).stream()
          .filter(source -> ranges.quantilesSql().contains(source.viewName()))
          .forEach(sources::add);
    }
    return new StagePlan(
        StageKind.MERGE,
        "FROM " + VIEW_NAME,
        "merge the exchange, if it is large",
        List.copyOf(sources),
        sink,
        producer.estimatedOutputBytes(),
        producer.estimatedOutputBytes(),
        // Its objects have several copies, so a loss does not reach the stages before it.
        Reproducibility.NONE,
        /* isOrderSensitive= */ true,
        StageHints.NONE);
  }
}
