package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.plan.BatchInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSizerTest {
  @ParameterizedTest
  @CsvSource({
    "32, 160, 0, 8",
    "32, 160, 0, 30",
    "33, 160, 0, 8",
    "9, 160, 0, 8",
    "16, 160, 2560, 8",
    "2000, 1, 0, 8",
    "0, 0, 5000, 8"
  })
  void busiestSlotReadsLittleMoreThanItsShare(
      int fileCount, long fileMegabytes, long largeFileMegabytes, int slotCount) {
    List<InputFile> files =
        LongStream.concat(
                LongStream.range(0, fileCount)
                    .map(index -> fileMegabytes * 1_000_000 + index % 3 * 1000),
                LongStream.of(largeFileMegabytes * 1_000_000))
            .filter(sizeBytes -> sizeBytes > 0)
            .mapToObj(
                sizeBytes ->
                    new InputFile(Location.parse("s3://warehouse/input.parquet"), sizeBytes, null))
            .toList();
    List<List<InputFile>> batches =
        InputSplitter.splitFiles(files, BatchSizer.chooseBatchSize(files, slotCount, 1));
    assertThat((double) BatchSizer.estimateDuration(batches, slotCount))
        .isLessThan(1.35 * BatchInput.of(files).sumSizeBytes() / slotCount);
  }

  @Test
  void smallTailAbsorbsRepeatedBatches() {
    List<InputFile> files = createFilesWithShortLastRowGroup(32);
    List<List<InputFile>> batches =
        BatchSizer.splitWithSmallerFirstAndLastBatches(
            files, BatchSizer.chooseBatchSize(files, 8, 1), 8);
    assertThat(batches).hasSize(24 + 8 * 4);
    assertThat(batches.subList(8, 32))
        .allMatch(batch -> BatchInput.of(batch).sumSizeBytes() == 160_000_000);
    assertThat(batches.stream().mapToLong(batch -> BatchInput.of(batch).sumSizeBytes()).sum())
        .isEqualTo(BatchInput.of(files).sumSizeBytes());

    List<List<InputFile>> attempts = new ArrayList<>(batches);
    attempts.add(8, batches.get(8));
    assertThat(BatchSizer.estimateDuration(attempts, 8)).isLessThan(750_000_000L);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 0, 0, 8, 1",
    "400, 0, 0, 8, 4",
    "400, 0, 100000, 8, 3",
    "400, 0, 500000, 8, 1",
    "120000, 0, 0, 2400, 4",
    "120000, 120000, 0, 2400, 1"
  })
  void roundCountFallsWithTheFixedWorkOfABatch(
      double readMegabytes,
      double outputMegabytes,
      double repeatedRowCount,
      int slotCount,
      int expectedCount) {
    assertThat(
            BatchSizer.chooseMinimumRoundCount(
                readMegabytes * 1e6, outputMegabytes * 1e6, repeatedRowCount, slotCount))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"8, 32", "400, 400"})
  void jobOfOneOrManyRoundsHasEvenBatches(int fileCount, int expectedCount) {
    assertThat(
            BatchSizer.splitWithSmallerFirstAndLastBatches(
                createFilesWithShortLastRowGroup(fileCount), 160_000_000, 8))
        .hasSize(expectedCount);
  }

  @Test
  void halvesTheLastRoundOfAShortScan() {
    List<InputFile> files =
        Collections.nCopies(
            64, new InputFile(Location.parse("s3://warehouse/input.parquet"), 20_000_000, null));
    assertThat(BatchSizer.splitWithSmallerFirstAndLastBatches(files, 160_000_000, 8))
        .hasSize(24 + 2 * 8);
  }

  private static List<InputFile> createFilesWithShortLastRowGroup(int fileCount) {
    return Collections.nCopies(
        fileCount,
        new InputFile(
            Location.parse("s3://warehouse/input.parquet"),
            160_000_000,
            null,
            Map.of(),
            null,
            null,
            List.of(4L, 39_000_000L, 78_000_000L, 117_000_000L, 156_000_000L),
            null));
  }

  @ParameterizedTest
  @CsvSource({
    // The short row groups get no batches.
    "37, 61, 24, 4, 74",
    // Halves would fill the rounds better, but double the index of an exchange.
    "5100, 190, 600, 1, 5100"
  })
  void choosesWholeFilesOrRowGroups(
      int fileCount, long fileMegabytes, int slotCount, int minimumRoundCount, int expectedCount) {
    long rowGroupBytes = fileMegabytes * 485_000;
    List<InputFile> files =
        Collections.nCopies(
            fileCount,
            new InputFile(
                Location.parse("s3://warehouse/input.parquet"),
                fileMegabytes * 1_000_000,
                null,
                Map.of(),
                null,
                null,
                List.of(4L, rowGroupBytes, 2 * rowGroupBytes),
                null));

    long sizeBytes = BatchSizer.chooseBatchSize(files, slotCount, minimumRoundCount);

    assertThat(InputSplitter.splitFiles(files, sizeBytes)).hasSize(expectedCount);
  }

  @Test
  void smallInputIsOneBatch() {
    List<InputFile> files =
        Collections.nCopies(
            100, new InputFile(Location.parse("s3://warehouse/input.parquet"), 10_000, null));
    assertThat(InputSplitter.splitFiles(files, BatchSizer.chooseBatchSize(files, 600, 1)))
        .hasSize(1);
  }

  @Test
  void lastRoundIsSmallEvenInsideOneLargeFile() {
    long rowGroupBytes = 40_000_000;
    List<Long> offsets =
        LongStream.range(0, 128).mapToObj(index -> 4 + index * rowGroupBytes).toList();
    InputFile file =
        new InputFile(
            Location.parse("s3://warehouse/large"),
            128 * rowGroupBytes,
            null,
            Map.of(),
            null,
            null,
            offsets,
            null);
    List<List<InputFile>> batches =
        BatchSizer.splitWithSmallerFirstAndLastBatches(List.of(file), 4 * rowGroupBytes, 8);
    assertThat(batches).hasSize(24 + 32);
    long nextOffset = 0;
    for (InputFile part : batches.stream().flatMap(List::stream).toList()) {
      assertThat(part.byteRange())
          .isEqualTo(new InputFile.Range(nextOffset, part.getReadSizeBytes()));
      nextOffset += part.getReadSizeBytes();
    }
    assertThat(nextOffset).isEqualTo(file.sizeBytes());
  }
}
