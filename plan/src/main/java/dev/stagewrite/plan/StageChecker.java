package dev.stagewrite.plan;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Checks one stored query stage against the stages that it reads. It uses only the stored types, so
 * it applies to a plan and to a stage record, whichever process wrote them.
 */
public final class StageChecker {
  private final int stageIndex;
  private final StagePlan stage;
  private final IntFunction<StagePlan> getProducer;

  private StageChecker(int stageIndex, StagePlan stage, IntFunction<StagePlan> getProducer) {
    this.stageIndex = stageIndex;
    this.stage = stage;
    this.getProducer = getProducer;
  }

  /** Checks all {@code stages} of a plan, without their batches. */
  public static void checkPlan(List<StagePlan> stages) {
    for (int index = 0; index < stages.size(); index++) {
      checkStage(index, stages.get(index), stages::get, List.of());
    }
  }

  /**
   * Checks {@code stage} and the order of its {@code exchangeBatches}.
   *
   * @param getProducer returns the stage with a lower index
   */
  public static void checkStage(
      int stageIndex,
      StagePlan stage,
      IntFunction<StagePlan> getProducer,
      List<BatchDescription> exchangeBatches) {
    StageChecker checker = new StageChecker(stageIndex, stage, getProducer);
    checker.checkTypes();
    checker.checkDistribution();
    checker.checkOrdering(exchangeBatches);
    checker.checkCoverage();
    checker.checkHotKeys();
    checker.checkMerge(exchangeBatches);
  }

  private void checkTypes() {
    List<String> viewNames =
        stage.sources().stream().map(source -> source.viewName().toLowerCase(Locale.ROOT)).toList();
    requireValid(
        Set.copyOf(viewNames).size() == viewNames.size(),
        "type",
        "repeats a name in viewNames=" + viewNames);
    for (ExchangeSource source : stage.listExchanges()) {
      int producer = source.producerStage();
      requireValid(
          producer >= 0
              && producer < stageIndex
              && getProducer.apply(producer).sink() instanceof ExchangeSink,
          "type",
          "reads producerStage=" + producer + ", which is not an earlier exchange");
    }
    if (stage.sink() instanceof ExchangeSink sink) {
      requireValid(
          sink.columns().stream().map(ExchangeColumn::name).toList().containsAll(sink.keyColumns()),
          "type",
          "lacks one of its keyColumns=" + sink.keyColumns());
    }
  }

  private void checkDistribution() {
    Map<String, ExchangeSink> partitionedSinks = new HashMap<>();
    for (ExchangeSource source : stage.listExchanges()) {
      ExchangeSink sink = (ExchangeSink) getProducer.apply(source.producerStage()).sink();
      if (source.mode() == ReadMode.PARTITIONED || source.mode() == ReadMode.BY_SPLIT) {
        requireValid(
            !sink.keyColumns().isEmpty() || sink.ranges() != null,
            "distribution",
            "reads " + source.viewName() + " by key, but that exchange has no keys");
        partitionedSinks.put(source.viewName(), sink);
      }
    }
    requireValid(
        listPartitionedGroups().stream()
            .allMatch(
                views ->
                    views.stream()
                            .map(view -> requireNonNull(partitionedSinks.get(view)).keyPeriod())
                            .distinct()
                            .count()
                        <= 1),
        "distribution",
        "reads partitions of exchanges whose keyPeriod differs");
    for (JoinOption option : stage.hints().joinOptions()) {
      ExchangeSink probe = partitionedSinks.get(option.probeView());
      ExchangeSink build = partitionedSinks.get(option.buildView());
      requireValid(
          probe != null && build != null && probe.keyColumns().size() == build.keyColumns().size(),
          "distribution",
          "has " + option + ", whose sides are not partitioned alike");
    }
  }

  private void checkOrdering(List<BatchDescription> batches) {
    for (ExchangeSource source : stage.listExchanges()) {
      requireValid(
          stage.kind() == StageKind.CUSTOM
              || stage.reproducibility() != Reproducibility.SAME_ORDER
              || getProducer.apply(source.producerStage()).reproducibility()
                  != Reproducibility.SAME_ROWS,
          "ordering",
          "has reproducibility=SAME_ORDER, but a replay may reorder " + source.viewName());
    }
    for (ExchangeSource source : stage.listExchanges(ReadMode.SPLIT)) {
      List<ExchangeRange> ranges =
          batches.stream()
              .flatMap(batch -> Stream.ofNullable(batch.ranges().get(source.viewName())))
              .toList();
      Comparator<ExchangeRange> sourceOrder =
          Comparator.comparingInt(ExchangeRange::firstProducer)
              .thenComparingDouble(range -> (double) range.firstPart() / range.partCount());
      requireValid(
          ranges.equals(ranges.stream().sorted(sourceOrder).toList()),
          "ordering",
          "has batches that read " + source.viewName() + " out of order");
    }
  }

  /** {@link BatchTiling} exempts a sample, whose rows therefore must not reach the table. */
  private void checkCoverage() {
    boolean hasSampledRows =
        stage.kind() == StageKind.SAMPLE
            || stage.listExchanges().stream()
                .anyMatch(
                    source -> getProducer.apply(source.producerStage()).kind() == StageKind.SAMPLE);
    requireValid(
        !hasSampledRows || stage.sink() instanceof ExchangeSink,
        "coverage",
        "publishes the rows of a sample");
  }

  /**
   * Consumers read merge batches in index order, which must be the order of each key's producers.
   */
  private void checkMerge(List<BatchDescription> batches) {
    ExchangeSource source = stage.findMergedSource().orElse(null);
    if (source == null) {
      return;
    }
    requireValid(
        source.producerStage() == stageIndex - 1
            && stage.reproducibility() == Reproducibility.NONE
            && stage.sink() instanceof ExchangeSink sink
            && sink.withPartitionCount(1)
                .equals(
                    ((ExchangeSink) getProducer.apply(stageIndex - 1).sink())
                        .withPartitionCount(1)),
        "distribution",
        "does not merge the exchange of the stage before it into replicated objects");
    int[] nextProducers = null;
    for (BatchDescription batch : batches) {
      ExchangeRange range = requireNonNull(batch.ranges().get(source.viewName()));
      nextProducers = nextProducers == null ? new int[range.partCount()] : nextProducers;
      boolean isValid =
          range.partCount() == nextProducers.length
              && ((ExchangeSink) stage.sink()).partitionCount() % range.partCount() == 0;
      for (int part = range.firstPart(); isValid && part < range.endPart(); part++) {
        isValid = nextProducers[part] == range.firstProducer();
        nextProducers[part] = range.endProducer();
      }
      requireValid(
          isValid, "ordering", "has a merge batch that is out of order, or divides a partition");
    }
  }

  private List<List<String>> listPartitionedGroups() {
    HotKeyRole role = stage.hotKeys();
    return role == null || role.groups().isEmpty()
        ? List.of(
            stage.listExchanges(ReadMode.PARTITIONED).stream()
                .map(ExchangeSource::viewName)
                .toList())
        : role.groups().stream().map(HotKeyRole.SourceGroup::views).toList();
  }

  /** Every row of a consumer's exchanges belongs to either its cold or its hot parts. */
  private void checkHotKeys() {
    HotKeyRole role = stage.hotKeys();
    if (role == null) {
      return;
    }
    List<ExchangeSource> sources = stage.listExchanges(ReadMode.PARTITIONED);
    requireValid(
        listPartitionedGroups().stream()
            .flatMap(List::stream)
            .sorted()
            .toList()
            .equals(sources.stream().map(ExchangeSource::viewName).sorted().toList()),
        "coverage",
        "has groups=" + role.groups() + ", which do not list each PARTITIONED source once");
    if (role.type() == HotKeyRole.Type.STEP || role.type() == HotKeyRole.Type.VARIANT) {
      for (ExchangeSource source : sources) {
        requireValid(
            getProducer.apply(source.producerStage()).servesHotKeys()
                || role.findGroup(source.viewName())
                    .filter(group -> group.selection() != HotKeyRole.Selection.ALL)
                    .isPresent(),
            "coverage",
            "reads both the hot and the cold parts of " + source.viewName());
      }
    }
  }

  private void requireValid(boolean isValid, String checkName, String reason) {
    PlanDefects.requireValid(isValid, checkName, "stage " + stageIndex + " " + reason);
  }
}
