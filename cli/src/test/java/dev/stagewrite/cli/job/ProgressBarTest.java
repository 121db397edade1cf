package dev.stagewrite.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.core.storage.Location;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
                List.of(),
                List.of(),
                false));
      }
    }
    return output.toString(UTF_8);
  }

  @Test
  void printsPlainLinesWithoutTerminal() {
    assertThat(renderSeconds(false).lines())
        .containsExactly(
            "running: 0/750 batches, 0 rows, 0 replays",
            "running: 50/750 batches, 5000 rows, 2.5 MB/s, 5 replays, ETA 1:10");
  }

  @Test
  void redrawsOneLineOnTerminal() {
    assertThat(renderSeconds(true))
        .containsOnlyOnce("\n")
        .contains("\r", "[------------] running: 50/750 batches");
  }
}
