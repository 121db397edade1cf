package dev.stagewrite.query.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.StagingReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @TempDir private Path directory;

  @Test
  void stagesRowsOfEverySampleAndLeavesNoFiles() {
    WarmUp warmUp = new WarmUp(directory, () -> 0);
    List<StagingReader.Progress> results = new ArrayList<>();

    warmUp.openJobs(
        20_000,
        1,
        job -> {
          warmUp.runBatches(job);
          results.add(new StagingReader(job).readProgress());
        });

    assertThat(results)
        .hasSameSizeAs(SampleQueries.QUERIES)
        .allMatch(result -> result.missingIndexes().isEmpty() && result.totals().rowCount() > 0);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void stopsBeforeTheNextBatchAndLeavesNoFiles() {
    WarmUp warmUp = new WarmUp(directory, () -> 0);

    assertThatThrownBy(
            () ->
                warmUp.openJobs(
                    10,
                    1,
                    job -> {
                      warmUp.stopSamples();
                      warmUp.runBatches(job);
                      throw new AssertionError("The batches ran after stopSamples");
                    }))
        .isInstanceOf(CancellationException.class);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void startsNothingOnBusyMachine() throws InterruptedException {
    CountDownLatch loadReadings = new CountDownLatch(2);
    WarmUp warmUp =
        new WarmUp(
            directory,
            () -> {
              loadReadings.countDown();
              return 1;
            });

    CompletableFuture<Void> result =
        CompletableFuture.runAsync(() -> warmUp.openJobs(10, 1, job -> {}));
    loadReadings.await();

    assertThat(directory).isEmptyDirectory();
    warmUp.stopSamples();
    assertThatThrownBy(result::join).hasCauseInstanceOf(CancellationException.class);
  }
}
