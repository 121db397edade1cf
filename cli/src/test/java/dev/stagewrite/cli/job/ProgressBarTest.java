package dev.stagewrite.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.core.commit.StagedTotals;
import dev.stagewrite.core.storage.Location;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ProgressBarTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final AtomicLong clock = new AtomicLong();

  private String renderSeconds(boolean isTerminal) {
    try (ProgressBar bar =
        new ProgressBar(new PrintStream(output, true, UTF_8), isTerminal, clock::get)) {
      for (int second = 0; second <= 5; second++) {
        clock.set(TimeUnit.SECONDS.toNanos(second));
        bar.accept(
            new JobProgress(
                new JobKey(Location.parse("s3://warehouse/table"), "job"),
                JobProgress.Phase.RUNNING,
                750,
                10 * second,
                1000L * second,
                second,
                2_500_000L * second,
                second,
                Map.of(),
                0,
                0,
                null,
                null,
                List.of(
                    new StageProgress(
                        0,
                        "scan",
                        List.of(),
                        StageProgress.Status.RUNNING,
                        750,
                        10 * second,
                        187_500_000,
                        2_500_000L * second)),
                List.of(),
                false));
      }
    }
    return output.toString(UTF_8);
  }

  @Test
  void showsStagesAndEstimateWhileBatchesAreUndecided() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    AtomicLong clock = new AtomicLong();
    try (ProgressBar bar =
        new ProgressBar(
            new PrintStream(output, true, UTF_8),
            false,
            () -> clock.addAndGet(TimeUnit.SECONDS.toNanos(5)))) {
      for (int stagedCount = 1; stagedCount <= 2; stagedCount++) {
        List<StageProgress> stages =
            List.of(
                new StageProgress(0, "rates", List.of(), StageProgress.Status.FINISHED, 1, 1),
                new StageProgress(
                    1,
                    "events",
                    List.of(0),
                    StageProgress.Status.RUNNING,
                    9,
                    stagedCount - 1,
                    90_000_000,
                    10_000_000L * (stagedCount - 1)),
                new StageProgress(
                    2, "sum", List.of(1), StageProgress.Status.WAITING, null, 0, 50_000_000, 0));
        bar.accept(
            JobProgress.ofStaged(
                new JobKey(Location.parse("s3://warehouse/table"), "job"),
                JobProgress.Phase.RUNNING,
                stages,
                new StagedTotals(stagedCount, 0, 0, 0),
                Map.of()));
      }
    }

    assertThat(output.toString(UTF_8))
        .endsWith(
            "running: 1/3 stages, 2/10 batches, 10 MB of 140 MB read, 0 rows, 2.0 MB/s, 0 replays, ETA 1:05\n");
  }

  /** Returns the ETA in seconds of each line that has one, for a job that reads 1 TB. */
  private List<Long> renderEstimates(int durationSeconds, IntToLongFunction getStagedMegabytes) {
    try (ProgressBar bar =
        new ProgressBar(new PrintStream(output, true, UTF_8), false, clock::get)) {
      for (int second = 0; second <= durationSeconds; second += 5) {
        clock.set(TimeUnit.SECONDS.toNanos(second));
        StageProgress stage =
            new StageProgress(
                0,
                "scan",
                List.of(),
                StageProgress.Status.RUNNING,
                1000,
                0,
                1_000_000_000_000L,
                1_000_000 * getStagedMegabytes.applyAsLong(second));
        bar.accept(
            JobProgress.ofStaged(
                new JobKey(Location.parse("s3://warehouse/table"), "job"),
                JobProgress.Phase.RUNNING,
                List.of(stage),
                new StagedTotals(0, 0, 0, 0),
                Map.of()));
      }
    }
    return Pattern.compile("ETA (\\d+):(\\d+)")
        .matcher(output.toString(UTF_8))
        .results()
        .map(match -> 60 * Long.parseLong(match.group(1)) + Long.parseLong(match.group(2)))
        .toList();
  }

  @Test
  void estimateGrowsOnlyByTheDurationOfASlowTail() {
    // Half of the input at 5 GB/s, and then 200 s at 10 MB/s.
    List<Long> estimates =
        renderEstimates(
            300, second -> second <= 100 ? 5000L * second : 500_000 + 10L * (second - 100));

    assertThat(estimates).hasSize(60).allMatch(seconds -> seconds >= 100 && seconds <= 300);
  }

  @Test
  void estimateIgnoresALongWaitForTheFirstBatch() {
    List<Long> estimates = renderEstimates(3700, second -> 5000L * Math.max(0, second - 3600));

    assertThat(estimates).last().isEqualTo(160L);
  }

  @Test
  void printsPlainLinesWithoutTerminal() {
    assertThat(renderSeconds(false).lines())
        .containsExactly(
            "running: 0/750 batches, 0 B of 188 MB read, 0 rows, 0 replays",
            "running: 50/750 batches, 12.5 MB of 188 MB read, 5000 rows, 2.5 MB/s, 5 replays, ETA 1:10");
  }

  @Test
  void redrawsOneLineOnTerminal() {
    assertThat(renderSeconds(true))
        .containsOnlyOnce("\n")
        .contains("\r", "[------------] running: 50/750 batches");
  }
}
