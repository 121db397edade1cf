package dev.stagewrite.planner.adaptive;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyVariants;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** Gives the stages of a {@link HotKeyRole} the one selection of hot parts that a record has. */
final class HotKeyStages {
  private HotKeyStages() {}

  /** Returns the stage that selects the hot parts of a step or a consumer. */
  static OptionalInt findSelector(QueryPlan plan, int stageIndex) {
    return HotKeyVariants.findStage(
        plan.stages(), plan.stages().get(stageIndex), HotKeyRole.Type.SELECTOR, stageIndex);
  }

  /** Returns the variant of a consumer. */
  static OptionalInt findVariant(QueryPlan plan, int stageIndex) {
    StagePlan stage = plan.stages().get(stageIndex);
    return stage.hasRole(HotKeyRole.Type.CONSUMER)
        ? HotKeyVariants.findStage(plan.stages(), stage, HotKeyRole.Type.VARIANT, stageIndex)
        : OptionalInt.empty();
  }

  /** Returns the decision of a selector, and that of a step if there are no hot parts. */
  static Optional<StageDecision> decideEmptyStage(
      JobStages stages, int stageIndex, Supplier<List<ExchangeRange>> selectHotParts) {
    StagePlan stage = stages.getPlan().stages().get(stageIndex);
    if (stage.hasRole(HotKeyRole.Type.SELECTOR)) {
      // A join that is broadcast has no probe exchange.
      boolean canSelect =
          HotKeyVariants.findStage(
                      stages.getPlan().stages(),
                      stage,
                      HotKeyRole.Type.CONSUMER,
                      stages.getPlan().stages().size())
                  .isPresent()
              && stage.listExchanges().stream()
                  .allMatch(source -> stages.readBatchCount(source.producerStage()) > 0);
      stage = addHotParts(stage, canSelect ? selectHotParts.get() : List.of());
    } else if (!stage.hasRole(HotKeyRole.Type.STEP)
        || !readHotParts(stages, stageIndex).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(StageDecision.of(stage, stageIndex, List.of(), null));
  }

  /** Returns whether a stage is a step or a consumer whose selector has found no hot parts. */
  static boolean isDecidedWithoutSteps(JobStages stages, int stageIndex) {
    return findSelector(stages.getPlan(), stageIndex).isPresent()
        && readHotParts(stages, stageIndex).isEmpty();
  }

  /** Returns a stage as its batches run it, given the record of its selector. */
  static StagePlan applySelection(JobStages stages, int stageIndex) {
    QueryPlan plan = stages.getPlan();
    StagePlan stage = plan.stages().get(stageIndex);
    HotKeyVariants.checkPairing(stage);
    List<ExchangeRange> hotParts = readHotParts(stages, stageIndex);
    if (hotParts.isEmpty() || stage.hasRole(HotKeyRole.Type.STEP)) {
      return hotParts.isEmpty() ? stage : addHotParts(stage, hotParts);
    }
    StagePlan variant = plan.stages().get(findVariant(plan, stageIndex).orElseThrow());
    HotKeyRole role = requireNonNull(variant.hotKeys());
    return new StagePlan(
        stage.kind(),
        variant.sql(),
        stage.description(),
        variant.sources(),
        stage.sink(),
        stage.estimatedInputBytes(),
        stage.estimatedOutputBytes(),
        variant.reproducibility() == stage.reproducibility()
            ? stage.reproducibility()
            : Reproducibility.NONE,
        variant.isOrderSensitive(),
        variant.hints(),
        new HotKeyRole(role.name(), HotKeyRole.Type.CONSUMER, role.groups(), hotParts, 0));
  }

  private static List<ExchangeRange> readHotParts(JobStages stages, int stageIndex) {
    return findSelector(stages.getPlan(), stageIndex).stream()
        .mapToObj(index -> requireNonNull(stages.readDecision(index).plan().hotKeys()).hotParts())
        .findFirst()
        .orElse(List.of());
  }

  private static StagePlan addHotParts(StagePlan stage, List<ExchangeRange> hotParts) {
    HotKeyRole role = requireNonNull(stage.hotKeys());
    return stage.withHotKeys(new HotKeyRole(role.name(), role.type(), role.groups(), hotParts, 0));
  }
}
