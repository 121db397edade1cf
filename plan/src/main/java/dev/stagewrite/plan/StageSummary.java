package dev.stagewrite.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query stage as the commands show it.
 *
 * @param sink {@code table}, {@code positions}, {@code removed rows}, or {@code exchange} with the
 *     number of its partitions
 * @param dependencies the stages that must be staged before this one can run
 * @param batchCount null until the stage record has decided it
 */
public record StageSummary(
    int index,
    String description,
    List<SourceSummary> sources,
    String sink,
    List<Integer> dependencies,
    long estimatedInputBytes,
    long estimatedOutputBytes,
    int firstBatchIndex,
    @Nullable Integer batchCount) {

  /** An input, or else the result of an earlier stage. */
  public record SourceSummary(@Nullable String input, @Nullable Integer stage, ReadMode mode) {}

  /** Returns the summary of the stage at {@code index} of {@code plan}. */
  public static StageSummary of(
      QueryPlan plan,
      int index,
      List<Integer> dependencies,
      int firstBatchIndex,
      @Nullable Integer batchCount) {
    StagePlan stage = plan.stages().get(index);
    List<SourceSummary> sources =
        stage.sources().stream()
            .map(
                source ->
                    source instanceof ScanSource scan
                        ? new SourceSummary(scan.inputName(), null, source.mode())
                        : new SourceSummary(
                            null, ((ExchangeSource) source).producerStage(), source.mode()))
            .toList();
    String sink =
        stage.sink() instanceof ExchangeSink exchange
            ? "exchange"
                + (exchange.keyColumns().isEmpty()
                    ? ""
                    : " of " + exchange.partitionCount() + " partitions")
            : stage.sink() instanceof RemovalSink
                ? "removed rows"
                : stage.sink() instanceof PositionSink
                    ? "positions"
                    : stage.sink() instanceof StateSink ? "refresh state" : "table";
    return new StageSummary(
        index,
        stage.description(),
        sources,
        sink,
        dependencies,
        stage.estimatedInputBytes(),
        stage.estimatedOutputBytes(),
        firstBatchIndex,
        batchCount);
  }
}
