package dev.stagewrite.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeDividerTest {
  private static final List<StageSource> SOURCES =
      List.of(
          new ExchangeSource("probe", 0, ReadMode.PARTITIONED),
          new ExchangeSource("build", 1, ReadMode.PARTITIONED),
          new ExchangeSource("other", 2, ReadMode.SPLIT));

  @Test
  void everyProbeRowIsInOneBatchThatHasAllBuildRowsOfItsKey() {
    StagePlan stage =
        new StagePlan(
            "",
            "",
            SOURCES,
            new TableSink(),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.of(List.of(), List.of(new JoinOption("probe", "build", true, false)), null));
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<ExchangeSizes> sizes = Stream.generate(() -> drawSizes(random)).limit(3).toList();
      List<BatchDescription> batches =
          ExchangeDivider.divideSources(
              new ExchangeSizer(new SizingSettings(1 + random.nextInt(30), null, 0)),
              stage,
              0,
              source -> sizes.get(source.producerStage()));
      for (int row = 0; row < 30; row++) {
        double hash = random.nextDouble();
        List<BatchDescription> readers =
            findReaders(
                batches, "probe", random.nextInt(sizes.get(0).producerBytes().length), hash);
        assertThat(readers).as("seed %d", seed).hasSize(1);
        assertThat(
                findReaders(
                    readers, "build", random.nextInt(sizes.get(1).producerBytes().length), hash))
            .as("seed %d", seed)
            .hasSize(1);
        assertThat(
                findReaders(
                    batches, "other", random.nextInt(sizes.get(2).producerBytes().length), hash))
            .as("seed %d", seed)
            .hasSize(1);
      }
    }
  }

  @Test
  void batchesOfAJoinHaveWholePartitionsOfBothSides() {
    StagePlan stage =
        new StagePlan(
            "",
            "",
            SOURCES.subList(0, 2),
            new TableSink(),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    List<long[]> partitionBytes =
        List.of(
            LongStream.range(0, 128).map(index -> index < 120 ? 300_000 : 100_000).toArray(),
            LongStream.generate(() -> 700_000).limit(32).toArray());

    List<BatchDescription> batches =
        ExchangeDivider.divideSources(
            new ExchangeSizer(new SizingSettings(8, null, 0)),
            stage,
            0,
            source ->
                new ExchangeSizes(
                    new long[1],
                    partitionBytes.get(source.producerStage()),
                    0,
                    0,
                    range -> new long[1]));

    assertThat(batches)
        .hasSize(8)
        .flatMap(batch -> batch.ranges().values())
        .allMatch(range -> range.isAlignedWith(32));
  }

  @Test
  void stageOfTwoRoundsEndsWithSmallBatches() {
    StagePlan stage =
        new StagePlan(
            "",
            "",
            SOURCES.subList(0, 1),
            new TableSink(TableSink.Arrangement.QUERY_KEYS, 128 << 20),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    long[] evenBytes = LongStream.generate(() -> 8_000_000).limit(128).toArray();

    List<BatchDescription> batches =
        ExchangeDivider.divideSources(
            new ExchangeSizer(new SizingSettings(8, null, 0)),
            stage,
            0,
            source -> new ExchangeSizes(evenBytes, evenBytes, 0, 0, range -> evenBytes));

    assertThat(batches).hasSize(8 + 32);
    assertThat(batches.subList(0, 8)).allMatch(batch -> batch.sumSizeBytes() == 64_000_000);
    assertThat(batches.subList(8, 40)).allMatch(batch -> batch.sumSizeBytes() == 16_000_000);
  }

  @ParameterizedTest
  @CsvSource({"24, 240, 192, 335000000", "600, 6000, 1200, 8300000000"})
  void fewLargeTablePartitionsFillFourRoundsLargestFirst(
      int slotCount, int producerCount, int partitionCount, long dayBytes) {
    long[] partitionBytes = new long[partitionCount];
    for (int day = 0; day < 30; day++) {
      partitionBytes[3 * day] = dayBytes;
    }

    List<Long> sizes = divideTablePartitions(slotCount, producerCount, partitionBytes);

    assertThat(sizes.size()).isBetween(7 * slotCount / 2, 4 * slotCount);
    assertThat(sizes).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(sizes).allMatch(bytes -> bytes > 90_000_000 && bytes < 120_000_000);
  }

  @Test
  void smallOrManyTablePartitionsAreNotDivided() {
    long[] smallBytes = new long[192];
    for (int day = 0; day < 30; day++) {
      smallBytes[3 * day] = 40_000_000;
    }
    long[] manyBytes = LongStream.generate(() -> 300_000_000).limit(48).toArray();

    assertThat(divideTablePartitions(24, 240, smallBytes)).hasSize(30);
    assertThat(divideTablePartitions(24, 240, manyBytes)).hasSize(48);
  }

  /** Returns the sizes of the batches that are not empty. */
  private static List<Long> divideTablePartitions(
      int slotCount, int producerCount, long[] partitionBytes) {
    StagePlan stage =
        new StagePlan(
            "",
            "",
            SOURCES.subList(0, 1),
            new TableSink(TableSink.Arrangement.TABLE_PARTITIONS, 128 << 20),
            0,
            0,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    LongFunction<long[]> spreadBytes =
        bytes -> LongStream.generate(() -> bytes / producerCount).limit(producerCount).toArray();
    ExchangeSizes sizes =
        new ExchangeSizes(
            spreadBytes.apply(LongStream.of(partitionBytes).sum()),
            partitionBytes,
            0,
            0,
            range -> spreadBytes.apply(range.sizeBytes()));
    return ExchangeDivider.divideSources(
            new ExchangeSizer(new SizingSettings(slotCount, null, 0)), stage, 0, source -> sizes)
        .stream()
        .map(BatchDescription::sumSizeBytes)
        .filter(bytes -> bytes > 0)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"24, true, 4", "32, true, 1", "32, false, 2", "64, false, 2", "72, false, 1"})
  void lastRoundIsCutLessWithMoreRounds(int batchCount, boolean writesFiles, int expectedFactor) {
    assertThat(
            new ExchangeSizer(new SizingSettings(8, null, 0))
                .chooseTailFactor(batchCount * 80_000_000L, batchCount, 40, writesFiles))
        .isEqualTo(expectedFactor);
  }

  @Test
  void batchesGrowSoThatReadsStayLarge() {
    ExchangeSizer sizer = new ExchangeSizer(new SizingSettings(4800, null, 0));

    assertThat(sizer.choosePartitionCount(20_000_000_000_000L, 0, 9600)).isEqualTo(9600);
    assertThat(sizer.chooseBatchCount(40_000_000_000L, 0, 2500)).isEqualTo(250);
    assertThat(sizer.chooseBatchCount(100_000, 0, 8)).isEqualTo(1);
  }

  private static List<BatchDescription> findReaders(
      List<BatchDescription> batches, String viewName, int producer, double hash) {
    return batches.stream()
        .filter(
            batch -> {
              ExchangeRange range = batch.ranges().get(viewName);
              return range != null
                  && range.firstProducer() <= producer
                  && producer < range.endProducer()
                  && range.firstPart() <= hash * range.partCount()
                  && hash * range.partCount() < range.endPart();
            })
        .toList();
  }

  private static ExchangeSizes drawSizes(Random random) {
    int producerCount = 1 + random.nextInt(20);
    return new ExchangeSizes(
        drawSkewedBytes(random, producerCount),
        drawSkewedBytes(random, 1 + random.nextInt(70)),
        0,
        0,
        range -> drawSkewedBytes(random, producerCount));
  }

  private static long[] drawSkewedBytes(Random random, int count) {
    return random.longs(count, 0, 1L << 30).map(bytes -> bytes >> random.nextInt(40)).toArray();
  }
}
