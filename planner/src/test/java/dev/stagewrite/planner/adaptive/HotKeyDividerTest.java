package dev.stagewrite.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.HotKeyRole.Selection;
import dev.stagewrite.plan.HotKeyRole.SourceGroup;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Divides an exchange of 14 TB, of which one key has 30%, for 4,800 slots. */
class HotKeyDividerTest {
  private static final int PRODUCER_COUNT = 60_000;
  private static final int PARTITION_COUNT = 307_200;
  private static final int HOT_PARTITION = 1234;
  private static final long TOTAL_BYTES = 14_000_000_000_000L;
  private static final ExchangeSizer SIZER = new ExchangeSizer(new SizingSettings(4800, null, 0));
  private static final List<SourceGroup> GROUPS =
      List.of(
          new SourceGroup(Selection.COLD, List.of("cold"), List.of()),
          new SourceGroup(Selection.HOT, List.of("hot"), List.of("hot")));

  @Test
  void selectsNothingOfUniformPartitions() {
    assertThat(selectHotParts(0)).isEmpty();
  }

  @Test
  void keepsEveryBatchBelowThreeTimesTheMedian() {
    List<ExchangeRange> hotParts = selectHotParts(0.3);
    assertThat(hotParts).extracting(ExchangeRange::firstPart).containsExactly(HOT_PARTITION);
    long[] sizes =
        divideSources(createStage(GROUPS, hotParts, "cold", "hot")).stream()
            .mapToLong(BatchDescription::sumSizeBytes)
            .sorted()
            .toArray();
    assertThat(sizes[sizes.length - 1])
        .isLessThan(3 * sizes[sizes.length / 2])
        .isLessThan(500_000_000);
  }

  @Test
  void refusesBatchesOfAnotherSelection() {
    List<BatchDescription> batches =
        divideSources(createStage(GROUPS, selectHotParts(0.3), "cold", "hot"));
    List<ExchangeRange> otherParts = List.of(new ExchangeRange(0, 0, 7, 8, PARTITION_COUNT, 0));
    assertThatThrownBy(
            () ->
                BatchTiling.checkExchanges(
                    createStage(GROUPS, otherParts, "cold", "hot"),
                    batches,
                    source -> PRODUCER_COUNT))
        .hasMessageContaining("a gap or an overlap");
  }

  @Test
  void refusesAStepThatReadsTheColdPartsToo() {
    StagePlan producer = createStage(List.of(), List.of()).withHotKeys(null);
    StageChecker.checkPlan(List.of(producer, createStage(GROUPS, List.of(), "cold", "hot")));
    assertThatThrownBy(
            () ->
                StageChecker.checkPlan(List.of(producer, createStage(List.of(), List.of(), "hot"))))
        .hasMessageContaining("both the hot and the cold parts");
  }

  private static List<ExchangeRange> selectHotParts(double hotFraction) {
    ExchangeSizes sizes = createSizes(hotFraction);
    return HotKeyDivider.selectHotParts(
        SIZER, createStage(List.of(), List.of(), "rows"), source -> sizes);
  }

  private static List<BatchDescription> divideSources(StagePlan stage) {
    ExchangeSizes sizes = createSizes(0.3);
    return HotKeyDivider.divideSources(SIZER, stage, 0, source -> sizes);
  }

  /** The exchange is merged, so that a partition lies in few objects, unless it is hot. */
  private static ExchangeSizes createSizes(double hotFraction) {
    long[] partitionBytes = spreadBytes((long) (TOTAL_BYTES * (1 - hotFraction)), PARTITION_COUNT);
    partitionBytes[HOT_PARTITION] += (long) (TOTAL_BYTES * hotFraction);
    return new ExchangeSizes(
        spreadBytes(TOTAL_BYTES, PRODUCER_COUNT),
        partitionBytes,
        TOTAL_BYTES / 12,
        TOTAL_BYTES,
        100,
        range -> spreadBytes(range.sizeBytes(), PRODUCER_COUNT));
  }

  private static long[] spreadBytes(long sizeBytes, int count) {
    long[] bytes = new long[count];
    Arrays.fill(bytes, sizeBytes / count);
    return bytes;
  }

  private static StagePlan createStage(
      List<SourceGroup> groups, List<ExchangeRange> hotParts, String... views) {
    return new StagePlan(
            "",
            "",
            Stream.of(views)
                .<StageSource>map(view -> new ExchangeSource(view, 0, ReadMode.PARTITIONED))
                .toList(),
            new ExchangeSink(List.of(new ExchangeColumn("k", "NULL")), List.of("k")),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.NONE)
        .withHotKeys(new HotKeyRole("plan", HotKeyRole.Type.STEP, groups, hotParts, 0));
  }
}
