package dev.stagewrite.plan;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputFile;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BatchTilingTest {
  private static final InputFile FILE =
      new InputFile(Location.parse("s3://warehouse/file"), 100, null);
  private static final StagePlan STAGE =
      new StagePlan(
          "",
          "",
          List.of(
              new ExchangeSource("probe", 0, ReadMode.PARTITIONED),
              new ExchangeSource("build", 1, ReadMode.PARTITIONED)),
          new TableSink(),
          0,
          0,
          Reproducibility.NONE,
          false,
          StageHints.NONE);

  @Test
  void keyRangesMustTileInAnyOrder() {
    assertAccepted(
        () -> checkScans(selectKeys(5L, null), selectKeys(null, 2L), selectKeys(2L, 5L)));
    assertRefused(() -> checkScans(selectKeys(null, 2L), selectKeys(5L, null)));
    assertRefused(() -> checkScans(selectKeys(null, 5L), selectKeys(2L, null)));
    assertRefused(() -> checkScans(selectKeys(null, 5L), selectKeys(5L, 2L), selectKeys(2L, null)));
    assertRefused(() -> checkScans(selectKeys(null, 5L)));
    assertRefused(() -> checkScans(selectKeys(null, null), selectKeys(null, null)));
    assertRefused(() -> checkScans(selectKeys(null, null), selectBytes(0, 100)));
  }

  @Test
  void filePartsMustTileTheirFile() {
    assertAccepted(() -> checkScans(selectBytes(40, 60), selectBytes(0, 40)));
    assertRefused(() -> checkScans(selectBytes(0, 40)));
    assertRefused(() -> checkScans(selectBytes(0, 50), selectBytes(40, 60)));
    List<BatchDescription> batches = List.of(selectBytes(0, 40), selectBytes(40, 60));
    assertAccepted(() -> BatchTiling.checkFiles("e", Stream.of(FILE), batches));
    assertRefused(() -> BatchTiling.checkFiles("e", Stream.of(FILE, FILE), batches));
    assertRefused(() -> BatchTiling.checkFiles("e", Stream.of(), batches));
  }

  @Test
  void onlyTheBuildSideOfADividedPartitionMayRepeat() {
    BatchDescription whole = selectPart(0, 0, 4);
    assertAccepted(() -> checkExchanges(whole, selectPart(1, 0, 1), selectPart(1, 1, 4)));
    assertRefused(() -> checkExchanges(whole));
    assertRefused(() -> checkExchanges(whole, whole, selectPart(1, 0, 4)));
    assertRefused(() -> checkExchanges(whole, selectPart(1, 0, 2), selectPart(1, 1, 4)));
    assertRefused(() -> checkExchanges(selectPart(0, 0, 3), selectPart(1, 0, 3)));
  }

  private static BatchDescription selectKeys(@Nullable Long lowerBound, @Nullable Long upperBound) {
    return BatchDescription.of(
        "e", new BatchInput(List.of(FILE), new KeyRange("k", lowerBound, upperBound)));
  }

  private static BatchDescription selectBytes(long offset, long length) {
    return BatchDescription.of("e", BatchInput.of(List.of(FILE.withByteRange(offset, length))));
  }

  private static BatchDescription selectPart(int part, int firstProducer, int endProducer) {
    return new BatchDescription(
        Map.of(),
        Map.of(
            "probe", new ExchangeRange(firstProducer, endProducer, part, part + 1, 2, 0),
            "build", new ExchangeRange(0, 4, part, part + 1, 2, 0)));
  }

  private static void checkScans(BatchDescription... batches) {
    BatchTiling.checkScans(STAGE, Arrays.stream(batches));
  }

  private static void checkExchanges(BatchDescription... batches) {
    BatchTiling.checkExchanges(STAGE, List.of(batches), source -> 4);
  }

  private static void assertAccepted(ThrowingCallable check) {
    assertThatCode(check).doesNotThrowAnyException();
  }

  private static void assertRefused(ThrowingCallable check) {
    assertThatThrownBy(check).hasMessageContaining("exactly once");
  }
}
