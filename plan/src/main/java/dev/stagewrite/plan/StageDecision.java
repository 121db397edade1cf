package dev.stagewrite.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code producer} of a query stage's record. If the record has no batches, the stage's
 * consumer runs this decision's batches, with {@code plan} as a part of its own query.
 *
 * @param plan the stage as its batches run it, which replaces that of the {@link QueryPlan}
 * @param scanStage the stage whose batch descriptions in the plan are those of the first batches
 * @param exchangeBatches the batches that follow those, unless they are in {@code packedBatches}
 * @param packedBatches the chunks of a {@link PackedBatches}
 * @param keyFilterStage the stage with the build side of this stage's consumer, if rows whose keys
 *     it lacks are dropped
 */
public record StageDecision(
    StagePlan plan,
    int scanStage,
    List<BatchDescription> exchangeBatches,
    @Nullable List<byte[]> packedBatches,
    @Nullable Integer keyFilterStage) {
  /** Creates a decision, which packs {@code batches} if they are many. */
  public static StageDecision of(
      StagePlan plan,
      int scanStage,
      List<BatchDescription> batches,
      @Nullable Integer keyFilterStage) {
    return batches.size() <= PackedBatches.CHUNK_SIZE
        ? new StageDecision(plan, scanStage, batches, null, keyFilterStage)
        : new StageDecision(
            plan, scanStage, List.of(), PackedBatches.encodeChunks(batches), keyFilterStage);
  }

  /** Returns the batches that follow those of the plan, in either form. */
  public List<BatchDescription> listExchangeBatches() {
    return packedBatches == null ? exchangeBatches : new PackedBatches(packedBatches);
  }
}
