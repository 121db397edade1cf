package dev.stagewrite.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Keeps a consumer and its variant for hot keys equivalent. A change of only the consumer's SQL
 * would be lost whenever a key is hot, so its role has the hash of the SQL that the variant
 * matches.
 */
public final class HotKeyVariants {
  private HotKeyVariants() {}

  /** Returns {@code stage} as a consumer whose variant computes the rows of its current SQL. */
  public static StagePlan pairWithVariant(StagePlan stage, String name) {
    return stage.withHotKeys(
        new HotKeyRole(
            name, HotKeyRole.Type.CONSUMER, List.of(), List.of(), stage.sql().hashCode()));
  }

  /** Throws if a planned {@code stage} is a consumer whose SQL has changed without its variant. */
  public static void checkPairing(StagePlan stage) {
    PlanDefects.requireValid(
        !stage.hasRole(HotKeyRole.Type.CONSUMER)
            || requireNonNull(stage.hotKeys()).sqlHash() == stage.sql().hashCode(),
        "variant",
        "the SQL of the stage \"%s\" has changed without its variant for hot keys"
            .formatted(stage.description()));
  }

  /** Applies {@code mapper} to the SQL of the selected stages and of their variants. */
  public static List<StagePlan> mapSql(
      List<StagePlan> stages, Predicate<StagePlan> isSelected, UnaryOperator<String> mapper) {
    List<StagePlan> result = new ArrayList<>(stages);
    for (int index = 0; index < stages.size(); index++) {
      StagePlan stage = stages.get(index);
      if (stage.hasRole(HotKeyRole.Type.VARIANT) || !isSelected.test(stage)) {
        continue;
      }
      StagePlan mapped = stage.mapSql(mapper);
      if (stage.hasRole(HotKeyRole.Type.CONSUMER)) {
        checkPairing(stage);
        int variantIndex = findStage(stages, stage, HotKeyRole.Type.VARIANT, index).orElseThrow();
        result.set(variantIndex, stages.get(variantIndex).mapSql(mapper));
        mapped = pairWithVariant(mapped, requireNonNull(stage.hotKeys()).name());
      }
      result.set(index, mapped);
    }
    return result;
  }

  /**
   * Returns the last stage with {@code type} before {@code endIndex} in the plan for hot keys of
   * {@code stage}.
   */
  public static OptionalInt findStage(
      List<StagePlan> stages, StagePlan stage, HotKeyRole.Type type, int endIndex) {
    HotKeyRole role = stage.hotKeys();
    return role == null
        ? OptionalInt.empty()
        : IntStream.range(0, endIndex)
            .filter(index -> stages.get(index).hasRole(type))
            .filter(index -> requireNonNull(stages.get(index).hotKeys()).name().equals(role.name()))
            .max();
  }
}
